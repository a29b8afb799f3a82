//! The values that users write, and a cipher that hides nothing so that the checks can read them.

use bytes::Bytes;
use quorate_engine::client::Cipher;
use quorate_engine::envelope::{Content, Space};
use quorate_engine::transactions::plaintext::Plaintext;
use quorate_engine::transactions::version::{Body, Stamp, Version};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{Id, Key};

use crate::history::Value;

/// A value: the number of each write that has led to it since the last put, in order. No number is
/// used twice, so the last one stands for the whole.
pub type Lineage = Vec<Value>;

/// The plaintext of a value, or of a delete for an empty one. A key's name is its id, and its stamp is
/// whatever origin it gets.
pub fn plaintext(id: Id, values: &[Value]) -> Vec<u8> {
    let content = (!values.is_empty()).then(|| Content::string(Bytes::from(encode(&values))));
    let version = Version {
        stamp: Stamp::Written(Ballot::ZERO),
        content,
        ..Version::missing(Default::default())
    };
    let name = Bytes::copy_from_slice(&id.0);
    Plaintext { space: Space::User, name, body: Body::Plain(version) }.encode(Ballot::ZERO)
}

/// A ciphertext that no client has sealed.
pub fn forged(id: Id, value: Value) -> Bytes {
    [&[0; NONCE], &plaintext(id, &[value])[..]].concat().into()
}

/// Reads a plaintext. One that nobody wrote gets a number that nobody uses. The bank's writes have
/// longer or hidden names and a checker of their own, so here they count as deletes.
pub fn lineage(plaintext: &[u8]) -> Lineage {
    let read = |Plaintext { space, name, body }: Plaintext| match body {
        Body::Plain(Version { content: Some(content), .. })
            if space == Space::User && name.len() == size_of::<Id>() =>
        {
            borsh::from_slice(&content.bytes).ok()
        }
        _ => Some(Lineage::new()),
    };
    if plaintext.ends_with(b"/absent\0") {
        // A client writes this placeholder to make sure that an absent key stays so.
        return Lineage::new();
    }
    let decoded = Plaintext::decode(&Bytes::copy_from_slice(plaintext), Ballot::ZERO);
    decoded.and_then(read).unwrap_or(vec![Value::MAX])
}

/// The number of a plaintext, or `None` for an absent or deleted key.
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
    pub nonce: u64,
}

impl Cipher for Transparent {
    fn seal(&mut self, _: &Key, _: Ballot, plaintext: &[u8]) -> Bytes {
        self.nonce = self.nonce.wrapping_add(1);
        [&encode(&self.nonce), plaintext].concat().into()
    }

    fn overhead(&self) -> usize {
        NONCE
    }

    fn open(&mut self, _: &Key, _: Ballot, ciphertext: &[u8]) -> Option<Vec<u8>> {
        Some(exposed(ciphertext).to_vec())
    }

    fn keyed_hash(&self, &[a, b, c, d, ..]: &[u8; 16]) -> u32 {
        u32::from_le_bytes([a, b, c, d])
    }
}
