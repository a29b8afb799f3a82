//! Takes a renewed credential and TLS certificate on SIGHUP. No connection is closed for it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use quorate_client::ClientConfig;
use quorate_client::keys::Access;
use tokio::signal::unix::Signal;
use tokio::sync::watch;

use crate::clients::Clients;
use crate::probe::probe;
use crate::security::Tls;

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Reads the files again at each signal. One that can't be used is logged, and changes nothing.
pub(crate) async fn on_each(
    mut hangups: Signal,
    config: &ClientConfig,
    tls: Option<&Tls>,
    current: &watch::Sender<Arc<Clients>>,
) {
    let mut is_signalled = false;
    while std::mem::take(&mut is_signalled) || hangups.recv().await.is_some() {
        match tls.map(Tls::reload) {
            Some(Ok(())) => tracing::info!("read the TLS certificate again"),
            Some(Err(error)) => {
                tracing::error!(cause = format!("{error:#}"), "keeping the old TLS certificate");
            }
            None => {}
        }
        let old = current.borrow().clone();
        let renewal = tokio::select! {
            renewal = renewed(config, &old) => renewal,
            Some(()) = hangups.recv() => {
                is_signalled = true;
                continue;
            }
        };
        match renewal {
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

/// The clients of the credential that is in the file now, unless that is the old one. While neither
/// credential can read, as in an outage, it keeps trying both.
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
    let open = || Clients::open(&old.newest_map(), &access, &config.options(), old.all.len());
    let mut new = open()?;
    let (mut old_has_read, mut has_warned) = (false, false);
    while let Err(why) = probe(&new.all[0]).await {
        // An outage may have begun or ended between two probes, so it takes one on each side.
        let had_read = std::mem::replace(&mut old_has_read, probe(&old.all[0]).await.is_ok());
        ensure!(!(had_read && old_has_read), "the new one can't read: {why}");
        if !old_has_read && !std::mem::replace(&mut has_warned, true) {
            tracing::warn!(cause = %why, "neither credential can read; waiting until one can");
        }
        tokio::time::sleep(RETRY_AFTER).await;
        if old_has_read {
            // After an outage, the clients that it has tried may wait for long before they dial again.
            new = open()?;
        }
    }
    Ok(Some(new))
}
