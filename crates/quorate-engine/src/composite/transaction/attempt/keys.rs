//! An attempt's keys, and the steps that each takes: it is prepared, keeps its turn, and is locked.
//!
//! The client takes those steps itself, by calling the [`Column`]. Only a key that must be read, or that holds
//! another attempt's intent, needs the attempt's task.

use std::cell::{Ref, RefCell, RefMut};
use std::future::poll_fn;
use std::ops::{Index, IndexMut};
use std::rc::Rc;
use std::task::Poll;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use smallvec::SmallVec;

use super::Halt;
use super::found::{Found, body_of};
use crate::client::{Decision, Growth, Operation, Saved, Source, Turn, Write};
use crate::composite::Name;
use crate::composite::calls::Ended;
use crate::composite::column::{Column, Countdown};
use crate::composite::executor::Handle;
use crate::composite::held::Held;
use crate::composite::transaction::groups::{Need, Waiting};
use crate::composite::transaction::scheduler::Claim;
use crate::composite::transaction::{reading, version_under};
use crate::envelope::Space;
use crate::error::{Error, ErrorKind};
use crate::transactions::attempt::Attempt;
use crate::transactions::plaintext::Plaintext;
use crate::transactions::seen::Seen;
use crate::transactions::sorted_ids::SortedIds;
use crate::transactions::version::{Body, Change, MAX_UNLOCKED, Stamp};
use crate::transactions::writes;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::prefetch::{AHEAD, prefetch};
use quorate_protocol::record::Id;
use quorate_protocol::register::{Goal, Purpose};
use quorate_protocol::time::Micros;

/// Whether a prepare keeps its turn until the key is locked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Keeping {
    Never,
    /// Other keys may be waiting for the place that the turn has in the executor's window.
    UnlessCongested,
    /// It takes no place.
    Always,
}

#[derive(Clone, Copy)]
enum Step {
    /// It keeps any turn that it has.
    Idle,
    /// It is read, and not prepared.
    Getting,
    Preparing(Keeping),
    /// It waits for the decision of the attempt whose intent it has found.
    Passing {
        keeping: Keeping,
        has_newer_offer: bool,
    },
    Locking,
}

/// The write of a key's intent, from its prepare on.
struct Writing {
    slot: usize,
    /// The ballot and the parent of the last offer that the key has taken.
    taken: Option<(Ballot, Option<u64>)>,
    /// Whether the last call of its function gave the intent.
    is_answered: bool,
}

pub(super) struct Key {
    pub(super) id: Id,
    pub(super) name: Name,
    /// Whether it is prepared, so that it may be locked.
    pub(super) locks: bool,
    pub(super) found: Option<Found>,
    /// Why no member that claims it can commit in this attempt.
    pub(super) fault: Option<Box<Halt>>,
    /// What the members have written.
    pub(super) change: Option<Change>,
    pub(super) certificate: Option<Box<Saved>>,
    step: Step,
    /// Absent if the attempt has left its turn, and must prepare the key again to lock it.
    writing: Option<Writing>,
    waiting: Option<Waiting>,
    /// Whether it has lost the turn in which it was found, so that its value is counted already.
    is_counted: bool,
}

impl Key {
    pub(super) fn found(&self) -> &Found {
        self.found.as_ref().expect("each key of a member has been read or prepared")
    }

    /// Whether the attempt need not write it, if a later get confirms what it holds.
    pub(super) fn is_idle(&self) -> bool {
        let is_decided = self.found().prepare.iter().all(|it| it.is_decided);
        self.change.is_none() && is_decided && !self.found().has_expired()
    }

    /// Whether no caller has written it, as far as the replicas remember.
    pub(super) fn is_missing(&self) -> bool {
        matches!(self.found().version.stamp, Stamp::Missing(_))
    }

    /// Whether the attempt has yet to learn what it holds.
    pub(super) fn is_sought(&self) -> bool {
        !matches!(self.step, Step::Idle)
    }

    /// Whether it has its turn, if it has been prepared.
    pub(super) fn has_turn(&self) -> Option<bool> {
        self.found.as_ref()?.prepare.as_ref().map(|_| self.writing.is_some())
    }

    /// Gives up any turn. An intent that has been sent may still be saved.
    pub(super) fn leave(&mut self, handle: &Handle) {
        self.let_go(handle).into_iter().for_each(|id| handle.wake(id));
    }

    /// The same, but if it has a turn it gives its id, which must be woken.
    fn let_go(&mut self, handle: &Handle) -> Option<Id> {
        self.waiting.take().into_iter().for_each(|it| it.leave(handle));
        handle.leave_column(self.writing.take()?.slot);
        Some(self.id)
    }

