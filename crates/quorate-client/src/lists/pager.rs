//! Repeats a call's function until it has had all the pages and records that it needs.
//!
//! Only a read, an update or a transaction that has changed nothing is followed by another. An unknown
//! outcome ends the call, so no write is made twice.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::Duration;

use futures_util::future::try_join_all;
use quorate_commands::{Cell, List, Pages, Value, convert};
use quorate_engine::client::Cause;
use quorate_engine::composite::{Committed, Consent, DeclaredFn, Kept};
use quorate_protocol::time::{Micros, Now};
use smallvec::SmallVec;
use tokio::sync::OwnedSemaphorePermit;

use super::fetch::{Calls, fetch};
use super::plan::{Changed, Plan, Records};
use super::turns::{Crowd, MOST_TAKEN, Wait};
use super::{Record, check_head, lock, slots};
use crate::{
    Client, Content, Declared, Error, ErrorKind, MAX_TRANSACTION_KEYS, Reason, Running, Times,
    Transaction,
};

/// The most bytes of pages that one call reads.
const MAX_READ: usize = 64 << 20;
/// The same for all the calls of a client, of which each may hold a few in any case.
const MAX_HELD: usize = 256 << 20;
const FEW: usize = 256 << 10;

type Contents<'a> = &'a mut [Option<Value>];
type Few<T> = SmallVec<[T; 8]>;
/// A run's value unless it was put off, and whether it withdraws from its attempt.
type Ran<T> = (Option<T>, bool);

/// Serves one call whose commands may meet long lists.
#[derive(Clone)]
pub struct Pager(Arc<Shared>);

struct Shared {
    client: Client,
    deadline: Micros,
    /// Until then it makes spills that could wait.
    slack_until: AtomicU64,
    is_divisible: AtomicBool,
    has_separate_keys: AtomicBool,
    locks_reads: AtomicBool,
    pages: Pages,
    /// The keys whose heads may have named those.
    holders: Mutex<BTreeSet<Vec<u8>>>,
    /// Its part of what the client's calls hold.
    held: AtomicUsize,
    plan: Mutex<Plan>,
    seat: Mutex<Seat>,
    /// Why the last run can't be finished.
    refusal: Mutex<Option<Reason>>,
}

/// A call's place in the crowd of one of its keys.
#[derive(Default)]
enum Seat {
    #[default]
    Needless,
    Awaited(Crowd),
    Taken {
        _permit: OwnedSemaphorePermit,
    },
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.client.lists().held.fetch_sub(*self.held.get_mut(), Relaxed);
    }
}

impl Kept for Pager {
    fn check(&self, old: Option<&Content>, new: &Content) -> Result<(), Error> {
        check_head(Some(new.borrowed()), old.map(Content::borrowed)).map_err(Error::NotApplied)
    }
}

impl Pager {
    /// A call that ends by the client's timeout.
    pub fn new(client: &Client) -> Self {
        let (client, deadline) = (client.clone(), Now::read().steady + client.timeouts()[1]);
        let (
            pages,
            (is_divisible, has_separate_keys, locks_reads, holders, held, plan, seat, refusal),
        ) = (Pages::new(MAX_READ), Default::default());
        let slack_until = AtomicU64::new(deadline - client.timeouts()[1] * 2 / 3);
        Self(
            Shared {
                client,
                deadline,
                slack_until,
                is_divisible,
                has_separate_keys,
                locks_reads,
                pages,
                holders,
                held,
                plan,
                seat,
                refusal,
            }
            .into(),
        )
    }

    /// The same, for a caller that tries less after a refusal if it `is_divisible`. It then hears of that at once.
    #[must_use]
    pub fn divisible(self, is_divisible: bool) -> Self {
        self.0.is_divisible.store(is_divisible, Relaxed);
        self
    }

    /// The same, whose keys need not expire together if they `are_separate`, as those of separate commands are.
    #[must_use]
    pub fn of_separate_keys(self, are_separate: bool) -> Self {
        self.0.has_separate_keys.store(are_separate, Relaxed);
        self
    }

