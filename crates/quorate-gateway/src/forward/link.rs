//! An origin's link to one agent, which all of its connections share.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use prometheus_client::metrics::gauge::Gauge;
use quorate_protocol::crypto::SecretKey;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::write_frame;
use slab::Slab;
use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::errand::Assent;
use super::patience::Patience;
use super::pipe::Pipe;
use super::share::Share;
use super::{Ending, Finish, Homes, Job, PROTOCOL, Request, Response, Settings, checks};
use crate::guest::Question;

const REDIAL_AFTER: Duration = Duration::from_millis(250);
/// A home is checked once it has had jobs for so many ticks, and has got none done.
const STALLED_TICKS: u32 = 4;
const NO_HOME: &str = "can't use a gateway as a home; on another machine it needs --peer-listen";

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

/// The gateway at the other end.
pub(super) struct Peer {
    pub(super) address: String,
    /// Present if it comes from the roster: its nonce, and who is told of its hot keys. It is then dialled
    /// only while it is wanted.
    pub(super) home: Option<(u64, Arc<Homes>)>,
}

/// A link has a follower for as long as this is kept.
pub(super) type Place = Arc<()>;

pub(super) struct Link {
    address: String,
    state: Mutex<State>,
    wanted: Notify,
    followers: Place,
    /// Its one permit is held while the peer is being checked.
    checks: Arc<Semaphore>,
    /// Whether the peer has failed its last check.
    is_avoided: AtomicBool,
    has_been_up: AtomicBool,
    links_up: Gauge,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    /// It has never failed, so jobs may wait for its first greeting.
    New,
    Up,
    #[default]
    Down,
}

/// How a job has ended, and what its write has consented to.
type Finished = (Finish, Option<Assent>);

#[derive(Default)]
struct State {
    phase: Phase,
    output: Vec<u8>,
    /// By request id.
    gets: Slab<Waiter>,
    /// By their numbers. None is used twice, since a job that was withdrawn may still run.
    jobs: HashMap<u64, (oneshot::Sender<Finished>, Option<Assent>)>,
    jobs_sent: u64,
    wants_pong: bool,
    share: Share,
    /// Whether it has owed an answer for more than a tick.
    is_late: bool,
    /// Of the link's task.
    waker: Option<Waker>,
}

impl State {
    fn send(&mut self, request: &Request) {
        write_frame(&mut self.output, request);
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// The job gets no more consent.
    fn finish(&mut self, number: u64, finish: Finish) {
        if let Some((waiter, assent)) = self.jobs.remove(&number) {
            _ = waiter.send((finish, assent));
        }
    }

    fn withdraw_jobs(&mut self) {
        let jobs = self.jobs.drain();
        jobs.for_each(|(_, (waiter, assent))| _ = waiter.send((Finish::Unknown, assent)));
    }
}

/// A job that has been sent. If this is dropped, the job runs on.
pub(super) struct Sent {
    pub(super) link: Arc<Link>,
    number: u64,
    finished: oneshot::Receiver<Finished>,
}

impl Sent {
    /// Waits for the job to end, and withdraws it once `patience` has.
    pub(super) async fn finish(mut self, patience: impl Future) -> Finished {
        let finished = tokio::select! {
            biased;
            finished = &mut self.finished => finished,
            _ = patience => {
                self.link.state().finish(self.number, Finish::Unknown);
                Ok(self.finished.try_recv().expect("it has just been finished"))
            }
        };
        finished.expect("every job is finished")
    }
}

/// The task of a link, which is down once this is dropped.
struct Keeper {
    link: Arc<Link>,
    peer: Peer,
    settings: Settings,
    is_logged: bool,
}

impl Link {
    /// A link, and the task that keeps dialling its peer unless that turns out to be this gateway.
    pub(super) fn new(
        peer: Peer,
        settings: Settings,
        links_up: Gauge,
    ) -> (Arc<Self>, impl Future<Output = ()>) {
        let phase = if peer.home.is_some() { Phase::New } else { Phase::Down };
        let state = Mutex::new(State { phase, ..State::default() });
        let (checks, is_avoided) = (Semaphore::new(1).into(), false.into());
        let link = Arc::new(Self {
            address: peer.address.clone(),
            state,
            wanted: Notify::new(),
            followers: Place::default(),
            checks,
            is_avoided,
            has_been_up: false.into(),
            links_up,
        });
        (link.clone(), Keeper { link, peer, settings, is_logged: false }.keep_up())
    }

