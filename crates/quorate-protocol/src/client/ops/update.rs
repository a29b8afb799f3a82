//! Every write: prepare, accept, store.
//!
//! A client runs one instance of a key at a time. All its updates that were waiting when the prepare
//! was sent ride in it, applied in order, for as long as their copies of the value fit.

mod admission;
mod crossing;
mod room;

use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;

use super::carry::Stranded;
use super::prepare::{Preemption, Prepared};
use super::proposer::{Attempt, Proposer};
use crate::batch::{Hint, Item};
use crate::certificate::Certificate;
use crate::client::context::{COPY_BYTES, Context};
use crate::client::jobs::{Completion, JobId};
use crate::client::{Cause, Cipher, Growth, PollFn, Success, UpdateFn};
use crate::map::GroupId;
use crate::proposal::{Ballot, Bid};
use crate::record::{Id, Stamp, Version};
use crate::rules::proposer::{Base, Pursued, Successor};
use crate::time::{MILLISECOND, Micros};
use crate::wire::Pursuit;

/// How long an instance waits for functions that have no answer yet. No turn is shorter.
const LONGEST_HOLD: Micros = 100 * MILLISECOND;

/// What an update does with the plaintext that it finds. See [`Operation`](crate::client::Operation).
pub(crate) enum Function {
    /// It is a get, and comes before the instance's updates.
    Read,
    Call(UpdateFn),
    Overwrite(UpdateFn),
    Swap(Box<(Version, UpdateFn)>),
    Poll(PollFn),
}

struct BatchedUpdate {
    job: JobId,
    function: Function,
    growth: Growth,
    /// Present if it may be held back for overload: when it came, and its size if that is known.
    arrival: Option<(Micros, usize)>,
    /// What the function was last given, and whether it wrote.
    found: Option<Vec<u8>>,
    version: Option<Version>,
    wrote: bool,
    /// What it had signed in a generation that is now closed, until the fate of that is known.
    stranded: Option<Arc<Stranded>>,
}

impl BatchedUpdate {
    fn new(job: JobId, function: Function) -> Self {
        Self {
            job,
            function,
            growth: Growth::None,
            arrival: None,
            found: None,
            version: None,
            wrote: false,
            stranded: None,
        }
    }
}

/// The updates' own proposal, while it may have been accepted or is known to be chosen.
struct Own {
    pursuit: Pursuit,
    successor: Successor,
    /// Whether it has been sent to be stored.
    is_chosen: bool,
}

/// What a prepare found, while an update's function has yet to answer.
struct Held {
    base: Box<Base>,
    plaintext: Option<Vec<u8>>,
    until: Micros,
}

/// The round that the client should start for a key.
pub(crate) enum Next {
    /// None: one is under way, or its item is in the outbox.
    Wait,
    Prepare(Attempt),
    Read(JobId),
    /// The updates that are left must be admitted anew.
    Readmit,
    /// No update of the key is left.
    Idle,
}

/// Where a key's updates stand with the flow controller.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admission {
    Waiting,
    /// With the group in whose limits they have a place, if they took one.
    Begun(Option<GroupId>),
}

pub(crate) struct Updates {
    id: Id,
    pub(crate) admission: Admission,
    queue: Vec<BatchedUpdate>,
    batched: Vec<BatchedUpdate>,
    own: Option<Own>,
    /// What the accept or store under way is for: the updates' proposal, or another's.
    carried: Option<Successor>,
    held: Option<Box<Held>>,
    proposer: Proposer,
    /// The links' era when its last prepare ended.
    prepared_in: u64,
    /// A get has failed to confirm that the batched updates write nothing.
    is_unconfirmed: bool,
    /// Whether an instance has begun.
    has_run: bool,
}

impl Updates {
    pub(crate) fn new(id: Id, admission: Admission) -> Self {
        let (queue, batched) = (Vec::new(), Vec::new());
        let (own, carried, held, proposer) = (None, None, None, Proposer::new(id));
        Self {
            id,
            admission,
            queue,
            batched,
            own,
            carried,
            held,
            proposer,
            prepared_in: 0,
            is_unconfirmed: false,
            has_run: false,
        }
    }

    pub(crate) fn push(&mut self, job: JobId, (function, growth): (Function, Growth)) {
        self.queue.push(BatchedUpdate { growth, ..BatchedUpdate::new(job, function) });
    }

    /// Fails the updates that have not joined an instance.
    pub(crate) fn refuse_queued(&mut self, cx: &mut Context<impl Cipher>, cause: &Cause) {
        for update in self.queue.drain(..) {
            cx.jobs.report(update.job, Completion::Failed(cause.clone()));
        }
    }

