//! Whom to ask first in a group, how many, and how long to wait for them. It decides no answer.

use super::Tuning;
use super::links::Link;
use super::repute::RETIME_GAP;
use crate::map::Map;
use crate::time::{MILLISECOND, Micros};

/// Puts a replica that is catching up behind those that are not, and ahead of silent ones.
const CATCHING_UP: Micros = 250 * MILLISECOND;
/// Liars that each spoil this share of reads are close to deciding p99.
const TAIL: f64 = 0.002;
/// A spoiled read counts as this many round trips.
const SPOILED: f64 = 8.0;
/// Faults are taken as a share of at least this many reads.
const CREDIT: f64 = 200.0;

/// A member that may be asked.
struct Entry {
    /// Lower is better.
    score: Micros,
    place: usize,
    /// The part of its score that a prompt answer would not take away.
    handicap: Micros,
}

#[derive(Default)]
pub(super) struct Ranking {
    /// The places of those whose answers count, best first.
    pub(super) places: Vec<usize>,
    /// How many of those are likely to be of help before a hedge.
    trusted: usize,
    /// Those passed over for their latency alone, and how often to time them again.
    pub(super) doubtful: Vec<usize>,
    pub(super) retime_gap: Micros,
    /// The round trip to the nearest 2f+1, without any queueing. It is 0 unless they are far.
    pub(super) distance: Micros,
    /// How much longer than at best an answer now takes. Liars can't move it outside the honest
    /// members' range.
    pub(super) queueing: Micros,
    /// The same for the last answer that a quorum needs.
    pub(super) holdup: Micros,
    /// How long to wait before asking more members.
    pub(super) hedge: Micros,
    /// Whether a second round would cost far more than asking every member in the first.
    pub(super) is_far: bool,
}

/// The value that f others exceed. Liars can't move it outside the honest members' range.
fn past_liars<T: PartialOrd + Copy + Default>(values: impl Iterator<Item = T>, map: &Map) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable_by(|a, b| b.partial_cmp(a).expect("none is NaN"));
    values.get(map.faults()).copied().unwrap_or_default()
}

impl Ranking {
    pub(super) fn new(now: Micros, links: &[Link], map: &Map, tuning: &Tuning) -> Self {
        let distance = past_liars(links.iter().map(|link| link.repute.floor()), map);
        let typical = past_liars(links.iter().map(|link| link.repute.totals.latency), map);
        // Faults are a share of the whole group's reads, so they fade while a member is passed over.
        let reads = links.iter().map(|link| link.repute.asked).fold(CREDIT, f64::max);
        // Overload and contended keys spoil reads at all members alike, for each that is asked.
        let rates = links.iter().map(|link| link.repute.spoiled / link.repute.asked.max(CREDIT));
        let usual = past_liars(rates, map);
        let entry = |(place, link): (usize, &Link)| {
            // One that is still storing a new map will count in a moment. Without it, a silent
            // liar's latency would pass for the group's, and rounds would wait seconds for it.
            let standing = (link.standing())
                .filter(|own| link.counts() || own.is_voting() && own.epoch < map.epoch())?;
            let excess =
                ((link.repute.spoiled - usual * link.repute.asked) / reads).clamp(0.0, 1.0);
            let unreliable = (excess / TAIL).min(1.0) * (tuning.min_hedge / 2 + distance) as f64
                + excess * SPOILED * (tuning.min_hedge + typical) as f64;
            let lagging = if standing.behind || standing.adopting { CATCHING_UP } else { 0 };
            let handicap = unreliable as Micros + lagging + link.repute.penalty();
            Some(Entry { score: link.repute.delay(now) + handicap, place, handicap })
        };
        let mut entries: Vec<Entry> = links.iter().enumerate().filter_map(entry).collect();
        entries.sort_unstable_by_key(|entry| (entry.score, entry.place));

        let (best, reserves) = entries.split_at(map.quorum().min(entries.len()));
        let latencies = best.iter().map(|entry| links[entry.place].repute.totals.latency);
        let (fastest, latency) = (latencies.clone().min(), latencies.max().unwrap_or(0));
        let mut queues: Vec<Micros> =
            best.iter().map(|entry| links[entry.place].repute.queueing()).collect();
        queues.sort_unstable();
        let queueing = queues.get(map.faults()).copied().unwrap_or(0);
        // Overload also makes answers slow, and must not bring more requests.
        let is_far = distance >= tuning.far && queueing <= 2 * tuning.min_hedge + distance / 8;
        let distance = if is_far { distance } else { 0 };
        let spread = if is_far { queueing / 2 + distance / 16 } else { latency / 2 };
        let hedge = tuning.min_hedge + latency + spread;

        let bar = best.last().map_or(0, |entry| entry.score);
        let is_uneven = fastest.is_some_and(|time| bar > time * 3 / 2 + tuning.min_hedge / 30);
        let retime_gap = if is_uneven { RETIME_GAP } else { 50 * RETIME_GAP };
        let is_doubtful = |entry: &&Entry| !is_far && entry.handicap < bar;
        let doubtful = reserves.iter().filter(is_doubtful).map(|entry| entry.place).collect();
        entries.retain(|entry| links[entry.place].counts());
        let trusted = entries.partition_point(|entry| entry.score <= bar.max(hedge));
        let places = entries.iter().map(|entry| entry.place).collect();
        let holdup = past_liars(links.iter().map(|link| link.repute.queueing()), map);
        Self { places, trusted, doubtful, distance, queueing, holdup, hedge, is_far, retime_gap }
    }

    /// The members worth waiting for.
    pub(super) fn trusted(&self) -> &[usize] {
        &self.places[..self.trusted]
    }
}
