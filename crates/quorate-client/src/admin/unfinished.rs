//! Ending the writes that others have left unfinished, so that each is saved or lost for good.
//!
//! A watermark is not enough for that. A write below it can't be chosen, but a call whose quorum lacks that watermark
//! may still take the write as its parent. No member agrees with a write that it lacks below its horizon.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use quorate_engine::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::Bounds;
use quorate_protocol::map::{Map, SLOTS};
use quorate_protocol::rules::eras::Eras;
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::wire::Request;

use super::Admin;
use crate::Client;
use crate::lister::first_id;
use crate::rotation::RotationError;

const POLL: Duration = Duration::from_millis(200);

impl Client {
    /// Opens sessions with every group. Replicas offer their undecided keys to a writer that has one.
    pub(crate) fn invite_offers(&self, map: &Map) {
        let mut groups = BTreeSet::new();
        for slot in (0..SLOTS).filter(|slot| groups.insert(map.layout.slots[*slot])) {
            drop(self.raw(first_id(slot), Operation::Get));
        }
    }

    /// Blocks this thread until no write that was signed before can still appear. Returns false if a horizon takes
    /// longer than `patience`.
    ///
    /// Until the first horizon holds, a call can find such a write and repeat it. A second ends those repeats.
    #[doc(hidden)]
    pub fn end_unfinished_writes(&self, patience: Duration) -> Result<bool, RotationError> {
        let mut admin = Admin::as_client(self.map(), self.access())?;
        Ok(self.pass_ceilings(&mut admin, patience)? && self.pass_ceilings(&mut admin, patience)?)
    }

    /// Gives 2f+1 members of each group a horizon above every write that was signed before.
    ///
    /// 2f+1 members had promised such a write, under their ceilings. So it is enough to reach the ceilings of
    /// any 2f+1, and no liar's claim holds up the others.
    fn pass_ceilings(&self, admin: &mut Admin, patience: Duration) -> Result<bool, RotationError> {
        let (began, namespace, mut ceilings) = (Instant::now(), self.namespace(), BTreeMap::new());
        let timeout = (Duration::from_micros(self.timeout_micros()), Duration::ZERO);
        while began.elapsed() < patience {
            self.invite_offers(admin.map());
            let known = self.eras().map_or(Eras::new(namespace).summary(), |it| it.summary());
            let surveys = admin.survey(Vec::new(), vec![known], timeout)?;
            let (faults, mut is_done) = (Faults(admin.map.faults()), true);
            for members in admin.map.layout.groups.values() {
                let bounds =
                    |node| surveys.report(node, &namespace).filter(|it| it.is_voting)?.bounds;
                let shown =
                    || members.iter().enumerate().filter_map(|(at, it)| Some((at, bounds(*it)?)));
                let first = |(at, it): (usize, Bounds)| {
                    (at, *ceilings.entry((admin.map.epoch(), members[at])).or_insert(it.ceiling))
                };
                let goal =
                    faults.reached_by_quorum(shown().map(first).map(|(at, it)| (at, Reverse(it))));
                let horizon =
                    faults.reached_by_quorum(shown().map(|(at, it)| (at, it.horizon.ballot)));
                match goal.zip(horizon) {
                    // Nothing can be promised under the first ceiling.
                    Some((Reverse(goal), horizon))
                        if goal <= horizon.max(Ballot::first_of(Era::FIRST)) =>
                    {
                        continue;
                    }
                    Some((Reverse(goal), _)) => members
                        .iter()
                        .for_each(|it| admin.endpoint.send(*it, &Request::Hurry(goal))),
                    None => {}
                }
                is_done = false;
            }
            if is_done {
                return Ok(true);
            }
            admin.endpoint.flush();
            std::thread::sleep(POLL);
        }
        Ok(false)
    }
}
