//! Runs the gets that other gateways forward.

use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use quorate_net::http::Probe as _;
use quorate_protocol::wire::write_frame;
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::pipe::Pipe;
use super::{Ending, PROTOCOL, RENEWED, Request, Response};
use crate::clients::Current;
use crate::listener::Listener;
use crate::probe::Probe;
use crate::store::{Done, Operation, Queue, Store};

/// Strangers can hold this many descriptors, each for a timeout.
const HANDSHAKES: usize = 32;

pub(crate) struct Agent {
    pub(crate) clients: Current,
    pub(crate) probe: Arc<Probe>,
    pub(crate) timeout: Duration,
    pub(crate) nonce: u64,
}

impl Agent {
    /// Serves peers while the gateway is ready.
    pub(crate) async fn accept(self: Arc<Self>, listener: Listener) {
        let handshakes = Arc::new(Semaphore::new(HANDSHAKES));
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            let (Either::Left(socket), Ok(())) = (listener.next().await, self.probe.ready()) else {
                continue;
            };
            let agent = self.clone();
            tokio::spawn(async move {
                let mut clients = agent.clients.clone();
                let tls = quorate_net::twin_tls(&clients.borrow_and_update().key, PROTOCOL);
                let handshake = TlsAcceptor::from(tls.map_err(io::Error::other)?.1).accept(socket);
                let pipe = Pipe::new(timeout(agent.timeout, handshake).await??);
                drop(permit);
                agent.serve(pipe, clients).await
            });
        }
    }

    /// The link ends as soon as `clients` change, since the peer has proved only the old credential.
    async fn serve(&self, mut pipe: Pipe, clients: Current) -> io::Result<()> {
        let (mut queue, mut ended) = (clients.queue(), Vec::new());
        let mut ticks = interval(self.timeout / 8);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        write_frame(&mut pipe.output, &Response::Hello(self.nonce));
        std::future::poll_fn(|cx| {
            // The queue takes up new clients only when it is polled, so no get of this turn runs on them.
            if clients.has_changed().unwrap_or(true) {
                return Poll::Ready(Err(io::Error::other(RENEWED)));
            }
            while ticks.poll_tick(cx).is_ready() {
                self.probe.ready().map_err(io::Error::other)?;
            }
            // The origin needs the rest of the timeout if the get fails here.
            let deadline = Instant::now() + self.timeout / 3;
            pipe.receive(cx, |Request { id, key }| {
                queue.push(id.into(), &key, Operation::Get, deadline);
            })?;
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
        })
        .await
    }
}
