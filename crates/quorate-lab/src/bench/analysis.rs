//! Checks and counts the client processes' logs, after the run.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::args::{Pace, Plan, Preload};
use super::clock::{self, MILLISECOND, SECOND};
use super::data::GARBAGE;
use super::latency::{self, Latencies};
use super::ledger;
use super::log::{Kind, Log, Sample};
use super::report::{Counts, Row, Second};
use crate::history::{self, Action, Entry, Outcome};

/// Keys are dealt into this many parts, which are analysed in parallel.
const PARTS: usize = 256;
const MAX_EXAMPLES: usize = 3;
/// Stands for whatever an earlier run's preload wrote.
const PRELOADED: u64 = GARBAGE - 1;

/// Counts the operations of a run that began at `start`, and checks all of them.
pub fn analyse(plan: &Plan, start: u64, logs: Vec<Log>) -> anyhow::Result<Counts> {
    let mut counts = Counts::default();
    let mut parts = vec![Vec::new(); PARTS];
    let mut ends = Vec::new();
    let mut audits = Vec::new();
    for mut log in logs {
        log.drain(|sample| {
            let Sample { kind, entry, .. } = sample;
            if kind != Kind::Untimed {
                let tick = (entry.end.saturating_sub(start) / MILLISECOND) as usize;
                ends.resize(ends.len().max(tick + 1), Ends::default());
                ends[tick].add(&entry);
            }
            parts[entry.key as usize % PARTS].push(sample);
        })?;
        latency::add(&mut counts.causes, log.causes);
        counts.add_read_rounds(log.read_rounds);
        audits.extend(log.audits);
    }
    ledger::check(audits, plan.shared, &mut counts);

    let from = start + clock::nanos(plan.warmup);
    let until = match plan.pace {
        Pace::Burst => start + ends.len().max(1) as u64 * MILLISECOND,
        _ => from + clock::nanos(plan.duration),
    };
    let ticks = |time| ((time - start) / MILLISECOND) as usize;
    counts.all_operations = ends.iter().map(|tick| tick.successes).sum();
    ends.resize(ticks(until), Ends::default());
    let window = &ends[ticks(from)..];
    counts.seconds = (until - from) as f64 / SECOND as f64;
    counts.operations = window.iter().map(|tick| tick.successes).sum();
    counts.ops_per_second = counts.operations as f64 / counts.seconds;
    let gaps = window.split(|tick| tick.successes > 0);
    counts.longest_gap_ms = gaps.map(<[Ends]>::len).max().unwrap_or(0) as u64;

    let mut seconds = BTreeMap::<u64, Latencies>::new();
    let each = parts.into_par_iter().map(|part| analyse_part(plan, from..until, part));
    for (part, by_second) in each.collect::<Vec<_>>() {
        counts.merge(part);
        by_second.into_iter().for_each(|(n, more)| seconds.entry(n).or_default().merge(more));
    }
    counts.examples.truncate(MAX_EXAMPLES);
    counts.timeline = (window.chunks((SECOND / MILLISECOND) as usize).zip(0..))
        .map(|(ticks, n)| Second {
            operations: ticks.iter().map(|tick| tick.successes).sum(),
            errors: ticks.iter().map(|tick| tick.errors).sum(),
            p99_us: seconds.get(&n).and_then(|latencies| latencies.quantile(0.99)),
        })
        .collect();
    Ok(counts)
}

/// The operations that ended in one millisecond.
#[derive(Clone, Copy, Default)]
struct Ends {
    successes: u64,
    errors: u64,
}

impl Ends {
    fn add(&mut self, entry: &Entry) {
        *if entry.outcome == Outcome::Done { &mut self.successes } else { &mut self.errors } += 1;
    }
}