    fn wait(&mut self, handle: &Handle, need: Need) {
        self.waiting = Some(Waiting::begin(handle, (self.id, need)));
    }

    fn end_wait(&mut self, handle: &Handle, error: Option<&Error>) {
        self.waiting.take().into_iter().for_each(|it| it.end(handle, error));
    }
}

/// They are in the order of their ids.
pub(super) struct Keys {
    ids: SortedIds,
    pub(super) all: Vec<Key>,
    pub(super) held: Held,
    /// Present while they are being locked.
    pub(super) attempt: Option<Attempt>,
    /// Whether the attempt has yet to use what they hold.
    pub(super) is_gathering: bool,
    round: Countdown<Halt>,
    /// Those that need the attempt's task.
    reads: Vec<Id>,
}

impl Keys {
    pub(super) fn place(&self, id: &Id) -> usize {
        self.ids.place(id).expect("it has the keys of its members")
    }

    /// The same for the client's calls, which mostly come in order.
    fn visit(&self, id: &Id) -> usize {
        let place = self.place(id);
        self.all.get(place + AHEAD).into_iter().for_each(prefetch);
        place
    }

    pub(super) fn iter(&self) -> std::slice::Iter<'_, Key> {
        self.all.iter()
    }

    /// Ends the search for a key, which has this `fault`.
    pub(super) fn give_up(&mut self, handle: &Handle, id: &Id, fault: Halt) {
        let key = &mut self[id];
        (key.step, key.found, key.fault) = (Step::Idle, None, Some(fault.into()));
        key.leave(handle);
        self.reads.retain(|read| read != id);
        self.round.finish(Ok(()));
    }

    /// Lets go of the keys whose places are not `claimed`. Most are those of a run that will be repeated in the next
    /// epoch, so a paced client gives up their turns in that epoch's packets.
    pub(super) fn retain(&mut self, handle: &Handle, claimed: &[bool]) {
        if claimed.contains(&false) {
            let mut claimed = claimed.iter();
            let unclaimed = self.all.extract_if(.., |_| claimed.next() == Some(&false));
            let left = Vec::from_iter(unclaimed.filter_map(|mut key| key.let_go(handle)));
            let (own, time) = (handle.clone(), handle.with(|it| it.scheduler.next_boarding));
            handle.spawn(async move {
                own.sleep_until(time.unwrap_or(0)).await;
                left.into_iter().for_each(|id| own.wake(id));
            });
            self.ids = self.iter().map(|key| key.id).collect();
        }
    }
}

impl Index<&Id> for Keys {
    type Output = Key;

    fn index(&self, id: &Id) -> &Key {
        &self.all[self.place(id)]
    }
}

impl IndexMut<&Id> for Keys {
    fn index_mut(&mut self, id: &Id) -> &mut Key {
        let place = self.place(id);
        &mut self.all[place]
    }
}

/// What an attempt's keys must know of it.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// How long it keeps its turns, and asks others to wait at its intents.
    pub(super) patience: Micros,
    /// Whether it began with several members.
    pub(super) is_merged: bool,
    /// Whether a function of theirs may outlast an ordinary turn.
    pub(super) is_slow: bool,
    pub(super) wants_certificates: bool,
}

/// The keys, as the attempt's task and the client share them.
pub(super) struct Turns {
    handle: Handle,
    pub(super) terms: Terms,
    keys: RefCell<Keys>,
}

