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

/// An entry, and all that can follow from the value that it writes.
#[derive(Clone, Copy)]
struct Block {
    /// The earliest deadline among them. It only guides the search.
    urgency: u64,
    /// The latest start among them, if none of their values has another writer.
    last_start: Option<u64>,
}

struct Search {
    entries: Vec<Entry>,
    /// The unplaced entries, as a ring of (previous, next) that ends at `links.len() - 1`.
    links: Vec<(usize, usize)>,
    /// Open deletes are all alike and may pile up, so they follow the ring's entries, outside it.
    /// This is the first unplaced one.
    next_open_delete: usize,
    blocks: Vec<Block>,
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
        let kept = if has_increments || has_mismatches { all.to_vec() } else { noticed(all) };
        let (deletes, mut entries): (Vec<Entry>, Vec<Entry>) =
            kept.into_iter().partition(|entry| entry.is_open() && entry.action == Action::Delete);
        let ring = entries.len() + 1;
        entries.extend(deletes);
        let mut search = Self {
            links: (0..ring).map(|index| ((index + ring - 1) % ring, (index + 1) % ring)).collect(),
            next_open_delete: ring - 1,
            blocks: Vec::new(),
            demand: HashMap::default(),
            has_increments,
            has_mismatches,
            state: None,
            placed: 0,
            required: 0,
            entries,
        };
        (0..search.entries.len()).for_each(|index| search.count(index, 1));
        search.blocks = search.find_blocks();
        search
    }

    fn find_blocks(&self) -> Vec<Block> {
        let is_unique = |state: State| state.is_some() && self.demand[&state].writers == 1;
        let mut readers: HashMap<State, Vec<usize>> = HashMap::default();
        let (mut blocks, mut order) = (Vec::new(), Vec::new());
        for (index, entry) in self.entries.iter().enumerate() {
            let closed = !self.has_increments && entry.action.writes().is_none_or(is_unique);
            blocks.push(Block {
                urgency: entry.deadline(),
                last_start: closed.then_some(entry.start),
            });
            match entry.action.reads() {
                Some(state) if self.demand.contains_key(&state) && is_unique(state) => {
                    readers.entry(state).or_default().push(index);
                }
                _ => order.push((index, None)),
            }
        }
        // List each entry after its source, then fold each into its source.
        let mut next = 0;
        while let Some(&(index, _)) = order.get(next) {
            let followers = self.entries[index].action.writes().and_then(|s| readers.remove(&s));
            order.extend(followers.into_iter().flatten().map(|follower| (follower, Some(index))));
            next += 1;
        }
        for (index, source) in order.into_iter().rev() {
            let (Some(source), block) = (source, blocks[index]) else { continue };
            let Block { urgency, last_start } = &mut blocks[source];
            *urgency = block.urgency.min(*urgency);
            *last_start = block.last_start.zip(*last_start).map(|(a, b)| a.max(b));
        }
        blocks
    }

    /// The unplaced entries that no unplaced entry must precede.
    fn candidates(&self) -> impl Iterator<Item = usize> {
        let end = self.links.len() - 1;
        let (mut index, mut horizon) = (end, u64::MAX);
        let mut open_delete = Some(self.next_open_delete).filter(|&next| next < self.entries.len());
        std::iter::from_fn(move || {
            let next = self.links[index].1;
            if next == end || self.entries[next].start > horizon {
                return open_delete.take().filter(|&next| self.entries[next].start <= horizon);
            }
            index = next;
            horizon = horizon.min(self.entries[index].deadline());
            Some(index)
        })
    }

    /// What is worth trying next, best last. An open write is placed only to be observed, so no
    /// blind write follows one.
    fn choices(&self, after_open: bool) -> Vec<Choice> {
        let blind = |action| matches!(action, Action::Put { .. } | Action::Delete);
        let demand = self.demand.get(&self.state).copied().unwrap_or_default();
        let last_chance = !self.has_increments && demand.writers == 0;
        let (mut choices, mut horizon, mut absence_needed) = (Vec::new(), u64::MAX, u64::MAX);
        for index in self.candidates() {
            let entry = &self.entries[index];
            horizon = horizon.min(entry.deadline());
            if entry.action.reads() == Some(None) && self.state.is_some() {
                absence_needed = absence_needed.min(self.blocks[index].urgency);
            }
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

        // Deletes are scarce, so it is best to do each thing only when its time has come.
        choices.sort_by_key(|&(index, after)| match after {
            None => self.blocks[index].urgency.min(absence_needed),
            Some(_) => self.blocks[index].urgency,
        });

        // A put's block that can be placed whole hides behind any other blind write. Only a
        // mismatch could have needed it later.
        let is_blind = |&(index, _): &Choice| blind(self.entries[index].action);
        let is_ready = |choice: &Choice| {
            let (entry, block) = (&self.entries[choice.0], self.blocks[choice.0]);
            is_blind(choice) && entry.is_done() && block.last_start.is_some_and(|at| at <= horizon)
        };
        if let Some(ready) = choices.iter().position(is_ready) {
            let first = choices.iter().position(is_blind).unwrap_or(ready);
            let block = choices[ready];
            choices[first..=ready].rotate_right(1);
            choices.retain(|choice| self.has_mismatches || !is_blind(choice) || *choice == block);
        }
        choices.reverse();
        choices
    }

    fn place(&mut self, index: usize, after: State) {
        if index < self.links.len() - 1 {
            let (previous, next) = self.links[index];
            (self.links[previous].1, self.links[next].0) = (next, previous);
        } else {
            self.next_open_delete += 1;
        }
        self.count(index, -1);
        self.state = after;
    }

    fn unplace(&mut self, index: usize, before: State) {
        if index < self.links.len() - 1 {
            let (previous, next) = self.links[index];
            (self.links[previous].1, self.links[next].0) = (index, index);
        } else {
            self.next_open_delete -= 1;
        }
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

/// Leaves out the open writes that nothing done could have noticed.
fn noticed(entries: &[Entry]) -> Vec<Entry> {
    let mut sources: HashMap<State, Vec<State>> = HashMap::default();
    let mut wanted = Vec::new();
    for entry in entries {
        match (entry.action.reads(), entry.action.writes()) {
            (Some(read), _) if entry.is_done() => wanted.push(read),
            (Some(read), Some(wrote)) => sources.entry(wrote).or_default().push(read),
            _ => {}
        }
    }
    let mut seen = HashSet::default();
    while let Some(state) = wanted.pop() {
        seen.insert(state);
        wanted.extend(sources.remove(&state).into_iter().flatten());
    }
    let is_seen = |entry: &Entry| entry.action.writes().is_some_and(|state| seen.contains(&state));
    entries.iter().copied().filter(|entry| entry.is_done() || is_seen(entry)).collect()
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
