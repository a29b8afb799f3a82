//! Start-up, accepting connections, and shutdown.

use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use prometheus_client::registry::Registry;
use quorate_client::ClientConfig;
use tokio::io::AsyncWriteExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::connection::{self, Shared};
use crate::limits::{Budget, MAX_CONNECTIONS, SHARED_BYTES};
use crate::listener::{Listener, Stream, detach};
use crate::metrics::Metrics;
use crate::probe::{Probe, Readings};
use crate::router::Router;
use crate::security::Security;
use crate::threads::Threads;
use crate::{Args, clients};

/// With its default settings redis-py waits five seconds, and then sends the command again. It
/// must get an error before that, or a stalled write could be applied twice.
const DEFAULT_TIMEOUT_MS: NonZeroU64 = NonZeroU64::new(4000).unwrap();
const TLS_HANDSHAKE: Duration = Duration::from_secs(10);
const REFUSAL_TIME: Duration = Duration::from_millis(100);

/// Serves until SIGINT or SIGTERM, then finishes the commands in flight and returns.
///
/// It starts its own runtime, so call it from outside one. It logs through `tracing`, and leaves
/// the choice of a subscriber to the caller.
pub fn run(client_config: &Path, args: Args) -> anyhow::Result<()> {
    let security = Security::load(&args)?;
    let mut config = ClientConfig::load(client_config)?;
    config.timeout_ms.get_or_insert(DEFAULT_TIMEOUT_MS);
    quorate_net::raise_file_limit().context("can't raise the limit on open files")?;
    let mut threads = Threads::new(args.threads)?;
    threads.first().block_on(serve(&config, &args, security, &mut threads))
}

async fn serve(
    config: &ClientConfig,
    args: &Args,
    security: Security,
    threads: &mut Threads,
) -> anyhow::Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut signalled = async || {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    };

    let clients = clients::open(config, args.client_threads)?;
    let client = clients[0].clone();
    let stopping = CancellationToken::new();
    let mut registry = Registry::with_prefix("quorate_gateway");
    let shared = Arc::new(Shared {
        store: Router::start(clients.clone(), &mut registry),
        password: security.password,
        budget: Budget::new(SHARED_BYTES),
        metrics: Metrics::new(&mut registry),
        stopping,
    });
    let readings = Readings { clients, budget: shared.budget.clone() };
    registry.register_collector(Box::new(readings));

    let listener = Listener::bind(&args.listen)
        .await
        .with_context(|| format!("can't listen on {}", args.listen))?;
    let mut http = None;
    if let Some(address) = args.metrics {
        let probe = Probe::new(registry, shared.stopping.clone());
        let server = quorate_net::http::Server::start(address, probe.clone())
            .with_context(|| format!("can't serve metrics on {address}"))?;
        tracing::info!(address = %server.address(), "serving metrics");
        tokio::spawn(probe.watch(client));
        http = Some(server);
    }
    let (tls, password) = (security.tls.is_some(), shared.password.is_some());
    tracing::info!(address = %listener.address()?, tls, password, "gateway listening");

    let connections = TaskTracker::new();
    tokio::select! {
        () = accept(listener, threads, security.tls, &shared, &connections) => {}
        () = signalled() => {}
    }

    tracing::info!(connections = connections.len(), "finishing the commands in flight");
    shared.stopping.cancel();
    connections.close();
    // A command may wait for a running operation, then for the reads ahead of it, then for its own.
    let grace = config.options().timeout.saturating_mul(3).saturating_add(Duration::from_secs(1));
    tokio::select! {
        _ = timeout(grace, connections.wait()) => {}
        () = signalled() => {}
    }
    tracing::info!(unfinished_connections = connections.len(), "gateway stopped");
    drop(http);
    Ok(())
}

async fn accept(
    listener: Listener,
    threads: &mut Threads,
    tls: Option<TlsAcceptor>,
    shared: &Arc<Shared<Router>>,
    connections: &TaskTracker,
) {
    for id in 1.. {
        let mut stream = listener.next().await;
        if connections.len() >= MAX_CONNECTIONS {
            shared.metrics.refused_connections.inc();
            if tls.is_none() {
                let refusal = stream.write_all(b"-ERR max number of clients reached\r\n");
                let _ = timeout(REFUSAL_TIME, refusal).await;
            }
            continue;
        }
        let (stream, tls, shared) = (detach(stream), tls.clone(), shared.clone());
        threads.spawn(connections, async move {
            shared.metrics.connections.inc();
            if let Err(error) = async { converse(stream?()?, tls, id, &shared).await }.await {
                tracing::debug!(connection = id, %error, "connection failed");
            }
            shared.metrics.connections.dec();
        });
    }
}

async fn converse(
    stream: Stream,
    tls: Option<TlsAcceptor>,
    id: i64,
    shared: &Shared<Router>,
) -> io::Result<()> {
    let Some(tls) = tls else { return connection::serve(stream, id, shared).await };
    let handshake = Box::pin(timeout(TLS_HANDSHAKE, tls.accept(stream)));
    match shared.stopping.run_until_cancelled(handshake).await {
        Some(stream) => connection::serve(Box::new(stream??), id, shared).await,
        None => Ok(()),
    }
}
