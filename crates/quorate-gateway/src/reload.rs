//! Reads the gateway's files again on SIGHUP. Only the connections of a user that has gone are closed for it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use quorate_client::ClientConfig;
use quorate_client::keys::Access;
use quorate_protocol::map::MapError;
use tokio::signal::unix::Signal;
use tokio::sync::{oneshot, watch};

use crate::clients::{Clients, probe};
use crate::limits::DEFAULT_TIMEOUT;
use crate::order::Arrivals;
use crate::security::Tls;
use crate::users::{Users, UsersFile};

const RETRY_AFTER: Duration = Duration::from_millis(500);

/// Reads a client's configuration, with the gateway's default timeout.
pub(crate) fn load_config(path: &Path) -> anyhow::Result<ClientConfig> {
    let config = ClientConfig::load(path)?;
    let default = (DEFAULT_TIMEOUT.as_millis() as u64).try_into().ok();
    Ok(ClientConfig { timeout_ms: config.timeout_ms.or(default), ..config })
}

/// Reads the credential. Its command may hang, so that runs on a thread which the gateway's exit does not wait for.
pub(crate) async fn read_access(config: &ClientConfig) -> anyhow::Result<Access> {
    let (config, (sender, access)) = (config.clone(), oneshot::channel());
    std::thread::Builder::new().spawn(move || _ = sender.send(config.access()))?;
    Ok(access.await??)
}

/// The files that a gateway reads, each with what it has in use.
pub(crate) struct Files<'a> {
    pub(crate) config: (&'a Path, ClientConfig),
    /// With whether something other than passwords guards the listener.
    pub(crate) users_file: Option<(UsersFile, bool)>,
    pub(crate) users: (&'a Users, &'a Arrivals),
    pub(crate) tls: Option<&'a Tls>,
    /// Made from the map and the credential.
    pub(crate) clients: &'a watch::Sender<Arc<Clients>>,
}

impl Files<'_> {
    /// Takes every file that can be used. Any other is logged, and its old contents stay.
    pub(crate) async fn reload_on_each(&mut self, mut hangups: Signal) {
        let mut is_signalled = false;
        while std::mem::take(&mut is_signalled) || hangups.recv().await.is_some() {
            if let Some((file, is_guarded)) = &self.users_file {
                let (users, connections) = self.users;
                let ended = file.read(*is_guarded).map(|new| users.replace(new));
                logged(
                    file.subject(),
                    ended.map(|ids| ids.into_iter().for_each(|id| _ = connections.kill(id))),
                );
            }
            if let Some(tls) = self.tls {
                logged("TLS certificate", tls.reload());
            }
            logged("configuration", self.reload_config());
            logged("map", self.reload_map());
            let old = self.clients.borrow().clone();
            let renewal = tokio::select! {
                renewal = renewed(&self.config.1, &old) => renewal,
                Some(()) = hangups.recv() => {
                    is_signalled = true;
                    continue;
                }
            };
            match renewal {
                Ok(Some(new)) => {
                    self.clients.send_replace(Arc::new(new));
                    tracing::info!("using the new credential");
                }
                Ok(None) => tracing::info!("the credential has not changed"),
                Err(error) => logged("credential", Err(error)),
            }
        }
    }

    fn reload_config(&mut self) -> anyhow::Result<()> {
        let (path, config) = &mut self.config;
        let new = load_config(path)?;
        ensure!(
            new.options() == config.options(),
            "a setting other than map_file, credential_file and credential_command has changed, which needs a restart"
        );
        *config = new;
        Ok(())
    }

    /// Clients learn new maps from the servers, but not once all that they know have been replaced.
    fn reload_map(&self) -> anyhow::Result<()> {
        let (config, old) = (&self.config.1, self.clients.borrow().clone());
        let map = match old.newest_map().advance(config.newest_map()?.signed().clone()) {
            Err(MapError::Old(_)) => return Ok(()),
            newer => newer?,
        };
        let new = Clients::open(&map, &old.access, &config.options(), old.all.len())?;
        self.clients.send_replace(Arc::new(new));
        Ok(())
    }
}

fn logged(what: &str, reload: anyhow::Result<()>) {
    match reload {
        Ok(()) => tracing::info!("read the {what} again"),
        Err(error) => tracing::error!(cause = format!("{error:#}"), "keeping the old {what}"),
    }
}

/// The clients of the credential that is in the file now, unless that is the old one. While neither
/// credential can read, as in an outage, it keeps trying both.
async fn renewed(config: &ClientConfig, old: &Clients) -> anyhow::Result<Option<Clients>> {
    let access = read_access(config).await?;
    if access.credential == old.access.credential {
        return Ok(None);
    }
    let [was, is] = [&old.access.credential, &access.credential];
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
