//! What a client does when members preempt or skip its prepares.

use std::cell::Cell;
use std::rc::Rc;

use quorate_engine::client::Operation;
use quorate_protocol::formats::messages::{Tell, Verdict};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::time::{Micros, SECOND};
use quorate_protocol::wire::Reply;

use crate::passes::held;
use crate::wired::Wired;

/// Has a member give no promise in a column.
fn skip(reply: &mut Reply) {
    if let Reply::Found { found, .. } = reply {
        found.fingerprints.fill(Fingerprint::NO_ANSWER);
        (found.cells, found.open) = Default::default();
    }
}

/// Has it also say that each ballot is `behind` its last promise.
fn preempt(reply: &mut Reply, behind: Micros) {
    skip(reply);
    if let Reply::Tell { tell: Tell::Verdict { ballot, verdict, tail, shown }, .. } = reply {
        (*verdict, *tail, *shown) = (Verdict::Preempted, *ballot, None);
        tail.counter += behind;
    }
}

/// Each ceiling that the client signs could pass for proof of the liar's next claim.
#[test]
fn a_liar_that_preempts_every_ballot_puts_them_only_a_minute_ahead() {
    let mut wired = Wired::new();
    wired.tamper = Box::new(|member, replies| {
        replies.iter_mut().filter(|_| member == 3).for_each(|it| preempt(it, 1000 * SECOND));
    });
    let mut lead = 0;
    for value in 0..20 {
        wired.down.speeds[0] = 0;
        wired.submit(value, Operation::put(vec![7]));
        wired.run(2 * SECOND);
        wired.down.speeds[0] = usize::MAX;
        wired.finish(value).unwrap();
        lead = held(&wired.group, 1, value).unwrap().saturating_sub(wired.group.now);
        assert!(lead < 61 * SECOND, "{lead} after {value} puts");
    }
    assert!(lead > 50 * SECOND, "the liar has pushed them only to {lead}");
}

/// A leap of ten seconds would pass the limit of every transaction that is under way.
#[test]
fn calls_that_a_liar_preempts_together_put_the_ballots_no_further_ahead_than_one_does() {
    let lead_after = |puts| {
        let mut wired = Wired::new();
        wired.tamper = Box::new(|member, replies| {
            replies.iter_mut().filter(|_| member == 3).for_each(|it| preempt(it, 1000 * SECOND));
        });
        wired.down.speeds[0] = 0;
        (0..puts).for_each(|key| wired.submit(key, Operation::put(vec![7])));
        wired.run(SECOND / 2);
        wired.down.speeds[0] = usize::MAX;
        (0..puts).for_each(|key| _ = wired.finish(key).unwrap());
        wired.perform(puts, Operation::put(vec![7]));
        held(&wired.group, 1, puts).unwrap().saturating_sub(wired.group.now)
    };
    let (alone, together) = (lead_after(1), lead_after(100));
    assert!(alone > 0 && together < alone + 2 * SECOND, "{alone} and {together}");
}

/// Rivals that all tried again at once could preempt each other for ever.
#[test]
fn a_writer_that_keeps_losing_pauses_between_its_ballots() {
    let mut wired = Wired::new();
    wired.tamper = Box::new(|_, replies| replies.iter_mut().for_each(|it| preempt(it, 1)));
    wired.submit(1, Operation::put(vec![7]));
    assert!(!wired.finish(1).unwrap_err().outcome_unknown);
    let prepares = wired.client.counters().prepares;
    assert!((8..40).contains(&prepares), "{prepares} ballots in five seconds");
}

/// Either all members preempt it for most of its time, or one does while another is silent.
#[test]
fn a_writer_that_has_kept_losing_tries_once_more_before_its_deadline() {
    for (preempting, tenths) in [4, 1].into_iter().flat_map(|it| (36..45).map(move |at| (it, at))) {
        let mut wired = Wired::new();
        wired.down.speeds[3] = 0;
        wired.tamper = Box::new(move |member, replies| {
            replies.iter_mut().filter(|_| member < preempting).for_each(|it| preempt(it, 1));
        });
        wired.submit(1, Operation::put(vec![7]));
        wired.run(tenths * SECOND / 10);
        wired.tamper = Box::new(|_, _| {});
        assert!(wired.finish(1).is_ok(), "{preempting} preempted it for {tenths} tenths");
    }
}

/// A client's first update asks one member for the value afterwards, and that may be the one that skipped it.
#[test]
fn a_member_that_is_asked_for_a_value_gets_the_prepare_that_it_skipped_at_once() {
    let reads = Rc::new(Cell::new(0));
    for skipping in 0..4 {
        let (mut wired, reads) = (Wired::new(), reads.clone());
        wired.down.speeds[(skipping + 1) % 4] = 0;
        wired.tamper = Box::new(move |member, replies| {
            let is_read = |it: &Reply| matches!(it, Reply::Tell { tell: Tell::Shown(..), .. });
            if member == skipping {
                replies.iter_mut().for_each(skip);
                if replies.iter().any(is_read) {
                    reads.set(reads.get() + 1);
                    assert!(replies.iter().any(crate::writes::is_promise), "{replies:?}");
                }
            }
        });
        wired.perform(1, Operation::update(|_| Some(vec![7])));
    }
    assert!(reads.get() > 0, "no such member was asked for the value");
}
