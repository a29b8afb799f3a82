//! A replica's life: start-up, restarts after damage, and the end.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use quorate_member::{Disk, Machine, Origin, StartError};
use quorate_net::{Endpoint, http};
use quorate_protocol::crypto::{PublicKey, SecretKey};
use quorate_protocol::map::Map;
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::Now;
use quorate_store::BEFORE_STARTING_EMPTY;
use tracing::{error, info, warn};

use crate::checkers::Checkers;
use crate::disk::{DiskThread, confirm_rescue_unless_lost};
use crate::duplicate::{Duplicate, DuplicateCheck};
use crate::event_loop::{EventLoop, Exit};
use crate::health::Health;
use crate::log::ChangeLog;
use crate::marker::MarkerFile;
use crate::open::open_store;
use crate::{Config, Replica, memory, origin};

/// The server gives up after this many runs in a row that met damage within `SHORT_RUN`.
const MAX_SHORT_RUNS: u32 = 8;
const SHORT_RUN: Duration = Duration::from_secs(10);
/// The pause after a short run that ended in a read error.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// What outlives each state machine.
struct Server<'a> {
    config: &'a Config,
    key: SecretKey,
    map: Map,
    endpoint: Endpoint,
    marker: MarkerFile,
    health: Arc<Health>,
}

/// [`serve_with`](crate::serve_with), but it stops soon after `stop` is set, and leaves signals
/// alone.
pub fn serve_until<M: Machine>(
    config: &Config,
    stop: &AtomicBool,
    wrap: impl FnMut(Replica) -> M,
) -> anyhow::Result<()> {
    serve_as(read_key_and_map(config)?, config, stop, wrap)
}

/// It changes nothing, and takes for ever if a command or a pipe does not answer.
pub(crate) fn read_key_and_map(config: &Config) -> anyhow::Result<(SecretKey, Map)> {
    config.check()?;
    Ok((config.key()?, quorate_files::read_map(&config.map_file)?))
}

pub(crate) fn serve_as<M: Machine>(
    (key, map): (SecretKey, Map),
    config: &Config,
    stop: &AtomicBool,
    mut wrap: impl FnMut(Replica) -> M,
) -> anyhow::Result<()> {
    let mut endpoint =
        Endpoint::with_limits(&key, config.network_limits()).context("can't set up networking")?;
    let listening = endpoint.listen(config.listen);
    let address = listening.with_context(|| format!("can't listen on {}", config.listen))?;
    let health = Arc::new(Health::new());
    let start_http = |address| {
        http::Server::start(address, health.clone())
            .with_context(|| format!("can't serve metrics on {address}"))
    };
    let _http = config.metrics.map(start_http).transpose()?;
    let marker = MarkerFile::open(&config.runtime_dir, &key.public())?;
    if config.key_command.is_empty()
        && let Err(error) = File::options().write(true).open(&config.key_file)
    {
        warn!(
            %error,
            "key_file is not writable, so this server can't erase its key when it is retired; \
             until you do, it will count toward its group's f"
        );
    }
    if config.tuning.memory() < memory::LEAST {
        warn!(
            needs = memory::LEAST,
            "this server has too little memory, and may use more under load"
        );
    }
    info!(%address, key = %key.public(), version = env!("CARGO_PKG_VERSION"), "starting");

    let mut server = Server { config, key, map, endpoint, marker, health };
    let (mut short_runs, mut met_damage) = (0, false);
    loop {
        let start = Instant::now();
        let damage = match server.run(stop, &mut met_damage, &mut wrap)? {
            // Nothing is known to be lost, so this is no more than a restart.
            Exit::Damaged(Damaged::Unread(cause) | Damaged::Derived(cause)) => {
                error!(?cause, "the disk can't read the store; opening it again");
                server.health.count_damage();
                std::thread::sleep(SHORT_RUN.saturating_sub(start.elapsed()).min(REOPEN_PAUSE));
                continue;
            }
            Exit::Readable => continue,
            Exit::Damaged(damage) => damage,
            Exit::Stopped => {
                info!("stopped");
                return Ok(());
            }
            Exit::Retired if !config.key_command.is_empty() => {
                warn!(
                    "the map has retired this server; erase the key that key_command prints, since until \
                     you do, it counts toward its group's f"
                );
                return Ok(());
            }
            Exit::Retired => {
                info!("the map has retired this server; erasing its key");
                let path = &config.key_file;
                return erase(path, &server.key.public())
                    .with_context(|| format!("can't erase the key in {path:?}"));
            }
            Exit::Duplicate(Duplicate(address)) => bail!(
                "another process is running with this server's key, at {address}, where the map \
                 says that the server is; to move a server, replace it with one that has a new key"
            ),
            Exit::FileMissing(name) => bail!(
                "the file {name} of the store in {:?} has been deleted; the next start will repair it",
                config.data_dir
            ),
            Exit::DiskFailed => bail!("the disk thread ended"),
            Exit::Poll(error) => return Err(error).context("can't wait for sockets"),
        };
        met_damage = true;
        server.health.count_damage();
        short_runs = if start.elapsed() < SHORT_RUN { short_runs + 1 } else { 0 };
        if short_runs == MAX_SHORT_RUNS {
            let dir = &config.data_dir;
            bail!(
                "{damage}; repairs don't last, so check the disk of {dir:?}. {BEFORE_STARTING_EMPTY}"
            );
        }
        error!(cause = ?damage.to_string(), "the store is damaged; salvaging it, then merging from peers");
    }
}