    /// Starts an instance if none is under way, or if nobody waits for that one any longer.
    pub(crate) fn resume(&mut self, cx: &mut Context<impl Cipher>) -> Next {
        self.queue.retain(|update| cx.jobs.is_open(update.job));
        if self.batched.iter().any(|update| cx.jobs.is_open(update.job)) {
            let Some(held) = self.held.take() else { return Next::Wait };
            return self.build_on(cx, held.base, held.plaintext, Some(held.until));
        }
        self.proposer.end_step(cx);
        self.prepare(cx, 0)
    }

    /// Starts the key's first instance in a column of prepares, unless something must come before that.
    pub(crate) fn begin_in_column(
        &mut self,
        cx: &mut Context<impl Cipher>,
        ballot: Ballot,
    ) -> Option<JobId> {
        self.queue.retain(|update| cx.jobs.is_open(update.job));
        let is_new =
            self.batched.is_empty() && self.own.is_none() && self.proposer.ballot().is_none();
        (is_new && !self.queue.is_empty()).then(|| {
            std::mem::swap(&mut self.batched, &mut self.queue);
            self.has_run = true;
            self.proposer.prepare_in_column(cx, ballot)
        })
    }

    /// Moves the deadlines of all that wait for the key, which is advancing in its line.
    pub(crate) fn renew(&self, cx: &mut Context<impl Cipher>) {
        for update in self.batched.iter().chain(&self.queue) {
            cx.jobs.renew(update.job, cx.now.steady);
        }
    }

    fn prepare(&mut self, cx: &mut Context<impl Cipher>, above: Micros) -> Next {
        self.proposer.release(cx);
        (self.carried, self.held) = (None, None);
        self.batched.retain(|update| cx.jobs.is_open(update.job));
        if self.batched.is_empty() {
            (self.own, self.is_unconfirmed) = (None, false);
            if self.must_be_readmitted(cx) {
                return Next::Readmit;
            }
        }
        if self.own.is_none() {
            self.batched.append(&mut self.queue);
        }
        if self.batched.is_empty() {
            return Next::Idle;
        }
        self.has_run = true;
        match self.proposer.prepare(cx, above, self.own.as_ref().map(|own| own.pursuit)) {
            Ok(attempt) => Next::Prepare(attempt),
            Err(cause) => self.fail(cx, cause),
        }
    }

    /// Begins again after a get that did not find what the last prepare found.
    fn prepare_unconfirmed(&mut self, cx: &mut Context<impl Cipher>) -> Next {
        self.is_unconfirmed = true;
        self.prepare(cx, 0)
    }

    /// Applies the updates' functions in order. Returns the result if any of them wrote. Unless it
    /// `may_wait`, a function that has no answer writes nothing.
    ///
    /// It leaves out those whose deadlines have passed, since their callers may have given up.
    fn evaluate(
        &mut self,
        cx: &mut Context<impl Cipher>,
        (mut current, version): (Option<Vec<u8>>, Version),
        may_wait: bool,
    ) -> Poll<Option<Vec<u8>>> {
        self.batched.retain(|update| cx.jobs.has_time(update.job, cx.now.steady));
        let (mut version, mut copied, mut place) = (Some(version), 0, 0);
        let has_read = self.batched.iter().any(|update| matches!(update.function, Function::Read));
        let (first, first_version) = (has_read.then(|| current.clone()).flatten(), version);
        while let Some(update) = self.batched.get_mut(place) {
            // Without a proposal of their own, the others can still wait for the next instance.
            if copied >= COPY_BYTES && self.own.is_none() {
                let later = self.batched.drain(place..);
                self.queue.splice(..0, later.map(|update| BatchedUpdate { found: None, ..update }));
                break;
            }
            let is_read = matches!(update.function, Function::Read);
            copied += if is_read { &first } else { &current }.as_ref().map_or(0, Vec::len);
            place += 1;
            let written = match &mut update.function {
                Function::Read => {
                    (update.found, update.version) = (first.clone(), first_version);
                    update.wrote = false;
                    continue;
                }
                Function::Call(function) | Function::Overwrite(function) => {
                    function(current.as_deref())
                }
                Function::Swap(swap) => {
                    (version == Some(swap.0)).then(|| swap.1(current.as_deref())).flatten()
                }
                Function::Poll(function) => match function(current.as_deref()) {
                    Poll::Ready(written) => written,
                    Poll::Pending if may_wait => return Poll::Pending,
                    Poll::Pending => None,
                },
            };
            (update.version, update.wrote) = (version, written.is_some());
            // What it wrote has no version, since later updates may change it again.
            version = version.filter(|_| !update.wrote);
            let next = written.or_else(|| current.clone());
            update.found = std::mem::replace(&mut current, next);
        }
        Poll::Ready(current.filter(|_| version.is_none()))
    }

