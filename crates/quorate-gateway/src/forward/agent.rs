//! Runs other gateways' operations, always on this gateway's own clients.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, SinkExt, StreamExt};
use quorate_client::errand::{Draft, Errand, Progress};
use quorate_client::{Error, Pending};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;

use super::Mesh;
use super::hop::{self, MAX_OPEN, MAX_UNSENT, Serial, ToAgent, ToOrigin};
use crate::listener::{Listener, Stream};
use crate::store::{Operation, function};

/// Connections, whether or not they have proved the key yet.
const MAX_ORIGINS: usize = 4096;
const HANDSHAKE: Duration = Duration::from_secs(5);

pub(super) async fn accept(
    listener: Listener,
    tls: TlsAcceptor,
    mesh: Arc<Mesh>,
    stopping: CancellationToken,
) {
    let room = Arc::new(Semaphore::new(MAX_ORIGINS));
    while let Ok(place) = room.clone().acquire_owned().await {
        let handshake = timeout(HANDSHAKE, tls.accept(listener.next().await));
        let mesh = mesh.clone();
        // At shutdown the origins take back what is open.
        tokio::spawn(stopping.child_token().run_until_cancelled_owned(async move {
            let served = async { serve(handshake.await??, &mesh).await };
            if let Err(error) = served.await {
                tracing::debug!(%error, "a peer's connection failed");
            }
            drop(place);
        }));
    }
}

async fn serve(stream: TlsStream<Stream>, mesh: &Mesh) -> io::Result<()> {
    let (running, drafted) = Default::default();
    let mut agent = Agent { hop: hop::open(stream), mesh, running, drafted };
    hop::queue(&mut agent.hop, &ToOrigin::Hello(mesh.instance));
    tokio::task::unconstrained(std::future::poll_fn(|cx| agent.poll(cx))).await
}

struct Agent<'a> {
    hop: hop::Hop<TlsStream<Stream>, ToAgent>,
    mesh: &'a Mesh,
    running: FuturesUnordered<Step>,
    /// Writes that wait for their origin's word.
    drafted: HashMap<Serial, (Errand, Box<Draft>)>,
}

impl Agent<'_> {
    fn poll(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while let Poll::Ready(message) = self.hop.poll_next_unpin(cx)? {
            let Some(message) = message else { return Poll::Ready(Ok(())) };
            self.hear(message)?;
        }
        while let Poll::Ready(Some((serial, errand, result))) = self.running.poll_next_unpin(cx) {
            self.tell(serial, errand, result);
        }
        _ = SinkExt::<ToOrigin>::poll_flush_unpin(&mut self.hop, cx)?;
        Poll::Pending
    }

    fn hear(&mut self, message: ToAgent) -> io::Result<()> {
        match message {
            ToAgent::Begin(..) if self.running.len() + self.drafted.len() > MAX_OPEN => {
                return Err(io::Error::other("too many operations are open"));
            }
            ToAgent::Begin(serial, key, operation) => {
                let client = self.mesh.client(&key);
                let work = match operation {
                    Operation::Get => Work::Get(client.get(key)),
                    Operation::Put(value) => Work::Write(client.draft_put(key, value.as_deref())),
                    Operation::Update(actions) => {
                        Work::Write(client.draft_update(key, function(actions)))
                    }
                };
                self.running.push(Step(serial, Some(work)));
            }
            ToAgent::Proceed(serial) => {
                let drafted = self.drafted.remove(&serial);
                let (errand, draft) = drafted.ok_or_else(|| io::Error::other("no such draft"))?;
                self.running.push(Step(serial, Some(Work::Write(errand.proceed(*draft)))));
            }
            ToAgent::Abandon(serial) => drop(self.drafted.remove(&serial)),
        }
        Ok(())
    }

    fn tell(&mut self, serial: Serial, errand: Option<Errand>, result: Result<Progress, Error>) {
        // Failing takes few bytes, and the origin can find out for itself what happened.
        let is_backed_up = self.hop.write_buffer().len() >= MAX_UNSENT;
        let message = match result {
            Ok(Progress::Drafted(draft)) if !is_backed_up => ToOrigin::Drafted(serial, draft),
            Ok(Progress::Done(found)) if !is_backed_up => ToOrigin::Done(serial, found),
            Ok(_) => ToOrigin::Failed { serial, outcome_unknown: true },
            Err(error) => ToOrigin::Failed { serial, outcome_unknown: error.is_outcome_unknown() },
        };
        hop::queue(&mut self.hop, &message);
        if let (ToOrigin::Drafted(_, draft), Some(errand)) = (message, errand) {
            self.drafted.insert(serial, (errand, draft));
        }
    }
}

enum Work {
    Get(Pending<Option<Vec<u8>>>),
    Write(Errand),
}

/// An operation, until it has news for its origin.
struct Step(Serial, Option<Work>);

impl Future for Step {
    type Output = (Serial, Option<Errand>, Result<Progress, Error>);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let result = match self.1.as_mut().expect("it is not polled after its end") {
            Work::Get(get) => ready!(get.poll_unpin(cx)).map(Progress::Done),
            Work::Write(errand) => ready!(errand.poll_unpin(cx)),
        };
        let errand =
            if let Some(Work::Write(errand)) = self.1.take() { Some(errand) } else { None };
        Poll::Ready((self.0, errand, result))
    }
}