impl Turns {
    pub(super) fn new<'a>(
        handle: &Handle,
        (terms, held): (Terms, Held),
        claims: impl Iterator<Item = &'a Claim>,
    ) -> Rc<Self> {
        let mut claims = SmallVec::<[_; 8]>::from_iter(claims);
        claims.sort_unstable_by_key(|claim| claim.id);
        let same = || claims.chunk_by(|a, b| a.id == b.id);
        let ids = SortedIds::from_iter(same().map(|same| same[0].id));
        let mut all = Vec::with_capacity(ids.len());
        all.extend(same().map(|same| Key {
            id: same[0].id,
            name: Name::from_slice(&same[0].name),
            locks: same.iter().any(|it| it.locks),
            found: None,
            fault: None,
            change: None,
            certificate: None,
            step: Step::Idle,
            writing: None,
            waiting: None,
            is_counted: false,
        }));
        let keys = Keys {
            ids,
            all,
            held,
            attempt: None,
            is_gathering: true,
            round: Countdown::new(),
            reads: vec![],
        };
        Rc::new(Self { handle: handle.clone(), terms, keys: keys.into() })
    }

    pub(super) fn keys(&self) -> Ref<'_, Keys> {
        self.keys.borrow()
    }

    pub(super) fn keys_mut(&self) -> RefMut<'_, Keys> {
        self.keys.borrow_mut()
    }

    pub(super) fn leave_all(&self) {
        self.keys_mut().all.iter_mut().for_each(|key| key.leave(&self.handle));
    }

    /// Prepares the keys at these places that may be locked, past any other attempt's intent, and gets the others.
    /// If one key alone is to blame for a failure, it is given a fault and the round goes on.
    pub(super) async fn find(
        self: &Rc<Self>,
        places: impl Iterator<Item = (usize, Keeping)>,
    ) -> Result<(), Halt> {
        for (place, keeping) in places {
            let Keys { all, round, reads, .. } = &mut *self.keys_mut();
            round.add();
            match &mut all[place] {
                key if key.locks => self.prepare(key, keeping),
                key => {
                    key.step = Step::Getting;
                    reads.push(key.id);
                }
            }
        }
        let mut reads = None::<FuturesUnordered<_>>;
        poll_fn(|context| {
            let new = std::mem::take(&mut self.keys_mut().reads);
            new.into_iter().for_each(|id| reads.get_or_insert_default().push(self.read(id)));
            if let Some(reads) = &mut reads {
                while let Poll::Ready(Some(())) = reads.poll_next_unpin(context) {}
            }
            self.keys_mut().round.poll(context)
        })
        .await
    }

    /// Goes to the back of the line at each key that comes after one which `is_contested`, and whose turn it awaits. Of attempts
    /// that wait for each other's turns, at least one does so. Unless it gives up `all`, it keeps those that are not contested.
    pub(super) fn give_way(self: &Rc<Self>, is_contested: impl Fn(&Id) -> bool, all: bool) {
        let keys = &mut *self.keys_mut();
        let is_awaited =
            |key: &Key| matches!(key.step, Step::Preparing(_)) && is_contested(&key.id);
        let Some(first) = keys.iter().position(is_awaited) else { return };
        for place in first..keys.all.len() {
            let key = &mut keys.all[place];
            if key.has_turn() == Some(true)
                && !matches!(key.step, Step::Preparing(_))
                && (all || is_contested(&key.id))
            {
                key.leave(&self.handle);
                self.seek_again(keys, place);
            }
        }
    }

    /// A key has lost the turn in which it was found.
    fn seek_again(self: &Rc<Self>, keys: &mut Keys, place: usize) {
        let key = &mut keys.all[place];
        match &mut key.step {
            Step::Idle if keys.is_gathering => {
                key.is_counted = true;
                keys.round.add();
                self.prepare(key, Keeping::Always);
            }
            Step::Passing { has_newer_offer, .. } => *has_newer_offer = true,
            _ => {}
        }
    }

    /// Saves the intents of [the attempt](Keys::attempt), unless a key has changed since it was prepared.
    pub(super) fn lock(self: &Rc<Self>) -> impl Future<Output = Result<(), Halt>> + Unpin {
        let Keys { all, attempt, round, .. } = &mut *self.keys_mut();
        let attempt = attempt.as_ref().expect("it is locking");
        for key in all.iter_mut().filter(|key| attempt.locks(key.id)) {
            round.add();
            self.begin(key, Step::Locking, (Need::Writes, Keeping::Never));
        }
        poll_fn(|context| self.keys_mut().round.poll(context))
    }

    /// The second get of a key that stays unlocked. Of many keys, it fetches only those that have changed.
    pub(super) async fn validate(&self, id: Id) -> Result<Option<Seen>, Error> {
        let (handle, are_many) = (&self.handle, self.keys().all.len() > MAX_UNLOCKED);
        let mark = self.keys()[&id].found().prepare.as_ref().and_then(|it| it.mark);
        if let Some(mark) = mark.filter(|_| are_many)
            && reading::still_has(handle, id, mark).await?
        {
            let keys = self.keys();
            let found = keys[&id].found();
            return Ok(found.prepare.as_ref().map(|prepare| found.seen(id, prepare)));
        }
        reading::validate(handle, id).await
    }

    fn prepare(self: &Rc<Self>, key: &mut Key, keeping: Keeping) {
        self.begin(key, Step::Preparing(keeping), (Need::Turns, keeping));
    }

    /// Has the client make the key an offer, in the turn that it has or else in a new one. Whether the key may grow
    /// is checked before its intent is sent.
    fn begin(self: &Rc<Self>, key: &mut Key, step: Step, (need, keeping): (Need, Keeping)) {
        let Self { handle, terms, .. } = &**self;
        key.step = step;
        key.wait(handle, need);
        if key.writing.is_some() {
            return handle.wake(key.id);
        }
        let (longest_hold, turn) = (2 * terms.patience, terms.is_slow.then_some(terms.patience));
        let write =
            Write { keeps_promise: true, is_joint: true, longest_hold, turn, ..Write::hosted() };
        let mut write = Operation::Overdraw(Growth::Create, Box::new(write.into()));
        if keeping == Keeping::Always {
            write = Operation::Admitted(write.into());
        }
        let slot = handle.start_in(self.clone(), (key.id, write));
        key.writing = Some(Writing { slot, taken: None, is_answered: false });
    }

    /// Takes a key's first offer. The version under an intent is left to the task.
    fn offered(&self, keys: &mut Keys, (place, keeping): (usize, Keeping), turn: &Turn) {
        let (handle, key) = (&self.handle, &mut keys.all[place]);
        key.end_wait(handle, None);
        let found = match Found::offered(&key.name, turn) {
            Ok(found) => key.found.insert(found),
            Err(error) => return self.take_in(keys, place, Err(error)),
        };
        let is_own = |lock: &Body| matches!(lock, Body::Intent(it) if it.id.serial.ballot.writer == turn.parent.ballot.writer);
        let is_locked_by_rival = found.lock().map(|lock| !is_own(lock));
        let keeps_turn = match keeping {
            Keeping::Never => false,
            Keeping::UnlessCongested => !handle.is_congested(&key.id, 0),
            Keeping::Always => true,
        };
        if !keeps_turn {
            key.leave(handle);
        }
        let Some(is_rivals) = is_locked_by_rival else { return self.take_in(keys, place, Ok(())) };
        if is_rivals {
            self.note_rival(key.id);
        }
        key.step = Step::Passing { keeping, has_newer_offer: false };
        keys.reads.push(key.id);
        keys.round.wake();
    }

    /// Gets a key that is not prepared, or learns what follows the intent that one holds.
    async fn read(self: &Rc<Self>, id: Id) {
        let (name, lock) = {
            let key = &self.keys()[&id];
            (key.name.clone(), key.found.as_ref().and_then(Found::lock).cloned())
        };
        let found = match lock {
            Some(lock) => version_under(&self.handle, id, &lock).await.map(|version| Found {
                version,
                ..self.keys_mut()[&id].found.take().expect("it was offered")
            }),
            None if self.terms.is_merged => {
                match reading::get_unless_due(&self.handle, (id, &name)).await.transpose() {
                    Some(seen) => seen.map(Found::from),
                    None => {
                        let fault = Halt::must_lock(&self.handle, id);
                        return self.keys_mut().give_up(&self.handle, &id, fault);
                    }
                }
            }
            None => reading::get(&self.handle, id, &name).await.map(Found::from),
        };
        let keys = &mut *self.keys_mut();
        let place = keys.place(&id);
        match (found, keys.all[place].step) {
            (Ok(_), Step::Passing { keeping, has_newer_offer: true }) => {
                self.prepare(&mut keys.all[place], keeping)
            }
            (found, _) => {
                let result = found.map(|found| keys.all[place].found = Some(found));
                self.take_in(keys, place, result);
            }
        }
    }

    /// Ends a key's part in [`Self::find`].
    fn take_in(&self, keys: &mut Keys, place: usize, result: Result<(), Error>) {
        use ErrorKind::{BadRecord, Clock, Unavailable};
        let (handle, key) = (&self.handle, &mut keys.all[place]);
        key.step = Step::Idle;
        let is_counted = std::mem::take(&mut key.is_counted);
        if let Err(error) = result {
            key.found = None;
            key.leave(handle);
            let goes_on =
                self.terms.is_merged && matches!(error.kind(), BadRecord | Clock | Unavailable);
            key.fault = Some(Box::new(error.clone().into()));
            return keys.round.finish(if goes_on { Ok(()) } else { Err(error.into()) });
        }
        let found = key.found.as_mut().expect("it has been found");
        if let Some(prepare) = &found.prepare {
            handle.with(|it| it.statuses.highest = it.statuses.highest.max(prepare.ballot));
            found.is_live = found.version.content.is_some();
        }
        let fits =
            if is_counted { Ok(()) } else { keys.held.add(&found.version, handle.now().wall) };
        keys.round.finish(fits.map_err(Halt::TooLarge));
    }

    /// Tells the attempt what a key holds that has been prepared again.
    fn prepared_again(&self, attempt: &mut Attempt, key: &Key, turn: &Turn) -> Result<(), Halt> {
        let mut body = body_of(&key.name, turn).map_err(Halt::blaming(key.id))?;
        let plain = Body::Plain(key.found().version.clone());
        let first = key.found().lock().map_or(&plain, |lock| lock);
        if body == *first {
            body = plain;
        } else {
            self.note_rival(key.id);
        }
        let ballot = turn.parent.ballot;
        self.handle.with(|it| attempt.prepared_again(key.id, ballot, &body, &it.statuses.copies));
        Ok(())
    }

    /// The write of a key's intent. The offer `is_new` unless the attempt's intent was made for it.
    fn intent(
        &self,
        attempt: &mut Attempt,
        key: &mut Key,
        (turn, is_new): (&Turn, bool),
    ) -> Result<Decision, Halt> {
        if is_new {
            key.end_wait(&self.handle, None);
            key.wait(&self.handle, Need::Writes);
            self.prepared_again(attempt, key, turn)?;
        }
        let (ballot, intent) = attempt.intent(key.id).ok_or(Halt::Conflict)?;
        let (name, body) = (&key.name[..], Body::Intent(intent.into()));
        let (intent, wall) = (Plaintext { space: Space::User, name, body }, self.handle.now().wall);
        Ok(Decision::Write(writes::replacement(
            &intent,
            ballot,
            Goal::Update,
            Purpose::Effect,
            wall,
        )))
    }

    fn note_rival(&self, key: Id) {
        let (now, longest) = (self.handle.now().steady, 4 * self.terms.patience);
        self.handle.with(|it| it.rivals.note(key, now, (3 * it.pace.round, longest)));
    }
}

