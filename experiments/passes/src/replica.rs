//! An honest replica's state, and how it serves clients.

use std::collections::{BTreeMap, BTreeSet};

use crate::formats::*;
use crate::mutation::Mutation::*;
use crate::pass::Pass;
use crate::store::Store;

/// How far a ceiling is ahead of the ballot that raised it.
const CEILING_LEAD: Ballot = 2;

#[derive(Clone, Default)]
pub struct Disk {
    pub store: Store,
    pub known: Incarnations,
    pub ceiling: Ballot,
    pub watermark: Ballot,
    pub endorsed: Ballot,
    pub horizon: Horizon,
    pub is_merging: bool,
}

#[derive(Clone, Copy)]
pub struct Recent {
    pub ballot: Ballot,
    pub state: State,
}

#[derive(Default)]
pub struct Replica {
    pub member: Member,
    /// Sessions end when this changes.
    pub starts: usize,
    pub disk: Disk,
    pub seal: Ballot,
    /// The tops that are open, or not below the seal. Every other top is final.
    pub table: BTreeMap<Key, Recent>,
    /// Those that no accept has followed yet.
    promises: BTreeMap<Key, Ballot>,
    /// What it has accepted since it started.
    pub receipts: Vec<Receipt>,
    pub pass: Pass,
    /// The keys that need an identity write.
    pub offers: BTreeSet<Key>,
    /// What it has called final since the checker last looked.
    pub new_finals: Vec<Write>,
}

impl Replica {
    pub fn new(member: Member) -> Self {
        Self { member, ..Self::default() }
    }

    pub fn is_voting(&self) -> bool {
        !self.disk.is_merging
    }

    pub fn standing(&self) -> Standing {
        let Disk { known, ceiling, watermark, endorsed, horizon, .. } = self.disk;
        Standing {
            member: self.member,
            known,
            ceiling,
            seal: self.seal,
            watermark,
            endorsed,
            horizon,
        }
    }

    pub fn top(&self, key: Key) -> Top {
        self.disk.store.top(key)
    }

    pub fn answer(&self, key: Key) -> Answer {
        let state = self.table.get(&key).map_or(State::Final, |it| it.state);
        Answer { from: self.standing(), top: self.top(key), state }
    }

    pub fn open(&self) -> impl Iterator<Item = (Key, Recent)> {
        self.table.iter().map(|(&key, &it)| (key, it)).filter(|(_, it)| it.state != State::Final)
    }

    pub fn has_room(&self, cx: &Context) -> bool {
        cx.is(NoOpenLimit) || self.open().count() < cx.open_limit
    }

    /// Never looks at the store, whose index has no ballots.
    pub fn admits(&self, key: Key, ballot: Ballot) -> bool {
        self.is_voting()
            && ballot >= self.seal
            && self.promises.get(&key).is_none_or(|&promise| ballot >= promise)
            && self.table.get(&key).is_none_or(|it| ballot >= it.ballot)
    }

    pub fn prepare(&mut self, key: Key, ballot: Ballot) -> Option<Answer> {
        self.admits(key, ballot).then(|| {
            self.promises.insert(key, ballot);
            self.disk.ceiling = self.disk.ceiling.max(ballot + CEILING_LEAD);
            self.answer(key)
        })
    }

    /// Returns which of these writes it votes for.
    pub fn accept(&mut self, batch: Ballot, bits: Bitmap, cx: &Context) -> Bitmap {
        let mut accepted = 0;
        for write in cx.writes(batch, bits) {
            if self.admits(write.key, batch) {
                accepted |= write.bit;
                self.promises.remove(&write.key);
                if self.top(write.key) != Some(write) {
                    self.hold(write.key, Some(write), State::Accepted, batch);
                }
            }
        }
        if accepted != 0 {
            self.receipts.push(Receipt { batch, accepted });
            self.count_receipt(self.member, Receipt { batch, accepted }, cx);
        }
        accepted
    }

    /// No write above `top` can be chosen below `current_through`.
    pub fn hold(&mut self, key: Key, top: Top, state: State, current_through: Ballot) {
        self.disk.store.append(key, top, state);
        self.disk.store.unreadable.remove(&key);
        self.table.remove(&key);
        if let Some(Write { ballot, .. }) = top {
            self.table.insert(key, Recent { ballot, state });
            self.disk.ceiling = self.disk.ceiling.max(ballot + CEILING_LEAD);
        }
        self.pass.changed.insert(key);
        self.pass.note_checked(key, top, current_through);
    }

    pub fn make_final(&mut self, write: Write, cx: &Context) {
        let is_open = |it: &&mut Recent| it.ballot == write.ballot && it.state != State::Final;
        let Some(recent) = self.table.get_mut(&write.key).filter(is_open) else { return };
        recent.state = State::Final;
        self.disk.store.set_state(write.key, State::Final);
        self.pass.changed.insert(write.key);
        self.new_finals.push(write);
        if cx.is(LeavesTableEarly) {
            self.table.remove(&write.key);
        }
    }

    pub fn seal_at(&mut self, ballot: Ballot) {
        if ballot > self.seal {
            self.seal = ballot;
            self.disk.ceiling = self.disk.ceiling.max(ballot);
            self.trim();
        }
    }

    pub fn trim(&mut self) {
        self.promises.retain(|_, promise| *promise >= self.seal);
        self.table.retain(|_, it| it.ballot >= self.seal || it.state != State::Final);
    }

    pub fn learn_horizon(&mut self, Horizon { ballot, clock }: Horizon) {
        let own = self.disk.horizon;
        self.disk.horizon = Horizon { ballot: ballot.max(own.ballot), clock: clock.max(own.clock) };
        self.seal_at(ballot);
    }

    pub fn drop_dead(&mut self, cx: &mut Context) {
        let Disk { watermark, horizon, .. } = self.disk;
        for (_, write, _) in Vec::from_iter(self.disk.store.tops_from(0)) {
            if write.ballot < watermark && horizon.has_passed(write) {
                self.disk.store.drop_key(write.key);
                self.table.remove(&write.key);
                self.pass.changed.insert(write.key);
                cx.meter.drops += 1;
            }
        }
    }

    pub fn restart(&mut self, cx: &mut Context) {
        let mut disk = std::mem::take(&mut self.disk);
        disk.store.reopen();
        let open = disk
            .store
            .tops_from(0)
            .filter(|&(.., state)| state != State::Final && !cx.is(RestartForgetsOpen));
        let table = open
            .map(|(_, write, state)| (write.key, Recent { ballot: write.ballot, state }))
            .collect();
        *self = Self {
            starts: self.starts + 1,
            seal: disk.ceiling,
            table,
            disk,
            ..Self::new(self.member)
        };
        if !cx.is(RestartSkipsDrops) {
            self.drop_dead(cx);
        }
        if self.disk.store.keys().next().is_none() {
            self.begin_comparison();
        }
    }

    /// Starts a new incarnation, on a disk that may be old or empty.
    pub fn reboot(&mut self, mut disk: Disk, cx: &mut Context) {
        disk.known[self.member] = self.disk.known[self.member] + 1;
        disk.is_merging = true;
        for (_, write, state) in Vec::from_iter(disk.store.tops_from(0)) {
            if state == State::Accepted {
                disk.store.set_state(write.key, State::Copied);
            }
        }
        self.disk = disk;
        self.restart(cx);
    }
}