    /// Whether the updates write nothing after this plaintext and version.
    fn only_read(
        &mut self,
        cx: &mut Context<impl Cipher>,
        read: (Option<Vec<u8>>, Version),
    ) -> bool {
        self.evaluate(cx, read, false) == Poll::Ready(None)
    }

    fn succeed(&mut self, cx: &mut Context<impl Cipher>, certificate: Option<Certificate>) -> Next {
        for BatchedUpdate { job, found, version, wrote, .. } in self.batched.drain(..) {
            cx.jobs.succeed(
                job,
                Success {
                    found,
                    version,
                    certificate: certificate.clone().filter(|_| wrote),
                    ..Success::default()
                },
            );
        }
        self.proposer.succeeded();
        self.prepare(cx, 0)
    }

    fn fail(&mut self, cx: &mut Context<impl Cipher>, cause: Cause) -> Next {
        for update in self.batched.drain(..) {
            cx.jobs.report(update.job, Completion::Failed(cause.clone()));
        }
        self.prepare(cx, 0)
    }

    fn set_own(&mut self, cx: &mut Context<impl Cipher>, own: Option<Own>) {
        for update in &self.batched {
            cx.jobs.set_may_apply(
                update.job,
                update.wrote && (own.is_some() || update.stranded.is_some()),
            );
        }
        self.own = own;
    }

    /// Sends a successor to be accepted on `base`, or with no base to be stored. Whoever first
    /// proposed it, it goes under this client's signature.
    fn send(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Option<Version>,
        successor: Successor,
    ) -> Next {
        self.send_hinted(cx, base, successor, None)
    }

    fn send_hinted(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Option<Version>,
        successor: Successor,
        hint: Option<Hint>,
    ) -> Next {
        let bid = base.zip(self.proposer.ballot()).map(|(base, ballot)| Bid { base, ballot });
        let (version, ciphertext): (Version, Bytes) = successor.clone();
        (self.carried, self.proposer.sent_bytes) = (Some(successor), ciphertext.len());
        if let Some(own) = &mut self.own {
            own.is_chosen = bid.is_none();
        }
        let step = self.proposer.begin_write(cx, hint);
        if version.step > 0 && self.only_carries(cx) {
            cx.jobs.confine(step, self.prepared_in);
        }
        cx.post(step, Item { id: self.id, version, bid, ciphertext });
        Next::Wait
    }

    fn prepared(&mut self, cx: &mut Context<impl Cipher>, prepared: Prepared) -> Next {
        self.proposer.promised();
        self.prepared_in = cx.links.era();
        match (prepared, &self.own) {
            (Prepared::Undecryptable(base), _) => self.overwrite(cx, base),
            (Prepared::Base(mut base, plaintext), _) => {
                if let Some(next) = self.cross(cx, &mut base, plaintext.as_ref()) {
                    return next;
                }
                self.refuse_late(cx);
                self.build_on(cx, base, plaintext, None)
            }
            (
                Prepared::Pursued(Pursued::Decided(stamp) | Pursued::Found(stamp, _)),
                Some(Own { successor, .. }),
            ) if stamp == Stamp::of(successor.0, &successor.1) => {
                let successor = successor.clone();
                self.proposer.release(cx);
                self.send(cx, None, successor)
            }
            (Prepared::Pursued(Pursued::Open(later)), Some(own)) => {
                let (base, successor) = (own.pursuit.base, later.unwrap_or(own.successor.clone()));
                self.send(cx, Some(base), successor)
            }
            _ => {
                self.set_own(cx, None);
                self.prepare(cx, 0)
            }
        }
    }

    /// Fails the updates that need the plaintext of `base`, which does not decrypt. The others go on.
    fn overwrite(&mut self, cx: &mut Context<impl Cipher>, base: Box<Base>) -> Next {
        let cause = Cause::Undecryptable(base.stamp.version.generation);
        let reads = |update: &mut BatchedUpdate| !matches!(update.function, Function::Overwrite(_));
        for update in self.batched.extract_if(.., reads) {
            cx.jobs.report(update.job, Completion::Failed(cause.clone()));
        }
        match self.batched.is_empty() {
            true => self.prepare(cx, 0),
            false => self.prepared(cx, Prepared::Base(base, Some(Vec::new()))),
        }
    }