    /// The same, which also locks the keys that it only reads, if those `are_busy`.
    #[must_use]
    pub fn locking_reads(self, are_busy: bool) -> Self {
        self.0.locks_reads.store(are_busy, Relaxed);
        self
    }

    /// What the call's cells must be given.
    pub fn pages(&self) -> &Pages {
        &self.0.pages
    }

    /// The client for a later step.
    fn client(&self) -> Client {
        let left = self.0.deadline.saturating_sub(Now::read().steady);
        self.0.client.with_timeout(Duration::from_micros(left.min(self.0.client.timeout_micros())))
    }

    /// The deadline of a step that begins now.
    fn next_deadline(&self) -> Micros {
        self.0.deadline.min(self.0.client.deadline())
    }

    /// Begins a call that may write these keys. It takes a spill that others have left, or else joins a crowd.
    fn arrive<'a>(&self, mut names: impl Iterator<Item = &'a [u8]> + Clone) {
        let Shared { client, plan, .. } = &*self.0;
        let turns = lock(&client.lists().turns);
        let wanted = names.clone().find(|name| turns.is_wanted(name));
        let crowd = names.find_map(move |name| turns.crowd(name));
        match (wanted, crowd) {
            (Some(name), _) => lock(plan).take_turn(client, name, false),
            (None, Some(crowd)) => self.join(crowd),
            (None, None) => {}
        }
    }

    /// Takes the spills that earlier transactions have planned for these keys.
    fn adopt_spills<'a>(&self, names: impl Iterator<Item = &'a [u8]>) {
        let (Shared { client, plan, .. }, mut turns) =
            (&*self.0, lock(&self.0.client.lists().turns));
        let planned = Vec::from_iter(
            names.filter_map(|name| Some((name, turns.take_planned(name)?))).take(MOST_TAKEN),
        );
        drop(turns);
        planned.into_iter().for_each(|(name, intention)| lock(plan).adopt(client, name, intention));
    }

    fn join(&self, crowd: Crowd) {
        if let seat @ Seat::Needless = &mut *lock(&self.0.seat) {
            let permit = crowd.clone().try_acquire_owned();
            *seat = permit.map_or(Seat::Awaited(crowd), |_permit| Seat::Taken { _permit });
        }
    }

    /// Waits for a seat and for another call's spill, if it must. It leaves itself half of its time after the
    /// first and a third after the second, since a hurried write is likely to end as unknown.
    async fn wait(&self) -> Result<(), Error> {
        let Shared { client, deadline, plan, seat, .. } = &*self.0;
        let (spawner, timeout) = (client.spawner(), client.timeouts()[1]);
        let wait = lock(plan).wait.take();
        let spill = wait.map(|Wait { spill, crowd }| {
            self.join(crowd);
            spill
        });
        let crowd = if let Seat::Awaited(it) = &*lock(seat) { Some(it.clone()) } else { None };
        if let Some(crowd) = crowd.filter(|_| !lock(plan).has_turn()) {
            let permit =
                spawner.wait_for_room(deadline - timeout / 2, crowd.acquire_owned()).await?;
            *lock(seat) = Seat::Taken { _permit: permit.expect("it is never closed") };
        }
        if let Some(spill) = spill {
            _ = spawner.wait_for_room(deadline - timeout / 3, spill).await?;
        }
        Ok(())
    }

    /// Gets what the last run lacked. Returns false if that was shown a head which is not current.
    async fn prepare(&self) -> Result<bool, Error> {
        let Shared { client, deadline, pages, held, plan, refusal, .. } = &*self.0;
        let bytes = pages.memory();
        let more = bytes.saturating_sub(held.fetch_max(bytes, Relaxed));
        let is_too_much = client.lists().held.fetch_add(more, Relaxed) + more > MAX_HELD;
        if let Some(reason) = lock(refusal).take() {
            return Err(Error::NotApplied(reason));
        } else if is_too_much && bytes > FEW {
            return Err(Cause::Overloaded.into());
        } else if *deadline <= Now::read().steady {
            return Err(Cause::Locked.into());
        }
        self.wait().await?;
        let (client, missing) = (self.client(), lock(plan).missing_slots());
        let chosen = Mutex::new(lock(plan).slots());
        let free = try_join_all((0..missing).map(|_| slots::find_free(&client, &chosen))).await;
        match free.map_err(Error::into_not_applied) {
            Err(error) if self.does_without(&error) => {}
            free => lock(plan).take_slots(free?),
        }
        if !lock(plan).is_empty() {
            self.0.client.sweep_for_spill();
        }
        let holders = lock(&self.0.holders).clone();
        fetch(|| self.client(), &holders, pages, Calls::Many).await
    }

    /// Notes which of these keys have held long lists.
    fn note_holders<'a>(&self, names: impl Iterator<Item = &'a [u8]>, held: &[Option<Value>]) {
        let long = names.zip(held).filter(|(_, it)| it.as_ref().and_then(List::slot_of).is_some());
        lock(&self.0.holders).extend(long.map(|(name, _)| name.to_vec()));
    }

    /// Whether an error has only ended its spills. A full namespace must let a list be trimmed.
    fn does_without(&self, error: &Error) -> bool {
        let is_full = error.kind() == ErrorKind::NoRoom && !error.is_outcome_unknown();
        is_full
            && !std::mem::take(&mut *lock(&self.0.plan)).is_empty()
            && self.0.slack_until.swap(0, Relaxed) > 0
    }

    /// Finishes a run that has turned `before` into `after`. Returns false if it must be undone.
    fn finish<'a>(
        &self,
        names: impl Iterator<Item = &'a [u8]> + Clone,
        (before, after): (&[Option<Value>], Contents<'a>),
        records: &mut Records,
    ) -> bool {
        let changed = names.clone().zip(before).zip(after).filter(|((_, old), new)| old != new);
        let mut slots = Few::from_iter(before.iter().flatten().filter_map(List::slot_of));
        slots.sort_unstable();
        let is_shared = |slot| slots.get(slots.partition_point(|it| *it < slot) + 1) == Some(&slot);
        let changed = changed.map(|((name, old), content)| {
            let old_slot = old.as_ref().and_then(List::slot_of);
            let shares_slot = old_slot.is_some_and(is_shared);
            let old_bytes = old.as_ref().map_or(0, |it| it.bytes.len());
            Changed { name, old_slot, old_bytes, shares_slot, content }
        });
        let counts = self.finish_changes((&mut Few::from_iter(changed), before.len()), records);
        if !counts {
            self.note_holders(names, before);
        }
        counts
    }

    fn finish_changes(
        &self,
        (changed, keys): (&mut [Changed], usize),
        records: &mut Records,
    ) -> bool {
        let Shared { client, pages, plan, refusal, .. } = &*self.0;
        if pages.are_lacking() {
            return false;
        }
        let has_slack = keys < MAX_TRANSACTION_KEYS / 2
            && Now::read().steady < self.0.slack_until.load(Relaxed);
        let room = MAX_TRANSACTION_KEYS.saturating_sub(keys);
        let finished = lock(plan).finish((client, pages), (changed, has_slack, room), records);
        *lock(refusal) = finished.clone().err();
        finished == Ok(true)
    }

    /// Whether an update's run counts, given what it would write. Otherwise its function must change nothing,
    /// and run again in a [transaction](Self::transact).
    pub fn admits(&self, name: &[u8], written: Option<&Value>) -> bool {
        lock(&self.0.plan).is_update = true;
        let mut content = written.filter(|it| it.kind == crate::Kind::List).cloned();
        let old_slot = content.as_ref().and_then(List::slot_of);
        let changed = &mut [Changed {
            name,
            old_slot,
            old_bytes: 0,
            shares_slot: false,
            content: &mut content,
        }];
        self.finish_changes((changed, 1), &mut Records::new())
    }

    /// Whether a run has lacked something that it has yet to be given.
    pub fn has_put_off(&self) -> bool {
        let plan = lock(&self.0.plan);
        self.pages().are_lacking()
            || !plan.is_empty()
            || plan.wait.is_some()
            || matches!(*lock(&self.0.seat), Seat::Awaited(_))
    }

    /// Gets a key, and runs `function` on it until that lacks no page. Gives the last result, and what it found.
    /// Only the first get begins before it is polled.
    pub fn read<T: Send + 'static>(
        self,
        name: &[u8],
        mut function: impl FnMut(&mut Cell) -> T + Send + 'static,
    ) -> Running<(T, Option<Value>)> {
        let (get, name) = (self.0.client.get_content(name), name.to_vec());
        Running::new(async move {
            let mut found = get.await?.map(convert);
            loop {
                let result = function(&mut Cell::new(found.clone(), None).with_pages(self.pages()));
                if !self.pages().are_lacking() {
                    return Ok((result, found));
                }
                lock(&self.0.holders).insert(name.clone());
                if !self.prepare().await? {
                    found = self.client().get_content(&name).await?.map(convert);
                }
            }
        })
    }

    /// Like [`Client::update_cell`], for a function that may use lists. It becomes a transaction if it spills.
    pub fn update(
        self,
        name: &[u8],
        (bytes, needs_times): (usize, bool),
        function: impl FnMut(&mut Cell, &mut Vec<u8>) -> bool + Send + 'static,
    ) -> Running<Option<Value>> {
        let state = Mutex::new(UpdateState { function, times: None, is_put_off: false });
        let update = Arc::new(Update { pager: self.clone(), name: name.into(), state });
        lock(&self.0.plan).is_update = true;
        self.arrive([name].into_iter());
        let mut running =
            (!self.has_put_off()).then(|| update.start(&self.0.client, (bytes, needs_times)));
        Running::new(self.0.client.spawner().clone().spawn(async move {
            loop {
                if let Some(running) = running {
                    let found = running.await?;
                    if !lock(&update.state).is_put_off {
                        return Ok(found);
                    }
                }
                lock(&self.0.holders).insert(update.name.clone());
                self.prepare().await?;
                if !lock(&self.0.plan).is_empty() {
                    return update.transact().await;
                }
                running = Some(update.start(&self.client(), (bytes, needs_times)));
            }
        }))
    }

    /// Like [`Client::transact_annotated`], for a function that may use lists, or move them between keys.
    /// A gateway that runs another's command needs its `consent`.
    pub fn transact<T: Send + 'static>(
        self,
        terms: (usize, Option<Consent>),
        keys: impl Into<Arc<[Declared]>>,
        function: impl DeclaredFn<T> + Send,
    ) -> Running<Option<Committed<T>>> {
        self.transact_or_withdraw(terms, keys.into(), (function, |_| false))
    }

    /// The same, but a run whose value `withdraws` ends the call at once, with nothing applied or validated.
    pub fn transact_or_withdraw<T: Send + 'static>(
        self,
        (bytes, consent): (usize, Option<Consent>),
        keys: Arc<[Declared]>,
        (function, withdraws): (impl DeclaredFn<T> + Send, fn(&T) -> bool),
    ) -> Running<Option<Committed<T>>> {
        let names = keys.iter().filter(|key| key.may_write).map(|key| &*key.name);
        // A spill adds its anchor to the keys, and a sweep has declared that already.
        let is_sweep = keys
            .iter()
            .any(|it| matches!(self.0.client.lists().record(&it.name), Some(Record::Anchor(_))));
        self.adopt_spills(
            names.clone().filter(|_| !is_sweep && keys.len() < MAX_TRANSACTION_KEYS / 2),
        );
        self.arrive(names);
        let Shared { client, is_divisible, has_separate_keys, locks_reads, .. } = &*self.0;
        let is_divisible = is_divisible.load(Relaxed);
        let spawner = client.transactor(bytes).needing(consent).divisible(is_divisible);
        let spawner = spawner.of_separate_keys(has_separate_keys.load(Relaxed));
        let spawner = spawner.locking_reads(locks_reads.load(Relaxed));
        let (mut deadline, mut is_ready) = (self.next_deadline(), !self.has_put_off());
        Running::revocable(spawner.try_transactions(deadline, &keys.clone(), async move |tries| {
            let call = Rc::new(Call { pager: self, keys, function: function.into(), withdraws });
            let pager = &call.pager;
            loop {
                if !std::mem::take(&mut is_ready) {
                    Box::pin(pager.prepare()).await?;
                    deadline = pager.next_deadline();
                }
                let (records, has_priority) = {
                    let plan = lock(&pager.0.plan);
                    (plan.records(|_| true), plan.has_priority())
                };
                let (keys, function) = (call.keys_with(&records), call.clone().function(records));
                let ended = tries.transact((deadline, has_priority), keys, (function, |it| it.1));
                let counted = |ran: Committed<Ran<T>>| ran.try_map(|it| it.0.ok_or(())).ok();
                match ended.await.map(|ended| ended.map(counted)) {
                    Err(error) if pager.does_without(&error) => {}
                    Ok(Some(None)) => {}
                    ended => return ended.map(Option::flatten),
                }
                tries.reopen();
            }
        }))
    }

    /// Runs `function` on some keys of an interactive transaction. It returns its result, and which keys
    /// must be written.
    pub(crate) async fn step<T>(
        &self,
        transaction: &mut Transaction,
        names: Vec<Vec<u8>>,
        mut function: impl FnMut(Contents) -> (T, Vec<bool>),
    ) -> Result<T, Error> {
        lock(&self.0.plan).is_interactive = true;
        // They may be those of an earlier run.
        self.pages().forget_unsaved();
        loop {
            let wanted = lock(&self.0.plan).records(|name| names.contains(name));
            let name = |record: &Record| self.0.client.lists().name(*record);
            let all = names.iter().cloned().chain(wanted.iter().map(name)).collect();
            let mut before = transaction.get_contents(all).await?;
            let found = Records::from_iter(wanted.into_iter().zip(before.split_off(names.len())));
            let before = Vec::from_iter(before.into_iter().map(|it| it.map(convert)));
            let (mut after, mut records) = (before.clone(), found.clone());
            // A later step may find a list under a key that only this run has given it to.
            self.note_holders(names.iter().map(Vec::as_slice), &before);
            let (result, written) = function(&mut after);
            if self.finish(names.iter().map(Vec::as_slice), (&before, &mut after), &mut records) {
                for ((name, content), _) in names.iter().zip(after).zip(written).filter(|it| it.1) {
                    transaction.set_unchecked(name, content.map(convert));
                }
                for (record, content) in records.into_iter().filter(|it| found[&it.0] != it.1) {
                    transaction.set_unchecked(name(&record), content);
                }
                return Ok(result);
            }
            drop(result);
            for (page, _) in self.pages().wanted() {
                if let Some(own) = transaction.written(&name(&Record::Page(page))) {
                    self.pages().supply_unsaved(page, own.bytes.clone().into());
                }
            }
            if !self.prepare().await.inspect_err(|error| transaction.fail(error))? {
                return Err(transaction.discard_run());
            }
        }
    }
}