    /// Returns false if the agent takes no requests now.
    pub(super) fn send(&self, key: Bytes, mailbox: Arc<Mailbox>, slot: usize) -> bool {
        let mut state = self.state();
        if state.phase == Phase::Up {
            let id = state.gets.insert(Waiter { mailbox, slot }) as u32;
            state.send(&Request::Get(id, key));
        }
        state.phase == Phase::Up
    }

    /// Has the peer dialled unless the link is up, and returns its share if it takes jobs now.
    pub(super) fn want(&self) -> Option<Share> {
        let State { phase, share, .. } = *self.state();
        if phase != Phase::Up {
            self.wanted.notify_one();
        }
        (phase != Phase::Down && !self.is_avoided.load(Relaxed)).then_some(share)
    }

    /// If not, none of its jobs has left this gateway.
    pub(super) fn has_been_up(&self) -> bool {
        self.has_been_up.load(Relaxed)
    }

    /// It is `None` while another check is under way.
    pub(super) fn begin_check(&self) -> Option<OwnedSemaphorePermit> {
        self.checks.clone().try_acquire_owned().ok()
    }

    /// Has writes go elsewhere while the peer has a `fault`, also those that it has been sent.
    pub(super) fn avoid(&self, fault: Option<Arc<str>>) {
        match (self.is_avoided.swap(fault.is_some(), Relaxed), fault) {
            (false, Some(cause)) => {
                tracing::warn!(peer = self.address, %cause, "avoiding a home");
                self.state().withdraw_jobs();
            }
            (true, None) => tracing::info!(peer = self.address, "using a home again"),
            _ => {}
        }
    }

    /// Whether it is up. It also pings the peer, so that it does not stay so if that is frozen.
    pub(super) fn is_answering(&self) -> bool {
        let mut state = self.state();
        state.wants_pong = true;
        state.phase == Phase::Up
    }

    /// A place for a follower, if it is prompt and has fewer than `most`. Hot writes don't count: behind a backlog
    /// of those, followers that ran at their origins would get in the home's way, and keep it from catching up.
    pub(super) fn take_follower(&self, most: usize) -> Option<Place> {
        let has_room = !self.state().is_late && Arc::strong_count(&self.followers) <= most;
        has_room.then(|| self.followers.clone())
    }

    pub(super) fn run(
        self: Arc<Self>,
        job: Job,
        deadline: Instant,
        assent: Option<Assent>,
    ) -> Sent {
        let ((waiter, finished), mut state) = (oneshot::channel(), self.state());
        let (number, left) = (state.jobs_sent, (deadline - Instant::now()).as_micros() as Micros);
        state.jobs_sent += 1;
        state.jobs.insert(number, (waiter, assent));
        match state.phase {
            Phase::Down => state.finish(number, Finish::Unknown),
            _ => state.send(&Request::Run(number, left, job)),
        }
        drop(state);
        Sent { link: self, number, finished }
    }

    fn take_down(&self) {
        let mut state = self.state();
        state.withdraw_jobs();
        let empty = State { jobs_sent: state.jobs_sent, ..State::default() };
        let lost = std::mem::replace(&mut *state, empty);
        drop(state);
        self.links_up.dec_by((lost.phase == Phase::Up).into());
        lost.gets.into_iter().for_each(|(_, waiter)| waiter.end(Ending::Declined));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("never poisoned")
    }
}

impl Keeper {
    async fn keep_up(mut self) {
        loop {
            if self.peer.home.is_some() {
                self.link.wanted.notified().await;
            }
            let Err(error) = self.run().await else { return };
            if !std::mem::replace(&mut self.is_logged, true) {
                let peer = &self.peer.address;
                match self.link.state().phase {
                    Phase::New => tracing::warn!(peer, %error, "{NO_HOME}"),
                    _ => tracing::warn!(peer, %error, "not forwarding to a peer"),
                }
            }
            self.link.take_down();
            sleep(self.settings.timeout.min(REDIAL_AFTER)).await;
        }
    }

