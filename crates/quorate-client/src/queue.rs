//! Many operations under one waker, with no future, lock or wake-up for each.

use std::ops::RangeInclusive;
use std::task::Waker;
use std::time::Instant;

use prefetch_index::prefetch_index;
use quorate_engine::composite::{Answer, Call, Consent, Mode, Update, Verdict};
use quorate_engine::envelope::{Annotated, Content};
use quorate_engine::transactions::version::{Change, History, Version};
use quorate_protocol::slab::Slab;
use quorate_protocol::time::{Micros, Now};

use crate::client::{check_limits, micros, put};
use crate::link::{Completion, Ended, Submission};
use crate::lists::check_head;
use crate::pending::{Finish, Pending};
use crate::{Client, Error, Id, Provenance, Reason, Times};

type Value = Option<Content>;

/// How many results ahead a value is prefetched.
const AHEAD: usize = 8;

/// Which operation [`Queue::rewrite`] runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rewrite {
    /// An ordinary update.
    Update,
    /// One that is not shown the content, and so also replaces a record that can't be read. The number
    /// is about the new value's length.
    Overwrite(usize),
    /// One that leaves the content as it is. Like a settle, it goes on in a full namespace.
    Settle,
}

impl Rewrite {
    fn size(self) -> usize {
        if let Self::Overwrite(size) = self { size } else { 0 }
    }

    fn mode(self) -> Mode {
        match self {
            Self::Update => Mode::Modify,
            Self::Overwrite(_) => Mode::Overwrite,
            Self::Settle => Mode::Settle,
        }
    }
}

/// Refuses the head of a long list, unless the key holds that one.
fn rewritten(found: &Version, function: impl FnOnce(&mut Annotated) -> bool) -> Verdict {
    let change = change_by(found, function);
    let new = change.as_ref().and_then(|it| it.content.as_ref()).map(Content::borrowed);
    check_head(new, found.content.as_ref().map(Content::borrowed))?;
    Ok(change)
}

fn change_by(found: &Version, function: impl FnOnce(&mut Annotated) -> bool) -> Option<Change> {
    let content = found.content.as_ref().map(Content::owned);
    let mut key = Annotated { content, annotation: found.annotation.to_vec() };
    let writes = function(&mut key);
    writes.then(|| Change { annotation: key.annotation.into(), ..key.content.into() })
}

impl Client {
    /// Like [`Queue::rewrite`], for another client, whose `consent` it needs. `function` is given the times if it
    /// `needs_times`. The result is whether it wrote.
    #[doc(hidden)]
    pub fn rewrite_for(
        &self,
        (name, consent): (&[u8], Consent),
        (kind, needs_times): (Rewrite, bool),
        mut function: impl FnMut(&mut Annotated, Option<Times>) -> bool + Send + 'static,
    ) -> Pending<bool> {
        let run = move |found: &Version, times: Option<Times>| {
            rewritten(found, |key| function(key, times.filter(|_| needs_times))).into()
        };
        let (function, consent, bytes) = (Box::new(run), Some(consent), kind.size());
        let bare = Update::new(name, kind.mode(), |_| Ok(None));
        let update = Update { function, needs_times, bytes, consent, ..bare };
        self.submit(self.id(name), update.into(), name.len() + bytes, Finish::wrote())
    }
}

/// A completion queue, for a caller that keeps many operations in flight.
///
/// Each method does what the [`Client`]'s method of that name does, but only notes the operation. The
/// next [`poll`](Self::poll) starts all that were noted together. An operation ends by its
/// `deadline`, and its result comes with its `tag`. Dropping the queue discards the results, and the
/// operations that have started run on.
pub struct Queue {
    client: Client,
    /// Where the client's thread leaves the results.
    mailbox: usize,
    noted: Vec<Submission>,
    /// The last deadline that was given, and what that is on the steady clock.
    deadline: Option<(Instant, Micros)>,
    unfinished: Slab<(u64, Finish<Value>)>,
    ended: Vec<Ended>,
}

impl Queue {
    pub(crate) fn new(client: Client) -> Self {
        let (noted, deadline, unfinished, ended) = Default::default();
        Self { mailbox: client.link().open_mailbox(), client, noted, deadline, unfinished, ended }
    }

    /// Whether it has given the result of every operation.
    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    /// Its result is the key's content.
    pub fn get(&mut self, tag: u64, deadline: Instant, name: &[u8]) {
        self.note((tag, Finish::content(name)), deadline, name, || Call::Get);
    }

    /// Its result is the key's content.
    pub fn settle(&mut self, tag: u64, deadline: Instant, name: &[u8]) {
        let settle = || Update::settle(name).into();
        self.note((tag, Finish::content(name)), deadline, name, settle);
    }

    /// Deletes the key if `content` is `None`. Its result is `None`.
    pub fn put(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        content: Option<Content<&[u8]>>,
    ) {
        let bytes = check_head(content, None).and(check_limits(name, [content.map(|it| it.bytes)]));
        let id = self.client.id(name);
        self.note_checked((tag, Finish::previous()), deadline, id, bytes, || put(name, content));
    }

    /// Like [`Client::update_content`]. Its result is the content that it found.
    pub fn update(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        mut function: impl FnMut(&mut Option<Content>) + Send + 'static,
    ) {
        self.update_or_rewrite(tag, deadline, name, move |content| {
            function(content);
            false
        });
    }

    /// Like [`update`](Self::update). If `function` returns true, the content is written even if it
    /// has not changed, which ends earlier updates as [`settle`](Self::settle) does.
    pub fn update_or_rewrite(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        mut function: impl FnMut(&mut Option<Content>) -> bool + Send + 'static,
    ) {
        self.rewrite(tag, deadline, name, Rewrite::Update, move |key| {
            let old = key.content.clone();
            function(&mut key.content) || key.content != old
        });
    }

