//! Writes that one client, the *agent*, runs for another, their *origin*, as gateways do.
//!
//! 1. The agent begins with [`Client::draft_put`] or [`Client::draft_update`], and gets a [`Draft`].
//! 2. The origin keeps the draft, and tells the agent to [`Errand::proceed`].
//! 3. The agent reports the result. If an update lost to a rival, it gets another draft instead.
//!
//! The origin may give up on the agent at any time, and must then let nothing more proceed. If it
//! has let no draft proceed, it runs the write as usual. Otherwise it passes the last one to
//! [`Client::finish_put`] or [`Client::finish_update`]. Whatever the agent does meanwhile, the write
//! takes effect at most once.

use std::pin::Pin;
use std::task::{Context, Poll};

pub use quorate_protocol::client::Draft;
use quorate_protocol::client::{Errand as Part, Operation};
use quorate_protocol::record::Id;

use crate::client::updater;
use crate::envelope::Envelope;
use crate::pending::{Finish, Name, Veto};
use crate::{Certificate, Change, Client, Error, Pending, Updated};

/// How far an errand has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It waits for the origin to hold this. No earlier draft of it will ever take effect.
    Drafted(Box<Draft>),
    /// It has ended. An update gives the value that it found.
    Done(Option<Vec<u8>>),
}

/// A write at its agent, and the future of its next [`Progress`].
#[must_use = "the origin needs its result"]
pub struct Errand {
    client: Client,
    name: Name,
    veto: Option<Veto>,
    step: Pending<Progress>,
}

impl Errand {
    /// Lets the write take effect. Call it only once the origin holds `draft`, the last one given.
    pub fn proceed(self, draft: Draft) -> Self {
        let finish = Finish::errand(&self.name, self.veto.clone());
        let id = self.client.id(&self.name);
        Self { step: self.client.run(id, draft.size(), Part::Proceed(draft), finish), ..self }
    }
}

impl Future for Errand {
    type Output = Result<Progress, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.step).poll(context)
    }
}

impl Client {
    /// At the agent: begins a put, or with no value a delete.
    pub fn draft_put(&self, name: impl AsRef<[u8]>, value: Option<&[u8]>) -> Errand {
        let name = name.as_ref();
        self.draft(name, value, None, || Part::Put(Envelope { name, value }.encode()))
    }

    /// At the agent: begins an [update](Client::update).
    pub fn draft_update(
        &self,
        name: impl AsRef<[u8]>,
        function: impl FnMut(Option<&[u8]>) -> Change + Send + 'static,
    ) -> Errand {
        let (name, veto) = (name.as_ref(), Veto::default());
        self.draft(name, None, Some(veto.clone()), || Part::Update(updater(name, veto, function)))
    }

    /// At the origin: whether it knows the key generation of `draft`. If not, it could not find out
    /// how the write ended, so it should run the write itself.
    pub fn can_finish(&self, draft: &Draft) -> bool {
        let issued = self.access().secrets.data_keys().count() as u32;
        draft.generation() == self.rotated_to().unwrap_or(0).max(issued)
    }

    /// At the origin: finishes a put. Every failure is [`Error::OutcomeUnknown`].
    pub fn finish_put(
        &self,
        name: &[u8],
        draft: Draft,
    ) -> impl Future<Output = Result<Certificate, Error>> + use<> {
        unknown(self.run(self.id(name), draft.size(), Part::FinishPut(draft), Finish::put()))
    }

    /// At the origin: finishes an update, and runs `function` only if the draft lost. Every failure
    /// is [`Error::OutcomeUnknown`].
    pub fn finish_update<F: FnMut(Option<&[u8]>) -> Change + Send + 'static>(
        &self,
        name: &[u8],
        draft: Draft,
        function: F,
    ) -> impl Future<Output = Result<Updated, Error>> + use<F> {
        let absent = || Envelope { name, value: None }.encode();
        let (unchanged, veto) = (draft.before().map_or_else(absent, Vec::from), Veto::default());
        let (size, finish) = (draft.size(), Finish::update(name, Some(veto.clone())));
        let part = Part::FinishUpdate { draft, function: updater(name, veto, function), unchanged };
        unknown(self.run(self.id(name), size, part, finish))
    }

    fn draft(
        &self,
        name: &[u8],
        value: Option<&[u8]>,
        veto: Option<Veto>,
        part: impl FnOnce() -> Part,
    ) -> Errand {
        let prepare = || (Operation::Errand(Box::new(part())), Finish::errand(name, veto.clone()));
        let step = self.start(name, [value], prepare);
        Errand { client: self.clone(), name: Name::from_slice(name), veto, step }
    }

    fn run<T>(&self, id: Id, bytes: usize, part: Part, finish: Finish<T>) -> Pending<T> {
        self.submit(id, Operation::Errand(Box::new(part)), bytes, finish)
    }
}

/// Even if this client refused to begin, the agent may have gone on.
async fn unknown<T>(pending: Pending<T>) -> Result<T, Error> {
    pending.await.map_err(|error| Error::OutcomeUnknown(error.reason().clone()))
}
