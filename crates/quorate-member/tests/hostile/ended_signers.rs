//! The writes of a credential that has expired, or whose sessions alone were ended.

use std::ops::Range;

use quorate_engine::client::Operation;
use quorate_protocol::credential::Grant;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::unsettled::{Ending, Unsettled};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{NodeId, Phase};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use crate::eras::{self, OWNER};
use crate::gains::install;
use crate::group::{Group, LONG_AGO, NEVER, id, key, server};
use crate::passes::{body, held, put, write};
use crate::wired::Wired;
use crate::writes::{self, Writer, item};

#[derive(Clone, Copy, Debug)]
enum End {
    Expiry,
    Revocation,
}

const ENDS: [End; 2] = [End::Expiry, End::Revocation];

struct Scene {
    group: Group,
    ending: Writer,
    end: End,
    ends_at: Micros,
}

impl Scene {
    /// The credential ends in a second.
    fn new(end: End) -> Self {
        let group = Group::new();
        let (mut ending, ends_at) = (group.writer(1).sibling(key(50)), group.now + SECOND);
        let expires = matches!(end, End::Expiry).then_some(ends_at);
        let grant = Grant { expires, ..ending.credential.grant.body };
        ending.credential.grant = Signed::new(&group.map.cluster, &key(OWNER), grant);
        Self { group, ending, end, ends_at }
    }

    /// The credential has saved a write, and has then ended.
    fn ended(end: End) -> Self {
        let mut this = Self::new(end);
        (0..4).for_each(|at| assert!(write(&mut this.group, &this.ending, at, put(0, 1))));
        this.end();
        this
    }

    /// From now on only these members hear each other.
    fn connect(&mut self, members: Range<usize>) {
        let hears = move |from, to| members.contains(&from) && members.contains(&to);
        self.group.set_script(move |from, to, _| if hears(from, to) { MILLISECOND } else { NEVER });
    }

    /// All but member 2 promise a ballot, and only `holder` gets its write.
    fn leave_unfinished(&mut self, holder: usize) {
        let (Self { group, ending, .. }, ballot) = (&mut *self, writes::ballot(2 + holder as u64));
        for member in [0, 1, 3] {
            let caller = ending.call(group, member);
            group.send(caller, writes::prepare(id(1), ballot, 0));
            group.run(if member == 1 { 300 } else { 10 } * MILLISECOND);
            group.send(caller, writes::prepare(id(1), ballot, 0));
            assert!(group.replies(caller).iter().any(writes::is_promise));
        }
        assert!(write(group, ending, holder, item(id(1), ballot, "unfinished")));
    }

    fn end(&mut self) {
        self.group.run(self.ends_at + MILLISECOND - self.group.now);
        if let End::Revocation = self.end {
            let revocation = eras::revoke(&self.group, &self.ending);
            eras::tell(&mut self.group, 0..4, &revocation);
        }
    }

    /// Another writer keeps the ceilings of `members` rising.
    fn keep_busy(&mut self, members: Range<usize>, time: Micros) {
        let (group, until) = (&mut self.group, self.ends_at + time);
        while group.now < until {
            group.run(2 * SECOND);
            let (writer, item) = (group.writer(1), put(2, group.now));
            members.clone().for_each(|at| assert!(write(group, &writer, at, item.clone())));
        }
    }

    /// Member 0 lies, and shows a write that the credential signs now.
    fn plant(&mut self, ballot: Ballot) {
        let write = self.ending.sign(item(id(1), ballot, "planted"));
        self.group.disks[0].plant_as(write, State::Accepted);
        self.group.restart(0);
        self.group.run(SECOND / 10);
    }

    /// What an update finds while member 3 is silent for so long.
    fn update(self, silence: Micros) -> Option<Vec<u8>> {
        let writer = self.group.writer(1);
        let mut wired = Wired::join(self.group, &writer, 0);
        wired.up.speeds[3] = 0;
        wired.submit(1, Operation::update(|_| Some("updated".into())));
        wired.run(silence);
        wired.up.speeds[3] = usize::MAX;
        wired.finish(1).expect("the key is blocked").found
    }
}

/// Longer than a call's timeout.
const FOR_GOOD: Micros = 6 * SECOND;

/// No member has heard another since member 0 took the write, and the credential ended long ago.
fn long_unfinished(end: End) -> Scene {
    let mut scene = Scene::new(end);
    scene.connect(0..0);
    scene.leave_unfinished(0);
    scene.end();
    scene.keep_busy(0..3, 70 * SECOND);
    scene
}

#[test]
fn an_unfinished_write_blocks_no_key_while_a_member_is_down() {
    for end in ENDS {
        let mut scene = long_unfinished(end);
        scene.connect(0..3);
        scene.group.run(2 * LONG_AGO);
        assert_eq!(scene.update(FOR_GOOD), Some("unfinished".into()), "{end:?}");
    }
}

#[test]
fn an_unfinished_write_blocks_no_key_after_restarts() {
    for end in ENDS {
        let mut scene = long_unfinished(end);
        (0..3).for_each(|member| scene.group.restart(member));
        scene.connect(0..3);
        scene.group.run(SECOND);
        assert_eq!(scene.update(FOR_GOOD), Some("unfinished".into()), "{end:?}");
    }
}

