//! One proposer, with every answer in the test's hands. Here f is 1.

use quorate_protocol::credential::{Grant, Role};
use quorate_protocol::crypto::{Digest, PublicKey};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::{Bounds, Horizon, State};
use quorate_protocol::formats::certificate::Certificate;
use quorate_protocol::formats::messages::{Ask, Body, Recall, Round, Shown, Tell, Verdict};
use quorate_protocol::formats::unsettled::Ending;
use quorate_protocol::formats::write::{Flags, HashedWrite, Mask};
use quorate_protocol::record::{Key, Proof};
use quorate_protocol::register::*;
use quorate_protocol::rules::quorum::Faults;

use crate::samples::{self, Pad, ballot, batch, key, write};

/// It believes every writer's signature or none, and no votes.
#[derive(Default)]
struct Doubter {
    round: Round,
    is_overridden: bool,
    believes_writers: bool,
    ending: Option<Ending>,
}

impl Mask for Doubter {
    fn pad(&self, digest: &Digest) -> u8 {
        Pad(1).pad(digest)
    }
}

impl Context for Doubter {
    fn faults(&self) -> Faults {
        Faults(1)
    }

    fn next_round(&mut self) -> Round {
        self.round.0 += 1;
        self.round
    }

    fn is_signed(&mut self, _: usize, _: &Key, _: Rank, _: &Proof) -> bool {
        self.believes_writers
    }

    fn ending(&self, _: &PublicKey) -> Option<Ending> {
        self.ending
    }

    fn is_valid(&mut self, _: usize, _: &Certificate) -> bool {
        false
    }

    fn is_backed(&mut self, _: &Key, _: Horizon) -> bool {
        true
    }

    fn latest_counter(&self) -> u64 {
        0
    }

    fn is_overridden(&self) -> bool {
        self.is_overridden
    }
}

struct Rig {
    cx: Doubter,
    call: Proposer,
    steps: Steps,
}

fn stored(counter: u64, is_intent: bool) -> HashedWrite {
    write(key(0), counter, &[], b"value").with_flags(Flags { is_blind: false, is_intent }, &Pad(1))
}

fn shown(top: &HashedWrite, state: State, has_value: bool) -> Box<Shown> {
    let body = has_value.then(|| Body::Value(top.write()));
    let proof = has_value.then(|| Held::Batched(batch([top.clone()]), 0).signed().proof);
    Box::new(Shown { top: top.rank(), state, body, proof })
}

impl Rig {
    fn new(goal: Goal) -> Self {
        let (mut cx, mut steps) = (Doubter::default(), Steps::new());
        let mut call = Proposer::new(&mut cx, key(0), goal, None, &mut steps);
        call.prepared(&cx, ballot(50));
        Self { cx, call, steps: Steps::new() }
    }

    fn tell(&mut self, member: usize, tell: Tell) {
        self.call.hear(member, Bounds::default(), tell, &mut self.steps);
        self.call.act(&mut self.cx, &mut self.steps);
    }

    fn verdict(&mut self, member: usize, verdict: Verdict, shown: Option<Box<Shown>>) {
        let ballot = self.call.ballot();
        self.tell(member, Tell::Verdict { ballot, verdict, tail: ballot, shown });
    }

    fn promise(&mut self, tops: [&HashedWrite; 3], has_value: bool) {
        for (member, top) in tops.into_iter().enumerate() {
            self.verdict(member, Verdict::Promised, Some(shown(top, State::Accepted, has_value)));
        }
    }

    fn offer(&mut self) -> Option<Parent> {
        self.steps
            .drain(..)
            .find_map(|step| if let WriteStep::Offer(it) = step { Some(it) } else { None })
    }

    fn write(&mut self) -> HashedWrite {
        let draft =
            Draft { ciphertext: b"new".to_vec().into(), discard: None, flags: Flags::default() };
        self.call.write(&self.cx, draft, Purpose::Effect, &mut self.steps);
        let Some(WriteStep::Propose(write)) = self.steps.pop() else { panic!() };
        HashedWrite::clone(&write)
    }

    fn preempt(&mut self, next: u64) {
        (0..3).for_each(|member| self.verdict(member, Verdict::Preempted, None));
        assert!(self.steps.drain(..).any(|step| matches!(step, WriteStep::Prepare { .. })));
        self.call.prepared(&self.cx, ballot(next));
    }
}

