//! The general test: a depth-first search for a linearization, which remembers dead ends.
//!
//! It is exponential at worst, so it has a budget. Each pruning rule keeps at least one
//! linearization, if any exists.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};

use super::{Action, Entry, Fault, Value, Verdict, Violation};

/// The search visits this many positions, plus `STEPS_PER_ENTRY` for each entry.
const STEPS: usize = 500_000;
const STEPS_PER_ENTRY: usize = 16;

type State = Option<Value>;

/// Checks entries that are sorted by start, and are all either done or open writes.
pub(super) fn check(entries: &[Entry]) -> Result<Verdict, Violation> {
    let mut search = Search::new(entries);
    let mut visited = HashSet::default();
    let mut path: Vec<Step> = Vec::new();
    let mut choices = search.choices(false);
    let mut furthest = (usize::MAX, 0);
    let budget = STEPS + STEPS_PER_ENTRY * entries.len();
    while search.required > 0 {
        if visited.len() > budget {
            return Ok(Verdict::Undecided);
        }
        if let Some((index, after)) = choices.pop() {
            let step = Step { index, before: search.state, others: std::mem::take(&mut choices) };
            search.place(index, after);
            let open = search.entries[index].is_open();
            if visited.insert((search.placed, after, open)) {
                choices = search.choices(open);
            }
            path.push(step);
            continue;
        }
        if search.required < furthest.0 {
            let next = search.candidates().min_by_key(|&index| search.entries[index].deadline());
            furthest = (search.required, next.unwrap_or(0));
        }
        let Some(step) = path.pop() else {
            // Show the operation that could never be placed, and the writes just before it.
            let stuck = &search.entries[furthest.1];
            let near = |entry: &&Entry| entry.action.is_write() && entry.start <= stuck.end;
            let writes = entries.iter().rev().filter(near).take(6);
            return Err(Violation::new(Fault::Order, writes.chain([stuck])));
        };
        search.unplace(step.index, step.before);
        choices = step.others;
    }
    Ok(Verdict::Linearizable)
}

/// An entry that may come next, and the state that it leaves.
type Choice = (usize, State);

struct Step {
    index: usize,
    before: State,
    others: Vec<Choice>,
}

/// The unplaced entries that name a state.
#[derive(Clone, Copy, Default)]
struct Demand {
    writers: isize,
    done_readers: isize,
}

struct Search {
    entries: Vec<Entry>,
    /// The unplaced entries, as a ring of (previous, next) that ends at `entries.len()`.
    links: Vec<(usize, usize)>,
    /// For a put that starts a self-contained block, the block's latest start.
    block_start: Vec<Option<u64>>,
    demand: HashMap<State, Demand>,
    has_increments: bool,
    has_mismatches: bool,
    state: State,
    /// A hash of the set of placed entries.
    placed: u128,
    /// How many done entries are unplaced.
    required: usize,
}

impl Search {
    fn new(all: &[Entry]) -> Self {
        let has_increments = all.iter().any(|e| matches!(e.action, Action::Increment { .. }));
        let has_mismatches = all.iter().any(|e| matches!(e.action, Action::Mismatch { .. }));
        let mut readers: HashMap<State, Vec<&Entry>> = HashMap::default();
        for entry in all {
            if let Some(state) = entry.action.reads() {
                readers.entry(state).or_default().push(entry);
            }
        }
        // An open write that nothing could have noticed might as well not have happened.
        let noticed = |entry: &&Entry| {
            let named = entry.action.writes().is_some_and(|state| readers.contains_key(&state));
            entry.is_done() || has_increments || has_mismatches || named
        };
        let entries: Vec<Entry> = all.iter().filter(noticed).copied().collect();
        let ring = entries.len() + 1;
        let mut search = Self {
            links: (0..ring).map(|index| ((index + ring - 1) % ring, (index + 1) % ring)).collect(),
            block_start: Vec::new(),
            demand: HashMap::default(),
            has_increments,
            has_mismatches,
            state: None,
            placed: 0,
            required: 0,
            entries,
        };
        (0..ring - 1).for_each(|index| search.count(index, 1));
        search.block_start = search.entries.iter().map(|e| search.block(e, &readers)).collect();
        search
    }

