//! Pins the bytes that are sent and signed. A change to any of them needs a new format version.
//!
//! `QUORATE_UPDATE_FIXTURES=1 cargo test -p quorate-protocol` writes the files anew.

use std::path::Path;

use borsh::BorshSerialize;
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::formats::era::Recovery;
use quorate_protocol::wire::write_frame;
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
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(file);
    let actual: String = entries.into_iter().map(|(name, bytes)| line(name, &bytes)).collect();
    if std::env::var_os("QUORATE_UPDATE_FIXTURES").is_some() {
        std::fs::write(&path, &actual).unwrap();
    }
    let pinned = std::fs::read_to_string(&path).unwrap();
    for (actual, pinned) in actual.lines().zip(pinned.lines()) {
        assert_eq!(actual, pinned, "a format in {file} has changed");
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
