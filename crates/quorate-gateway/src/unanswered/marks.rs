//! What remedies leave behind for the writes that have reached the gateway and are not yet parsed.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;

use super::Place;

const MOST: usize = 1 << 19;

/// A key's hash, and whether the mark is for abandoned writes alone.
type Scope = (u64, bool);

/// A time, and the connection that left the mark.
type Mark = (Duration, u64);

/// A mark supersedes other connections' writes in its scope that were received before its time.
#[derive(Default)]
pub(super) struct Marks {
    latest: HashMap<Scope, Mark>,
    /// Each scope once, so that a hot key takes no room from the others.
    in_order: VecDeque<(Scope, Duration)>,
    /// A mark for every key, which stands for those that did not fit.
    overflow: Duration,
}

impl Marks {
    pub(super) fn supersede(&self, write: Place) -> bool {
        let ends = |&(at, sender): &Mark| write.received < at && sender != write.sender;
        let is_marked = |scope| self.latest.get(&(write.key, scope)).is_some_and(ends);
        write.received < self.overflow || is_marked(false) || is_marked(write.is_abandoned)
    }

    /// Only a mark that `is_required` may take the second half of the room, so that other
    /// connections' `SET`s can't fail a slow load.
    pub(super) fn add(&mut self, scope: Scope, mark: Mark, is_required: bool) {
        if !is_required && self.in_order.len() >= MOST / 2 {
            return;
        }
        while self.in_order.len() == MOST {
            self.overflow = self.overflow.max(self.in_order[0].1);
            self.forget_up_to(self.overflow);
        }
        let latest = self.latest.entry(scope).or_insert_with(|| {
            self.in_order.push_back((scope, mark.0));
            mark
        });
        *latest = mark.max(*latest);
    }

    pub(super) fn forget_up_to(&mut self, time: Duration) {
        while let Some((scope, _)) = self.in_order.pop_front_if(|mark| mark.1 <= time) {
            match self.latest[&scope].0 {
                renewed if renewed > time => self.in_order.push_back((scope, renewed)),
                _ => _ = self.latest.remove(&scope),
            }
        }
        if self.in_order.is_empty() {
            (self.latest, self.in_order) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_required_mark_that_is_pushed_out_supersedes_the_older_writes_of_every_key() {
        let (mut marks, at) = (Marks::default(), Duration::from_micros);
        let write = |key, time| Place { key, received: at(time), ..Place::default() };
        (1..=2 * MOST as u64).for_each(|key| marks.add((key, false), (at(10 + key), 1), false));
        assert!(marks.supersede(write(1, 0)) && !marks.supersede(write(0, 0)));
        (0..=MOST as u64 / 2).for_each(|key| marks.add((!key, false), (at(1 << 30), 1), true));
        assert_eq!(marks.in_order.len(), MOST);
        assert!(marks.supersede(write(1, 0)) && !marks.supersede(write(0, 11)));
    }
}
