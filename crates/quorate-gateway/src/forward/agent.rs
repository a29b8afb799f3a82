//! Runs the gets that other gateways forward.

use std::io;
use std::sync::Arc;
use std::task::Poll;

use quorate_net::http::Probe as _;
use quorate_protocol::wire::write_frame;
use tokio::sync::Semaphore;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;

use super::pipe::Pipe;
use super::{Ending, PROTOCOL, Request, Response, Settings};
use crate::listener::Listener;
use crate::probe::Probe;
use crate::store::{Done, Operation, Queue, Store};

/// Strangers can hold this many descriptors, each for a timeout.
const HANDSHAKES: usize = 32;

pub(crate) struct Agent {
    pub(crate) settings: Settings,
    pub(crate) probe: Arc<Probe>,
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
                let mut settings = agent.settings.clone();
                let key = settings.clients.borrow_and_update().access.key.clone();
                let tls = quorate_net::twin_tls(&key, PROTOCOL);
                let handshake = TlsAcceptor::from(tls.map_err(io::Error::other)?.1).accept(socket);
                let pipe = Pipe::new(timeout(settings.timeout, handshake).await??);
                drop(permit);
                agent.serve(pipe, settings).await
            });
        }
    }

    async fn serve(&self, mut pipe: Pipe, settings: Settings) -> io::Result<()> {
        let (mut queue, mut ended) = (settings.clients.queue(), Vec::new());
        let mut ticks = interval(settings.timeout / 8);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        write_frame(&mut pipe.output, &Response::Hello(settings.nonce));
        std::future::poll_fn(|cx| {
            // The queue takes up new clients only when it is polled, so no get of this turn runs on them.
            settings.check_link()?;
            while ticks.poll_tick(cx).is_ready() {
                self.probe.ready().map_err(io::Error::other)?;
            }
            // The origin needs the rest of the timeout if the get fails here.
            let deadline = Instant::now() + settings.timeout / 3;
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
