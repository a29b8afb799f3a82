//! Start-up, accepting connections, and shutdown.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::join;
use prometheus_client::registry::Registry;
use quorate_client::ClientConfig;
use quorate_client::keys::Role;
use quorate_protocol::time::Now;
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::admission::{Strangers, max_connections};
use crate::blocking::Lookout;
use crate::budget::Budget;
use crate::clients::{self, Clients, Current, until_one_stops};
use crate::connection::{self, Accepted, Shared};
use crate::forward::{Agent, Homes, Origin, Settings};
use crate::heartbeat::{Watch, pause_between};
use crate::lease::Lease;
use crate::limits::{PATIENCE, SHARED_BYTES, STOCK_TIMEOUT};
use crate::listener::{Listener, Socket, Stream, await_delivery, has_input, source};
use crate::listing::Listings;
use crate::metrics::Metrics;
use crate::order::{Arrivals, Door, Sender};
use crate::probe::{Probe, Readings};
use crate::reload::{Files, Hangups, load_config, read_access};
use crate::restart::{self, Handover};
use crate::security::{OwnUser, Security, Tls};
use crate::threads::{self, Threads};
use crate::window::InFlight;
use crate::{Args, Listen};

const TLS_HANDSHAKE: Duration = Duration::from_secs(10);
/// How long connections have to close between commands, before they are closed amid them.
const DRAIN: Duration = Duration::from_millis(250);
const SWEEP_EVERY: Duration = Duration::from_secs(1);
/// A gateway with a senior still makes one in so many sweeps, in case that can't reach some group.
const JUNIOR_SWEEPS: u32 = 64;
const REFUSAL_TIME: Duration = Duration::from_millis(100);
const TOO_MANY: &str = "-ERR max number of clients reached\r\n";
const OTHER_USER: &str = "-DENIED this gateway takes logins with no password, so it serves only its own \
    user: start it with --password-file, with no `nopass` in --users-file, or with --listen unix:PATH and --socket-group\r\n";

/// Serves until SIGINT or SIGTERM, then finishes the commands in flight and returns. On SIGUSR2, if the process's
/// program could start again, it finishes them too, and runs that anew while new connections wait. On SIGHUP it
/// reads its files again. If one of its clients dies, it stops in the same way, and returns an error.
///
/// It starts its own runtime, so call it from outside one. It logs through `tracing`, and leaves
/// the choice of a subscriber to the caller.
pub fn run(client_config: &Path, args: Args) -> anyhow::Result<()> {
    if args.check {
        return restart::check(client_config, &args);
    }
    let inherited = Handover::inherit().context("can't take over the listening socket")?;
    let threads = Threads::new(args.threads)?;
    // A file may be replaced just after it has been read, so this comes first.
    let hangups = threads.first().0.block_on(async { Hangups::listen() })?;
    let restarts = threads.first().0.block_on(async { signal(SignalKind::user_defined2()) })?;
    let security = Security::load(&args, inherited.is_some())?;
    let config = load_config(client_config)?;
    let descriptors =
        quorate_net::raise_file_limit().context("can't raise the limit on open files")?;
    if config.options().timeout >= STOCK_TIMEOUT {
        tracing::warn!(
            "timeout_ms is 2 s or more: a Redis client that waits less may apply a write twice"
        );
    }
    // Busy connections must not delay the links to other gateways, which would take this one for dead.
    let links = threads::runtime("gateway-links")?;
    let descriptors = descriptors.try_into().unwrap_or(usize::MAX).saturating_sub(args.peers.len());
    let handover = threads.first().0.block_on(serve(
        (client_config, &config),
        &args,
        (security, hangups, restarts),
        (descriptors, inherited),
        (&threads, links.handle()),
    ))?;
    handover.map_or(Ok(()), |it| Err(it.restart()).context("can't run the program anew"))
}

