//! Runs the commands that wait for each other as one transaction, a *wave*. See journal/ordered-pipelines.md.
//!
//! A wave takes the steps that wait for nothing but its members. On an ordered connection that is all that waits. If it
//! is not applied, its members start again in smaller waves, so that each fails only by itself.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use foldhash::HashSet;
use quorate_commands::{Effect, Gather};
use tokio::time::Instant;

use super::{EXPIRED, Lanes, Start};
use crate::action::{Action, Method};
use crate::call::Call;
use crate::found::{Done, Found};
use crate::order::Received;
use crate::outcome::Failure;
use crate::resp::Reply;
use crate::scripts::Eval;
use crate::steps::{Serves, Step, StepId, Task, Wave};
use crate::store::{Operation, Store};
use crate::transaction::Transaction;
use crate::window::Size;

const MOST_SCRIPTS: usize = 128;

/// What a connection has learned from its calls.
pub(super) struct Waves {
    /// The most members of a wave. One that fails halves it, and each success adds a quarter.
    most: usize,
    has_failed: bool,
    /// The step that runs by itself, since another wave that fails would leave it too little time. Its reply renews the
    /// others' timeouts.
    scout: Option<StepId>,
    /// The time that a call is thought to need. Only one that runs out of time raises it.
    needed: Duration,
}

impl Default for Waves {
    fn default() -> Self {
        Self { most: usize::MAX, has_failed: false, scout: None, needed: Duration::ZERO }
    }
}

impl Waves {
    pub(super) fn grow(&mut self) {
        self.most = self.most.saturating_add(self.most.div_ceil(4));
    }

    /// Notes that a call has run out of time. The `margin` is an eighth of the timeout.
    pub(super) fn ran_out(&mut self, margin: Duration) {
        self.needed = (self.needed + 2 * margin).clamp(4 * margin, 7 * margin);
    }

    /// Notes that a call has succeeded within this time.
    pub(super) fn sufficed(&mut self, time: Duration) {
        self.needed = self.needed.min(time);
    }
}

impl<S: Store> Lanes<S> {
    /// How much more time than usual a call needs to start. In a standing queue it would have as little as the last
    /// that ran out, and so would all that join it.
    pub(super) fn extra_margin(&self, id: StepId) -> Duration {
        let step = &self.steps[id];
        let is_followed = !step.next().is_empty() && step.transaction().is_some();
        let extra = || self.waves.needed.saturating_sub(self.deadlines.margin());
        if is_followed { extra() } else { Duration::ZERO }
    }

    /// The members of the wave that a ready step should begin, if that is better than an operation of its own.
    pub(super) fn wave(&mut self, first: StepId, start: Start) -> Option<Vec<StepId>> {
        let (own, is_ordered) = (&self.steps[first], self.sequence.is_some());
        self.window.is_cramped = false;
        if own.next().is_empty()
            || self.waves.scout == Some(first)
            || !is_ordered && own.on_key().is_some()
        {
            return None;
        }
        let rooms = (start.account.room(false), self.store.reply_room());
        let room = self.window.room_for_wave(rooms, self.deadlines.is_long());
        let (mut members, mut tally, mut scripts) = (Vec::new(), Tally::default(), 0);
        // A step is here once for each member that it follows.
        let mut behind = BinaryHeap::from([Reverse(first)]);
        while let Some(Reverse(id)) = behind.pop().filter(|_| members.len() < self.waves.most) {
            let (step, size, mut followed) = (&self.steps[id], tally.size, 1);
            while behind.peek() == Some(&Reverse(id)) {
                (_, followed) = (behind.pop(), followed + 1);
            }
            let more_scripts = step.transaction().map_or(0, |it| it.scripts().count());
            // An action on one key costs less by itself, unless it would keep others waiting.
            let gains =
                is_ordered || step.join().is_some() || !(size.may_write || step.terms.may_write);
            if followed < step.missing
                || !gains
                || scripts + more_scripts > MOST_SCRIPTS
                || !self.can_join(id, first, size.may_write)
                || id > first && self.obstacle(id, start).is_some()
                || id > first && self.blocker(id, true, start).is_some()
            {
                continue;
            } else if !tally.add(step).fits(&room) {
                self.window.is_cramped = true;
                break;
            }
            scripts += more_scripts;
            members.push(id);
            behind.extend(step.next().iter().copied().map(Reverse));
        }
        // One write takes fewer rounds by itself, and then no read needs a lock.
        let mut writes =
            members.iter().enumerate().filter(|(_, id)| self.steps[**id].terms.may_write);
        if let (Some((place, _)), None) = (writes.next(), writes.next()) {
            members.truncate(place);
        }
        // The commands on one key cost less as an update.
        let on_one_key = self.on_same_key(first).take(members.len()).count();
        (members.len() > on_one_key.max(1)).then_some(members)
    }

    /// Whether a step can share the transaction of a wave that begins with `first`, and so far `writes`.
    ///
    /// A script can't if its keys are unknown, and slow ones would add up to more than a timeout. A wave ends when
    /// its first command must, so no write joins one that may outlast it, and none that must be resolved joins
    /// one that need not be. A patient write gives its patience up only behind another write.
    fn can_join(&self, id: StepId, first: StepId, writes: bool) -> bool {
        let (step, first) = (&self.steps[id], &self.steps[first]);
        let is_plain = |eval: &Eval| !eval.is_likely_to_stray() && !eval.is_slow();
        let can_share = match &step.task {
            Task::Key(it) => it.action != Action::Settle,
            Task::Call(it) if !it.carried.steps.is_empty() || self.barriers.contains(&id) => false,
            Task::Call(it) => match &it.call {
                Some(Call::Transact(it)) => !it.has_watch() && it.scripts().all(is_plain),
                call => matches!(call, Some(Call::Snapshot(_))),
            },
            Task::Ended(_) => false,
        };
        let can_wait = match (first.terms.is_patient, step.terms.is_patient) {
            (true, false) => !step.terms.may_write,
            (false, true) => writes,
            _ => true,
        };
        can_share && can_wait && (first.slot.must_resolve || !step.slot.must_resolve)
    }

