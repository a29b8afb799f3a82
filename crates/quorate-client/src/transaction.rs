//! The calls that span several keys. The core has their logic, and the client's thread runs it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, TryFutureExt};
use quorate_engine::composite::{
    self, Commitment, Committed, Spawned, Spawner, Transaction, on_copies,
};
use quorate_engine::envelope::Content;
use quorate_engine::transactions::id::TransactionId;
use quorate_protocol::credential::Role;
use quorate_protocol::time::{Micros, Now};

use crate::lists::check_head;
use crate::{Client, Error, Id, Pager, Reason, Version};

/// A key that a transaction names in advance, for [`Client::transact_declared`].
pub type Declared = composite::Declared<Version>;

/// A call on several keys that is already under way. Await it under any runtime, or call
/// [`Running::wait`]. Dropping it discards the result and nothing else.
#[must_use = "only the result says whether the operation took effect"]
pub struct Running<T>(BoxFuture<'static, Result<T, Error>>, Option<Commitment>);

impl<T> Running<T> {
    pub(crate) fn new(call: impl Future<Output = Result<T, Error>> + Send + 'static) -> Self {
        Self(call.boxed(), None)
    }

    pub(crate) fn revocable((call, commitment): (Spawned<T>, Commitment)) -> Self
    where
        T: Send + 'static,
    {
        Self(call.boxed(), Some(commitment))
    }

    /// Ends a declared transaction at once, even if the client's thread is late. The error says that
    /// it is not applied, or has the id to resolve. Any other call, and a transaction whose result
    /// is already on the way, is given back.
    pub fn give_up(self) -> Result<Error, Self> {
        self.1.as_ref().and_then(Commitment::give_up).ok_or(self)
    }

    /// Blocks this thread until the call ends.
    pub fn wait(self) -> Result<T, Error> {
        pollster::block_on(self)
    }
}

impl<T: 'static> Running<Option<Committed<Result<T, Reason>>>> {
    /// Fails if the run that counted was refused, and so changed nothing.
    fn or_refusal(self) -> Running<Option<Committed<T>>> {
        let accept = |ended: Option<Committed<_>>| ended.map(|it| it.try_map(|value| value));
        Running(
            self.0.map(move |it| accept(it?).transpose().map_err(Error::NotApplied)).boxed(),
            self.1,
        )
    }
}

impl<T> Future for Running<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context)
    }
}

pub(crate) fn string(content: Option<Content>) -> Result<Option<Vec<u8>>, Error> {
    content.map(Content::into_string).transpose().map_err(Error::NotApplied)
}

impl Client {
    /// Runs `function` as a transaction: all its reads and writes happen at one instant, or none do.
    ///
    /// The function may run many times, and only its last run counts, so it should have no other
    /// effect. If it returns an error, nothing is written. An unknown outcome carries an
    /// [id](Error::transaction) for [`resolve`](Self::resolve). Unlike other calls, this does nothing
    /// until it is polled.
    ///
    /// ```
    /// # #[allow(dead_code)]
    /// # mod fixture { include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/cluster.rs")); }
    /// # #[tokio::main]
    /// # async fn main() -> anyhow::Result<()> {
    /// # let cluster = fixture::TestCluster::start(1);
    /// # let client = cluster.client();
    /// client.put("draft", "hello").await?;
    /// let publish = async |tx: &mut quorate_client::Transaction| {
    ///     let Some(text) = tx.get("draft").await? else { anyhow::bail!("there is no draft") };
    ///     tx.set("published", text);
    ///     tx.delete("draft");
    ///     Ok(())
    /// };
    /// client.transact(publish).await?;
    /// assert_eq!(client.snapshot(["draft", "published"]).await?, [None, Some("hello".into())]);
    /// # Ok(())
    /// # }
    /// ```
    pub async fn transact<T, E: From<Error>>(
        &self,
        function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<Committed<T>, E> {
        let may_write = self.access().credential.grant.body.role == Role::Writer;
        let pager = Box::new(Pager::new(self));
        self.spawner()
            .clone()
            .transact_keeping(Some(pager), (self.deadline(), may_write), function)
            .await
    }

    /// Like [`transact`](Self::transact), for distinct keys that are known in advance. That saves a round.
    ///
    /// `function` is given the keys' contents in their order, and changes them in place. It runs on the
    /// client's thread: it must be quick, and must not wait for this client. The result is `None`, and
    /// nothing is written, if a key lacks its required version. A key that it leaves as it was keeps its version.
    pub fn transact_declared<T: Send + 'static>(
        &self,
        keys: Vec<Declared>,
        function: impl FnMut(&mut [Option<Content>]) -> T + Send + 'static,
    ) -> Running<Option<Committed<T>>> {
        self.transact_within(usize::MAX, keys, function)
    }

