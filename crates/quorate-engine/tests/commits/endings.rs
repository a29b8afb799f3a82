//! Sweeps, and `resolve`.

use std::collections::BTreeSet;

use quorate_engine::transactions::cleanup::Cleanup;
use quorate_engine::transactions::cleanup::CleanupStep::{self, Remove, SaveReceipt, Unlock};
use quorate_engine::transactions::resolve::ResolveStep::{Abort, Done, ReadReceipt};
use quorate_engine::transactions::resolve::{RECEIPT_LIFETIME, Resolution, Resolver, receipt};
use quorate_engine::transactions::status::State::{self, Aborted, Committed, Open};
use quorate_engine::transactions::status::{AttemptId, Status};
use quorate_engine::transactions::version::{Body, Intent, Stamp, Version};
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::Namespace;

use crate::samples::*;

fn sweep(state: State) -> Cleanup {
    Cleanup::sweep(NAMESPACE, RECORD, &listed(state), at(LIMIT + 1)).remove(0)
}

fn replacement<'a>(cleanup: &Cleanup, parent: &'a Body) -> Option<&'a Version> {
    cleanup.unlocking()?.replacement(parent)
}

#[test]
fn a_sweep_leaves_an_entry_until_its_limit_has_passed() {
    assert!(Cleanup::sweep(NAMESPACE, RECORD, &listed(Open), at(LIMIT)).is_empty());
    assert_eq!(sweep(Open).id(), ID);
}

/// TiKV's issue 11187: an intent that arrives after its attempt was forgotten must find no room.
#[test]
fn an_aborted_entry_stays_until_every_key_is_written_above_the_limit_and_a_receipt_is_saved() {
    let mut cleanup = sweep(Open);
    cleanup.saved_key(X, at(LIMIT + 1));
    cleanup.saved_status(&saved(99, Status::default()));
    assert_eq!(cleanup.step(), CleanupStep::Abort);
    cleanup.saved_status(&listed(Aborted));
    assert_eq!(cleanup.step(), Unlock(&BTreeSet::from([X, Y]), at(LIMIT)));
    cleanup.saved_key(X, at(LIMIT + 1));
    cleanup.saved_key(Y, at(LIMIT));
    assert_eq!(cleanup.step(), Unlock(&BTreeSet::from([Y]), at(LIMIT)));
    cleanup.saved_key(Y, at(LIMIT + 1));
    assert_eq!(cleanup.step(), SaveReceipt);
    cleanup.saved_receipt();
    assert_eq!(cleanup.step(), Remove);
    cleanup.saved_status(&gone(Aborted));
    assert_eq!(cleanup.step(), CleanupStep::Done);
}

/// CockroachDB's issue 37784: the sweep pauses after it has read an open entry, and the attempt commits.
#[test]
fn a_paused_sweep_goes_by_the_record_that_its_abort_saved() {
    let (locked, mut cleanup) = (Body::Intent(Box::new(intent())), sweep(Open));
    assert_eq!(replacement(&cleanup, &locked), None);
    let mut status = Status::clone(&listed(Committed).status);
    assert!(!status.abort(SERIAL));
    cleanup.saved_status(&saved(300, status));
    assert_eq!(replacement(&cleanup, &locked), Some(&intent().new));
    [X, Y].into_iter().for_each(|key| cleanup.saved_key(key, at(301)));
    assert_eq!(cleanup.step(), Remove);

    // The owner has tidied and removed the entry too, and a key may have been dropped.
    let mut cleanup = sweep(Open);
    cleanup.saved_status(&gone(Committed));
    assert_eq!((cleanup.step(), replacement(&cleanup, &locked)), (CleanupStep::Done, None));
}

#[test]
fn a_cleanup_replaces_only_its_own_intent() {
    let own = Body::Intent(Box::new(intent()));
    let other = Body::Intent(Box::new(Intent { id: AttemptId { record: 0, ..ID }, ..intent() }));
    for (state, expected) in [(Committed, intent().new), (Aborted, intent().old)] {
        assert_eq!(replacement(&sweep(state), &own), Some(&expected));
        assert_eq!(replacement(&sweep(state), &other), None);
        assert_eq!(replacement(&sweep(state), &Body::Plain(deleted(1))), None);
    }
}

#[test]
fn resolve_goes_by_the_entry_and_then_by_the_receipt() {
    for (copy, expected) in [
        (listed(Open), Abort),
        (listed(Committed), Done(Resolution::Committed)),
        (listed(Aborted), Done(Resolution::Aborted)),
        (tidied(), Done(Resolution::Committed)),
        (gone(Aborted), ReadReceipt),
        (saved(400, Status::corrupted(at(400))), Done(Resolution::Unknown)),
        // This record has never issued the id.
        (saved(99, Status::default()), Done(Resolution::Unknown)),
        (saved(400, Status::default()), Done(Resolution::Unknown)),
    ] {
        assert_eq!(RESOLVER.by_status(ID, &copy), expected, "{copy:?}");
    }
    let expiry = 100 + RECEIPT_LIFETIME;
    assert_eq!(receipt(ID, at(500)).body.discard_after(0), Some(expiry));
    for (stamp, expected) in [
        (Stamp::Written(at(500)), Resolution::Aborted),
        (Stamp::Missing(horizon(900, expiry - 1)), Resolution::Committed),
        (Stamp::Missing(horizon(900, expiry)), Resolution::Unknown),
    ] {
        assert_eq!(RESOLVER.by_receipt(ID, stamp), expected);
    }
}

#[test]
fn an_id_of_another_namespace_or_from_before_a_restore_is_unknown() {
    for (resolver, expected) in [
        (Resolver { namespace: Namespace([0; 8]), ..RESOLVER }, Resolution::Unknown),
        (Resolver { recovered: Era(2), ..RESOLVER }, Resolution::Unknown),
        (Resolver { recovered: Era(1), ..RESOLVER }, Resolution::Committed),
    ] {
        assert_eq!(resolver.by_status(ID, &tidied()), Done(expected));
        assert_eq!(resolver.by_receipt(ID, Stamp::Missing(horizon(0, 0))), expected);
    }
}
