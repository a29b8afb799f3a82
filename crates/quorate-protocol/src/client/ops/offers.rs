//! Deciding the writes that other clients left unfinished, when a replica offers their keys.
//!
//! An offer may be false, so it only starts a get, which writes if it can't decide. Each member's offers
//! have a limited rate. But liars may show a get what they hide from the members' passes. So a key that
//! f+1 members offer is written in any case.

use crate::client::jobs::Job;
use crate::client::{Cipher, Client};
use crate::map::NodeId;
use crate::record::Id;
use crate::time::{Micros, SECOND};
use crate::wire::MAX_OFFER;

/// How many of a member's offers it remembers.
const REMEMBERED: usize = 4 * MAX_OFFER;
/// What a get costs of a member's time, which may be spent a second ahead.
const GET: Micros = 250;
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
            if session.offered_until >= now + SECOND {
                return;
            }
            session.offered_until = now.max(session.offered_until) + GET;
            if session.offered.len() >= REMEMBERED {
                session.offered.clear();
            }
            session.offered.insert(id);
            let (job, faults) =
                (self.cx.jobs.open(Job::unasked(id, now + TIMEOUT)), self.cx.faults());
            let links = &mut self.cx.group(owner).links;
            if links
                .iter()
                .flat_map(|link| &link.session)
                .filter(|it| it.offered.contains(&id))
                .count()
                > faults
            {
                links
                    .iter_mut()
                    .flat_map(|link| &mut link.session)
                    .for_each(|it| _ = it.offered.remove(&id));
                self.decide(job, id);
            } else {
                self.cx.repeat_get(job, id);
            }
        }
    }
}