/// Returns some keys' counts, and their latencies by the second in which they were due.
fn analyse_part(
    plan: &Plan,
    window: Range<u64>,
    mut samples: Vec<Sample>,
) -> (Counts, HashMap<u64, Latencies>) {
    let mut counts = Counts::default();
    let mut rows = HashMap::<(Kind, bool), Latencies>::default();
    let mut seconds = HashMap::<u64, Latencies>::default();
    let hot_above = (window.end - window.start) / (10 * clock::nanos(plan.rtt));
    samples.sort_unstable_by_key(|sample| sample.entry.key);
    for samples in samples.chunk_by(|a, b| a.entry.key == b.entry.key) {
        let timed = || samples.iter().filter(|sample| sample.kind != Kind::Untimed);
        let measured = || timed().filter(|sample| window.contains(&sample.due));
        let writes = measured().filter(|s| !matches!(s.kind, Kind::Get | Kind::MultiGet)).count();
        let hot = writes as u64 * u64::from(plan.shard.1) > hot_above.max(1);
        counts.hot_keys += u64::from(hot);
        counts.errors += timed().filter(|s| s.entry.outcome != Outcome::Done).count() as u64;
        let is_unknown =
            |s: &&Sample| matches!(s.entry.outcome, Outcome::Unknown | Outcome::Pending);
        counts.unknown += timed().filter(is_unknown).count() as u64;
        for &Sample { kind, due, entry } in measured() {
            let micros = (entry.outcome == Outcome::Done).then(|| (entry.end - due).div_ceil(1000));
            rows.entry((kind, hot && kind != Kind::MultiGet)).or_default().record(micros);
            seconds.entry((due - window.start) / SECOND).or_default().record(micros);
            if kind == Kind::Swap && micros.is_some() {
                counts.swaps += 1;
                counts.swaps_that_wrote += u64::from(entry.action.is_write());
            }
        }
        check_key(plan, samples, &mut counts);
    }
    for ((kind, hot), latencies) in rows {
        let (name, round_trips) = match kind {
            Kind::Get => ("get", 1),
            Kind::MultiGet => ("multi-get", 1),
            Kind::Put => ("put", 2),
            Kind::Delete => ("delete", 2),
            Kind::Swap => ("swap", 3),
            Kind::Increment => ("increment", 3),
            Kind::Transfer => ("transfer", 4),
            Kind::Payment => ("payment", 4),
            Kind::Untimed => continue,
        };
        let budget = round_trips * (plan.rtt.as_micros() as u64 + 5000);
        let budget_us = (!hot && matches!(plan.pace, Pace::Open(_))).then_some(budget);
        let name = if hot { format!("{name} (hot)") } else { name.into() };
        counts.rows.insert(name, Row { budget_us, latencies });
    }
    (counts, seconds)
}

fn check_key(plan: &Plan, samples: &[Sample], counts: &mut Counts) {
    let mut entries: Vec<Entry> = samples.iter().map(|sample| sample.entry).collect();
    let key = entries[0].key;
    counts.checked += entries.len() as u64;
    if key == plan.data.counter_key() {
        let last = samples.iter().filter(|sample| sample.kind == Kind::Untimed);
        counts.final_count =
            last.filter(|sample| sample.entry.outcome == Outcome::Done).find_map(|sample| {
                match sample.entry.action {
                    Action::Get { found } => found,
                    _ => None,
                }
            });
    }
    let others_count = plan.data.counter == 0 && plan.workload.mix.increment == 0;
    if plan.shared && (plan.data.is_plain(key) || key == plan.data.counter_key() && others_count) {
        allow_other_runs(plan, &mut entries);
    }
    match history::check(&entries) {
        Ok(summary) => counts.undecided_keys += summary.undecided as u64,
        Err(violation) => {
            counts.wrong_keys += 1;
            if counts.examples.len() < MAX_EXAMPLES {
                counts.examples.push(violation.to_string());
            }
        }
    }
}

/// Completes one key's history with what runs that share the key may have done, at any time.
fn allow_other_runs(plan: &Plan, entries: &mut Vec<Entry>) {
    let key = entries[0].key;
    let put = |value, outcome| Entry {
        client: u32::MAX,
        key,
        action: Action::Put { value },
        start: 0,
        end: 0,
        outcome,
    };
    let mut foreign = HashSet::default();
    entries.retain_mut(|entry| {
        let (Action::Get { found: read } | Action::Update { read, .. }) = entry.action else {
            return true;
        };
        foreign.extend(read.filter(|&value| plan.data.is_foreign(value)));
        // If others delete, the key can be absent at any time.
        let says_nothing = read.is_none() && plan.workload.mix.delete > 0;
        if let Action::Update { wrote: Some(value), .. } = entry.action
            && says_nothing
        {
            entry.action = Action::Put { value };
        }
        !says_nothing || entry.action.is_write()
    });
    entries.extend(foreign.into_iter().map(|value| put(value, Outcome::Pending)));
    if plan.preload == Preload::Done && plan.data.is_plain(key) {
        entries.push(put(PRELOADED, Outcome::Done));
    }
}
