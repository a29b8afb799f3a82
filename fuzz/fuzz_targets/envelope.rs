//! Any bytes as a write's plaintext, which any writer of the namespace may have made.
#![no_main]

use bytes::Bytes;
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::status::Status;
use quorate_protocol::formats::ballot::{Ballot, Era, Form};

libfuzzer_sys::fuzz_target!(|plaintext: &[u8]| {
    let (plaintext, later) = (Bytes::copy_from_slice(plaintext), Ballot::at(Era::FIRST, 2));
    for form in [Form::Record, Form::Write] {
        let origin = Ballot { form, ..Ballot::at(Era::FIRST, 1) };
        if let Some(found) = Plaintext::decode(&plaintext, origin) {
            assert_eq!(Plaintext::decode(&found.encode(later).into(), later), Some(found));
        }
        Status::decode(0, &plaintext, origin).plaintext(0, later).encode(later);
    }
});