    /// The same, for a caller that must bound its memory. It fails as not applied if the keys hold more
    /// than `bytes` together.
    pub fn transact_within<T: Send + 'static>(
        &self,
        bytes: usize,
        keys: Vec<Declared>,
        mut function: impl FnMut(&mut [Option<Content>]) -> T + Send + 'static,
    ) -> Running<Option<Committed<T>>> {
        let running =
            Pager::new(self).transact((bytes, None), keys, move |_, contents, _, _, _| {
                let (before, value) = (contents.to_vec(), on_copies(contents, &mut function));
                let held = || before.iter().flatten().map(Content::borrowed);
                let mut new = contents.iter().flatten().map(Content::borrowed);
                let checked = new.try_for_each(|new| check_head(Some(new), held()));
                Poll::Ready(
                    checked.map(|()| value).inspect_err(|_| contents.clone_from_slice(&before)),
                )
            });
        running.or_refusal()
    }

    /// The same, for a function that is also given the keys' [annotations](crate::Annotated), and may
    /// change those of the keys that it may write. It sets a key's flag in its last argument to have the key
    /// count as written, although its content is left as it was. It can hand slow work to another thread, and be polled
    /// again with the same contents. Other writers wait for some 100 ms of that, and otherwise it is called
    /// anew once it is ready. It is refused if it moves a [long list](crate::collections) to another key.
    pub fn transact_annotated<T: Send + 'static>(
        &self,
        bytes: usize,
        keys: Vec<Declared>,
        mut function: impl FnMut(
            &mut Context,
            &mut [Option<Content>],
            &mut [Vec<u8>],
            &mut [bool],
        ) -> Poll<T>
        + Send
        + 'static,
    ) -> Running<Option<Committed<T>>> {
        let function = move |context: &mut Context,
                             contents: &mut [Option<Content<Bytes>>],
                             annotations: &mut [Vec<u8>],
                             marks: &mut [bool],
                             _: &mut [_]| {
            let before = (contents.to_vec(), annotations.to_vec());
            let value = ready!(on_copies(contents, |it| function(context, it, annotations, marks)));
            let checked = contents.iter().zip(&before.0).try_for_each(|(new, old)| {
                check_head(new.as_ref().map(Content::borrowed), old.as_ref().map(Content::borrowed))
            });
            if checked.is_err() {
                contents.clone_from_slice(&before.0);
                annotations.clone_from_slice(&before.1);
                marks.fill(false);
            }
            Poll::Ready(checked.map(|()| value))
        };
        let (deadline, keys) = (self.deadline(), Arc::<[_]>::from(keys));
        let call =
            self.transactor(bytes).try_transactions(deadline, &keys.clone(), async move |it| {
                it.transact((deadline, false), keys, (function, |_| false)).await
            });
        Running::revocable(call).or_refusal()
    }

    /// What starts its declared transactions, whose keys may hold so many `bytes`.
    pub(crate) fn transactor(&self, bytes: usize) -> Spawner {
        let spawner = self.spawner().clone().holding_at_most(bytes);
        spawner.certified(self.is_certified).expecting(self.expected)
    }

    /// Reads keys as they all were at one instant. A reader's credential is enough.
    pub fn snapshot(
        &self,
        names: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Running<Vec<Option<Vec<u8>>>> {
        let names = names.into_iter().map(|name| name.as_ref().to_vec()).collect();
        let seen = self.spawner().snapshot(self.deadline(), names);
        Running::new(seen.map(|seen| seen?.into_iter().map(|seen| string(seen.content)).collect()))
    }

    /// The key's version, for a transaction to require. It is that of [`get_versioned`](Self::get_versioned),
    /// for a key of any kind.
    pub fn watch(&self, name: impl AsRef<[u8]>) -> Running<Version> {
        let version = self.spawner().watch(self.deadline(), name.as_ref().to_vec());
        Running(version.map_ok(Version).boxed(), None)
    }

    /// Whether a transaction whose outcome was unknown has committed. If not, it never will. Any
    /// writer of the namespace may ask, for 30 days and until a group is restored or salvaged. After that
    /// it may fail with [`Reason::Unresolvable`](crate::Reason::Unresolvable).
    pub fn resolve(&self, id: TransactionId) -> Running<bool> {
        Running(self.spawner().resolve(self.deadline(), id).boxed(), None)
    }

    /// The same for what another client has asked [consent](quorate_engine::composite::Consent) for.
    #[doc(hidden)]
    pub fn resolve_effect(&self, effect: quorate_engine::composite::Effect) -> Running<bool> {
        Running(self.spawner().resolve_effect(self.deadline(), effect).boxed(), None)
    }

    /// Looks for transactions that crashed clients have left, and finishes or aborts those that an
    /// earlier call also found, before it returns. Gateways do so once a second.
    /// It also begins to free some unused pages of long lists. After a restore or a salvage, it has every key read
    /// once in the background, which ends the locks that came back. No page is freed until that is over. It does nothing for a reader.
    pub fn sweep(&self) -> Running<()> {
        self.sweep_some_lists();
        self.search_for_restored_locks();
        Running(self.spawner().sweep(self.deadline()).boxed(), None)
    }

    /// Whether a transaction's intent is stored under the key, which no other call shows.
    #[doc(hidden)]
    pub fn is_locked(&self, name: impl AsRef<[u8]>) -> Running<bool> {
        Running(self.spawner().is_locked(self.deadline(), name.as_ref().to_vec()).boxed(), None)
    }

    /// Gives a key whenever a write of it has to wait for another client's. Any earlier such stream ends.
    #[doc(hidden)]
    pub fn rivals(&self) -> impl Stream<Item = Id> + Unpin + use<> {
        self.spawner().rivals()
    }

    /// Reads the hidden key in which gateways list themselves, and replaces it if `amend` gives a new value.
    #[doc(hidden)]
    pub fn roster(
        &self,
        amend: impl Fn(&[u8]) -> Option<Bytes> + Clone + Send + 'static,
    ) -> Running<Bytes> {
        Running::new(self.spawner().amend_note(self.deadline(), composite::Note::Roster, amend))
    }

    pub(crate) fn deadline(&self) -> Micros {
        Now::read().steady + self.timeout_micros()
    }
}