/// What the tries of a transaction share.
struct Call<F, T> {
    pager: Pager,
    keys: Arc<[Declared]>,
    function: RefCell<F>,
    withdraws: fn(&T) -> bool,
}

impl<F: DeclaredFn<T>, T: 'static> Call<F, T> {
    /// Its own keys, and then those of the `records`.
    fn keys_with(&self, records: &BTreeSet<Record>) -> Arc<[Declared]> {
        if records.is_empty() {
            return self.keys.clone();
        }
        let lists = self.pager.0.client.lists();
        let declare = |&it| Declared { name: lists.name(it), may_write: true, required: None };
        self.keys.iter().cloned().chain(records.iter().map(declare)).collect()
    }

    /// The function of a try on those keys.
    fn function(self: Rc<Self>, records: BTreeSet<Record>) -> impl DeclaredFn<Ran<T>> {
        move |context, contents, annotations, marks, histories| {
            let (Self { pager, keys, function, withdraws }, count) = (&*self, self.keys.len());
            let (own, hidden) = contents.split_at_mut(count);
            let (annotations, marks) = (&mut annotations[..count], &mut marks[..count]);
            let (before, histories) = (Few::from(&*own), &mut histories[..count]);
            let value = ready!(function.borrow_mut()(context, own, annotations, marks, histories));
            let found = hidden.iter().map(|it| it.as_ref().map(Content::owned));
            let mut records = Records::from_iter(records.iter().copied().zip(found));
            let counts =
                pager.finish(keys.iter().map(|key| &*key.name), (&before, own), &mut records);
            if counts {
                hidden.iter_mut().zip(records).for_each(|(it, (_, new))| *it = new.map(convert));
            }
            let withdraws = !counts || withdraws(&value);
            Poll::Ready((counts.then_some(value), withdraws))
        }
    }
}

