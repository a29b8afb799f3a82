//! Pins the bytes that are sent and signed. CONTRIBUTING.md says which changes keep the wire version.
//!
//! `QUORATE_UPDATE_FIXTURES=1 cargo test -p quorate-protocol` writes the files anew.

use std::any::type_name;
use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::credential::Role;
use quorate_protocol::crypto::encode;
use quorate_protocol::fact::{Fact, Topic};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::bounds::{Horizon, State};
use quorate_protocol::formats::era::{Holdup, Recovery};
use quorate_protocol::formats::ledger::{Ledger, Switch};
use quorate_protocol::formats::messages::{Ask, Tell, Verdict};
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::incarnation::{Condition, Remedy};
use quorate_protocol::map::{NodeId, Phase};
use quorate_protocol::offence::Offence;
use quorate_protocol::quota::Terms;
use quorate_protocol::status::Cause;
use quorate_protocol::storage::FORMAT;
use quorate_protocol::wire::{Denial, Refusal, Reply, Request, VERSION, write_frame};
use sha2::{Digest, Sha256};

use crate::{messages, samples};

fn line(name: &str, bytes: &[u8]) -> String {
    match bytes.len() {
        ..2048 => format!("{name} {}\n", hex::encode(bytes)),
        length => {
            format!("{name} {length} bytes, SHA-256 {}\n", hex::encode(Sha256::digest(bytes)))
        }
    }
}

fn pin(file: &str, entries: impl IntoIterator<Item = (&'static str, Vec<u8>)>) {
    pin_text(file, entries.into_iter().map(|(name, bytes)| line(name, &bytes)).collect());
}

/// The file of a store's format is written only once.
fn pin_text(file: &str, actual: String) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(file);
    let is_final = file.starts_with(FORMAT) && path.exists();
    if std::env::var_os("QUORATE_UPDATE_FIXTURES").is_some() && !is_final {
        std::fs::write(&path, &actual).unwrap();
    }
    let pinned = std::fs::read_to_string(&path).unwrap();
    for (actual, pinned) in actual.lines().zip(pinned.lines()) {
        assert_eq!(actual, pinned, "a format in {file} has changed; see CONTRIBUTING.md");
    }
    assert_eq!(actual.lines().count(), pinned.lines().count());
}

fn framed<T: BorshSerialize>((name, message): (&'static str, T)) -> (&'static str, Vec<u8>) {
    let mut frame = Vec::new();
    write_frame(&mut frame, &message);
    (name, frame)
}

#[test]
fn requests_are_pinned() {
    pin("requests.txt", messages::requests().into_iter().map(framed));
}

#[test]
fn replies_are_pinned() {
    pin("replies.txt", messages::replies().into_iter().map(framed));
}

/// The number and name of each variant that decodes from zeros. The samples cover the others.
fn variants<T: BorshDeserialize + Debug>() -> String {
    let variant = |kind| {
        let value = T::deserialize(&mut &[&[kind][..], &[0; 4096]].concat()[..]).ok()?;
        let name = format!("{value:?}").split([' ', '(']).next()?.to_owned();
        Some(format!(" {kind}:{name}"))
    };
    let name = type_name::<T>().rsplit("::").next().unwrap();
    format!("{name}{}\n", String::from_iter((0..=u8::MAX).filter_map(variant)))
}

#[test]
fn the_version_and_the_variants_within_messages_are_pinned() {
    let lines = [
        format!("{VERSION}\n"),
        variants::<Denial>(),
        variants::<Refusal>(),
        variants::<Ask>(),
        variants::<Tell>(),
        variants::<Verdict>(),
        variants::<State>(),
        variants::<Holdup>(),
        variants::<Condition>(),
        variants::<Remedy>(),
        variants::<Topic>(),
        variants::<Role>(),
        variants::<Cause>(),
        variants::<Offence>(),
    ];
    pin_text("variants.txt", lines.concat());
}

#[test]
fn every_kind_of_message_has_a_sample() {
    fn kinds<T: BorshSerialize>(samples: Vec<(&str, T)>) -> BTreeSet<u8> {
        samples.iter().map(|(_, message)| encode(message)[0]).collect()
    }
    let unknown = encode(&Request::Unknown { request: 0 })[0];
    assert_eq!(kinds(messages::requests()), BTreeSet::from_iter(0..unknown));
    let replies = kinds(messages::replies());
    assert_eq!(replies, BTreeSet::from_iter(0..replies.len() as u8));
    // No kind follows the last.
    assert!(Request::deserialize(&mut &[&[unknown + 1][..], &[0; 4096]].concat()[..]).is_err());
    assert!(
        Reply::deserialize(&mut &[&[replies.len() as u8][..], &[0; 4096]].concat()[..]).is_err()
    );
}

#[test]
fn signed_bytes_are_pinned() {
    let closure = Recovery { closes: true, ..samples::recovery().body };
    let reopening = samples::charter().body.reopen([(Era(2), Era(3))]);
    let later = [("closure", encode(&closure)), ("reopening", encode(&reopening))];
    pin("statements.txt", samples::statements().into_iter().chain(later));
}

#[test]
fn certificates_are_pinned() {
    let votes = (0..3).map(|node| samples::vote(node, 1, &[1, 2, 3, 4])).collect();
    pin(
        "certificate.txt",
        [
            ("certificate", encode(&samples::certificate(votes))),
            ("write-certificate", encode(&samples::write_certificate())),
        ],
    );
}

#[test]
fn stored_facts_are_pinned() {
    pin("facts.txt", samples::facts().iter().map(|fact| ("fact", encode(fact))));
}

fn ledger() -> Ledger {
    let ballot = |counter| Ballot::at(Era(2), counter);
    Ledger {
        condition: Condition::Unproven,
        ceiling: ballot(1),
        signed_ceiling: Some(samples::ceiling()),
        signed_clock: 2,
        watermark: ballot(3),
        endorsed: ballot(4),
        horizon: Horizon { ballot: ballot(5), clock: 6 },
        ripe: ballot(7),
        head_starts: messages::report().evidence.head_starts.unwrap(),
        claimed: vec![(8, ballot(9))],
        restored: ballot(10),
        suspect_below: ballot(11),
        accepted_in: vec![(NodeId(12), 13)],
        is_restoring: true,
        unsettled: Unsettled { since: 14, revoked_under: ballot(15) },
        switch: Some(Switch { from: vec![NodeId(16)], lowest: ballot(17) }),
    }
}

/// Which first bytes name a variant, whatever it holds.
fn tags<T: BorshDeserialize>(name: &str) -> String {
    let is_variant = |tag: &u8| {
        let mut input = &[*tag, 0][..];
        T::deserialize(&mut input).is_ok() || input.is_empty()
    };
    line(name, &Vec::from_iter((0..=u8::MAX).filter(is_variant)))
}

#[test]
fn a_changed_note_needs_a_new_format() {
    let values = [
        ("ledger", encode(&ledger())),
        ("certificates", encode(&messages::report().evidence.certificates)),
        ("map", encode(samples::map(1).signed())),
        ("draft", encode(&samples::draft())),
    ];
    let facts = samples::facts().into_iter().map(|it| ("fact", encode(&(it.topic(), it))));
    let kinds = [
        tags::<Fact>("facts"),
        tags::<Phase>("phases"),
        tags::<Terms>("terms"),
        variants::<Topic>(),
        variants::<Condition>(),
        variants::<Role>(),
    ];
    let lines = values.into_iter().chain(facts).map(|(name, bytes)| line(name, &bytes));
    pin_text(&format!("{FORMAT}.txt"), lines.chain(kinds).collect());
}
