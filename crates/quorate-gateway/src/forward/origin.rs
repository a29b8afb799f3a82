//! One link to an agent, and when to give it up.
//!
//! Giving up ends the connection, so nothing more is allowed to proceed on it. The operations that
//! were open go back to their callers, each with the last draft that was allowed.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use quorate_client::errand::Draft;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::Mesh;
use super::hop::{self, MAX_OPEN, MAX_UNSENT, Serial, ToAgent, ToOrigin};
use crate::store::Operation;

/// An agent is given up when one operation has used a quarter of its time.
const PATIENCE: u32 = 4;
/// Or when it has said nothing for a sixteenth of that time, with operations open.
const SILENCE: u32 = 16;
const CHECK_EVERY: Duration = Duration::from_millis(25);
const DIAL_TIME: Duration = Duration::from_secs(5);
const FIRST_REDIAL: Duration = Duration::from_millis(20);
const LAST_REDIAL: Duration = Duration::from_secs(1);
/// After this long an agent is tried again without a test, since the key may be at fault.
const PROBATION: Duration = Duration::from_secs(30);

type Hop = hop::Hop<TlsStream<TcpStream>, ToOrigin>;

/// How an operation left its link.
pub(crate) enum Ending {
    Done(Option<Bytes>),
    TakenBack(Option<Box<Draft>>),
}

pub(super) struct Order {
    key: Bytes,
    operation: Operation,
    caller: oneshot::Sender<Ending>,
}

/// The callers' end of a link.
pub(super) struct Peer {
    address: String,
    is_up: AtomicBool,
    /// The link takes orders as they come, and connections' depths bound them meanwhile.
    orders: mpsc::UnboundedSender<Order>,
}

type Inbox = mpsc::UnboundedReceiver<Order>;

impl Peer {
    pub(super) fn new(address: String) -> (Self, Inbox) {
        let (orders, inbox) = mpsc::unbounded_channel();
        (Self { address, is_up: false.into(), orders }, inbox)
    }

    /// Hands an operation over, if the link is up.
    pub(super) fn offer(
        &self,
        key: &Bytes,
        operation: &Operation,
    ) -> Option<oneshot::Receiver<Ending>> {
        if !self.is_up.load(Ordering::Relaxed) {
            return None;
        }
        let (caller, ending) = oneshot::channel();
        self.orders.send(Order { key: key.clone(), operation: operation.clone(), caller }).ok()?;
        Some(ending)
    }
}

pub(super) async fn keep_linked(
    mesh: Arc<Mesh>,
    index: usize,
    mut inbox: Inbox,
    tls: TlsConnector,
) {
    let peer = &mesh.peers[index];
    let (mut pause, mut stuck, mut last_cause) = (Duration::ZERO, None, String::new());
    let mut given_up = Instant::now();
    loop {
        stuck.take_if(|_| given_up.elapsed() > PROBATION);
        let dialled = tokio::select! {
            dialled = async {
                sleep(pause).await;
                timeout(DIAL_TIME, dial(&peer.address, &tls, stuck.clone())).await?
            } => dialled,
            // An order can slip in just as the link goes down.
            () = async {
                while let Some(order) = inbox.recv().await {
                    _ = order.caller.send(Ending::TakenBack(None));
                }
            } => return,
        };
        let error = match dialled {
            Ok((_, instance)) if instance == mesh.instance => {
                _ = mesh.routes.own.set(index);
                return;
            }
            Ok((hop, _)) => {
                tracing::info!(peer = peer.address, "forwarding to a gateway");
                let mut link = Link::new(hop, &mesh);
                peer.is_up.store(true, Ordering::Relaxed);
                mesh.links.inc();
                let error = link.run(&mut inbox).await;
                mesh.links.dec();
                peer.is_up.store(false, Ordering::Relaxed);
                (stuck, pause) = (link.take_back_all(&peer.address), Duration::ZERO);
                given_up = Instant::now();
                last_cause.clear();
                error
            }
            Err(error) => error,
        };
        let cause = error.to_string();
        if cause != last_cause {
            tracing::warn!(peer = peer.address, cause, "not forwarding to a gateway");
        }
        (pause, last_cause) = ((2 * pause).clamp(FIRST_REDIAL, LAST_REDIAL), cause);
    }
}

/// Returns the agent's instance too. One that was given up may still be cut off from the replicas,
/// so it must first read the key that it was `stuck` on.
async fn dial(address: &str, tls: &TlsConnector, stuck: Option<Bytes>) -> io::Result<(Hop, u64)> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    let name = stream.peer_addr()?.ip().into();
    let mut hop: Hop = hop::open(tls.connect(name, stream).await.map_err(explain)?);
    let Some(ToOrigin::Hello(instance)) = hop.next().await.transpose()? else {
        return Err(io::Error::other("it did not say hello"));
    };
    if let Some(key) = stuck {
        hop.send(ToAgent::Begin(0, key, Operation::Get)).await?;
        if !matches!(hop.next().await.transpose()?, Some(ToOrigin::Done(..))) {
            return Err(io::Error::other("it can't read from the cluster"));
        }
    }
    Ok((hop, instance))
}