impl Column for Turns {
    fn decide(self: Rc<Self>, id: Id, turn: &Turn) -> Decision {
        let keys = &mut *self.keys_mut();
        let place = keys.visit(&id);
        let key = &mut keys.all[place];
        let writing = key.writing.as_mut().expect("a write that it has left is not in the column");
        writing.is_answered = false;
        if turn.is_merged {
            // The ballot is a version's stamp, so nothing before it may have used it.
            return Decision::Later;
        }
        let parent = turn.parent.write.as_ref().map(|it| Source::abridge(&it.rank().fingerprint));
        let offer = Some((turn.parent.ballot, parent));
        let is_new = writing.taken != offer;
        match key.step {
            Step::Preparing(keeping) => {
                writing.taken = offer;
                self.offered(keys, (place, keeping), turn);
            }
            Step::Passing { keeping, .. } => {
                key.step = Step::Passing { keeping, has_newer_offer: is_new };
            }
            Step::Locking if !keys.round.has_failed() => {
                writing.taken = offer;
                let attempt = keys.attempt.as_mut().expect("it is locking");
                match self.intent(attempt, key, (turn, is_new)) {
                    Ok(write) => {
                        key.writing.iter_mut().for_each(|it| it.is_answered = true);
                        return write;
                    }
                    Err(halt) => keys.round.finish(Err(halt)),
                }
            }
            Step::Idle | Step::Getting | Step::Locking => {}
        }
        if keys.all[place].writing.is_some() { Decision::Pending } else { Decision::Keep }
    }