/// An update that may be put off.
struct Update<F> {
    pager: Pager,
    name: Vec<u8>,
    state: Mutex<UpdateState<F>>,
}

struct UpdateState<F> {
    function: F,
    /// Those of the last run, and when that was.
    times: Option<(Times, Micros)>,
    is_put_off: bool,
}

impl<F: FnMut(&mut Cell, &mut Vec<u8>) -> bool + Send + 'static> Update<F> {
    fn start(self: &Arc<Self>, client: &Client, needs: (usize, bool)) -> Running<Option<Value>> {
        let own = self.clone();
        client.combine(&self.name, needs, move |cell, annotation| own.run(cell, annotation))
    }

    /// Other calls share the cell, so a run that is put off leaves it as it was.
    fn run(&self, cell: &mut Cell, annotation: &mut Vec<u8>) -> bool {
        let (Shared { client, pages, plan, .. }, state) = (&*self.pager.0, &mut *lock(&self.state));
        let before = (cell.clone(), annotation.clone());
        cell.pages = pages.clone();
        let writes = (state.function)(cell, annotation);
        cell.pages = Pages::default();
        let may_spill = |list: &List| {
            list.is_due() && lock(plan).is_its_turn(client, &self.name, list.inline_bytes())
        };
        state.times = cell.times.map(|times| (times, Now::read().steady));
        state.is_put_off = pages.are_lacking()
            || writes
                && cell.opened_list().is_some_and(may_spill)
                && !self.pager.admits(&self.name, cell.clone().into_value().as_ref());
        if state.is_put_off {
            (*cell, *annotation) = before;
        }
        writes && !state.is_put_off
    }

    async fn transact(self: Arc<Self>) -> Result<Option<Value>, Error> {
        let key = Declared { name: self.name.clone(), may_write: true, required: None };
        let running = self.pager.clone().transact(
            (usize::MAX, None),
            vec![key],
            move |_, own, notes, marks, _| {
                let (state, found) = (&mut *lock(&self.state), own[0].take());
                // Only the later time moves on, since this machine's clock alone must not expire a key.
                let now = |(it, at): (Times, _)| Times {
                    later: it.later + Now::read().steady - at,
                    ..it
                };
                let mut cell =
                    Cell::new(found.clone(), state.times.map(now)).with_pages(self.pager.pages());
                marks[0] = (state.function)(&mut cell, &mut notes[0]);
                own[0] = cell.into_value();
                Poll::Ready(found)
            },
        );
        Ok(running.await?.expect("no version is required").value)
    }
}
