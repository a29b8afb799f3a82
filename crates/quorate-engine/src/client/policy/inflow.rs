//! Whether a lookup's values are late only because they queue behind the client's own earlier ones. Copies from
//! other members would then lengthen that queue. It decides no answer.

use smallvec::SmallVec;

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
}

impl Inflow {
    /// The members whose values are worth waiting for, in a lookup that was `sent` then.
    ///
    /// The queue is real while f+1 members, or all that are asked for values, keep giving large ones that prove
    /// true. Their shares are uneven, so the last get half as long again.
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
        let enough = group.ranking.sources().len().clamp(1, faults + 1);
        if group.links.iter().filter(|link| is_giving(link)).count() >= enough {
            self.patient_until = now + 1 + (now - sent) / 2;
        }
        let links = group.links.iter().enumerate().filter(|_| now < self.patient_until);
        links.filter(|(_, link)| is_arriving(link) || is_giving(link)).map(|it| it.0).collect()
    }
}