    /// Starts one transaction for as many members as it has room for, and returns how many. It starts none for one.
    pub(super) fn run_wave(&mut self, members: Vec<StepId>, start: Start) -> Option<usize> {
        let (mut wave, mut tally) = (Wave { members, size: Size::default() }, Tally::default());
        let first = wave.members[0];
        let mut transaction = Transaction::for_merging(
            self.steps[first].slot.must_resolve,
            self.window.wave_payload(),
        );
        let count =
            wave.members.iter().take_while(|id| self.absorb(**id, &mut transaction)).count();
        if count < 2 {
            return None;
        }
        wave.members.truncate(count);
        let members = wave.members.iter().map(|id| &self.steps[*id]);
        wave.size = members.clone().map(|step| tally.add(step)).last()?;
        let mut writes = members.filter(|it| it.terms.may_write).map(|it| it.received);
        let earliest = writes.next().unwrap_or_default();
        let received = Received { at: writes.next_back().unwrap_or(earliest).at, ..earliest };
        let due = wave.members.iter().map(|id| self.due(*id)).min()?;
        self.prepare(&mut transaction, due, received);
        // Its commands would have been started on the same guess. The last wave may have failed for its values' sizes.
        transaction.expected_bytes = (!self.waves.has_failed).then(|| self.window.size() as u32);
        transaction.has_one_timeout = !self.are_renewable(&wave.members);
        let may_update = transaction.may_update();
        for &id in &wave.members {
            self.steps[id].tickets().for_each(|ticket| ticket.transact(may_update));
        }
        let call = Operation::Call(Call::Transact(transaction.into()), start.account.reservation());
        let (serves, is_patient) = (Serves::Wave(wave.into()), self.is_patient(first));
        self.launch(first, (call, Method::Call, 0), serves, (due, is_patient), start);
        Some(count)
    }

    /// Whether each reply would give the rest of these steps a new timeout.
    fn are_renewable(&self, steps: &[StepId]) -> bool {
        steps.iter().all(|id| self.deadlines.is_renewable(self.steps[*id].terms))
    }

    /// Adds a step to a wave's transaction, if that has room. Returns whether it did.
    fn absorb(&self, id: StepId, wave: &mut Transaction) -> bool {
        let step = &self.steps[id];
        match (step.on_key(), step.join().and_then(|it| it.call.as_ref())) {
            (Some(it), _) => {
                let Action::Apply(action) = &it.action else { return false };
                let (effect, reach) =
                    (Effect::Each(action.clone(), Gather::Only), it.action.reach());
                wave.absorb_command(std::slice::from_ref(&it.key), effect, self.reach(reach))
            }
            (_, Some(Call::Snapshot(it))) => wave.absorb_command(&it.keys, it.effect(), None),
            _ => step.transaction().is_some_and(|own| wave.absorb(own)),
        }
    }

    /// Ends the members of a wave, or has them start again.
    pub(super) fn end_wave(
        &mut self,
        Wave { members, .. }: Wave,
        found: Found,
        (began, now): (Instant, Instant),
    ) {
        let mut left = &members[..];
        self.waves.has_failed = found.is_err();
        match found {
            Ok(Done::Reply(Reply::Array(replies))) => {
                let mut replies = replies.into_iter();
                for &id in &members {
                    let reply = match self.steps[id].transaction() {
                        Some(own) => own.reply_from(&mut replies),
                        None => replies.next().expect("each command has a reply"),
                    };
                    self.end(id, Ok(reply));
                }
                return;
            }
            Err(mut failure) => {
                // A limit that the wave has passed need not be any member's.
                if failure.is_isolated && !failure.outcome_unknown {
                    failure.cause = EXPIRED.into();
                }
                // No ordered write could follow the first, so there is nothing to try again in an outage.
                let ends_all =
                    failure.outcome_unknown || failure.is_outage && self.sequence.is_some();
                while let [id, rest @ ..] = left
                    && (ends_all || self.is_overdue(self.limit(*id), now))
                {
                    self.end(*id, Err(Failure { is_timeout: true, ..failure.clone() }));
                    left = rest;
                }
            }
            Ok(_) => {}
        }
        self.sequence.iter_mut().for_each(|it| it.note_start(0, 0));
        if left.len() == members.len() {
            let is_late =
                self.due(members[0]) <= now + (now - began) + self.deadlines.timeout() / 2;
            self.waves.scout = (is_late && self.are_renewable(&members)).then_some(members[0]);
            self.waves.most = members.len() / 2;
            self.steps.resume(members[0]);
        }
        left.iter().for_each(|id| self.steps[*id].tickets().for_each(|it| it.wait_again()));
    }
}

/// The size of a wave's members so far.
#[derive(Default)]
struct Tally<'a> {
    size: Size,
    keys: HashSet<&'a [u8]>,
}

impl<'a> Tally<'a> {
    /// An action on a key that the wave has already costs the cluster nothing more.
    fn add(&mut self, step: &'a Step) -> Size {
        let new_keys = step.keys().filter(|(key, _)| self.keys.insert(key)).count();
        self.size.commands += usize::from(new_keys > 0 || step.on_key().is_none());
        self.size.values += match &step.task {
            Task::Key(it) => it.action.returns_value().into(),
            _ => step.join().map_or(0, |it| it.values),
        };
        self.size.keys += new_keys;
        self.size.may_write |= step.terms.may_write;
        self.size
    }
}
