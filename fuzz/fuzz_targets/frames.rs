//! Any bytes as a request and as a reply. What decodes must survive being encoded again.
#![no_main]

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::wire::{MAX_FRAME, Reply, Request, read_frame, write_frame};

fn decode<T: BorshSerialize + BorshDeserialize + PartialEq + Debug>(bytes: &[u8]) {
    if let Ok(Some((message, _))) = read_frame::<T>(bytes, MAX_FRAME) {
        let mut again = Vec::new();
        write_frame(&mut again, &message);
        assert_eq!(read_frame(&again, MAX_FRAME).unwrap(), Some((message, again.len())));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let framed = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    for bytes in [bytes, &framed] {
        decode::<Request>(bytes);
        decode::<Reply>(bytes);
    }
});
