//! Runs the operations that other gateways forward.

use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use foldhash::HashMap;
use quorate_net::http::Probe as _;
use quorate_protocol::time::Now;
use quorate_protocol::wire::write_frame;
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::task::TaskTracker;

use super::pipe::Pipe;
use super::{Call, Ending, PROTOCOL, Request, Response};
use crate::batch::Batch;
use crate::clients::Current;
use crate::listener::Listener;
use crate::probe::Probe;
use crate::store::{Done, Failure, Found, Operation, Queue, Store};

/// Strangers can hold this many descriptors, each for a timeout.
const HANDSHAKES: usize = 32;

pub(crate) struct Agent {
    pub(crate) clients: Current,
    pub(crate) probe: Arc<Probe>,
    pub(crate) timeout: Duration,
    pub(crate) nonce: u64,
}

impl Agent {
    /// Serves peers while the gateway is ready. A shutdown waits for the `links`.
    pub(crate) async fn accept(self: Arc<Self>, listener: Listener, links: TaskTracker) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let (Either::Left(socket), Ok(())) = (listener.next().await, self.probe.ready()) else {
                continue;
            };
            let agent = self.clone();
            links.spawn(async move {
                let mut clients = agent.clients.clone();
                let tls = quorate_net::twin_tls(&clients.borrow_and_update().key, PROTOCOL);
                let handshake = TlsAcceptor::from(tls.map_err(io::Error::other)?.1).accept(socket);
                let pipe = Pipe::new(timeout(agent.timeout, handshake).await??);
                drop(permit);
                agent.serve(pipe, clients).await
            });
        }
    }

    async fn serve(&self, mut pipe: Pipe, clients: Current) -> io::Result<()> {
        let (mut queue, mut ended, mut running) = (clients.queue(), Vec::new(), 0);
        let mut updates = HashMap::default();
        let (mut ticks, mut has_spoken) = (interval(self.timeout / 8), false);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        write_frame(&mut pipe.output, &Response::Hello(self.nonce));
        std::future::poll_fn(|cx| {
            // The wall clock is read last, so that a pause between the two shortens the time left.
            let (now, wall) = (Instant::now(), Now::read().wall);
            let mut late = Vec::new();
            pipe.receive(cx, |Request { id, key, call, deadline }| {
                let left = Duration::from_micros(deadline.saturating_sub(wall)).min(self.timeout);
                if left < self.timeout / 16 {
                    return late.push(id);
                }
                let operation = match call {
                    Call::Get => Operation::Get,
                    Call::Settle => Operation::Settle,
                    Call::Put(value) => Operation::Put(value),
                    Call::Update(actions) => {
                        let batch = Arc::new(Batch::forwarded(actions));
                        updates.insert(u64::from(id), batch.clone());
                        Operation::Update(batch)
                    }
                };
                queue.push(id.into(), &key, operation, now + left);
                running += 1;
            })?;
            queue.poll(cx.waker(), &mut ended);
            (running, has_spoken) = (running - ended.len(), has_spoken || !ended.is_empty());
            let endings =
                ended.drain(..).map(|(id, found)| (id as u32, ending(found, updates.remove(&id))));
            for (id, ending) in endings.chain(late.into_iter().map(|id| (id, Ending::Declined))) {
                write_frame(&mut pipe.output, &Response::Ended(id, ending));
            }
            while ticks.poll_tick(cx).is_ready() {
                if self.probe.ready().is_err() || clients.has_changed().unwrap_or(true) {
                    write_frame(&mut pipe.output, &Response::Closing);
                } else if running > 0 && !std::mem::take(&mut has_spoken) {
                    write_frame(&mut pipe.output, &Response::Alive);
                }
            }
            pipe.send(cx)?;
            Poll::Pending
        })
        .await
    }
}

fn ending(found: Found, update: Option<Arc<Batch>>) -> Ending {
    match found {
        Ok(_) if update.is_some_and(|batch| !batch.has_applied_any()) => Ending::Declined,
        Ok(Done::Value(value, provenance)) => Ending::Found(value, provenance),
        Ok(_) => unreachable!("no call is forwarded"),
        Err(Failure { outcome_unknown, cause }) => {
            Ending::Failed { outcome_unknown, cause: (*cause).into() }
        }
    }
}
