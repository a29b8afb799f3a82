//! An origin's link to one agent, which all of its connections share.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::gauge::Gauge;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::wire::write_frame;
use slab::Slab;
use tokio::net::TcpStream;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::pipe::Pipe;
use super::{Ending, PROTOCOL, Request, Response, Settings};

/// An agent is given up once it has owed answers in silence for this many eighths of a timeout.
const SILENT_TICKS: u32 = 4;
const REDIAL_AFTER: Duration = Duration::from_secs(1);

/// Where one connection's forwarded gets end, each under its slot.
#[derive(Default)]
pub(super) struct Mailbox(Mutex<(Endings, Option<Waker>)>);

pub(super) type Endings = Vec<(usize, Ending)>;

impl Mailbox {
    pub(super) fn take(&self, waker: &Waker, empty: &mut Endings) {
        let (ended, own_waker) = &mut *self.0.lock().expect("never poisoned");
        std::mem::swap(ended, empty);
        *own_waker = Some(waker.clone());
    }
}

struct Waiter {
    mailbox: Arc<Mailbox>,
    slot: usize,
}

impl Waiter {
    fn end(self, ending: Ending) {
        let (ended, waker) = &mut *self.mailbox.0.lock().expect("never poisoned");
        ended.push((self.slot, ending));
        waker.take().into_iter().for_each(Waker::wake);
    }
}

#[derive(Default)]
pub(super) struct Link(Mutex<State>);

#[derive(Default)]
struct State {
    /// Whether the agent takes requests.
    is_up: bool,
    output: Vec<u8>,
    /// By request id.
    waiting: Slab<Waiter>,
    /// Of the link's task.
    waker: Option<Waker>,
}

impl State {
    fn set_up(&mut self, is_up: bool, links_up: &Gauge) {
        let was_up = std::mem::replace(&mut self.is_up, is_up);
        links_up.inc_by(i64::from(is_up) - i64::from(was_up));
    }
}

impl Link {
    /// Returns false if the agent takes no requests now.
    pub(super) fn send(&self, key: Bytes, mailbox: Arc<Mailbox>, slot: usize) -> bool {
        let mut state = self.state();
        if state.is_up {
            let id = state.waiting.insert(Waiter { mailbox, slot }) as u32;
            write_frame(&mut state.output, &Request { id, key });
            state.waker.take().into_iter().for_each(Waker::wake);
        }
        state.is_up
    }

    /// Keeps dialling `peer`, unless that turns out to be this gateway.
    pub(super) async fn keep_up(
        self: Arc<Self>,
        peer: String,
        settings: Settings,
        links_up: Gauge,
    ) {
        let mut is_logged = false;
        while let Err(error) = self.run(&peer, settings.clone(), &links_up, &mut is_logged).await {
            if !std::mem::replace(&mut is_logged, true) {
                tracing::warn!(peer, %error, "not forwarding to a peer");
            }
            self.state().set_up(false, &links_up);
            let lost = std::mem::take(&mut *self.state()).waiting;
            lost.into_iter().for_each(|(_, waiter)| waiter.end(Ending::Declined));
            sleep(settings.timeout.min(REDIAL_AFTER)).await;
        }
    }

    async fn run(
        &self,
        peer: &str,
        mut settings: Settings,
        links_up: &Gauge,
        is_logged: &mut bool,
    ) -> io::Result<()> {
        let key = settings.clients.borrow_and_update().access.key.clone();
        settings.check_link()?;
        let mut pipe = timeout(settings.timeout, dial(peer, &key)).await??;
        let (mut ticks, mut silence, mut is_greeted) = (interval(settings.timeout / 8), 0, false);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut responses = Vec::new();
        let turn = |cx: &mut Context| {
            settings.check_link()?;
            let received = pipe.receive(cx, |response| responses.push(response));
            let mut state = self.state();
            for response in responses.drain(..) {
                silence = 0;
                match response {
                    Response::Hello(nonce) if nonce == settings.nonce => {
                        return Poll::Ready(Ok(()));
                    }
                    Response::Hello(_) => {
                        tracing::info!(peer, "forwarding to a peer");
                        (is_greeted, *is_logged) = (true, false);
                        state.set_up(true, links_up);
                    }
                    Response::Ended(id, ending) => {
                        let waiter = state.waiting.try_remove(id as usize);
                        waiter
                            .ok_or_else(|| io::Error::other("it answered no request"))?
                            .end(ending);
                    }
                }
            }
            received?;
            let is_done = is_greeted && state.waiting.is_empty();
            while ticks.poll_tick(cx).is_ready() {
                silence = if is_done { 0 } else { silence + 1 };
            }
            if silence > SILENT_TICKS {
                return Poll::Ready(Err(io::Error::other("it is silent")));
            }
            pipe.output.append(&mut state.output);
            state.waker = Some(cx.waker().clone());
            drop(state);
            pipe.send(cx)?;
            Poll::Pending
        };
        std::future::poll_fn(turn).await
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("never poisoned")
    }
}

async fn dial(peer: &str, key: &SecretKey) -> io::Result<Pipe> {
    let (tls, _) = quorate_net::twin_tls(key, PROTOCOL).map_err(io::Error::other)?;
    let socket = TcpStream::connect(peer).await?;
    socket.set_nodelay(true)?;
    let name = socket.peer_addr()?.ip().into();
    TlsConnector::from(tls).connect(name, socket).await.map(Pipe::new)
}
