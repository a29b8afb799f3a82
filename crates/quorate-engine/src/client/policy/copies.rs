//! How many members are asked for a value on which they agree. It decides no answer.
//!
//! A value that is late is usually asked of everyone. But on a slow link the copies would share it, and
//! none would arrive in time. So while one is arriving, others are asked one at a time, since a liar
//! may send its bytes slowly for ever.

use crate::client::context::Context;
use crate::client::ops::round::Round;
use crate::client::{Cipher, Client};
use quorate_protocol::formats::messages::Ask;
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Id;
use quorate_protocol::register::To;
use quorate_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use quorate_protocol::wire::Request;

/// A member that owes a call this many answers is sent no more of its reads.
const MOST_OWED: u8 = 4;
/// How long the copies have before one more is asked for, once two are slow. The client's own link is
/// then the likely cause.
const SPACING: Micros = SECOND;
/// How long they have until then. A copy is slow if it has been arriving for half of this.
const FIRST_SPACING: Micros = 100 * MILLISECOND;

/// The members that one call has asked for its value.
#[derive(Default)]
pub(crate) struct Copies {
    asked: Vec<usize>,
    /// Those that have not answered since.
    owing: Vec<usize>,
    asked_at: Micros,
    /// Whether two copies have been slow together.
    is_link_slow: bool,
    has_watched: bool,
    /// Whether its next read asks f+1 members for the value, even if none is needed yet.
    pub(crate) wants_spares: bool,
}

impl Copies {
    /// Notes that a member was asked for the value in a lookup.
    pub(crate) fn was_source(&mut self, place: usize) {
        self.asked.push(place);
    }

    pub(crate) fn answered(&mut self, place: usize) {
        self.owing.retain(|other| *other != place);
    }

    /// Whether a copy may be arriving, and should be given more time before any other is asked for.
    pub(crate) fn is_arriving(&mut self, cx: &mut Context<impl Cipher>, round: &Round) -> bool {
        let (now, faults, links) = (cx.now.steady, cx.threshold(), cx.links.of(round.group));
        let arriving_for = |place: &usize| links[*place].answers.arriving_for(now);
        let is_arriving = |place: &usize| arriving_for(place).is_some();
        let slow = self.asked.iter().filter(|place| arriving_for(place) >= Some(FIRST_SPACING / 2));
        self.is_link_slow |= slow.count() >= 2;
        let until = self.asked_at + if self.is_link_slow { SPACING } else { FIRST_SPACING };
        !self.owing.is_empty() && now < until && (0..links.len()).any(|place| is_arriving(&place))
            || faults.include_honest(self.owing.iter().copied().filter(is_arriving))
    }

    /// Sends a call's question. A member that owes an answer to a read is not asked for another value.
    pub(crate) fn send(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        (id, ask): (Id, Ask),
        to: To,
    ) {
        let (now, group) = (cx.now.steady, cx.group(round.group));
        let mut places = group.ranking.places.clone();
        let is_slow = group.links.iter().any(|link| link.answers.arriving_for(now).is_some());
        match &to {
            To::All => {}
            To::Member(member) => places.retain(|place| place == member),
            To::AnyOf(members) => places.retain(|place| members.contains(place)),
        }
        // Each member that watches fetches the writer's votes and passes them on, and one honest one is enough.
        if matches!(ask, Ask::Watch(_)) && !std::mem::replace(&mut self.has_watched, true) {
            places.truncate(cx.faults() + 1);
        }
        let Ask::Read { wants_value, round: number } = ask else {
            return places
                .into_iter()
                .for_each(|it| cx.send(round.group, it, Request::Ask(id, ask)));
        };
        places.retain(|it| !round.has_refused(*it) && round.members[*it].outstanding < MOST_OWED);
        if std::mem::take(&mut self.wants_spares) && !wants_value && !is_slow {
            let spare = Ask::Read { round: number, wants_value: true };
            for place in places.drain(..places.len().min(cx.faults() + 1)) {
                round.ask(cx, place, Request::Ask(id, spare));
            }
        }
        if wants_value {
            places.retain(|place| !self.owing.contains(place));
            if is_slow || matches!(to, To::AnyOf(_)) {
                places.sort_by_key(|place| self.asked.iter().position(|other| other == place));
                places.truncate(1);
            }
            self.asked.retain(|place| !places.contains(place));
            self.asked.extend(&places);
            self.owing.extend(&places);
            self.asked_at = now;
        }
        places.into_iter().for_each(|place| round.ask(cx, place, Request::Ask(id, ask)));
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