    /// Stores what `content` gives, or deletes the key, whatever the key holds. `size` is about the
    /// value's length. The result is the content that it replaced, if that was readable.
    pub fn overwrite<B: AsRef<[u8]>>(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        size: usize,
        mut content: impl FnMut() -> Option<Content<B>> + Send + 'static,
    ) {
        self.rewrite(tag, deadline, name, Rewrite::Overwrite(size), move |key| {
            key.content = content().map(|content| content.owned());
            true
        });
    }

    /// An update whose `function` changes the key's content and annotation in place, and returns whether
    /// to write them. The result is the content that it found, if that was readable.
    pub fn rewrite(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        kind: Rewrite,
        mut function: impl FnMut(&mut Annotated) -> bool + Send + 'static,
    ) {
        let update = Update::new(name, kind.mode(), move |found| rewritten(found, &mut function));
        self.note_update(tag, deadline, kind, update);
    }

    /// The same, for a function that needs the [times](Client::times). They cost no round.
    pub fn rewrite_timed(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        kind: Rewrite,
        mut function: impl FnMut(&mut Annotated, Times) -> bool + Send + 'static,
    ) {
        let timed = move |found: &Version, times| rewritten(found, |key| function(key, times));
        self.note_update(tag, deadline, kind, Update::timed(name, kind.mode(), timed));
    }

    /// An ordinary update, for a function that is also given the key's history. It may change a long list's head, so
    /// its caller must have a [`Pager`](crate::Pager) admit that.
    #[doc(hidden)]
    pub fn rewrite_with_history(
        &mut self,
        tag: u64,
        deadline: Instant,
        name: &[u8],
        mut function: impl FnMut(&mut Annotated, &mut History) -> bool + Send + 'static,
    ) {
        let update = Update::new(name, Mode::Modify, move |found| {
            let mut history = found.history();
            let change = change_by(found, |key| function(key, &mut history));
            Ok(change.map(|change| change.noting(history, found)))
        });
        self.note_update(tag, deadline, Rewrite::Update, update);
    }

    fn note_update(&mut self, tag: u64, deadline: Instant, kind: Rewrite, update: Update) {
        let size = kind.size();
        let bytes = check_limits(&update.name, []).map(|bytes| bytes + size);
        let id = self.client.id(&update.name);
        let call = || Update { bytes: size, ..update }.into();
        self.note_checked((tag, Finish::previous()), deadline, id, bytes, call);
    }

    /// Starts the operations that were noted, and passes `each` the results that have come, in the
    /// order in which they came. `waker` is woken when there are more.
    pub fn poll(&mut self, waker: &Waker, mut each: impl FnMut(u64, Result<Value, Error>)) {
        self.poll_with_provenance(waker, |tag, result, _| each(tag, result));
    }

    /// Like [`poll`](Self::poll), and also says which record each operation found.
    pub fn poll_with_provenance(
        &mut self,
        waker: &Waker,
        mut each: impl FnMut(u64, Result<Value, Error>, Option<Provenance>),
    ) {
        if self.is_empty() {
            return;
        }
        let link = self.client.link();
        let is_running = link.exchange(self.mailbox, &mut self.noted, &mut self.ended, waker);
        let mut ended = self.ended.drain(..);
        ended.as_slice().iter().take(AHEAD).for_each(prefetch);
        while let Some((slot, result)) = ended.next() {
            ended.as_slice().get(AHEAD - 1).into_iter().for_each(prefetch);
            let (tag, finish) = self.unfinished.remove(slot);
            let provenance = result.as_ref().ok().map(Provenance::of);
            each(tag, finish.output(result), provenance);
        }
        if !is_running {
            std::mem::take(&mut self.unfinished)
                .into_iter()
                .for_each(|(tag, finish)| each(tag, Err(finish.stopped()), None));
        }
    }

    fn note(
        &mut self,
        waiter: (u64, Finish<Value>),
        deadline: Instant,
        name: &[u8],
        call: impl FnOnce() -> Call,
    ) {
        self.note_checked(waiter, deadline, self.client.id(name), check_limits(name, []), call);
    }

    /// `bytes` is the size of the operation's arguments, or the limit that they pass.
    fn note_checked(
        &mut self,
        waiter: (u64, Finish<Value>),
        deadline: Instant,
        id: Id,
        bytes: Result<usize, Reason>,
        call: impl FnOnce() -> Call,
    ) {
        let slot = self.unfinished.insert(waiter);
        match bytes {
            Ok(bytes) => {
                let deadlines = self.on_steady_clock(deadline);
                let completion = Completion::Queue { mailbox: self.mailbox, slot };
                self.noted.push(Submission { id, call: call(), deadlines, bytes, completion });
            }
            Err(reason) => self.ended.push((slot, Err(Error::NotApplied(reason)))),
        }
    }

    /// A pause between the two readings can only make the deadline earlier.
    fn on_steady_clock(&mut self, deadline: Instant) -> RangeInclusive<Micros> {
        let known = self.deadline.filter(|known| known.0 == deadline);
        let convert = || (deadline, Now::read().steady + micros(deadline - Instant::now()));
        let (_, steady) = *self.deadline.insert(known.unwrap_or_else(convert));
        steady..=steady
    }
}

/// Another core wrote the value.
fn prefetch((_, result): &Ended) {
    if let Ok(Answer { content: Some(Content { bytes, .. }), .. }) = result {
        (0..bytes.len()).step_by(64).take(8).for_each(|at| prefetch_index(bytes, at));
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.client.link().close_mailbox(self.mailbox);
    }
}
