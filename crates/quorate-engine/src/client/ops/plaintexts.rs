//! Turns writes into plaintexts, and plaintexts into writes.
//!
//! Deciding an absent key takes a write, and a client that was only given the key's id can't make a
//! tombstone. It writes a *placeholder* instead, which callers never see: the key reads as absent under
//! the same horizon as before.

use std::num::NonZeroU32;

use crate::client::context::Context;
use crate::client::{Cause, Cipher, Replacement};
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::formats::write::{DiscardTime, HashedWrite};
use quorate_protocol::record::Id;
use quorate_protocol::register::{Draft, Purpose};
use quorate_protocol::rules::clock::CLOCK_AGREEMENT;
use quorate_protocol::time::Micros;

/// Discard times are rounded up to the servers' grace, or to this many seconds if that is longer.
const COARSEST_ROUNDING: u32 = 24 * 3600;

/// A placeholder is a horizon, zeros and this. No envelope ends in a zero.
const PLACEHOLDER: &[u8] = b"quorate/1/absent\0";
/// It is as long as the shortest envelope, so servers can't tell it from a delete.
const PLACEHOLDER_BYTES: usize = 128;

/// What a write says of its key.
#[derive(Clone)]
pub(crate) enum Opened {
    Plaintext(Vec<u8>),
    Placeholder(Horizon),
}

/// The placeholder, written at `ballot`, of a key that is missing under `horizon`.
///
/// Every dropped write is below that ballot too, which bounds what a liar can have added to the horizon.
pub(crate) fn placeholder(horizon: Horizon, ballot: Ballot, wall: Micros) -> Replacement {
    let mut plaintext = encode(&Horizon { ballot: horizon.ballot.min(ballot), ..horizon });
    plaintext.resize(PLACEHOLDER_BYTES - PLACEHOLDER.len(), 0);
    plaintext.extend(PLACEHOLDER);
    let (discard_after, purpose) = (Some(wall), Purpose::Housekeeping);
    Replacement { discard_after, purpose, ..Replacement::new(plaintext) }
}

impl<C: Cipher> Context<C> {
    /// Decrypts an authentic write.
    pub(crate) fn open(&mut self, write: &HashedWrite) -> Result<Opened, Cause> {
        let origin = write.header().origin();
        let Some(plaintext) = self.cipher.open(write.key(), origin, write.ciphertext()) else {
            return Err(self.check_has_key().err().unwrap_or(Cause::Undecryptable(origin.era.0)));
        };
        let front = plaintext.strip_suffix(PLACEHOLDER);
        let horizon = front.and_then(|mut it| borsh::BorshDeserialize::deserialize(&mut it).ok());
        Ok(horizon.map_or(Opened::Plaintext(plaintext), Opened::Placeholder))
    }

    /// Encrypts a replacement, to be written at `ballot`.
    pub(crate) fn seal(&mut self, id: Id, ballot: Ballot, replacement: &Replacement) -> Draft {
        let round_up = |time| {
            let grace = self.group(self.group_of(&id)).grace.unwrap_or(COARSEST_ROUNDING);
            let step = NonZeroU32::new(grace.min(COARSEST_ROUNDING)).unwrap_or(NonZeroU32::MIN);
            // A deadline must have passed by every right clock before a key can show as dropped.
            let time = CLOCK_AGREEMENT.saturating_add(time);
            DiscardTime::rounded_up(time, step, self.cipher.keyed_hash(&id.0))
        };
        let discard = replacement.discard_after.and_then(round_up);
        let ciphertext = self.cipher.seal(&self.key_of(id), ballot, &replacement.plaintext);
        Draft { ciphertext, discard, flags: replacement.flags }
    }
}
