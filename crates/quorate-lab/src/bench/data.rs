//! The generator's keys and values.
//!
//! A value is its 8-byte id, then bytes computed from the id and the key. A reader can so tell
//! which write it is, and that it is whole, with no table. Ids and keys go into histories as they
//! are.

use serde::{Deserialize, Serialize};

use crate::history::Value;

/// A run has room for so many keys of each kind. Further ones are those of the next runs.
pub const RUN_KEYS: u32 = 1 << 30;
pub const MAX_PROCESSES: u32 = 1 << 10;
/// A process numbers its writes below this.
pub const MAX_WRITES: u64 = 1 << 30;
pub const MAX_SESSION: u32 = (1 << 24) - 2;
/// Shorter values hold only part of an id, so they repeat.
pub const ID_BYTES: usize = 8;

/// The id of bytes that no generator wrote to that key.
pub const GARBAGE: Value = u64::MAX;

/// Names one invocation's keys and values.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Data {
    /// Prefixes the keys. Invocations that share it share keys.
    pub run: u32,
    /// Prefixes the values. It is random, and never shared.
    pub session: u32,
    /// Names the counter: the session, or zero if it is shared.
    pub counter: u32,
    pub value_bytes: usize,
    pub recipe: Recipe,
    /// How many in a hundred payers have a rate limit.
    pub limited_percent: u8,
}

/// Which script makes the payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Recipe {
    /// payment.lua, whose accounts each have a balance and a history.
    #[default]
    Payment,
    /// ledger.lua, whose accounts are each one list.
    Ledger,
}

impl Data {
    fn of_kind(self, kind: u32, index: u32) -> u64 {
        let run = self.run.wrapping_add(index / RUN_KEYS);
        u64::from(run) << 32 | u64::from(kind * RUN_KEYS + index % RUN_KEYS)
    }

    pub fn key(self, index: u32) -> u64 {
        self.of_kind(0, index)
    }

    pub fn absent_key(self, index: u32) -> u64 {
        self.of_kind(1, index)
    }

    pub fn counter_key(self) -> u64 {
        self.of_kind(2, self.counter)
    }

    /// A balance in decimal, which only transfers touch. All of them add up to zero.
    pub fn account_key(self, index: u32) -> u64 {
        self.of_kind(3, index)
    }

    /// Whether this is one of [`Data::key`]'s.
    pub fn is_plain(self, key: u64) -> bool {
        (key as u32) < RUN_KEYS
    }

    /// The id of a process's `serial`th write.
    pub fn id(self, process: u32, serial: u64) -> Value {
        let id = u64::from(self.session) << 40 | u64::from(process) << 30 | serial;
        id & u64::MAX >> (8 * ID_BYTES.saturating_sub(self.value_bytes))
    }

    /// Whether another invocation wrote this value.
    pub fn is_foreign(self, id: Value) -> bool {
        id != GARBAGE && id >> 40 != u64::from(self.session)
    }

    /// Appends a value's bytes.
    fn write_value(self, key: u64, id: Value, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + self.value_bytes.next_multiple_of(8), 0);
        for (chunk, word) in out[start..].as_chunks_mut().0.iter_mut().zip(words(key, id)) {
            *chunk = word;
        }
        out.truncate(start + self.value_bytes);
    }

    pub fn value(self, key: u64, id: Value) -> Vec<u8> {
        let mut value = Vec::new();
        self.write_value(key, id, &mut value);
        value
    }

    /// The id of what a key holds, or the count if it is the counter.
    pub fn identify(self, key: u64, bytes: &[u8]) -> Value {
        if key == self.counter_key() {
            return count(bytes).unwrap_or(GARBAGE);
        }
        let mut id = [0; ID_BYTES];
        id.iter_mut().zip(bytes).for_each(|(to, from)| *to = *from);
        let id = u64::from_le_bytes(id);
        let (chunks, tail) = bytes.as_chunks();
        let mut words = words(key, id);
        let whole = bytes.len() == self.value_bytes
            && chunks.iter().zip(&mut words).all(|(chunk, word)| *chunk == word)
            && words.next().is_some_and(|word| word.starts_with(tail));
        if whole { id } else { GARBAGE }
    }
}

fn words(key: u64, id: Value) -> impl Iterator<Item = [u8; 8]> {
    let step = (id ^ key.rotate_left(20)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (0..).map(move |n: u64| id.wrapping_add(n.wrapping_mul(step)).to_le_bytes())
}

/// A counter's value, which is in decimal.
pub fn count(bytes: &[u8]) -> Option<u64> {
    std::str::from_utf8(bytes).ok()?.parse().ok()
}

/// An account's balance after this change.
pub fn moved(balance: Option<&[u8]>, change: i64) -> Vec<u8> {
    let balance = balance.and_then(|bytes| std::str::from_utf8(bytes).ok()?.parse().ok());
    (balance.unwrap_or(0i64) + change).to_string().into()
}

/// The names of the keys that a transfer creates: its idempotency key, and a row for each party.
pub fn transfer_names(id: Value) -> [Vec<u8>; 3] {
    ["done", "sent", "received"].map(|kind| format!("{kind}/{id:016x}").into())
}

/// A key's name: its number in hexadecimal.
pub fn name(key: u64) -> [u8; 16] {
    std::array::from_fn(|at| b"0123456789abcdef"[(key >> (60 - 4 * at)) as usize & 15])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_names_its_write_and_shows_any_damage() {
        for value_bytes in [1, 7, 8, 16, 300] {
            let data = Data {
                run: 1,
                session: 2,
                counter: 2,
                value_bytes,
                recipe: Recipe::Payment,
                limited_percent: 0,
            };
            let id = data.id(3, 0x0405);
            let value = data.value(9, id);
            assert_eq!((value.len(), data.identify(9, &value)), (value_bytes, id));
            assert_eq!(data.identify(9, &value[1..]), GARBAGE);
            for at in 0..value_bytes {
                let mut damaged = value.clone();
                damaged[at] ^= 1;
                assert_ne!(data.identify(9, &damaged), id);
            }
            if value_bytes >= 16 {
                assert_eq!(data.identify(10, &value), GARBAGE, "another key's value");
            }
        }
    }
}
