//! Histories over several keys, and whether they are strictly serializable: whether one order of all
//! the operations fits both their times and their results.
//!
//! This is a depth-first search that remembers dead ends. It is exponential at worst, so it has a
//! budget, and it is fastest when no value is written to a key twice.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::{Outcome, Value};

const STEPS: usize = 1_000_000;

/// Keys with their values. `None` is an absent key.
pub type Cells = Vec<(u64, Option<Value>)>;

/// An operation that reads and then writes at one instant. A get or a snapshot only reads, and a put
/// only writes. The other fields are those of an [`Entry`](super::Entry).
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Transaction {
    pub client: u32,
    pub reads: Cells,
    pub writes: Cells,
    pub start: u64,
    pub end: u64,
    pub outcome: Outcome,
}

impl Transaction {
    /// What it writes, if it uses one key and need never take effect. Any order can then leave it out,
    /// or have it just before an operation that reads that.
    fn deferrable_write(&self) -> Option<&(u64, Option<Value>)> {
        let [cell] = &self.writes[..] else { return None };
        let has_one_key = self.reads.iter().all(|(key, _)| *key == cell.0);
        (has_one_key && self.outcome != Outcome::Done).then_some(cell)
    }
}

/// Why a history did not pass.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unserializable {
    /// These are the operations that could have come next, where the search got furthest.
    #[error("no order of the operations fits both their times and their results; stuck at {0:?}")]
    Order(Vec<Transaction>),
    /// The search ran out of steps.
    #[error("the checker could not decide")]
    Undecided,
}