    /// Acts on what the updates make of `base`. `until` is given if it has been held for them.
    fn build_on(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Box<Base>,
        plaintext: Option<Vec<u8>>,
        until: Option<Micros>,
    ) -> Next {
        let may_wait = until.is_none_or(|until| cx.now.steady < until)
            && self.batched.iter().any(|update| matches!(update.function, Function::Poll(_)));
        let (kept, version) = (may_wait.then(|| plaintext.clone()), cx.version_of(&base.stamp));
        let Poll::Ready(written) = self.evaluate(cx, (plaintext, version), may_wait) else {
            let until = until.unwrap_or_else(|| {
                cx.alarms.push_back((cx.now.steady + LONGEST_HOLD, self.id));
                cx.now.steady + LONGEST_HOLD
            });
            self.held = Some(Box::new(Held { base, plaintext: kept.flatten(), until }));
            return Next::Wait;
        };
        if let Some(plaintext) = &written
            && let Some(found) = self.refuse_growth(cx, &base.ciphertext, plaintext)
        {
            return match self.batched.is_empty() {
                true => self.prepare(cx, 0),
                false => self.build_on(cx, base, found, until),
            };
        }
        let record = (base.stamp.version, base.ciphertext.clone());
        let Base { stamp, instance: base, is_saved, is_proposal, unfinished, .. } = *base;
        let hint = (stamp != Stamp::ABSENT).then_some(Hint::Base(stamp.digest));
        match (written, unfinished) {
            (None, _) if is_saved => self.succeed(cx, None),
            // A comparison that fails is a read, and must leave its value saved like one.
            (None, _) if is_proposal => self.store_again(cx, base, record),
            // A liar may show its record to prepares alone, and then no get would ever find it.
            (None, _) if self.is_unconfirmed && !cx.generations.is_old(&stamp.version) => {
                self.store_again(cx, base, record)
            }
            (None, _) => {
                self.proposer.release(cx);
                Next::Read(self.proposer.begin_step(cx))
            }
            (Some(_), Some(unfinished)) => self.send_hinted(cx, Some(base), unfinished, hint),
            (Some(plaintext), None) => self.propose(cx, base, &plaintext, hint),
        }
    }

    fn propose(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Version,
        plaintext: &[u8],
        hint: Option<Hint>,
    ) -> Next {
        let Some(version) = base.successor(cx.cipher.generation()) else {
            return self.fail(cx, Cause::VersionExhausted);
        };
        let successor = (version, cx.cipher.seal(&cx.key_of(self.id), &version, plaintext));
        if self.batched.iter().all(|update| update.arrival.is_none_or(|(_, size)| size == 0)) {
            cx.queue(cx.group_of(&self.id)).bandwidth.proposed(plaintext.len());
        }
        self.stake(cx, base, &successor);
        self.send_hinted(cx, Some(base), successor, hint)
    }

    /// Gives up the turn, and ends the updates once `record` is saved.
    fn store_again(
        &mut self,
        cx: &mut Context<impl Cipher>,
        base: Version,
        record: Successor,
    ) -> Next {
        self.stake(cx, base, &record);
        self.proposer.release(cx);
        self.send(cx, None, record)
    }

    /// Makes `successor` the updates' own proposal.
    fn stake(&mut self, cx: &mut Context<impl Cipher>, base: Version, successor: &Successor) {
        let pursuit = Pursuit { base, since: self.proposer.ballot().unwrap_or_default() };
        self.set_own(cx, Some(Own { pursuit, successor: successor.clone(), is_chosen: false }));
    }

    fn outbid(&mut self, cx: &mut Context<impl Cipher>, preemption: Preemption) -> Next {
        // Updates that wrote nothing need not learn how their instance ended.
        self.own.take_if(|_| self.batched.iter().all(|update| !update.wrote));
        let above = self.proposer.outbid(preemption, self.carried.is_some());
        self.prepare(cx, above)
    }

    /// Acts on the end of the step under way.
    pub(crate) fn hear(&mut self, cx: &mut Context<impl Cipher>, completion: Completion) -> Next {
        self.proposer.end_step(cx);
        match completion {
            Completion::Prepared(prepared) => self.prepared(cx, prepared),
            Completion::Outbid(preemption) => self.outbid(cx, preemption),
            Completion::Chosen(digest) => {
                let Some(chosen) = self.carried.take() else { return self.prepare(cx, 0) };
                if self.own.as_ref().is_some_and(|own| own.successor != chosen) {
                    self.set_own(cx, None);
                }
                // A member that a rival's ballot reached first lacks the value, and must ask for it.
                let unopposed = self.own.as_ref().filter(|_| self.proposer.is_unopposed());
                let hint = unopposed.map(|own| Hint::Accepted { base: own.pursuit.base, digest });
                self.send_hinted(cx, None, chosen, hint)
            }
            Completion::Saved(certificate) => {
                self.proposer.stored();
                match self.own {
                    Some(_) => self.succeed(cx, Some(certificate)),
                    None => self.prepare(cx, 0),
                }
            }
            Completion::Read(plaintext, version) => {
                match self.only_read(cx, (plaintext, version)) {
                    true => self.succeed(cx, None),
                    false => self.prepare_unconfirmed(cx),
                }
            }
            Completion::Uncarried => self.prepare_unconfirmed(cx),
            Completion::Failed(cause) => self.fail(cx, cause),
        }
    }
}
