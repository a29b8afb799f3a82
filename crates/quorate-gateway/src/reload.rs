//! Reads the gateway's files again on SIGHUP. Only the connections of a user that has gone are closed for it.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quorate_client::ClientConfig;
use quorate_client::keys::Access;
use quorate_protocol::map::MapError;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::{oneshot, watch};

use crate::clients::{Clients, probe};
use crate::limits::DEFAULT_TIMEOUT;
use crate::order::Arrivals;
use crate::security::Tls;
use crate::users::{Users, UsersFile};

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// How many threads may wait for one file.
const MOST_READS: usize = 64;

/// Reads a client's configuration, with the gateway's default timeout.
pub(crate) fn load_config(path: &Path) -> anyhow::Result<ClientConfig> {
    let config = ClientConfig::load(path)?;
    let default = (DEFAULT_TIMEOUT.as_millis() as u64).try_into().ok();
    Ok(ClientConfig { timeout_ms: config.timeout_ms.or(default), ..config })
}

/// A file may be a pipe or lie on a hung share, and a command may hang. So each is read on a thread of its own, which
/// the gateway's exit does not wait for.
async fn aside<T: Send + 'static>(
    read: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (sender, result) = oneshot::channel();
    std::thread::Builder::new().spawn(move || _ = sender.send(read()))?;
    result.await?
}

/// Reads the credential.
pub(crate) async fn read_access(config: &ClientConfig) -> anyhow::Result<Access> {
    let config = config.clone();
    aside(move || Ok(config.access()?)).await
}

/// SIGHUP, for each part of [`Files`] that is read by itself.
pub(crate) struct Hangups([Signal; 3]);

impl Hangups {
    pub(crate) fn listen() -> io::Result<Self> {
        let one = || signal(SignalKind::hangup());
        Ok(Self([one()?, one()?, one()?]))
    }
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
    /// Takes every file that can be used. Any other is logged, and its old contents stay. One that blocks its
    /// reader holds up no other.
    pub(crate) async fn reload_on_each(&self, Hangups([users, tls, client]): Hangups) {
        tokio::join!(self.reload_users(users), self.reload_tls(tls), self.reload_client(client));
    }

    async fn reload_users(&self, hangups: Signal) {
        let (Some((file, is_guarded)), (users, connections)) = (&self.users_file, self.users)
        else {
            return;
        };
        let reader = || {
            let (file, is_guarded) = (file.clone(), *is_guarded);
            move || file.read(is_guarded, false)
        };
        let take = |new| users.replace(new).into_iter().for_each(|id| _ = connections.kill(id));
        follow(hangups, file.subject(), reader, take).await;
    }

    async fn reload_tls(&self, hangups: Signal) {
        if let Some(tls) = self.tls {
            follow(hangups, "TLS certificate", || tls.reader(), |new| tls.replace(new)).await;
        }
    }

    /// The configuration names the map and the credential. Another signal has it begin again.
    async fn reload_client(&self, mut hangups: Signal) {
        let (mut config, mut is_signalled) = (self.config.1.clone(), false);
        while is_signalled || hangups.recv().await.is_some() {
            let reload = async {
                logged("configuration", self.reload_config(&mut config).await);
                logged("map", self.reload_map(&config).await);
                self.reload_credential(&config).await;
            };
            is_signalled =
                tokio::select! { () = reload => false, Some(()) = hangups.recv() => true };
        }
    }

    async fn reload_config(&self, config: &mut ClientConfig) -> anyhow::Result<()> {
        let path = self.config.0.to_owned();
        let new = aside(move || load_config(&path)).await?;
        ensure!(
            new.options() == config.options(),
            "a setting other than map_file, credential_file and credential_command has changed, which needs a restart"
        );
        *config = new;
        Ok(())
    }

    /// Clients learn new maps from the servers, but not once all that they know have been replaced.
    async fn reload_map(&self, config: &ClientConfig) -> anyhow::Result<()> {
        let own = config.clone();
        let read = aside(move || Ok(own.newest_map()?)).await?;
        let old = self.clients.borrow().clone();
        let map = match old.newest_map().advance(read.signed().clone()) {
            Err(MapError::Old(_)) => return Ok(()),
            newer => newer?,
        };
        let new = Clients::open(&map, &old.access, &config.options(), old.all.len())?;
        self.clients.send_replace(Arc::new(new));
        Ok(())
    }

    async fn reload_credential(&self, config: &ClientConfig) {
        let old = self.clients.borrow().clone();
        match renewed(config, &old).await {
            Ok(Some(new)) => {
                self.clients.send_replace(Arc::new(new));
                tracing::info!("using the new credential");
            }
            Ok(None) => tracing::info!("the credential has not changed"),
            Err(error) => logged("credential", Err(error)),
        }
    }
}

/// Reads a file at each signal. A read that still blocks goes on, since a pipe may give its contents to that one. It
/// is void once a later one has been taken.
async fn follow<T: Send + 'static, R: FnOnce() -> anyhow::Result<T> + Send + 'static>(
    mut hangups: Signal,
    what: &str,
    reader: impl Fn() -> R,
    take: impl Fn(T),
) {
    let (mut reads, mut begun, mut taken) = (FuturesUnordered::new(), 0, 0);
    loop {
        tokio::select! {
            Some(()) = hangups.recv(), if reads.len() < MOST_READS => {
                begun += 1;
                let number = begun;
                reads.push(aside(reader()).map(move |read| (number, read)));
            }
            Some((number, read)) = reads.next() => if number > taken {
                taken = if read.is_ok() { number } else { taken };
                logged(what, read.map(&take));
            },
            else => return,
        }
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