/// Checks that a history is strictly serializable. Every key starts absent.
pub fn check_transactions(history: &[Transaction]) -> Result<(), Unserializable> {
    let matters = |operation: &&Transaction| match operation.outcome {
        Outcome::Done => true,
        Outcome::NotApplied => false,
        Outcome::Unknown | Outcome::Pending => !operation.writes.is_empty(),
    };
    let mut operations = Vec::from_iter(history.iter().filter(matters));
    operations.sort_by_key(|operation| operation.start);
    let start = Position { is_placed: vec![false; operations.len()], state: BTreeMap::new() };
    let (mut stack, mut visited, mut furthest) = (vec![start], Visited::default(), Vec::new());
    let mut fewest = usize::MAX;
    while let Some(position) = stack.pop() {
        let unplaced = || operations.iter().enumerate().filter(|it| !position.is_placed[it.0]);
        let required = || unplaced().map(|it| *it.1).filter(|it| it.outcome == Outcome::Done);
        let Some(horizon) = required().map(|operation| operation.end).min() else { return Ok(()) };
        let candidates = || unplaced().take_while(|(_, operation)| operation.start <= horizon);
        if required().count() < fewest {
            fewest = required().count();
            furthest = candidates().map(|(_, &operation)| operation.clone()).collect();
        }
        let is_coming = |cell| unplaced().any(|(_, operation)| operation.writes.contains(cell));
        if required().flat_map(|it| &it.reads).any(|cell| !position.has(cell) && !is_coming(cell)) {
            continue;
        }
        let fits =
            |(_, it): &(usize, &&Transaction)| it.reads.iter().all(|cell| position.has(cell));
        let may_hold = |cell: &_| {
            position.has(cell) || candidates().any(|(_, it)| it.deferrable_write() == Some(cell))
        };
        let is_due = |(_, it): &(usize, &&Transaction)| {
            it.deferrable_write().is_none_or(|cell| {
                candidates().any(|(_, it)| it.reads.contains(cell) && it.reads.iter().all(may_hold))
            })
        };
        let mut choices = Vec::from_iter(candidates().filter(fits).filter(is_due));
        // A read that fits can always go first. Otherwise the most urgent operation is tried first.
        match choices.iter().find(|(_, operation)| operation.writes.is_empty()) {
            Some(&read) => choices = vec![read],
            None => choices.sort_by_key(|(_, it)| (it.outcome == Outcome::Done, !it.end)),
        }
        for (index, operation) in choices {
            let mut next = position.clone();
            next.is_placed[index] = true;
            next.state.extend(operation.writes.iter().copied());
            if visited.insert(&next, &operations) {
                stack.push(next);
            }
        }
        if visited.count > STEPS {
            return Err(Unserializable::Undecided);
        }
    }
    Err(Unserializable::Order(furthest))
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Position {
    is_placed: Vec<bool>,
    state: BTreeMap<u64, Option<Value>>,
}

impl Position {
    fn has(&self, (key, value): &(u64, Option<Value>)) -> bool {
        self.state.get(key).copied().flatten() == *value
    }
}

/// The positions that the search has reached.
#[derive(Default)]
struct Visited {
    /// By a position without its optional operations, the sets of those with which it was reached.
    spent: HashMap<Position, Vec<Vec<usize>>>,
    count: usize,
}

impl Visited {
    /// Returns whether a position is worth a visit. It is not if an earlier one differs only in having more
    /// optional operations left, since any order that goes on from this one does from that too.
    fn insert(&mut self, position: &Position, operations: &[&Transaction]) -> bool {
        let is_spent =
            |at: &usize| position.is_placed[*at] && operations[*at].outcome != Outcome::Done;
        let spent = Vec::from_iter((0..operations.len()).filter(is_spent));
        let mut bare = position.clone();
        spent.iter().for_each(|&at| bare.is_placed[at] = false);
        let earlier = self.spent.entry(bare).or_default();
        let is_new = !earlier.iter().any(|it| it.iter().all(|&at| position.is_placed[at]));
        if is_new {
            earlier.retain(|it| !spent.iter().all(|at| it.contains(at)));
            earlier.push(spent);
            self.count += 1;
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use rand::rngs::ChaCha8Rng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const X: u64 = 0;
    const Y: u64 = 1;

    /// The value 0 stands for an absent key.
    fn done(time: RangeInclusive<u64>, reads: &[(u64, u64)], writes: &[(u64, u64)]) -> Transaction {
        let cells = |cells: &[(u64, u64)]| {
            cells.iter().map(|&(key, value)| (key, Some(value).filter(|&v| v > 0))).collect()
        };
        let ((start, end), outcome) = (time.into_inner(), Outcome::Done);
        Transaction { client: 0, reads: cells(reads), writes: cells(writes), start, end, outcome }
    }

    fn passes(history: &[&Transaction]) -> bool {
        let verdict = check_transactions(&Vec::from_iter(history.iter().copied().cloned()));
        assert_ne!(verdict, Err(Unserializable::Undecided));
        verdict.is_ok()
    }

    #[test]
    fn a_torn_read_is_rejected() {
        let both = done(0..=9, &[], &[(X, 1), (Y, 2)]);
        let snapshot = |x, y| done(1..=8, &[(X, x), (Y, y)], &[]);
        assert!(passes(&[&both, &snapshot(0, 0), &snapshot(1, 2)]));
        assert!(!passes(&[&both, &snapshot(1, 0)]));
        // Two gets tear it too, if the one that sees the new value ends first.
        let new_x = done(1..=2, &[(X, 1)], &[]);
        assert!(passes(&[&both, &new_x, &done(2..=4, &[(Y, 0)], &[])]));
        assert!(!passes(&[&both, &new_x, &done(3..=4, &[(Y, 0)], &[])]));
    }

    #[test]
    fn write_skew_is_rejected() {
        let first = done(0..=9, &[(X, 0), (Y, 0)], &[(X, 1)]);
        assert!(passes(&[&first, &done(0..=9, &[(X, 1), (Y, 0)], &[(Y, 2)])]));
        assert!(!passes(&[&first, &done(0..=9, &[(X, 0), (Y, 0)], &[(Y, 2)])]));
    }

    #[test]
    fn a_lost_update_is_rejected() {
        let transfer = done(0..=9, &[(X, 0), (Y, 0)], &[(X, 1), (Y, 2)]);
        assert!(passes(&[&transfer, &done(0..=9, &[(Y, 2)], &[(Y, 3)])]));
        assert!(!passes(&[&transfer, &done(0..=9, &[(Y, 0)], &[(Y, 3)])]));
    }

    /// The transaction precedes the put, so a get that follows the put must see it.
    #[test]
    fn a_cycle_through_a_blind_put_is_rejected() {
        let transfer = done(0..=9, &[(X, 0), (Y, 0)], &[(X, 1), (Y, 2)]);
        let put = done(1..=2, &[], &[(X, 3)]);
        assert!(passes(&[&transfer, &put, &done(3..=4, &[(Y, 2)], &[])]));
        assert!(!passes(&[&transfer, &put, &done(3..=4, &[(Y, 0)], &[])]));
    }

    #[test]
    fn an_unknown_outcome_takes_effect_whole_at_any_later_time_or_never() {
        let with = |outcome| Transaction { outcome, ..done(2..=3, &[(X, 0)], &[(X, 1), (Y, 2)]) };
        let read = |at, x, y| done(at..=at, &[(X, x), (Y, y)], &[]);
        for open in [with(Outcome::Unknown), with(Outcome::Pending)] {
            assert!(passes(&[&open, &read(5, 0, 0)]));
            assert!(passes(&[&open, &read(5, 0, 0), &read(6, 1, 2)]));
            assert!(!passes(&[&open, &read(5, 1, 2), &read(6, 0, 0)]));
            assert!(!passes(&[&open, &read(5, 1, 0)]) && !passes(&[&open, &read(1, 1, 2)]));
        }
        assert!(!passes(&[&with(Outcome::NotApplied), &read(5, 1, 2)]));
        assert!(!passes(&[&with(Outcome::Done), &read(5, 0, 0)]));
    }

    /// The simulator recorded this after a restore. Each erased write may return, and most values may expire.
    #[test]
    fn many_writes_that_may_return_and_expire_leave_no_doubt() {
        let mut history = vec![
            done(13..=40, &[(1, 0)], &[(1, 14), (2, 14)]),
            done(16..=45, &[(1, 3), (0, 3)], &[(1, 17), (0, 17)]),
            done(17..=39, &[(1, 0), (0, 0)], &[(1, 12), (0, 0)]),
            done(18..=42, &[(0, 4)], &[(0, 15), (2, 15)]),
            done(19..=48, &[(1, 17), (0, 0)], &[(1, 19), (0, 19)]),
            done(20..=46, &[(0, 17), (1, 17)], &[(0, 18)]),
            done(21..=50, &[(1, 19)], &[(1, 20), (0, 20)]),
            done(28..=36, &[(2, 0), (1, 0)], &[]),
            done(29..=35, &[(0, 0), (1, 0)], &[]),
            done(30..=51, &[(1, 20), (0, 20)], &[(1, 21)]),
            done(31..=43, &[(1, 4), (0, 0)], &[(1, 16), (0, 16)]),
            done(54..=55, &[(2, 0), (0, 0), (1, 21)], &[(2, 23), (0, 23), (1, 23)]),
        ];
        let erased: [&[u64]; 3] = [&[0, 2, 4, 3, 22], &[0, 1, 0, 4, 3], &[0, 1, 2, 11, 22]];
        let expiries: [&[(u64, u64)]; 3] = [
            &[(13, 2), (21, 18), (21, 22), (22, 15), (29, 19), (35, 16)],
            &[(7, 1), (19, 12), (20, 14)],
            &[(7, 1), (13, 2), (13, 11), (20, 14), (21, 22), (22, 15)],
        ];
        for (key, (erased, expiries)) in (0..).zip(erased.into_iter().zip(expiries)) {
            let returns = erased.iter().map(|&value| done(0..=12, &[], &[(key, value)]));
            let ends =
                expiries.iter().map(|&(at, value)| done(at..=at, &[(key, value)], &[(key, 0)]));
            history.extend(
                returns.chain(ends).map(|it| Transaction { outcome: Outcome::Unknown, ..it }),
            );
        }
        // The search breaks ties by the order of the history.
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for _ in 0..50 {
            history.shuffle(&mut rng);
            assert_eq!(check_transactions(&history), Ok(()));
        }
    }

    /// Tries every order, and shares no shortcut with the search.
    fn has_an_order(rest: &[&Transaction], state: [Option<Value>; 2]) -> bool {
        let required = || rest.iter().filter(|it| it.outcome == Outcome::Done);
        required().next().is_none()
            || rest.iter().enumerate().any(|(index, next)| {
                let (mut others, mut after) = (rest.to_vec(), state);
                others.remove(index);
                next.writes.iter().for_each(|&(key, value)| after[key as usize] = value);
                required().all(|it| next.start <= it.end)
                    && next.reads.iter().all(|&(key, value)| state[key as usize] == value)
                    && has_an_order(&others, after)
            })
    }

    #[test]
    fn the_search_agrees_with_trying_every_order() {
        let (mut rng, mut serializable) = (ChaCha8Rng::seed_from_u64(0), 0);
        for _ in 0..50_000 {
            let operation = |_| {
                let [reads, writes] = [(); 2].map(|()| {
                    let cells = [X, Y].map(|key| (key, rng.random_range(0..7)));
                    Vec::from_iter(cells.into_iter().filter(|&(_, value)| value < 3))
                });
                let (start, length) = (rng.random_range(0..6), rng.random_range(0..4));
                let outcome = if rng.random() { Outcome::Done } else { Outcome::Unknown };
                Transaction { outcome, ..done(start..=start + length, &reads, &writes) }
            };
            let history = Vec::from_iter((0..6).map(operation));
            let history = Vec::from_iter(&history);
            let expected = has_an_order(&history, [None; 2]);
            assert_eq!(passes(&history), expected, "{history:?}");
            serializable += usize::from(expected);
        }
        assert!((5_000..45_000).contains(&serializable), "{serializable}");
    }
}
