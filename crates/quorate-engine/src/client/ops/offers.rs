//! Deciding the writes that other clients left unfinished, when a replica offers their keys.
//!
//! An offer may be false, so it only starts a get, which fetches no value and writes if it can't decide.
//! Each member's offers have a limited rate. But liars may show a get what they hide from the members' passes. So a key that
//! f+1 members offer is written in any case.
//!
//! After a restore every member may offer every key. So only a few of each member's run at a time.

use std::collections::{BTreeMap, BTreeSet};

use crate::client::jobs::{Job, JobId};
use crate::client::{Cipher, Client};
use quorate_protocol::map::NodeId;
use quorate_protocol::record::Id;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::MAX_OFFER;

/// How many of a member's offers may run, and how many may wait.
const RUNNING: usize = 32;
const WAITING: usize = 1 << 14;
/// How many of those that started only a get it remembers.
const REMEMBERED: usize = 1 << 14;
/// What a get costs of a member's time, which may be spent a second ahead.
const GET: Micros = 250;
const TIMEOUT: Micros = 10 * SECOND;

/// Each member has its own room, so that no liar can hold up another's offers.
#[derive(Default)]
pub(crate) struct Offers {
    members: BTreeMap<NodeId, Member>,
    /// Those with offers that wait.
    backlogged: BTreeSet<NodeId>,
}

#[derive(Default)]
struct Member {
    /// The time up to which its offers have spent their gets.
    spent_until: Micros,
    waiting: BTreeSet<Id>,
    /// Each job with its key, and whether it writes in any case.
    running: Vec<(JobId, Id, bool)>,
    read: BTreeSet<Id>,
}

impl Offers {
    /// Serves every member's offer of `id` at once. Returns whether more than `faults` have made one.
    fn take(&mut self, id: Id, faults: usize) -> bool {
        let has_offered = |it: &&Member| it.waiting.contains(&id) || it.read.contains(&id);
        let is_true = self.members.values().filter(has_offered).count() > faults;
        for member in self.members.values_mut() {
            let was_waiting = member.waiting.remove(&id);
            if is_true {
                member.read.remove(&id);
            } else if was_waiting && member.read.insert(id) && member.read.len() > REMEMBERED {
                member.read = [id].into();
            }
        }
        is_true
    }
}

impl<C: Cipher> Client<C> {
    pub(crate) fn offered(&mut self, node: NodeId, ids: Vec<Id>) {
        let now = self.cx.now.steady;
        if !self.cx.may_write() || self.cx.check_has_key().is_err() {
            return;
        }
        for id in ids.into_iter().take(MAX_OFFER) {
            let owner = self.cx.group_of(&id);
            if self.cx.links.find(node).is_some_and(|it| it.0 == owner && it.2.counts()) {
                let member = self.offers.members.entry(node).or_default();
                if member.spent_until < now + SECOND && member.waiting.len() < WAITING {
                    member.spent_until = now.max(member.spent_until) + GET;
                    member.waiting.insert(id);
                    self.offers.backlogged.insert(node);
                }
            }
        }
    }

    /// Starts the waiting offers for which there is room.
    pub(crate) fn start_offers(&mut self) {
        for node in std::mem::take(&mut self.offers.backlogged) {
            let member = self.offers.members.entry(node).or_default();
            member.running.retain(|(job, ..)| self.cx.jobs.is_open(*job));
            while let Some(member) = self.offers.members.get_mut(&node)
                && let Some(&id) = member.waiting.first()
            {
                if member.running.len() >= RUNNING {
                    self.offers.backlogged.insert(node);
                    break;
                }
                let is_true = self.offers.take(id, self.cx.faults());
                // Members repeat their offers, and more gets of a key would crowd out its write.
                let mut running = self.offers.members.values().flat_map(|it| &it.running);
                if running.any(|&(job, other, writes)| {
                    other == id && writes >= is_true && self.cx.jobs.is_open(job)
                }) {
                    continue;
                }
                let job = self.cx.jobs.open(Job::unasked(id, self.cx.now.steady + TIMEOUT));
                self.offers.members.entry(node).or_default().running.push((job, id, is_true));
                match is_true {
                    true => self.decide(job, id),
                    false => self.cx.repeat_get(job, id),
                }
            }
        }
    }
}
