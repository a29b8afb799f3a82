//! The intents and status records of 0.3.0.

use bytes::Bytes;
use quorate_engine::envelope::Space;
use quorate_engine::transactions::id::TransactionId;
use quorate_engine::transactions::resolve::{self, Resolution};
use quorate_engine::transactions::status::Status;
use quorate_engine::transactions::upgrade::{self, OldId, OldStatus};
use quorate_engine::transactions::version::Body;
use quorate_protocol::formats::ballot::Ballot;

use crate::samples::*;

fn text(nonce: u8) -> String {
    format!("0702000000{nonce:02x}0000000000000004000000000000000500")
}

fn old_id(nonce: u8) -> OldId {
    let Ok(TransactionId::Old(id)) = text(nonce).parse() else { panic!("it is an old id") };
    id
}

/// Each transaction locks X and Y, and only reads Z. The first is open, and the second has written X.
fn record() -> OldStatus {
    let version = "06000000070000000000000008000000000000000900000000000000";
    let keys = format!("03000000{X}0101{version}{Y}0100{Z}0001{version}");
    let writes = format!("0101000000{X}010100030000006e6577");
    let value = format!("0200000002000000{}{keys}00{}{keys}{writes}", text(1), text(2));
    let (name, value) = (upgrade::status_name(RECORD), hex::decode(value).unwrap());
    OldStatus::decode(RECORD, &old_envelope((Space::Status, &name), &value, (0, &[])))
}

#[test]
fn an_old_intent_has_committed_only_by_a_committed_entry() {
    let old = value(10, "old", None);
    let new = old.changed(Ballot { step: 1, ..at(10) }, change("new", None));
    for (key, nonce, expected) in
        [(X, 1, Some(&old)), (X, 2, Some(&new)), (Y, 2, Some(&old)), (X, 3, None)]
    {
        assert_eq!(record().version_under(key, old_id(nonce), &old).as_ref(), expected);
        let parent = Body::OldIntent(old_id(nonce), old.clone());
        assert_eq!(record().replacement(key, &parent).as_ref(), expected);
    }
    assert_eq!(record().replacement(X, &Body::Plain(old)), None);
    assert!(
        record().unfinished().eq([(old_id(1), vec![X, Y], false), (old_id(2), vec![X, Y], true)])
    );
    assert_eq!(OldStatus::decode(RECORD, &Bytes::from("rubbish")).unfinished().count(), 0);
}

#[test]
fn an_old_id_resolves_by_its_entry_or_its_lasting_receipt() {
    for (nonce, has_receipt, expected) in [
        (1, false, Resolution::Aborted),
        (2, false, Resolution::Committed),
        (3, false, Resolution::Aborted),
        (3, true, Resolution::Committed),
    ] {
        assert_eq!(record().resolve(old_id(nonce), has_receipt), expected);
    }
    let receipt = upgrade::receipt(old_id(2), at(1));
    assert_eq!(hex::encode(&receipt.name), text(2));
    assert_eq!(receipt.body.discard_after(0), None);
    // The two releases' hidden keys mean opposite things, so no name may be shared.
    assert_ne!(receipt.name.len(), resolve::receipt_name(ID).len());
    assert_ne!(upgrade::status_name(RECORD).len(), Status::name(RECORD).len());
}
