//! What must hold in every run.

use std::collections::BTreeSet;

use crate::formats::*;
use crate::tally::Tally;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Violation {
    /// Liars can make a get return something older than a decided value.
    LostWrite,
    /// Liars can make a get return a value that was deleted, or replaced by one that has expired.
    DeletedKeyReturns,
    /// A decided write does not descend from the one before it.
    Fork,
    /// A replica's top is below a decided write that its watermark has passed.
    FalseWatermark,
    /// A replica holds an open write below its watermark.
    OpenBelowWatermark,
    /// After the faults, the replicas did not agree, empty their tables and drop every dead key.
    Stall,
}

#[derive(Clone, Default)]
pub struct History {
    pub signed: BTreeSet<Write>,
    /// Those that were saved, that a get could return, or that an honest replica called final.
    pub decided: BTreeSet<Write>,
}

impl History {
    /// Whether `top` is the write or a later one, or is what dropping such a write leaves.
    fn covers(&self, top: Top, write: Write, now: Time) -> bool {
        top.map_or_else(
            || self.decided.range(write..).any(|it| it.is_dead_at(now)),
            |top| top >= write,
        )
    }

    fn descends(&self, mut write: Write, ancestor: Write) -> bool {
        while write.parent > ancestor.ballot {
            write = *self
                .signed
                .iter()
                .find(|it| it.ballot == write.parent)
                .expect("parents are signed");
        }
        write.parent == ancestor.ballot || write.parent == 0 && ancestor.discard_time.is_some()
    }
}

fn ensure(holds: bool, violation: Violation) -> Result<(), Violation> {
    holds.then_some(()).ok_or(violation)
}

impl World {
    pub fn note_finals(&mut self) {
        for write in self.replicas.iter_mut().flat_map(|it| it.new_finals.drain(..)) {
            self.history[write.key].decided.insert(write);
        }
    }

    /// Tries every get that could end now, with all the liars behind its result.
    pub fn check_gets(&mut self, key: Key) -> Result<(), Violation> {
        let mut tally = Tally::default();
        self.replicas.iter().filter(|it| it.is_voting()).for_each(|it| tally.add(it.answer(key)));
        let history = &mut self.history[key];
        let latest = history.decided.last().copied();
        for top in BTreeSet::from_iter(tally.answers.iter().map(|it| it.top)) {
            (self.replicas.len()..self.cx.members())
                .for_each(|liar| tally.add(Self::false_answer(liar, top)));
            if !tally.is_decided(top, &self.cx) || tally.current_through(top, &self.cx).is_none() {
                continue;
            }
            if let Some(latest) = latest.filter(|&it| !history.covers(top, it, self.now)) {
                let is_dead = latest.is_dead_at(self.now);
                return Err(if is_dead {
                    Violation::DeletedKeyReturns
                } else {
                    Violation::LostWrite
                });
            }
            history.decided.extend(top);
        }
        Ok(())
    }

    pub fn check_watermarks(&self, key: Key) -> Result<(), Violation> {
        let history = &self.history[key];
        self.replicas.iter().try_for_each(|replica| {
            let Answer { from, top, state } = replica.answer(key);
            let passed = history.decided.iter().rfind(|it| it.ballot < from.watermark);
            ensure(
                passed.is_none_or(|&it| history.covers(top, it, self.now)),
                Violation::FalseWatermark,
            )?;
            ensure(
                state == State::Final || ballot_of(top) >= from.watermark,
                Violation::OpenBelowWatermark,
            )
        })
    }

    pub fn check_chains(&self) -> Result<(), Violation> {
        self.history.iter().try_for_each(|history| {
            let mut pairs = history.decided.iter().zip(history.decided.iter().skip(1));
            ensure(
                pairs.all(|(&earlier, &later)| history.descends(later, earlier)),
                Violation::Fork,
            )
        })
    }

    /// Every replica votes, holds exactly the live keys, and has nothing else in memory.
    pub fn is_at_rest(&self) -> bool {
        self.replicas.iter().all(|replica| {
            let is_right = |(key, history): (Key, &History)| {
                let latest = history.decided.last().copied();
                replica.top(key) == latest.filter(|it| !it.is_dead_at(self.now))
                    && latest.is_none_or(|it| it.ballot < replica.disk.watermark)
            };
            replica.is_voting()
                && replica.table.is_empty()
                && self.history.iter().enumerate().all(is_right)
        })
    }
}