    /// The latest start among a done put and all that can follow from its value, if none of those
    /// values has another writer.
    fn block(&self, put: &Entry, readers: &HashMap<State, Vec<&Entry>>) -> Option<u64> {
        if self.has_increments || !put.is_done() || !matches!(put.action, Action::Put { .. }) {
            return None;
        }
        let (mut latest, mut members) = (0, vec![put]);
        while let Some(member) = members.pop() {
            latest = latest.max(member.start);
            if let Some(state) = member.action.writes() {
                if state.is_none() || self.demand.get(&state).is_some_and(|d| d.writers > 1) {
                    return None;
                }
                members.extend(readers.get(&state).into_iter().flatten());
            }
        }
        Some(latest)
    }

    /// The unplaced entries that no unplaced entry must precede.
    fn candidates(&self) -> impl Iterator<Item = usize> {
        let (mut index, mut horizon) = (self.entries.len(), u64::MAX);
        std::iter::from_fn(move || {
            index = self.links[index].1;
            let entry = self.entries.get(index).filter(|entry| entry.start <= horizon)?;
            horizon = horizon.min(entry.deadline());
            Some(index)
        })
    }

    /// What is worth trying next, best last. An open write is placed only to be observed, so no
    /// blind write follows one.
    fn choices(&self, after_open: bool) -> Vec<Choice> {
        let blind = |action| matches!(action, Action::Put { .. } | Action::Delete);
        let demand = self.demand.get(&self.state).copied().unwrap_or_default();
        let last_chance = !self.has_increments && demand.writers == 0;
        let (mut choices, mut horizon) = (Vec::new(), u64::MAX);
        for index in self.candidates() {
            let entry = &self.entries[index];
            horizon = horizon.min(entry.deadline());
            let Some(after) = apply(entry.action, self.state) else { continue };
            if !entry.action.is_write() {
                return vec![(index, after)];
            }
            let served = isize::from(entry.is_done() && entry.action.reads().is_some());
            let strands_readers = last_chance && demand.done_readers > served;
            if !(strands_readers || after_open && blind(entry.action)) {
                choices.push((index, after));
            }
        }

        // Of equal actions, the most urgent can always go first.
        choices.sort_by_key(|&(index, _)| self.entries[index].deadline());
        let mut actions = HashSet::default();
        choices.retain(|&(index, _)| actions.insert(self.entries[index].action));

        // A block that can be placed whole hides behind any other blind write. Only a mismatch
        // could have needed it later.
        let ready = |&(index, _): &Choice| self.block_start[index].is_some_and(|at| at <= horizon);
        if let Some(position) = choices.iter().position(ready) {
            let block = choices.remove(position);
            choices.retain(|&(index, _)| self.has_mismatches || !blind(self.entries[index].action));
            choices.insert(0, block);
        }
        choices.reverse();
        choices
    }

    fn place(&mut self, index: usize, after: State) {
        let (previous, next) = self.links[index];
        (self.links[previous].1, self.links[next].0) = (next, previous);
        self.count(index, -1);
        self.state = after;
    }

    fn unplace(&mut self, index: usize, before: State) {
        let (previous, next) = self.links[index];
        (self.links[previous].1, self.links[next].0) = (index, index);
        self.count(index, 1);
        self.state = before;
    }

    /// Adds an entry to the unplaced ones' totals, or takes it out.
    fn count(&mut self, index: usize, change: isize) {
        let entry = self.entries[index];
        let hash = |seed| u128::from(FixedState::with_seed(seed).hash_one(index));
        self.placed ^= hash(1) << 64 | hash(2);
        if let Some(state) = entry.action.writes() {
            self.demand.entry(state).or_default().writers += change;
        }
        if entry.is_done() {
            self.required = self.required.wrapping_add_signed(change);
            if let Some(state) = entry.action.reads() {
                self.demand.entry(state).or_default().done_readers += change;
            }
        }
    }
}

/// The state after an action, if it can happen in this one.
pub(super) fn apply(action: Action, state: State) -> Option<State> {
    match action {
        Action::Get { found } => (found == state).then_some(state),
        Action::Put { value } => Some(Some(value)),
        Action::Delete => Some(None),
        Action::Update { read, wrote } => (read == state).then_some(wrote),
        Action::Mismatch { expected } => (expected != state).then_some(state),
        Action::Increment { result } => {
            let count = state.unwrap_or(0).checked_add(1)?;
            result.is_none_or(|result| result == count).then_some(Some(count))
        }
    }
}
