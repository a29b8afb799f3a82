//! Deciding the writes that other clients left unfinished, when a replica offers their keys.
//!
//! An offer may be false, so it only starts a get, which writes if it can't decide. Each member's offers
//! have a limited rate.

use crate::client::jobs::Job;
use crate::client::{Cipher, Client, Decision, Growth, Turn, Write};
use crate::map::NodeId;
use crate::record::Id;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::MAX_OFFER;

/// How many of the latest offers it remembers.
pub(crate) const REMEMBERED: usize = 1 << 14;
/// What a get costs of a member's time, which may be spent a second ahead.
const GET: Micros = 250;
/// The same for a write that no get has shown to be needed.
const WRITE: Micros = 200 * MILLISECOND;
const TIMEOUT: Micros = 10 * SECOND;

impl<C: Cipher> Client<C> {
    pub(crate) fn offered(&mut self, node: NodeId, ids: Vec<Id>) {
        let now = self.cx.now.steady;
        if !self.cx.may_write() || self.cx.check_has_key().is_err() {
            return;
        }
        for id in ids.into_iter().take(MAX_OFFER) {
            let owner = self.cx.group_of(&id);
            let link = self.cx.links.find(node).filter(|it| it.0 == owner && it.2.counts());
            let Some(session) = link.and_then(|it| it.2.session.as_mut()) else { continue };
            // Liars may have shown the last get what they hide from that member, so it needs a write.
            let is_repeated =
                self.offers.contains(&(node, id)) && session.forced_until < now + SECOND;
            let (spent, cost) = match is_repeated {
                true => (&mut session.forced_until, WRITE),
                false => (&mut session.offered_until, GET),
            };
            if *spent >= now + SECOND {
                continue;
            }
            *spent = now.max(*spent) + cost;
            self.offers.insert((node, id));
            let job = self.cx.jobs.open(Job::unasked(id, now + TIMEOUT));
            if is_repeated {
                let is_present = |turn: &Turn| turn.parent.missing_under.is_none();
                let repeat = Write::new(move |turn| match is_present(turn) {
                    true => Decision::Repeat,
                    false => Decision::Keep,
                });
                let repeat = Box::new(Write { takes_rubbish: true, ..repeat });
                self.admit_write(job, id, Some(repeat), Growth::None);
            } else {
                self.cx.repeat_get(job, id);
            }
        }
    }
}
