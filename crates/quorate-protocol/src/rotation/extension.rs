//! What a decree says beyond its first fields.
//!
//! Signed decrees are stored, so their layout is fixed. The extension is therefore an entry among the
//! members, under a key that no credential has.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::Member;
use crate::crypto::{PublicKey, encode};
use crate::proposal::Ballot;

/// How many zeros begin the entry's key.
const ZEROS: usize = 22;
/// The generation follows them, since a stored decree may hold the entry of an earlier rotation.
const PREFIX: usize = ZEROS + 4;

/// Names one run of the owner's last pass over the keys.
pub type SweepId = u32;

/// How far a complete rotation has got with the proposals to carry a key that clients left open.
///
/// Such a proposal may hold a thief's value. Nobody may ignore it while it may have been chosen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sweep {
    /// Replicas still accept them. So it is during a rotation, and after one that an earlier release made.
    #[default]
    NotBegun,
    /// Replicas accept them only from this sweep, which saves each key that may have a chosen one.
    Running(SweepId),
    /// Every chosen one is saved, and no other can be chosen. So proposers ignore them.
    Ended,
}

impl Sweep {
    /// The part of [`Ballot::proposer`] that tells a sweep's clients apart.
    const RANDOM_BITS: u32 = 30;

    /// A proposer for a client of the sweep `id`. No other proposer has the top bit set.
    pub(crate) fn proposer(id: SweepId, random: u64) -> u64 {
        1 << 63 | u64::from(id) << Self::RANDOM_BITS | random >> (u64::BITS - Self::RANDOM_BITS)
    }

    /// Whether `ballot` is of the sweep that is running.
    pub(crate) fn owns(self, ballot: &Ballot) -> bool {
        let mark = |proposer: u64| proposer >> Self::RANDOM_BITS;
        matches!(self, Self::Running(id) if mark(ballot.proposer) == mark(Self::proposer(id, 0)))
    }
}

/// The further fields of a [`Rotation`](super::Rotation).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extension {
    /// The generation that the rotation follows.
    pub previous: u32,
    /// It counts only once the rotation is complete.
    pub sweep: Sweep,
}

fn prefix(generation: u32) -> [u8; PREFIX] {
    let mut prefix = [0; PREFIX];
    prefix[ZEROS..].copy_from_slice(&generation.to_be_bytes());
    prefix
}

impl Extension {
    /// What a rotation without the entry stands for.
    pub fn implied(generation: u32) -> Self {
        let previous = generation.saturating_sub(1);
        Self { previous, sweep: Sweep::NotBegun }
    }

    /// The entry for a rotation into `generation`.
    pub fn entry(self, generation: u32) -> Member {
        let (mut key, fields) = ([0; 32], encode(&(false, self.sweep)));
        key[..PREFIX].copy_from_slice(&prefix(generation));
        key[PREFIX..][..fields.len()].copy_from_slice(&fields);
        Member { key: PublicKey(key), generation: self.previous, share: Bytes::new() }
    }

    /// That of a rotation into `generation`, whose members are sorted.
    pub(super) fn among(members: &[Member], generation: u32) -> Self {
        let (prefix, implied) = (prefix(generation), Self::implied(generation));
        let place = members.partition_point(|member| member.key.0[..PREFIX] < prefix[..]);
        let found = members.get(place).and_then(|entry| {
            let mut fields = entry.key.0.strip_prefix(&prefix)?;
            // Release 0.3.0 kept a flag in the first byte.
            let (_, sweep) = <(bool, Sweep)>::deserialize(&mut fields).ok()?;
            let previous = entry.generation.min(implied.previous);
            Some(Self { previous, sweep })
        });
        found.unwrap_or(implied)
    }
}

impl Member {
    /// Whether it is a credential's entry, and no rotation's [`Extension`].
    pub fn is_credential(&self) -> bool {
        self.key.0[..ZEROS] != [0; ZEROS]
    }
}

#[test]
fn an_extension_counts_only_in_its_own_generation() {
    for sweep in [Sweep::NotBegun, Sweep::Running(u32::MAX), Sweep::Ended] {
        let extension = Extension { previous: 3, sweep };
        let members = [Extension::implied(3).entry(3), extension.entry(900)];
        assert_eq!(Extension::among(&members, 900), extension);
        assert_eq!(Extension::among(&members, 901), Extension::implied(901));
    }
}