#[test]
fn a_promise_is_handed_back_until_the_write_is_signed() {
    let (mut rig, old) = (Rig::new(Goal::Update), stored(5, false));
    rig.promise([&old; 3], true);
    assert!(rig.offer().unwrap().is_settled);
    rig.verdict(0, Verdict::Recalled(Recall(7)), None);
    let hand_back = WriteStep::Send(To::Member(0), Ask::HandBack(Recall(7)));
    assert_eq!(std::mem::take(&mut rig.steps)[..], [WriteStep::Withdraw, hand_back]);
    rig.promise([&old; 3], true);
    rig.offer().unwrap();
    rig.write();
    rig.verdict(0, Verdict::Recalled(Recall(8)), None);
    rig.call.leave(&mut rig.steps);
    assert_eq!(rig.steps[..], [WriteStep::Done(Outcome::Unknown, None)]);
}

#[test]
fn a_parent_below_the_calls_own_write_settles_nothing() {
    let (mut rig, old) = (Rig::new(Goal::Update), stored(5, false));
    rig.promise([&old; 3], true);
    rig.write();
    rig.preempt(60);
    rig.promise([&old; 3], true);
    let parent = rig.offer().unwrap();
    assert!(parent.is_decided && !parent.is_settled);
    rig.write();
    rig.preempt(80);
    rig.promise([&write(key(0), 70, &[old.rank().fingerprint], b"rival"); 3], true);
    assert!(rig.offer().unwrap().is_settled);
    rig.call.leave(&mut rig.steps);
    assert_eq!(rig.steps.pop(), Some(WriteStep::Done(Outcome::NotApplied, None)));
}

#[test]
fn a_call_whose_write_has_a_child_repeats_that_for_its_certificate() {
    let mut rig = Rig::new(Goal::Update);
    rig.promise([&stored(5, false); 3], true);
    let own = rig.write();
    rig.preempt(80);
    let child = write(key(0), 70, &[own.rank().fingerprint], b"rival");
    rig.promise([&child; 3], true);
    let Some(WriteStep::Propose(identity)) = rig.steps.pop() else { panic!() };
    assert_eq!(identity.ciphertext(), child.ciphertext());
    let batch = samples::batch([HashedWrite::clone(&identity)]);
    let mut count = VoteCount::new(samples::map(1), samples::tree_of(&batch));
    for member in 0..3 {
        let (accepted, vote) = samples::vote(member, &batch, [0].into_iter().collect());
        count.add(member, accepted, vote);
    }
    rig.call.chosen(identity.rank().fingerprint, count.take_chosen().remove(0), &mut rig.steps);
    let Some(WriteStep::Done(Outcome::Saved { attempt: 0, certificate }, _)) = rig.steps.pop()
    else {
        panic!()
    };
    assert_eq!(certificate.ancestors, [child.link().clone(), own.link().clone()]);
}

#[test]
fn a_put_fetches_its_parent_only_if_that_is_an_intent() {
    let mut rig = Rig::new(Goal::Overwrite);
    rig.promise([&stored(5, false); 3], false);
    assert_eq!(rig.offer().unwrap().write, None);
    let (mut rig, intent) = (Rig::new(Goal::Overwrite), stored(5, true));
    rig.promise([&intent; 3], false);
    assert_eq!(rig.offer(), None);
    rig.tell(0, Tell::Shown(rig.cx.round, shown(&intent, State::Accepted, true)));
    assert_eq!(rig.offer().unwrap().write, Some(intent.into()));
}

#[test]
fn only_a_put_that_has_seen_no_intent_goes_on_without_a_parent() {
    for (goal, is_intent, expected) in [
        (Goal::Overwrite, false, true),
        (Goal::Overwrite, true, false),
        (Goal::Update, false, false),
    ] {
        let mut rig = Rig::new(goal);
        rig.promise([&stored(5, false), &stored(6, false), &stored(7, is_intent)], true);
        assert_eq!(rig.offer(), None);
        rig.call.retry(&mut rig.cx, &mut rig.steps);
        assert_eq!(rig.offer().is_some(), expected);
        assert!(!expected || rig.write().header().trail.is_empty());
    }
}

#[test]
fn under_an_override_the_parent_is_the_highest_that_is_current() {
    for is_overridden in [false, true] {
        let (mut rig, old, new) = (Rig::new(Goal::Update), stored(5, false), stored(6, false));
        (rig.cx.is_overridden, rig.cx.believes_writers) = (is_overridden, true);
        let (ballot, bounds) =
            (rig.call.ballot(), Bounds { watermark: ballot(9), ..Bounds::default() });
        for (member, top) in [&old, &old, &new, &new].into_iter().enumerate() {
            let state = if *top == old { State::Final } else { State::Copied };
            let (verdict, shown) = (Verdict::Promised, Some(shown(top, state, true)));
            rig.call.hear(
                member,
                bounds,
                Tell::Verdict { ballot, verdict, tail: Ballot::ZERO, shown },
                &mut rig.steps,
            );
        }
        rig.call.act(&mut rig.cx, &mut rig.steps);
        assert_eq!(rig.offer().unwrap().write, Some(if is_overridden { new } else { old }.into()));
    }
}