impl Server<'_> {
    /// Opens the store, runs one state machine on it, and closes it again. It clears `met_damage` once a
    /// commit has recorded the loss.
    fn run<M: Machine>(
        &mut self,
        stop: &AtomicBool,
        met_damage: &mut bool,
        wrap: &mut impl FnMut(Replica) -> M,
    ) -> anyhow::Result<Exit> {
        let Self { config, key, map, endpoint, marker, health } = self;
        let options = config.store_options(&key.public());
        let Some(mut store) = open_store(&config.data_dir, &options, stop, health)? else {
            return Ok(Exit::Stopped);
        };
        let data_dir = &config.data_dir;
        let origin =
            origin::establish(data_dir).with_context(|| format!("can't read {data_dir:?}"))?;
        let disk = Disk { marker: marker.marker(), damaged: *met_damage || store.damaged, origin };
        if store.damaged && !*met_damage {
            health.count_damage();
        }
        if origin != Origin::Own {
            // The files from before a rescue would no longer count as a copy once this one had been adopted.
            store.writer.confirm_rescue()?;
            warn!(
                ?origin,
                "the store is a copy, and serves no client until `quorate cluster restore`; one that \
                 is not marked as restored also serves once it has merged from peers that are no copies"
            );
        }
        let settings = quorate_member::Config {
            key: key.clone(),
            map: map.clone(),
            seed: rand::random(),
            tuning: config.tuning.into(),
        };
        let replica = match Replica::start(Now::read(), settings, store.reader.clone(), disk) {
            Ok((replica, first)) => {
                confirm_rescue_unless_lost(&mut store.writer, first)?;
                marker.write(first).map(|()| replica)?
            }
            Err(StartError::Damaged(damage)) => return Ok(Exit::Damaged(damage)),
            Err(error) => bail!("can't start on the store in {:?}: {error}", config.data_dir),
        };
        info!(marker = disk.marker.is_some(), damaged = disk.damaged, "opened the store");
        if replica.map().node_with_key(&key.public()).is_none() {
            warn!(
                "the map does not name this server's key; it waits for one that does \
                 (if it is not a new server, check key_file)"
            );
        }

        std::thread::scope(|scope| {
            let durations = health.commit_durations();
            let disk = DiskThread::spawn(scope, store.writer, marker, endpoint.waker(), durations)
                .context("can't start the disk thread")?;
            let checkers = Checkers::spawn(scope, &endpoint.waker())
                .context("can't start the threads that check signatures")?;
            health.attach(store.reader.clone());
            let reader = store.reader.clone();
            let (machine, store, log) = (wrap(replica), store.reader, ChangeLog::default());
            let duplicate_check = DuplicateCheck::new(key.public(), Now::read().steady);
            let exit = EventLoop {
                machine,
                endpoint,
                disk: &disk,
                checkers,
                store,
                health,
                log,
                duplicate_check,
                data_dir,
            };
            let exit = exit.run(stop);
            endpoint.reset();
            health.detach();
            *met_damage &= !disk.has_committed.get();
            let finished = disk.finish();
            // Its key must go, whatever becomes of its store.
            if matches!(exit, Exit::Retired) {
                return Ok(exit);
            }
            // A commit reads too, and may be the first to meet damage.
            if let (Err(_), Some(damage)) = (&finished, reader.damage()) {
                return Ok(Exit::Damaged(damage));
            }
            finished.with_context(|| {
                format!("the store in {:?} failed; the next start will repair it", config.data_dir)
            })?;
            Ok(exit)
        })
    }
}

/// Erases the key file, unless it has been given another key than `own`, such as a successor's.
fn erase(path: &Path, own: &PublicKey) -> anyhow::Result<()> {
    if quorate_files::read_key(path, quorate_files::NODE_KEY)?.public() != *own {
        warn!(
            ?path,
            "key_file now holds another key, so it stays; erase this server's key yourself"
        );
        return Ok(());
    }
    let mut file = File::options().write(true).open(path)?;
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_all()?;
    Ok(quorate_files::remove(path)?)
}