#[test]
fn two_unfinished_writes_block_no_key() {
    for end in ENDS {
        let mut scene = Scene::new(end);
        scene.connect(0..0);
        (0..2).for_each(|holder| scene.leave_unfinished(holder));
        scene.end();
        scene.group.run(70 * SECOND);
        scene.connect(0..4);
        scene.group.run(2 * LONG_AGO);
        assert_eq!(scene.update(0), Some("unfinished".into()), "{end:?}");
    }
}

#[test]
fn an_unfinished_write_that_the_other_members_have_passed_blocks_no_key() {
    for end in ENDS {
        let mut scene = long_unfinished(end);
        scene.connect(1..4);
        scene.group.run(2 * LONG_AGO);
        assert_eq!(scene.update(FOR_GOOD), None, "{end:?}");
    }
}

/// A client can't pass over the write on that one member's word.
#[test]
fn an_unfinished_write_that_one_member_has_passed_blocks_no_key() {
    for end in ENDS {
        let mut scene = long_unfinished(end);
        scene.group.set_script(|from, to, _| if from > 1 && to == 1 { MILLISECOND } else { NEVER });
        scene.group.run(2 * LONG_AGO);
        assert!(eras::bounds(&mut scene.group, 1).unwrap().watermark > writes::ballot(2));
        assert_eq!(scene.update(FOR_GOOD), Some("unfinished".into()), "{end:?}");
    }
}

#[test]
fn a_merge_takes_over_an_unfinished_write_and_its_peers_word_for_it() {
    for end in ENDS {
        let mut scene = long_unfinished(end);
        scene.group.wipe(3);
        scene.connect(0..4);
        scene.group.run_until(LONG_AGO, |group| held(group, 3, 1).is_some() && group.is_voting(3));
        let ending = Ending::of(
            &scene.ending.credential.grant.body,
            matches!(end, End::Revocation),
            scene.group.now,
        );
        let unsettled = eras::bounds(&mut scene.group, 3).unwrap().unsettled;
        assert!(unsettled.may_precede(ending.unwrap(), writes::ballot(2)), "{end:?}");
    }
}

#[test]
fn a_ledger_of_the_last_release_may_precede_any_end() {
    let new = Ledger::new(Condition::Voting);
    let stored = borsh::to_vec(&new).unwrap();
    let added = borsh::object_length(&(new.is_restoring, new.unsettled)).unwrap();
    let old: Ledger = borsh::from_slice(&stored[..stored.len() - added]).unwrap();
    assert_eq!(old, Ledger { unsettled: Unsettled::UNKNOWN, ..new });
}

/// The credential ended half a minute ago, and other writes have gone on.
fn planted_late(end: End) -> Scene {
    let mut scene = Scene::ended(end);
    scene.keep_busy(0..4, 30 * SECOND);
    scene.plant(writes::ballot(scene.group.now - SECOND));
    scene
}

#[test]
fn nothing_is_planted_once_the_watermarks_have_passed_a_credentials_end() {
    ENDS.into_iter().for_each(|end| assert_eq!(planted_late(end).update(SECOND), None, "{end:?}"));
}

#[test]
fn nothing_is_planted_after_restarts() {
    for end in ENDS {
        let mut scene = planted_late(end);
        (1..4).for_each(|member| scene.group.restart(member));
        scene.group.set_script(|_, _, it| if body(it).is_some() { NEVER } else { MILLISECOND });
        scene.group.run(SECOND / 10);
        assert_eq!(scene.update(SECOND), None, "{end:?}");
    }
}

#[test]
fn nothing_is_planted_through_a_merging_member() {
    for end in ENDS {
        for begin_merge in [Group::wipe, Group::reboot] {
            let mut scene = planted_late(end);
            begin_merge(&mut scene.group, 2);
            scene.group.run(3 * SECOND);
            assert_eq!(held(&scene.group, 2, 1), None, "{end:?}");
        }
    }
}

/// Whether member 3 comes to take a second namespace's write, once it has replaced a server that is down.
fn newcomer_serves_another_namespace(mut group: Group) -> bool {
    let mut next = group.map.draft_next();
    next.nodes.insert(NodeId(4), server(4));
    let mut previous = next.layout.clone();
    previous.groups.insert(0, vec![group.node(0), group.node(1), group.node(2), NodeId(4)]);
    (next.phase, next.next_node) = (Phase::Switching { previous, since: next.epoch() }, 5);
    group.wipe(3);
    install(&mut group, next);
    group.run(2 * LONG_AGO);
    let (writer, item) = (group.writer(2), put(0, group.now));
    write(&mut group, &writer, 3, item)
}

#[test]
fn a_newcomer_serves_beside_a_revoked_writers_saved_write() {
    let mut scene = Scene::ended(End::Revocation);
    scene.keep_busy(0..4, 30 * SECOND);
    assert!(newcomer_serves_another_namespace(scene.group));
}

/// One of the three voters has a revoked writer's write, which the newcomer can neither copy nor pass over.
#[test]
#[should_panic(expected = "every namespace waits")]
fn known_issue_one_namespaces_stalled_merge_holds_up_a_change_for_all() {
    let group = planted_late(End::Revocation).group;
    assert!(newcomer_serves_another_namespace(group), "every namespace waits");
}

/// The members that answer have seen just what they would have if the write had been saved, so it must count.
#[test]
fn a_liar_plants_a_write_until_the_watermarks_pass_a_credentials_end() {
    let mut scene = Scene::ended(End::Expiry);
    scene.plant(writes::ballot(2));
    assert_eq!(scene.update(SECOND), Some("planted".into()));
}