fn explain(error: io::Error) -> io::Error {
    io::Error::other(format!("{error}; gateways link only if they use the same credential file"))
}

/// An operation that the agent has.
struct Open {
    key: Bytes,
    caller: oneshot::Sender<Ending>,
    /// The last draft that was allowed to proceed.
    allowed: Option<Box<Draft>>,
    sent: Instant,
}

struct Link<'a> {
    hop: Hop,
    mesh: &'a Mesh,
    /// From serial `first` on. The front one has not ended.
    open: VecDeque<Option<Open>>,
    first: Serial,
    heard: Instant,
}

impl<'a> Link<'a> {
    fn new(hop: Hop, mesh: &'a Mesh) -> Self {
        Self { hop, mesh, open: VecDeque::new(), first: 0, heard: Instant::now() }
    }

    /// Runs until the agent is to be given up, and says why.
    async fn run(&mut self, inbox: &mut Inbox) -> io::Error {
        let mut checks = pin!(interval(CHECK_EVERY));
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let turn = |cx: &mut Context| -> Poll<io::Result<std::convert::Infallible>> {
            let now = Instant::now();
            while let Poll::Ready(message) = self.hop.poll_next_unpin(cx)? {
                self.heard = now;
                self.hear(message.ok_or_else(|| io::Error::other("it closed the connection"))?)?;
            }
            while let Poll::Ready(Some(order)) = inbox.poll_recv(cx) {
                self.begin(order, now);
            }
            _ = SinkExt::<ToAgent>::poll_flush_unpin(&mut self.hop, cx)?;
            // An idle link has no timer.
            while !self.open.is_empty() && checks.poll_tick(cx).is_ready() {
                self.check(now)?;
            }
            Poll::Pending
        };
        let Err(error) = tokio::task::unconstrained(std::future::poll_fn(turn)).await;
        error
    }

    fn check(&self, now: Instant) -> io::Result<()> {
        let Some(Some(Open { sent, .. })) = self.open.front() else { return Ok(()) };
        let timeout = self.mesh.timeout;
        if now - self.heard.max(*sent) > timeout / SILENCE {
            Err(io::Error::other("it is silent"))
        } else if now - *sent > timeout / PATIENCE {
            Err(io::Error::other("it is too slow"))
        } else {
            Ok(())
        }
    }

    fn begin(&mut self, Order { key, operation, caller }: Order, now: Instant) {
        if self.open.len() >= MAX_OPEN || self.hop.write_buffer().len() >= MAX_UNSENT {
            return drop(caller.send(Ending::TakenBack(None)));
        }
        let message = ToAgent::Begin(self.first + self.open.len() as Serial, key, operation);
        hop::queue(&mut self.hop, &message);
        if let ToAgent::Begin(_, key, _) = message {
            self.open.push_back(Some(Open { key, caller, allowed: None, sent: now }));
        }
        self.mesh.forwarded.inc();
    }

    fn hear(&mut self, message: ToOrigin) -> io::Result<()> {
        let stray = || io::Error::other("it answered what was not asked");
        let (ToOrigin::Drafted(serial, _)
        | ToOrigin::Done(serial, _)
        | ToOrigin::Failed { serial, .. }) = message
        else {
            return Err(stray());
        };
        let slot = self.open.get_mut(serial.wrapping_sub(self.first) as usize).ok_or_else(stray)?;
        let mut open = slot.take().ok_or_else(stray)?;
        let ending = match message {
            ToOrigin::Drafted(_, draft) if self.mesh.client(&open.key).can_finish(&draft) => {
                open.allowed = Some(draft);
                *slot = Some(open);
                hop::queue(&mut self.hop, &ToAgent::Proceed(serial));
                return Ok(());
            }
            ToOrigin::Done(_, found) => Ending::Done(found.map(Bytes::from)),
            ToOrigin::Failed { outcome_unknown, .. } => {
                Ending::TakenBack(open.allowed.filter(|_| outcome_unknown))
            }
            _ => {
                hop::queue(&mut self.hop, &ToAgent::Abandon(serial));
                Ending::TakenBack(None)
            }
        };
        _ = open.caller.send(ending);
        while self.open.pop_front_if(|open| open.is_none()).is_some() {
            self.first += 1;
        }
        Ok(())
    }

    /// Returns the key that had waited longest.
    fn take_back_all(self, peer: &str) -> Option<Bytes> {
        let open = || self.open.iter().flatten();
        let (operations, drafts) =
            (open().count(), open().filter(|open| open.allowed.is_some()).count());
        tracing::info!(peer, operations, drafts, "taking operations back");
        let mut stuck = None;
        for Open { key, caller, allowed, .. } in self.open.into_iter().flatten() {
            stuck.get_or_insert_with(|| Bytes::copy_from_slice(&key));
            _ = caller.send(Ending::TakenBack(allowed));
        }
        stuck
    }
}
