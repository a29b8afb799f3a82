//! Hands each operation to the gateway that prefers its key's group, so that batches stay large as
//! groups multiply, and a hot key has one proposer.
//!
//! The gateway that took the command is its *origin*, and the preferred one its *agent*. An agent
//! never hands an operation on. It writes nothing until the origin holds the write's draft, so an
//! origin can take any operation back and finish it itself.
//!
//! | File | Its job |
//! |---|---|
//! | `routes` | Which gateway, and which of its clients, prefers which keys |
//! | `hop` | The messages between two gateways |
//! | `origin` | One link to an agent, and when to give it up |
//! | `agent` | Serving other gateways |

mod agent;
mod hop;
mod origin;
mod routes;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anyhow::Context as _;
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use quorate_client::errand::Draft;
use quorate_client::keys::Access;
use quorate_client::{Client, ClientConfig};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::Args;
use crate::listener::Listener;
use crate::store::{self, Failure, Found, Operation, Store};
use origin::{Ending, Peer};
use routes::Routes;

/// A larger write gains nothing from a batch, and its draft would cross the hop again.
const MAX_FORWARDED: usize = 16 << 10;

/// The store that connections use.
#[derive(Clone)]
pub(crate) struct Router(Arc<Mesh>);

/// What a gateway's links share.
pub(crate) struct Mesh {
    clients: Vec<Client>,
    /// How long an operation may take.
    timeout: Duration,
    /// In the order of their addresses, this gateway's own included.
    peers: Vec<Peer>,
    routes: Routes,
    /// Lets a gateway know which of the peers is itself.
    instance: u64,
    forwarded: Counter,
    taken_back: Counter,
    links: Gauge,
}

impl Router {
    /// Starts dialling the peers, and serving them until `stopping`.
    pub(crate) async fn start(
        args: &Args,
        config: &ClientConfig,
        clients: Vec<Client>,
        registry: &mut Registry,
        stopping: &CancellationToken,
    ) -> anyhow::Result<Self> {
        let key = Access::load(&config.credential_file)?.key;
        let (dialling, accepting) = quorate_net::twin_tls(&key, hop::ALPN)?;
        let mut addresses = args.peers.clone();
        addresses.sort_unstable();
        addresses.dedup();
        let (peers, inboxes): (Vec<_>, Vec<_>) = addresses.into_iter().map(Peer::new).unzip();
        let (forwarded, taken_back, links) = Default::default();
        let (routes, instance) = (Routes::new(clients.len(), peers.len()), rand::random());
        let mesh = Arc::new(Mesh {
            clients,
            timeout: config.options().timeout,
            peers,
            routes,
            instance,
            forwarded,
            taken_back,
            links,
        });
        let help = "Operations handed to another gateway";
        registry.register("forwarded", help, mesh.forwarded.clone());
        let help = "Forwarded operations that this gateway ran itself after all";
        registry.register("taken_back", help, mesh.taken_back.clone());
        registry.register("peers", "Other gateways that take operations now", mesh.links.clone());

        if let Some(address) = args.peer_listen {
            let listener = Listener::bind(&crate::Listen::Tcp(address))
                .await
                .with_context(|| format!("can't listen for peers on {address}"))?;
            tracing::info!(address = %listener.address()?, "serving peers");
            let serve = agent::accept(listener, accepting.into(), mesh.clone(), stopping.clone());
            tokio::spawn(stopping.clone().run_until_cancelled_owned(serve));
        }
        for (index, inbox) in inboxes.into_iter().enumerate() {
            tokio::spawn(origin::keep_linked(mesh.clone(), index, inbox, dialling.clone().into()));
        }
        let working = Gauge::default();
        registry.register("client_threads", "Threads at work with the replicas", working.clone());
        tokio::spawn(routes::keep_drawn(mesh.clone(), working));
        Ok(Self(mesh))
    }
}

impl Store for Router {
    type Call = Call;

    fn start(&self, key: &Bytes, operation: Operation) -> Call {
        let Mesh { clients, peers, routes, .. } = &*self.0;
        let is_update = matches!(operation, Operation::Update(_));
        let route = routes.find(|| clients[0].id(key), is_update);
        let agent = route.agent.filter(|_| operation.size() <= MAX_FORWARDED);
        let Some(ending) = agent.and_then(|agent| peers[agent].offer(key, &operation)) else {
            return Call::Own(operation.start(&clients[route.client], key));
        };
        let (mesh, key, began) = (self.0.clone(), key.clone(), Instant::now());
        Call::Forwarded { ending, mesh, key, operation, began }
    }
}

pub(crate) enum Call {
    Own(store::Call),
    Forwarded {
        ending: oneshot::Receiver<Ending>,
        mesh: Arc<Mesh>,
        key: Bytes,
        operation: Operation,
        began: Instant,
    },
    TakenBack(BoxFuture<'static, Found>),
}

impl Mesh {
    /// The client that runs this key's operations here.
    fn client(&self, key: &[u8]) -> &Client {
        &self.clients[self.routes.client(|| self.clients[0].id(key))]
    }

    /// Runs a forwarded operation here, in the time that it has left.
    fn take_back(
        &self,
        key: &[u8],
        operation: Operation,
        draft: Option<Draft>,
        began: Instant,
    ) -> Call {
        self.taken_back.inc();
        let left = self.timeout.saturating_sub(began.elapsed());
        let client = self.client(key).with_timeout(left);
        match draft {
            None => Call::Own(operation.start(&client, key)),
            Some(draft) => Call::TakenBack(operation.finish(&client, key, draft)),
        }
    }
}

impl Future for Call {
    type Output = Found;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Found> {
        match &mut *self {
            Self::Own(call) => call.poll_unpin(cx),
            Self::TakenBack(call) => call.poll_unpin(cx),
            Self::Forwarded { ending, mesh, key, operation, began } => {
                *self = match ready!(ending.poll_unpin(cx)) {
                    Ok(Ending::Done(found)) => return Poll::Ready(Ok(found)),
                    Ok(Ending::TakenBack(draft)) => {
                        mesh.take_back(key, operation.clone(), draft.map(|draft| *draft), *began)
                    }
                    Err(_) => {
                        let cause = "the link to another gateway has stopped".into();
                        return Poll::Ready(Err(Failure { outcome_unknown: true, cause }));
                    }
                };
                self.poll(cx)
            }
        }
    }
}
