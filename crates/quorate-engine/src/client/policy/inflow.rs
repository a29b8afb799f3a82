//! Whether a lookup's values are late only because they queue behind the client's own earlier ones. Copies from
//! other members would then lengthen that queue. It decides no answer.

use smallvec::SmallVec;

use super::flow::LONGEST_DELAY;
use crate::client::links::{Group, Link};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// A lookup's share of shorter values fits in one reply.
pub(crate) const LARGE_VALUE: usize = 4096;
/// A member may send nothing for this much longer than a round, and still count as sending.
const LULL: Micros = 50 * MILLISECOND;

/// What one lookup has seen of the queue.
#[derive(Default)]
pub(crate) struct Inflow {
    patient_until: Micros,
    /// Whether f+1 members have shown the queue, or those that alone have shown it have been doubted.
    is_settled: bool,
}

impl Inflow {
    /// The members whose values are worth waiting for, in a lookup that was `sent` then.
    ///
    /// The queue is real while f+1 members, or all that are asked for values, keep giving large ones that prove
    /// true and have waited half as long as this lookup. Their shares are uneven, so the last get half as long again.
    pub(crate) fn senders(
        &mut self,
        (sent, now): (Micros, Micros),
        group: &Group,
        faults: usize,
    ) -> SmallVec<[usize; 10]> {
        let is_arriving = |link: &Link| link.answers.arriving_for(now).is_some();
        let is_giving = |link: &Link| {
            let lull = if is_arriving(link) { SECOND } else { LULL } + group.ranking.hedge();
            link.gave_large_at.is_some_and(|at| now < at + lull)
        };
        let is_as_late = |link: &Link| {
            let waited = link.large_values.worst() + link.answers.arriving_for(now).unwrap_or(0);
            2 * waited >= LONGEST_DELAY.min(now - sent)
        };
        let witnesses = group.links.iter().filter(|it| is_giving(it) && is_as_late(it)).count();
        self.is_settled |= witnesses > faults;
        if witnesses >= group.ranking.sources().len().clamp(1, faults + 1) {
            self.patient_until = now + 1 + (now - sent) / 2;
        }
        let links = group.links.iter().enumerate().filter(|_| now < self.patient_until);
        links.filter(|(_, link)| is_arriving(link) || is_giving(link)).map(|it| it.0).collect()
    }

    /// Whether the lookup is waiting on the word of f members or fewer, who may all be lying. It says so once.
    pub(crate) fn take_doubt(&mut self, now: Micros) -> bool {
        self.patient_until > now && !std::mem::replace(&mut self.is_settled, true)
    }
}
