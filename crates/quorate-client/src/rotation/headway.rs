//! Tells a group that is working through unfinished writes from one that is stuck on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_protocol::map::GroupId;
use quorate_protocol::record::Id;

use super::Holdup;

#[derive(Default)]
pub(super) struct Headway {
    /// The last key that each server has waited for.
    keys: BTreeMap<String, Id>,
    /// Each group's members that have moved on to another key since the last headway.
    moved: BTreeMap<GroupId, BTreeSet<String>>,
    last: Duration,
}

impl Headway {
    /// Takes in what a group's members wait for `now`. Returns how long ago more than `faults` of one group had
    /// last moved on, so no liar can prolong a wait.
    pub(super) fn stalled_for(
        &mut self,
        now: Duration,
        faults: usize,
        (group, holdups): (GroupId, &[(String, Holdup)]),
    ) -> Duration {
        let moved = self.moved.entry(group).or_default();
        for (server, holdup) in holdups {
            if let Holdup::Writer(key) = holdup
                && self.keys.insert(server.clone(), *key).is_some_and(|last| last != *key)
            {
                moved.insert(server.clone());
            }
        }
        if moved.len() > faults {
            moved.clear();
            self.last = now;
        }
        now - self.last
    }
}

#[test]
fn only_new_keys_at_more_than_f_members_are_headway() {
    let mut headway = Headway::default();
    let mut stalled_for = |second, keys: [u8; 2]| {
        let holdups = [0, 1].map(|at| (at.to_string(), Holdup::Writer(Id([keys[at]; 16]))));
        headway.stalled_for(Duration::from_secs(second), 1, (0, &holdups)).as_secs()
    };
    assert_eq!(stalled_for(1, [1, 1]), 1);
    assert_eq!(stalled_for(2, [2, 1]), 2);
    assert_eq!(stalled_for(3, [3, 1]), 3);
    assert_eq!(stalled_for(4, [3, 2]), 0);
    assert_eq!(stalled_for(9, [4, 2]), 5);
}