    /// It waits for the key again. Its intents on the others would keep the rival that has taken this one from ending.
    fn lose_turn(self: Rc<Self>, id: Id) {
        let keys = &mut *self.keys_mut();
        let place = keys.place(&id);
        self.seek_again(keys, place);
    }

    fn end(self: Rc<Self>, id: Id, ended: Ended) {
        let keys = &mut *self.keys_mut();
        let place = keys.visit(&id);
        let key = &mut keys.all[place];
        let is_answered = key.writing.take().is_some_and(|it| it.is_answered);
        let ended = ended.map(|it| it.certificate.filter(|_| is_answered)).map_err(Error::from);
        key.end_wait(&self.handle, ended.as_ref().err());
        match (key.step, ended) {
            (Step::Idle | Step::Getting | Step::Passing { .. }, _) => {}
            (Step::Preparing(keeping), Ok(_)) => self.prepare(key, keeping),
            (Step::Preparing(_), Err(error)) => self.take_in(keys, place, Err(error)),
            // Its turn had lapsed.
            (Step::Locking, Ok(None)) => {
                self.begin(key, Step::Locking, (Need::Writes, Keeping::Never))
            }
            (Step::Locking, Ok(Some(saved))) => {
                key.certificate = self.terms.wants_certificates.then(|| saved.into());
                keys.attempt.as_mut().expect("it is locking").saved_intent(id);
                keys.round.finish(Ok(()));
            }
            (Step::Locking, Err(error)) => keys.round.finish(Err(Halt::blaming(id)(error))),
        }
    }
}
