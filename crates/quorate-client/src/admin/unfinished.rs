//! Waiting until the writes that others have left unfinished are saved or lost for good.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use quorate_protocol::client::Operation;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::map::{Map, SLOTS};
use quorate_protocol::rules::eras::Eras;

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

    /// Blocks this thread until no write that was signed before can still appear. Returns false if that takes
    /// longer than `patience`.
    ///
    /// 2f+1 members had promised such a write, under their ceilings. So it is enough that the watermarks of
    /// any 2f+1 reach their own ceilings, and no liar's claim holds up another member.
    #[doc(hidden)]
    pub fn outwait_unfinished_writes(&self, patience: Duration) -> Result<bool, RotationError> {
        let mut admin = Admin::as_client(self.map(), self.access())?;
        let (began, namespace) = (Instant::now(), self.namespace());
        let (mut ceilings, mut passed) = (BTreeMap::new(), BTreeSet::new());
        let timeout = (Duration::from_micros(self.timeout_micros()), Duration::ZERO);
        while began.elapsed() < patience {
            self.invite_offers(admin.map());
            let known = self.eras().map_or(Eras::new(namespace).summary(), |it| it.summary());
            let surveys = admin.survey(Vec::new(), vec![known], timeout)?;
            let map = admin.map();
            for &node in map.nodes.keys() {
                let report = surveys.report(node, &namespace).filter(|it| it.is_voting);
                let Some(bounds) = report.and_then(|it| it.bounds) else { continue };
                let ceiling = *ceilings.entry(node).or_insert(bounds.ceiling);
                // Nothing can be promised under the first ceiling.
                if ceiling <= bounds.watermark.max(Ballot::first_of(Era::FIRST)) {
                    passed.insert(node);
                }
            }
            let count = |members: &Vec<_>| members.iter().filter(|it| passed.contains(it)).count();
            if map.layout.groups.values().all(|members| count(members) >= map.quorum()) {
                return Ok(true);
            }
            std::thread::sleep(POLL);
        }
        Ok(false)
    }
}