#[test]
fn an_undecided_write_is_a_parent_only_if_its_signature_counts() {
    for believes_writers in [false, true] {
        let (mut rig, new) = (Rig::new(Goal::Update), stored(6, false));
        rig.cx.believes_writers = believes_writers;
        rig.promise([&stored(5, false), &new, &new], true);
        assert_eq!(
            rig.offer().and_then(|parent| parent.write),
            believes_writers.then_some(new.into())
        );
    }
}

/// Member 0 can't read its top, and shows a bound that is above the write which members 1 and 2 hold.
#[test]
fn a_trail_outranks_a_bound_only_on_the_word_of_a_writer_that_may_still_write() {
    let (namespace, holder) = (samples::NAMESPACE, samples::writer().public());
    let revoked =
        Ending::of(&Grant { namespace, holder, role: Role::Writer, expires: None }, true, 0);
    let unreadable = stored(5, false).rank().fingerprint;
    for (trail, believes_writers, ending, is_parent) in [
        (&[unreadable][..], true, None, true),
        (&[], true, None, false),
        (&[unreadable], false, None, false),
        (&[unreadable], true, revoked, false),
    ] {
        let (mut rig, child) = (Rig::new(Goal::Update), write(key(0), 7, trail, b"child"));
        (rig.cx.believes_writers, rig.cx.ending) = (believes_writers, ending);
        let top = Rank { ballot: ballot(9), fingerprint: unreadable };
        let bound = Shown { top, state: State::Final, body: None, proof: None };
        rig.verdict(0, Verdict::Promised, Some(bound.into()));
        for member in [1, 2] {
            rig.verdict(member, Verdict::Promised, Some(shown(&child, State::Accepted, true)));
        }
        assert_eq!(rig.offer().and_then(|it| it.write), is_parent.then(|| child.into()));
    }
}

#[test]
fn a_tail_in_a_later_era_backs_no_liars_counter() {
    let mut rig = Rig::new(Goal::Update);
    let later = Ballot::first_of(Era(ballot(50).era.0 + 1));
    for (member, tail) in [ballot(60), ballot(9000), later].into_iter().enumerate() {
        let verdict = Verdict::Preempted;
        rig.tell(member, Tell::Verdict { ballot: ballot(50), verdict, tail, shown: None });
    }
    assert_eq!(rig.call.tail(), ballot(60));
}

/// A member with room for one reply gives the headers, and declines the read that came with them.
#[test]
fn a_call_whose_trail_is_gone_ends_though_members_decline_a_read_beside_another_request() {
    let mut rig = Rig::new(Goal::Update);
    rig.promise([&stored(5, false); 3], true);
    rig.offer().unwrap();
    rig.write();
    rig.preempt(90);
    let top = write(key(0), 80, &[stored(70, false).rank().fingerprint], b"value");
    rig.promise([&top; 3], true);
    for _ in 0..3 {
        let steps = std::mem::take(&mut rig.steps);
        let is_crowded =
            steps.iter().any(|it| matches!(it, WriteStep::Send(_, Ask::Headers { .. })));
        for step in steps.into_iter().filter(|_| !is_crowded) {
            let WriteStep::Send(_, Ask::Read { round, .. }) = step else { continue };
            (0..3).for_each(|it| rig.tell(it, Tell::Shown(round, shown(&top, State::Final, true))));
        }
        rig.call.retry(&mut rig.cx, &mut rig.steps);
        rig.call.act(&mut rig.cx, &mut rig.steps);
        if rig.steps.contains(&WriteStep::Done(Outcome::Unknown, None)) {
            return;
        }
    }
    panic!("the call holds its key until its deadline");
}

/// That member could still accept a lower ballot.
#[test]
fn an_answer_to_a_read_is_no_promise() {
    let (mut rig, top) = (Rig::new(Goal::Update), stored(5, false));
    let answer = || shown(&top, State::Final, true);
    (0..2).for_each(|member| rig.verdict(member, Verdict::Promised, Some(answer())));
    rig.tell(2, Tell::Shown(Round(99), answer()));
    assert!(rig.offer().is_none());
    rig.verdict(2, Verdict::Promised, Some(answer()));
    assert!(rig.offer().is_some());
}
