//! Any bytes as a record's plaintext, which any writer of the namespace may have made.
#![no_main]

use quorate_protocol::envelope::{self, Envelope};

libfuzzer_sys::fuzz_target!(|plaintext: &[u8]| {
    let Some(found) = Envelope::decode(plaintext) else {
        return assert_eq!(envelope::unless_plain(plaintext), None);
    };
    assert_eq!(Envelope::decode(&found.encode()), Some(found));
    let deadline = found.content.and_then(|content| content.deadline);
    let is_plain = deadline.is_none() && found.mark.is_none() && found.intent.is_none();
    assert_eq!(envelope::unless_plain(plaintext), (!is_plain).then_some(found));
    if let Ok(content) = envelope::into_content(found.name, Some(plaintext.into())) {
        assert_eq!(content, found.content.map(|content| content.owned()));
    }
});
