//! Takes a renewed credential and TLS certificate on SIGHUP. No connection is closed for it.

use std::sync::Arc;

use anyhow::{bail, ensure};
use quorate_client::ClientConfig;
use quorate_client::keys::Access;
use tokio::signal::unix::Signal;
use tokio::sync::watch;

use crate::clients::Clients;
use crate::probe::probe;
use crate::security::Tls;

/// Reads the files again at each signal. One that can't be used is logged, and changes nothing.
pub(crate) async fn on_each(
    mut hangups: Signal,
    config: &ClientConfig,
    tls: Option<&Tls>,
    current: &watch::Sender<Arc<Clients>>,
) {
    while hangups.recv().await.is_some() {
        match tls.map(Tls::reload) {
            Some(Ok(())) => tracing::info!("read the TLS certificate again"),
            Some(Err(error)) => {
                tracing::error!(cause = format!("{error:#}"), "keeping the old TLS certificate");
            }
            None => {}
        }
        let old = current.borrow().clone();
        match renewed(config, &old).await {
            Ok(Some(new)) => {
                current.send_replace(Arc::new(new));
                tracing::info!("using the new credential");
            }
            Ok(None) => tracing::info!("the credential has not changed"),
            Err(error) => {
                tracing::error!(cause = format!("{error:#}"), "keeping the old credential");
            }
        }
    }
}

/// The clients of the credential that is in the file now, unless that is the old one.
async fn renewed(config: &ClientConfig, old: &Clients) -> anyhow::Result<Option<Clients>> {
    let access = Access::load(&config.credential_file)?;
    if access.credential == old.credential {
        return Ok(None);
    }
    let [was, is] = [&old.credential, &access.credential];
    ensure!(is.admission.body == was.admission.body, "the new one is for another namespace");
    ensure!(
        is.grant.body.role == was.grant.body.role,
        "the new one has another role; restart the gateway to change that"
    );
    let new = Clients::open(&old.newest_map(), &access, &config.options(), old.all.len())?;
    // While neither works, as in an outage, the newer is the better guess.
    if let Err(why) = probe(&new.all[0]).await
        && probe(&old.all[0]).await.is_ok()
    {
        bail!("the new one can't read: {why}");
    }
    Ok(Some(new))
}
