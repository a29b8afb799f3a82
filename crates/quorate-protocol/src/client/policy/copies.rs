//! How many members are asked for a value on which they agree. It decides no answer.
//!
//! A value that is late is usually asked of everyone. But on a slow link the copies would share it, and
//! none would arrive in time. So while one is arriving, others are asked one at a time, since a liar
//! may send its bytes slowly for ever.

use crate::client::context::Context;
use crate::client::ops::round::Round;
use crate::client::{Cipher, Client};
use crate::map::NodeId;
use crate::rules::responses::Responses;
use crate::time::{MILLISECOND, Micros, Now, SECOND};

/// How long the copies have before one more is asked for, once two are slow. The client's own link is
/// then the likely cause.
const SPACING: Micros = SECOND;
/// How long they have until then. A copy is slow if it has been arriving for half of this.
const FIRST_SPACING: Micros = 100 * MILLISECOND;

/// Whom to ask for the whole record.
pub(crate) enum Ask {
    Nobody,
    One(usize),
    Everyone,
}

#[derive(Default)]
pub(crate) struct Copies {
    /// The members that the round has asked for the value, and when it asked the last.
    asked: Vec<usize>,
    asked_at: Micros,
}

impl Copies {
    pub(crate) fn asked(&mut self, now: Micros, place: usize) {
        if !self.asked.contains(&place) {
            self.asked.push(place);
        }
        self.asked_at = now;
    }

    pub(crate) fn next(
        &self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        responses: &Responses,
    ) -> Ask {
        let (now, faults, holders) =
            (cx.now.steady, cx.threshold(), responses.holders_of_unshown());
        let owing = || self.asked.iter().copied().filter(|&at| round.members[at].outstanding > 0);
        if !faults.include_honest(holders.iter().copied()) || owing().next().is_none() {
            return Ask::Everyone;
        }
        let group = cx.group(round.group);
        let arriving_for = |place: &usize| group.links[*place].answers.arriving_for(now);
        let is_arriving = |place: &usize| arriving_for(place).is_some();
        // A member that has yet to answer may still be sending the copy that the key's lookup asked for.
        let may_send = |place: &usize| self.asked.contains(place) || !holders.contains(place);
        let slow = (0..group.links.len())
            .filter(|place| may_send(place) && arriving_for(place) >= Some(FIRST_SPACING / 2));
        let arriving = Vec::from_iter(owing().filter(is_arriving));
        let until = self.asked_at + if slow.count() < 2 { FIRST_SPACING } else { SPACING };
        if !(0..group.links.len()).any(|place| is_arriving(&place)) {
            Ask::Everyone
        } else if now < until {
            round.wake = round.wake.min(until);
            Ask::Nobody
        } else if faults.include_honest(arriving) {
            Ask::Nobody
        } else {
            let is_new = |place: &usize| {
                holders.contains(place) && !self.asked.contains(place) && !round.has_refused(*place)
            };
            group.ranking.places.iter().copied().find(is_new).map_or(Ask::Everyone, Ask::One)
        }
    }
}

impl<C: Cipher> Client<C> {
    /// Notes that part of a reply has come from `node`. A driver that can't tell need not call it.
    pub fn receiving(&mut self, now: Now, node: NodeId) {
        if let Some((_, _, link)) = self.cx.links.find(node) {
            link.answers.receiving(now.steady);
        }
    }
}
