//! Which members of a group to ask for values, and how long to wait for them. It decides no answer.

use smallvec::SmallVec;

use super::flow::{LONGEST_DELAY, Signal};
use crate::client::Tuning;
use crate::client::links::Link;
use quorate_protocol::map::Map;
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros};

/// Puts a replica that is catching up behind those that are not, and ahead of silent ones.
const CATCHING_UP: Micros = 250 * MILLISECOND;
/// The members' queues differ by several times the usual one, so the last get this many more.
const QUEUES_OF_SLACK: Micros = 8;
/// A member *straggles* if it has lately queued for this many times as long as the middle one, and this much more.
const STRAGGLING: (Micros, Micros) = (3, 20 * MILLISECOND);

#[derive(Default)]
pub(crate) struct Ranking {
    /// The places of those whose answers count, best first.
    pub(crate) places: Vec<usize>,
    /// How many of those are likely to be of help in time.
    trusted: usize,
    /// How many of those are asked for values.
    sources: usize,
    /// Whether one of the best 2f+1 straggles, so that the others are worth asking too.
    pub(crate) needs_straggler: bool,
    pub(crate) signal: Signal,
    /// The usual time in which the best 2f+1 answer.
    pub(crate) latency: Micros,
    /// The least time in which they have.
    pub(crate) distance: Micros,
    /// How much longer to wait for the last members before doing without them.
    pub(crate) slack: Micros,
    /// The usual time in which a value comes from a member's disk.
    pub(crate) deferral: Micros,
}

/// The value that f others exceed. Liars can't move it outside the honest members' range.
pub(super) fn past_liars(values: impl Iterator<Item = Micros>, map: &Map) -> Micros {
    let mut values: SmallVec<[Micros; 16]> = values.collect();
    values.sort_unstable_by(|a, b| b.cmp(a));
    values.get(map.faults()).copied().unwrap_or_default()
}

impl Ranking {
    pub(crate) fn new(
        now: Micros,
        links: &[Link],
        map: &Map,
        tuning: &Tuning,
        provider: Option<&str>,
    ) -> Self {
        let score = |(place, link): (usize, &Link)| {
            // One that is still storing a new map will count in a moment. Without it, a silent
            // liar's latency would pass for the group's, and rounds would wait seconds for it.
            let standing = (link.standing())
                .filter(|own| link.counts() || own.is_voting() && own.epoch < map.epoch())?;
            let lagging = if standing.behind || standing.adopting { CATCHING_UP } else { 0 };
            Some((link.answers.current(now) + lagging + link.score.handicap(), place))
        };
        let mut scores: Vec<_> = links.iter().enumerate().filter_map(score).collect();
        scores.sort_unstable();

        let best = &scores[..map.quorum().min(scores.len())];
        let answers = || best.iter().map(|&(_, place)| &links[place].answers);
        let latency = answers().map(|delay| delay.smoothed()).max().unwrap_or(0);
        let queueing = past_liars(answers().map(|d| d.smoothed().saturating_sub(d.least())), map);
        let distance = past_liars(answers().map(|delay| delay.least()), map);
        let middle = past_liars(answers().map(|delay| delay.worst_queueing(now)), map);
        let slack = tuning.min_hedge + QUEUES_OF_SLACK * queueing + distance / 8;

        let bar = best.last().map_or(0, |&(score, _)| score);
        scores.retain(|&(_, place)| links[place].counts());
        let of_group = |delay: &dyn Fn(&Link) -> Micros| {
            let each = |link: &Link| if link.counts() { delay(link) } else { LONGEST_DELAY };
            past_liars(links.iter().map(each), map)
        };
        let trusted = scores.partition_point(|&(score, _)| score <= bar.max(latency + slack));
        let mut places = Vec::from_iter(scores.iter().map(|&(_, place)| place));
        let is_local = |place: &usize| {
            provider.is_some_and(|it| it == map.nodes[&links[*place].node].provider)
        };
        // Beside f liars a quorum may need a straggler's fingerprints, but no get need wait for its values.
        let is_prompt = |place: &usize| {
            links[*place].answers.worst_queueing(now) <= STRAGGLING.0 * middle + STRAGGLING.1
        };
        places[..trusted].sort_by_key(|place| (!is_prompt(place), !is_local(place)));
        let prompt = places[..trusted].partition_point(is_prompt);
        let local = places[..prompt].partition_point(is_local);
        let needs_straggler = prompt < trusted.min(map.quorum());
        let sources = match (local, prompt) {
            (1.., _) => local,
            (0, 1..) if needs_straggler => prompt,
            _ => places.len(),
        };
        Self {
            trusted,
            sources: map.quorum().min(sources),
            needs_straggler,
            places,
            signal: Signal {
                round_trip: of_group(&|link| link.answers.current(now)),
                queueing: of_group(&|link| link.answers.queueing(now)),
                vote_trip: of_group(&|link| link.votes.current(now)),
                vote_queueing: of_group(&|link| link.votes.queueing(now)),
            },
            latency,
            distance,
            slack,
            deferral: past_liars(links.iter().map(|link| link.deferrals.fading(now)), map),
        }
    }

    /// How long a round may take before the members that are left count as late.
    pub(crate) fn hedge(&self) -> Micros {
        self.latency + self.slack
    }

    /// The members to ask for values: the trusted ones at the client's own provider, or else the best 2f+1. None straggles.
    pub(crate) fn sources(&self) -> &[usize] {
        &self.places[..self.sources]
    }

    /// The members worth waiting for.
    pub(crate) fn trusted(&self) -> &[usize] {
        &self.places[..self.trusted]
    }
}

/// Which of `places` to ask for the value of `id`. It is a rendezvous hash, so clients agree in
/// whatever order they rank the members, and each member's cache needs only a share of the values.
pub(crate) fn source_of(id: &Id, places: &[usize]) -> Option<usize> {
    // The first bytes are the slot, of which a scan reads one at a time.
    let bits = u64::from_le_bytes(*id.0.last_chunk().expect("an id has 16 bytes"));
    let weight = |place: &usize| {
        let mixed = (bits ^ (*place as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15)).wrapping_mul(MIX);
        (mixed ^ mixed >> 32).wrapping_mul(MIX)
    };
    places.iter().copied().max_by_key(weight)
}

const MIX: u64 = 0xd6e8_feb8_6659_fd93;

#[cfg(test)]
mod tests {
    use rand::rngs::ChaCha12Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_seven_members_share_the_values_evenly() {
        let mut rng = ChaCha12Rng::seed_from_u64(0);
        for places in [[0, 1, 2, 3, 4, 5, 6], [9, 0, 7, 1, 8, 5, 3]] {
            let mut counts = [0; 10];
            for _ in 0..70_000 {
                // A scan reads one slot at a time, and a group may have few.
                let mut id = Id(rng.random());
                id.0[..2].fill(0xff);
                counts[source_of(&id, &places).unwrap()] += 1;
            }
            assert!(places.iter().all(|&p| (9_500..10_500).contains(&counts[p])), "{counts:?}");
        }
    }
}
