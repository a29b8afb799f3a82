//! The values that users write, and a cipher that hides nothing so that the checks can read them.

use bytes::Bytes;
use quorate_protocol::client::Cipher;
use quorate_protocol::crypto::encode;
use quorate_protocol::envelope::{Envelope, Space};
use quorate_protocol::record::{Id, Key, Version};

use crate::history::Value;

/// A value: the number of each write that has led to it, in order. No number is
/// used twice, so the last one stands for the whole.
pub type Lineage = Vec<Value>;

/// The envelope of a value, or of a delete for an empty one. A key's name is its id.
pub fn plaintext(id: Id, values: &[Value]) -> Vec<u8> {
    let value = (!values.is_empty()).then(|| encode(&values));
    Envelope::plain(&id.0, value.as_deref()).encode()
}

/// A ciphertext that no client has sealed.
pub fn forged(id: Id, value: Value) -> Bytes {
    [&[0; NONCE], &plaintext(id, &[value])[..]].concat().into()
}

/// Reads a plaintext. One that nobody wrote gets a number that nobody uses. The bank's records have
/// longer or hidden names and a checker of their own, so here they count as deletes.
pub fn lineage(plaintext: &[u8]) -> Lineage {
    let read = |envelope: Envelope| {
        let is_plain = envelope.space == Space::User && envelope.name.len() == size_of::<Id>();
        envelope
            .value()
            .filter(|_| is_plain)
            .map_or(Some(Lineage::new()), |value| borsh::from_slice(value).ok())
    };
    Envelope::decode(plaintext).and_then(read).unwrap_or(vec![Value::MAX])
}

/// The number of a plaintext, or `None` for an absent key. A settle writes an empty lineage for one.
pub fn number(plaintext: Option<&[u8]>) -> Option<Value> {
    lineage(plaintext?).last().copied()
}

const NONCE: usize = size_of::<u64>();

/// The plaintext inside a ciphertext.
pub fn exposed(ciphertext: &[u8]) -> &[u8] {
    ciphertext.get(NONCE..).unwrap_or_default()
}

/// Puts a nonce before the plaintext. It opens anything, so a forgery that the protocol lets
/// through shows up as a wrong answer.
pub struct Transparent {
    pub generation: u32,
    pub nonce: u64,
}

impl Cipher for Transparent {
    fn generation(&self) -> u32 {
        self.generation
    }

    fn rekey(&mut self, [_, generation]: [u32; 2], _: &[u8]) {
        self.generation = generation;
    }

    fn seal(&mut self, _: &Key, _: &Version, plaintext: &[u8]) -> Bytes {
        self.nonce = self.nonce.wrapping_add(1);
        [&encode(&self.nonce), plaintext].concat().into()
    }

    fn open(&mut self, _: &Key, _: &Version, ciphertext: &[u8]) -> Option<Vec<u8>> {
        Some(exposed(ciphertext).to_vec())
    }
}