/// Returns its listening socket if it is to restart.
async fn serve(
    (config_file, config): (&Path, &ClientConfig),
    args: &Args,
    (security, hangups, mut restarts): (Security, Hangups, Signal),
    (descriptors, inherited): (usize, Option<Handover>),
    (threads, links): (&Threads, &Handle),
) -> anyhow::Result<Option<Handover>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut signalled = async || {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    };

    let map = config.newest_map()?;
    let access = tokio::select! {
        access = read_access(config) => access?,
        () = signalled() => return Ok(None),
    };
    let count = args.client_threads.map_or(1, usize::from);
    let first = Clients::open(&map, &access, &config.options(), count)?;
    let (renewals, clients) = watch::channel(Arc::new(first));
    let stopping = CancellationToken::new();
    let mut registry = Registry::with_prefix("quorate_gateway");
    let (limit, nonce) =
        (config.options().timeout, RandomState::new().hash_one(std::process::id()));
    let lease = Lease::default();
    let forwarding =
        Settings { clients: clients.clone(), lease: lease.clone(), timeout: limit, nonce };
    let current = clients.clone();
    let annotation_life = move || current.borrow().annotation_life();
    let succession = inherited.as_ref().and_then(|it| it.succession);
    let arrivals = Arrivals::succeeding(succession, limit, || Now::read().wall, annotation_life);
    let homes = Homes::new(forwarding, &mut registry);
    let metrics = Metrics::new(&mut registry);
    let shared = Arc::new(Shared {
        store: Origin::start(homes.clone(), &args.peers, &mut registry),
        timeout: limit,
        users: security.users,
        is_ordered: !args.unordered_pipelines,
        in_flight: InFlight::new(!args.unordered_pipelines).into(),
        arrivals: arrivals.context("can't watch for closes")?,
        scripts: Arc::default(),
        strangers: Strangers::default(),
        budget: Budget::new(SHARED_BYTES),
        listings: Listings::new(args.allow_flush).into(),
        lookout: Lookout::new(metrics.waiting_pops.clone()),
        metrics: metrics.into(),
        draining: stopping.child_token(),
        restart: OnceLock::new(),
        stopping,
    });
    shared.users.register(&mut registry);
    let readings = Readings { clients: clients.clone(), budget: shared.budget.clone() };
    registry.register_collector(Box::new(readings));

    let waiting_since = inherited.as_ref().map(Handover::since);
    let listener = match inherited {
        Some(handover) => Listener::resume(&args.listen, handover.socket),
        None => Listener::bind(&args.listen, args.socket_group).await,
    };
    let listener = listener.with_context(|| format!("can't listen on {}", args.listen))?;
    let (probe, mut http) = (Probe::new(registry, shared.draining.clone()), None);
    if let Some(address) = args.metrics {
        let server = quorate_net::http::Server::start(address, probe.clone())
            .with_context(|| format!("can't serve metrics on {address}"))?;
        tracing::info!(address = %server.address(), "serving metrics");
        http = Some(server);
    }
    tokio::spawn(probe.clone().watch(clients.clone(), lease));
    tokio::spawn(sweep(clients.clone(), homes.clone()));
    if args.client_threads.is_none() {
        let homes = homes.clone();
        tokio::spawn(clients::balance(clients.clone(), move || homes.has_hosted_transactions()));
    }
    let (connections, hosted) = (TaskTracker::new(), TaskTracker::new());
    let may_write = access.credential.grant.body.role == Role::Writer;
    if let Some(address) = args.peer_address(may_write) {
        let listener =
            links.spawn(async move { Listener::bind(&Listen::Tcp(address), None).await });
        let listener =
            listener.await?.with_context(|| format!("can't listen for peers on {address}"))?;
        tracing::info!(address = %listener.address()?, "serving peers");
        if let (Listen::Tcp(address), true) = (listener.address()?, may_write && !args.no_homes) {
            links.spawn(homes.clone().keep_up(address));
        }
        let (scripts, budget) = (shared.scripts.clone(), shared.budget.clone());
        let agent = Arc::new(Agent { homes: homes.clone(), scripts, budget, probe });
        links.spawn(agent.accept(listener, hosted.clone()));
    }
    let (tls, password) = (security.tls.is_some(), shared.users.need_login());
    let max_connections = max_connections(descriptors, shared.store.links());
    tracing::info!(address = %listener.address()?, tls, password, max_connections, "gateway listening");

    let (tls, own_user) = (security.tls.as_ref(), security.own_user);
    let files = Files {
        config: (config_file, config.clone()),
        users_file: security.users_file,
        users: (&shared.users, &shared.arrivals),
        tls,
        clients: &renewals,
    };
    let watch = threads.first().1.watch();
    let paused_since = Cell::new(waiting_since);
    let door = Door::open(shared.arrivals.clone(), listener.descriptor(), shared.stopping.clone())?;
    let accepting = accept(
        (&listener, door, &watch, &paused_since),
        threads,
        tls,
        own_user,
        descriptors,
        &shared,
        &connections,
    );
    let mut accepting = Box::pin(watch.clone().run(Box::pin(accepting)));
    let must_restart = tokio::select! {
        _ = &mut accepting => unreachable!("the lobby is open"),
        () = threads.balance() => Ok(false),
        () = files.reload_on_each(hangups) => Ok(false),
        () = signalled() => Ok(false),
        () = restart::wanted(&mut restarts) => Ok(true),
        () = until_one_stops(&clients) => Err(anyhow!("a client's thread has died, so the gateway can't serve")),
    };
    shared.arrivals.close_lobby();
    accepting.await;
    let socket =
        Some(listener).filter(|_| matches!(must_restart, Ok(true))).map(Listener::leave_open);
    let since = paused_since.get().unwrap_or(watch.since());
    let mut handover = socket.transpose()?.map(|socket| Handover::new(socket, since));

    tracing::info!(connections = connections.len(), "finishing the commands in flight");
    homes.stop();
    if handover.is_some() {
        shared.restart.get_or_init(Instant::now);
    }
    shared.draining.cancel();
    connections.close();
    hosted.close();
    // Every command is answered within one timeout and an eighth. The rest is for the replies' way.
    let grace = config.options().timeout.saturating_mul(3).saturating_add(Duration::from_secs(1));
    let finished = async {
        _ = timeout(DRAIN, connections.wait()).await;
        shared.stopping.cancel();
        join(connections.wait(), hosted.wait()).await
    };
    tokio::select! {
        _ = timeout(grace, finished) => {}
        () = signalled() => handover = None,
    }
    tracing::info!(unfinished_connections = connections.len(), "gateway stopped");
    drop(http);
    handover.iter_mut().for_each(|it| it.succession = shared.arrivals.succession());
    must_restart.map(|_| handover)
}

