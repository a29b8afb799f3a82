//! Every list in a message has a limit, which its decoder enforces.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::messages::{replies, requests};

/// Zeros without end, which decode as items of any list. It counts the reads that it has left.
struct Zeros(usize);

impl Read for Zeros {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // Strings of bytes are read in bulk. They take no more memory than their frame.
        if self.0 == 0 || buffer.len() > 1 << 12 {
            return Ok(0);
        }
        self.0 -= 1;
        buffer.fill(0);
        Ok(buffer.len())
    }
}

/// The messages in which the highest count, put at some place, has the decoder read a million fields.
fn endless<T: BorshSerialize + BorshDeserialize>(all: Vec<(&str, T)>) -> Vec<&str> {
    let is_endless = |(_, message): &(_, T)| {
        let bytes = borsh::to_vec(message).unwrap();
        (0..bytes.len()).any(|at| {
            let mut zeros = Zeros(1 << 20);
            _ = T::deserialize_reader(&mut bytes[..at].chain(&[0xff; 4][..]).chain(&mut zeros));
            zeros.0 == 0
        })
    };
    all.into_iter().filter(is_endless).map(|(name, _)| name).collect()
}

#[test]
fn no_request_has_an_endless_list() {
    assert_eq!(endless(requests()), [""; 0]);
}

#[test]
fn no_reply_has_an_endless_list() {
    assert_eq!(endless(replies()), [""; 0]);
}