    async fn run(&mut self) -> io::Result<()> {
        let key = self.settings.clients.borrow_and_update().access.key.clone();
        let patience = self.settings.timeout / if self.peer.home.is_some() { 4 } else { 1 };
        // A gateway that was paused is about to renew it, and would meanwhile contend with its keys' homes.
        _ = timeout(patience, self.settings.lease.renewed()).await;
        self.settings.check_link()?;
        let dialled = Instant::now();
        let mut pipe = timeout(patience, dial(&self.peer.address, &key)).await??;
        let (mut ticks, mut silence, mut responses) = (self.settings.ticks(), 0_u32, Vec::new());
        let (mut patience, mut stall) = (Patience::FOR_HOME, 0_u32);
        // A handshake takes two round trips.
        patience.answered(dialled.elapsed().div_duration_f32(2 * self.settings.tick()));
        let turn = |cx: &mut Context| {
            self.settings.check_link()?;
            let received = pipe.receive(cx, |response| responses.push(response));
            for response in responses.drain(..) {
                patience.answered(std::mem::take(&mut silence).saturating_sub(1) as f32);
                if matches!(response, Response::Finished(_, Finish::Committed | Finish::Read(_))) {
                    stall = 0;
                }
                if matches!(response, Response::Hello(nonce) if nonce == self.settings.nonce) {
                    return Poll::Ready(Ok(()));
                }
                self.take(response)?;
            }
            received?;
            let mut state = self.link.state();
            let is_up = state.phase == Phase::Up;
            let is_done =
                is_up && state.gets.is_empty() && state.jobs.is_empty() && !state.wants_pong;
            while ticks.poll_tick(cx).is_ready() {
                silence = if is_done { 0 } else { silence + 1 };
                stall = if state.jobs.is_empty() { 0 } else { stall + 1 };
                patience.tick();
                if stall >= STALLED_TICKS {
                    checks::suspect(&self.link, &self.settings);
                }
                if silence == 1 {
                    write_frame(&mut pipe.output, &Request::Ping);
                }
            }
            state.is_late = silence > 1;
            if patience.has_ended(silence) {
                return Poll::Ready(Err(io::Error::other("it is silent")));
            } else if is_up {
                pipe.output.append(&mut state.output);
            }
            state.waker = Some(cx.waker().clone());
            drop(state);
            pipe.send(cx)?;
            Poll::Pending
        };
        std::future::poll_fn(turn).await
    }

    fn take(&mut self, response: Response) -> io::Result<()> {
        let Self { link, peer: Peer { address: peer, home }, .. } = self;
        match response {
            Response::Hello(nonce) if home.as_ref().is_some_and(|(own, _)| *own != nonce) => {
                return Err(io::Error::other("another gateway has its address"));
            }
            Response::Hello(_) => {
                tracing::info!(peer, "forwarding to a peer");
                link.has_been_up.store(true, Relaxed);
                let before = std::mem::replace(&mut link.state().phase, Phase::Up);
                link.links_up.inc_by((before != Phase::Up).into());
                home.iter().for_each(|(_, homes)| homes.linked.notify_waiters());
                self.is_logged = false;
            }
            Response::Ended(id, ending) => {
                let waiter = link.state().gets.try_remove(id as usize);
                waiter.ok_or_else(|| io::Error::other("it answered no request"))?.end(ending);
            }
            Response::Question(Question { number, effect, proposal }) => {
                let State { jobs, output, .. } = &mut *link.state();
                let assent = jobs.get_mut(&number).and_then(|(_, assent)| assent.as_mut());
                let is_given = assent.is_some_and(|assent| assent.answer(effect, proposal));
                write_frame(output, &Request::Consent(is_given));
            }
            Response::Finished(number, finish) => link.state().finish(number, finish),
            Response::Hot(keys) => home.iter().for_each(|(_, homes)| homes.take_news(link, &keys)),
            Response::Pong => link.state().wants_pong = false,
            Response::Share(share) => link.state().share = share,
        }
        Ok(())
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.link.take_down();
    }
}

async fn dial(peer: &str, key: &SecretKey) -> io::Result<Pipe> {
    let (tls, _) = quorate_net::twin_tls(key, PROTOCOL).map_err(io::Error::other)?;
    let socket = TcpStream::connect(peer).await?;
    socket.set_nodelay(true)?;
    let name = socket.peer_addr()?.ip().into();
    TlsConnector::from(tls).connect(name, socket).await.map(Pipe::new)
}
