//! Takes the links of other gateways, and runs what they forward.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, unfold};
use futures_util::{FutureExt, StreamExt};
use quorate_net::http::Probe as _;
use quorate_protocol::wire::write_frame;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::task::TaskTracker;

use super::host::Host;
use super::patience::Patience;
use super::pipe::Pipe;
use super::share::Share;
use super::{Ending, Finish, Homes, PROTOCOL, Request, Response, Settings};
use crate::budget::{Account, Budget};
use crate::found::Done;
use crate::listener::Listener;
use crate::probe::Probe;
use crate::resources::Resources;
use crate::scripts::Scripts;
use crate::store::{Operation, Queue, Store};

/// Strangers can hold this many descriptors, each for a timeout.
const HANDSHAKES: usize = 32;
/// A link ends once its origin has owed an answer for so many ticks. One that was only paused keeps its homes.
const LONGEST_PAUSE: u32 = 256;
/// How often a link announces hot keys, and looks whether it may end. A long timeout must delay neither, since a key has
/// two homes until its origins have the news.
const BEAT: Duration = Duration::from_millis(60);

pub(crate) struct Agent {
    pub(crate) homes: Arc<Homes>,
    pub(crate) scripts: Arc<Scripts>,
    pub(crate) budget: Arc<Budget>,
    pub(crate) probe: Arc<Probe>,
}

impl Agent {
    /// Serves peers while the gateway is ready. Once it is stopping, each of the `links` ends with its last job.
    pub(crate) async fn accept(self: Arc<Self>, listener: Listener, links: TaskTracker) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let (Either::Left(socket), Ok(())) = (listener.next().await, self.probe.ready()) else {
                continue;
            };
            let (agent, links) = (self.clone(), links.clone());
            tokio::spawn(async move {
                let mut settings = agent.homes.settings.clone();
                let key = settings.clients.borrow_and_update().access.key.clone();
                let tls = quorate_net::twin_tls(&key, PROTOCOL);
                let handshake = TlsAcceptor::from(tls.map_err(io::Error::other)?.1).accept(socket);
                let pipe = Pipe::new(timeout(settings.timeout, handshake).await??);
                drop(permit);
                links.track_future(agent.serve(pipe, settings)).await
            });
        }
    }

    pub(super) async fn serve(&self, mut pipe: Pipe, settings: Settings) -> io::Result<()> {
        let (mut queue, mut ended) = (settings.clients.queue(), Default::default());
        let (mut questions, mut unasked) = mpsc::unbounded_channel();
        let account = Account::new(self.budget.clone());
        let host = Host {
            homes: self.homes.clone(),
            resources: Resources::new(settings.clients.clone(), &account.reservation()),
            scripts: self.scripts.clone(),
            account,
            origin: rand::random(),
            workers: Default::default(),
        };
        let (mut jobs, mut unknown) = (FuturesUnordered::new(), Vec::new());
        // Who waits for the answer to each question, and the tick at which that was asked.
        let mut asked = VecDeque::<(Option<oneshot::Sender<bool>>, u32)>::new();
        let mut patience = Patience::FOR_ORIGIN;
        let (mut ticks, mut tick, mut news_told) = (settings.ticks(), 0_u32, 0);
        let mut beats = interval(BEAT);
        beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut own = self.homes.share.subscribe();
        let first = Some(*own.borrow_and_update()).filter(|it| *it != Share::ALL);
        first.into_iter().for_each(|it| write_frame(&mut pipe.output, &Response::Share(it)));
        let mut shares = pin!(unfold(own, async |mut own| {
            own.changed().await.ok()?;
            let share = *own.borrow_and_update();
            Some((share, own))
        }));
        // For how many beats it has been stopping with no job. Jobs that were on their way have come by the third.
        let mut idle_beats = 0;
        write_frame(&mut pipe.output, &Response::Hello(settings.nonce));
        let turn = |cx: &mut Context| {
            // The queue takes up new clients only when it is polled, so no get of this turn runs on them.
            settings.check_link()?;
            let now = Instant::now();
            // The origin needs the rest of the timeout if a get fails here.
            let (deadline, mut is_pinged) = (now + settings.timeout / 3, false);
            pipe.receive(cx, |request| match request {
                Request::Get(id, key) => queue.push(id.into(), &key, Operation::Get, deadline),
                Request::Run(number, left, job) => {
                    let left = Duration::from_micros(left);
                    patience.note_job(left.div_duration_f32(settings.tick()));
                    let finish = host.run((number, job), questions.clone(), now + left);
                    jobs.push(finish.map(move |finish| Response::Finished(number, finish)));
                }
                Request::Consent(is_given) => {
                    let Some((answer, since)) = asked.pop_front() else { return };
                    patience.answered(tick.wrapping_sub(since).saturating_sub(1) as f32);
                    answer.into_iter().for_each(|answer| _ = answer.send(is_given));
                }
                Request::Ping => is_pinged = true,
                Request::Unknown(number) => unknown.push(number),
            })?;
            for number in unknown.drain(..) {
                write_frame(&mut pipe.output, &Response::Finished(number, Finish::Unsupported));
            }
            if is_pinged {
                write_frame(&mut pipe.output, &Response::Pong);
            }
            while let Poll::Ready(Some(share)) = shares.poll_next_unpin(cx) {
                write_frame(&mut pipe.output, &Response::Share(share));
            }
            while ticks.poll_tick(cx).is_ready() {
                tick = tick.wrapping_add(1);
                if !self.probe.is_stopping() {
                    self.probe.ready().map_err(io::Error::other)?;
                }
                let age = |it: Option<&(_, u32)>| it.map_or(0, |it| tick.wrapping_sub(it.1));
                patience.tick();
                if age(asked.front()) > LONGEST_PAUSE {
                    return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
                } else if patience.has_ended(age(asked.iter().find(|it| it.0.is_some()))) {
                    // The origin holds up every write that is merged with its own.
                    (questions, unasked) = mpsc::unbounded_channel();
                    asked.iter_mut().for_each(|(answer, _)| *answer = None);
                }
            }
            while beats.poll_tick(cx).is_ready() {
                let is_idle = self.probe.is_stopping() && jobs.is_empty();
                idle_beats = if is_idle { idle_beats + 1 } else { 0 };
                if idle_beats == 3 {
                    return Poll::Ready(Ok(()));
                }
                let news = self.homes.with_hot(|keys| keys.news(&mut news_told));
                if !news.is_empty() {
                    write_frame(&mut pipe.output, &Response::Hot(news));
                }
            }
            while let Poll::Ready(Some((question, answer))) = unasked.poll_recv(cx) {
                write_frame(&mut pipe.output, &Response::Question(question));
                asked.push_back((Some(answer), tick));
            }
            while let Poll::Ready(Some(finished)) = jobs.poll_next_unpin(cx) {
                write_frame(&mut pipe.output, &finished);
            }
            queue.poll(cx.waker(), &mut ended);
            for (id, found) in ended.drain(..) {
                let ending = match found {
                    Ok(Done::Value(value, provenance)) => Ending::Found(value, provenance),
                    _ => Ending::Declined,
                };
                write_frame(&mut pipe.output, &Response::Ended(id as u32, ending));
            }
            pipe.send(cx)?;
            Poll::Pending
        };
        // Each turn must reach the socket, however many jobs it has polled.
        unconstrained(std::future::poll_fn(turn)).await
    }
}