/// Finishes the transactions that crashed clients have left, so that readers need not wait for them.
/// Gateways that sweep one together fight over each of its keys, so most leave it to their senior.
async fn sweep(clients: Current, homes: Arc<Homes>) {
    loop {
        tokio::time::sleep(SWEEP_EVERY).await;
        if homes.has_senior() && !rand::random_ratio(1, JUNIOR_SWEEPS) {
            continue;
        }
        let sweep = clients.borrow().all[0].sweep();
        if let Err(error) = sweep.await {
            tracing::debug!(%error, "can't look for abandoned transactions");
        }
    }
}

/// `paused_since` says since when connections may have waited, if that is before the task was last woken.
async fn accept(
    (listener, door, watch, paused_since): (&Listener, Door, &Watch, &Cell<Option<Instant>>),
    threads: &Threads,
    tls: Option<&Tls>,
    mut own_user: Option<OwnUser>,
    descriptors: usize,
    shared: &Arc<Shared<Origin>>,
    connections: &TaskTracker,
) {
    // A pause counts until every connection that queued during it has been accepted.
    while let Some((socket, sender)) = door.next(|| paused_since.set(None)).await {
        consume_budget().await;
        let (id, Ok(mut stream)) = (sender.id as i64, listener.stream(socket)) else { continue };
        let queued = paused_since.get().unwrap_or(watch.since());
        paused_since.set((!pause_between(queued, Instant::now()).is_zero()).then_some(queued));
        let is_full = connections.len() >= max_connections(descriptors, shared.store.links());
        let refusal = if own_user.as_mut().is_some_and(|own| !is_from(own, &stream)) {
            Some(OTHER_USER)
        } else {
            (is_full && !shared.strangers.evict().await).then_some(TOO_MANY)
        };
        if let Some(refusal) = refusal {
            shared.metrics.refused_connections.inc();
            tracing::debug!(connection = id, refusal, "refused a connection");
            if tls.is_none() {
                let _ = timeout(REFUSAL_TIME, stream.write_all(refusal.as_bytes())).await;
            }
            continue;
        }
        let Ok(source) = source(&stream) else { continue };
        let (stream, tls, shared) = (Socket::new(stream), tls.map(Tls::acceptor), shared.clone());
        threads.spawn(id as u64, |watch| {
            let may_be_stranger = tls.is_some() || shared.users.need_login();
            let stranger = may_be_stranger.then(|| shared.strangers.admit(id, watch.clone()));
            let accepted = Accepted { source, watch: watch.clone(), delay: Duration::ZERO };
            let tracked = connections.token();
            async move {
                shared.metrics.connections.inc();
                shared.metrics.accepted_connections.inc();
                let ended = {
                    let talk = pin!(converse(stream, tls, (sender, accepted, queued), &shared));
                    watch.run(talk).await
                };
                if let Some(Err(error)) = ended {
                    tracing::debug!(connection = id, %error, "connection failed");
                }
                shared.strangers.forget(id);
                shared.metrics.connections.dec();
                drop((tracked, stranger));
            }
        });
    }
}

fn is_from(own: &mut OwnUser, stream: &Stream) -> bool {
    let Either::Left(tcp) = stream else { return false };
    tcp.peer_addr().and_then(|from| own.owns(from, tcp.local_addr()?)).unwrap_or(false)
}

/// The connection has waited to be accepted since no earlier than `queued`.
async fn converse(
    mut stream: Socket,
    tls: Option<TlsAcceptor>,
    (sender, mut accepted, queued): (Arc<Sender>, Accepted, Instant),
    shared: &Shared<Origin>,
) -> io::Result<()> {
    let has_written = if let Some(tls) = tls {
        let handshake = Box::pin(timeout(TLS_HANDSHAKE, tls.accept(&mut stream)));
        let Some(secured) = shared.stopping.run_until_cancelled(handshake).await else {
            return Ok(());
        };
        connection::serve(Box::new(secured??), accepted, sender, shared).await?
    } else {
        // Under TLS, a peer sends commands only after the gateway has answered it.
        if has_input(stream.here()?).await? {
            accepted.delay = pause_between(queued, Instant::now());
        }
        connection::serve(&mut stream, accepted, sender, shared).await?
    };
    let gives_up = || shared.leaves_behind(has_written);
    timeout(PATIENCE, await_delivery(stream.here()?, gives_up)).await?
}
