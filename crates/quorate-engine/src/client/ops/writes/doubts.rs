//! The writes whose callers have been told that their outcome is unknown.
//!
//! An update that keeps its key's value is a read, and ends no earlier write. But a caller expects its own
//! calls to take effect in order. So while such a write could still take effect, the update makes an identity write.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::Id;
use quorate_protocol::register::Parent;

/// Past this many, it doubts every key up to their highest ballot.
const MOST_KEYS: usize = 1 << 14;

/// The writes of unknown outcome of one or more clients of a namespace.
#[derive(Default)]
pub struct Doubts(Mutex<Highest>);

#[derive(Default)]
struct Highest {
    of_key: BTreeMap<Id, Ballot>,
    of_any_key: Ballot,
}

impl Doubts {
    fn lock(&self) -> MutexGuard<'_, Highest> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn add(&self, id: Id, ballot: Ballot) {
        let Highest { of_key, of_any_key } = &mut *self.lock();
        if of_key.len() == MOST_KEYS {
            *of_any_key = std::mem::take(of_key).into_values().fold(*of_any_key, Ballot::max);
        }
        let highest = of_key.entry(id).or_default();
        *highest = ballot.max(*highest);
    }

    /// Whether one of them could still replace a decided `parent`.
    ///
    /// A watermark does not rule that out. It shows that a write can't be chosen, but a call whose quorum lacks that
    /// watermark may still build on the write. Every member has reached a ripe horizon, unless that is no higher
    /// than `of_copies`, up to which one member's word counts after a restore.
    pub(super) fn may_replace(&self, id: &Id, parent: &Parent, of_copies: Ballot) -> bool {
        let Highest { of_key, of_any_key } = &*self.lock();
        let doubted = of_key.get(id).map_or(*of_any_key, |own| *own.max(of_any_key));
        let written = parent.write.as_ref().map_or(Ballot::ZERO, |write| write.header().ballot);
        let ripe = parent.missing_under.map(|it| it.ballot).filter(|it| *it > of_copies);
        doubted > written && ripe.is_none_or(|ripe| doubted >= ripe)
    }
}

#[test]
fn a_doubt_outlasts_a_full_table_until_a_ripe_horizon_passes_it() {
    use quorate_protocol::formats::bounds::Horizon;

    let at = |counter| Ballot::at(quorate_protocol::formats::ballot::Era::FIRST, counter);
    let absent = |ripe| Parent {
        ballot: Ballot::MAX,
        write: None,
        is_decided: true,
        is_settled: true,
        watermark: Ballot::MAX,
        missing_under: Some(Horizon { ballot: at(ripe), clock: 1 }),
    };
    let (doubts, id) = (Doubts::default(), |number: usize| Id((number as u128).to_le_bytes()));
    let lasts = |key, ripe, of_copies| doubts.may_replace(&id(key), &absent(ripe), at(of_copies));
    doubts.add(id(0), at(9));
    assert!(lasts(0, 9, 0) && !lasts(1, 0, 0));
    assert!(lasts(0, 20, 20) && !lasts(0, 21, 20), "one member's word has ended a doubt");
    (1..3 * MOST_KEYS).for_each(|number| doubts.add(id(number), at(5)));
    assert!(doubts.lock().of_key.len() <= MOST_KEYS);
    assert!(lasts(0, 9, 0) && !lasts(0, 10, 0));
}
