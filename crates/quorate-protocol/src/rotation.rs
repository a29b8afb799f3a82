//! Rotating a namespace's data key. `docs/keys.md` gives the argument.
//!
//! Each generation starts every key afresh. A replica that knows of a generation takes no more
//! records of older ones, and writers choose each key's first record in it by Paxos, from what the
//! key held. That *carries* the key over. Once all are carried, older records are void, unless
//! a restore of the disks has undone the carry: see [`Checkpoint`].

mod checkpoint;
mod extension;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

pub use self::checkpoint::{Carried, Checkpoint, Disks, Ticket, reached_by};
pub use self::extension::{Extension, Sweep, SweepId};
use crate::credential::Admission;
use crate::crypto::{Cluster, PublicKey, Signed, Statement};
use crate::proposal::Ballot;
use crate::record::{Id, Namespace, Version};

/// The generation of a namespace that has never been rotated. Any of its writers may sign in it.
pub const FIRST_GENERATION: u32 = 1;

/// A rotation skips to the Unix time as its generation's number, so that it repeats none that a
/// restore has erased. Earlier releases counted by one, from far below this.
pub const FIRST_DATED_GENERATION: u32 = 1 << 30;

/// The most credentials that a rotation lists. Its [`Extension`] takes one more entry.
pub const MAX_MEMBERS: usize = 4096;

/// The longest [`Member::share`].
const MAX_SHARE: usize = 256;

/// The tag of a record that the owner carries after the sweep has begun, to repair a restore.
const REPAIR_TAG: u64 = u64::MAX;

/// A credential's part in a rotation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The credential's key.
    pub key: PublicKey,
    /// The last generation in which its signatures count.
    pub generation: u32,
    /// The current and the previous data key, encrypted to `key`. Empty if it was left behind.
    pub share: Bytes,
}

/// An owner's statement of which data key is in use, and who has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rotation {
    /// The namespace.
    pub namespace: Namespace,
    /// The generation of new records. Every key was carried into [`Rotation::previous`].
    pub generation: u32,
    /// Whether every key has been carried into this one.
    pub complete: bool,
    /// Raised whenever the owner signs another, and at least to the owner's clock.
    pub serial: u32,
    /// Sorted by key. No member is taken off while its last generation is not void.
    pub members: Vec<Member>,
}

impl Statement for Rotation {
    const DOMAIN: &'static str = "quorate/1/rotation";
}

/// Orders a namespace's rotations.
pub type Rank = (u32, bool, u32);

impl Rotation {
    /// A higher one replaces a lower.
    pub fn rank(&self) -> Rank {
        (self.generation, self.complete, self.serial)
    }

    /// The member with this key.
    pub fn member(&self, key: &PublicKey) -> Option<&Member> {
        let index = self.members.binary_search_by_key(key, |member| member.key).ok()?;
        self.members.get(index)
    }

    /// The members that are credentials.
    pub fn credentials(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_credential())
    }

    /// Its further fields.
    pub fn extension(&self) -> Extension {
        Extension::among(&self.members, self.generation)
    }

    /// Replaces its further fields. They take one entry, unless they are [implied](Extension::implied).
    pub fn set_extension(&mut self, extension: Extension) {
        self.members.retain(Member::is_credential);
        if extension != Extension::implied(self.generation) {
            self.members.insert(0, extension.entry(self.generation));
        }
    }

    /// The generation that this one follows.
    pub fn previous(&self) -> u32 {
        self.extension().previous
    }

    /// Whether the signature of `key` counts in a generation after the first.
    pub fn permits(&self, key: &PublicKey, generation: u32) -> bool {
        // A restore can bring back records of writers that it does not list, even in a generation that it
        // skips. Once they are void, only the owner's repair uses them.
        let Generations { current, previous, oldest, .. } = self.generations();
        let is_member = |member: &Member| generation <= member.generation;
        generation < oldest
            || ([previous, current].contains(&generation)
                && self.member(key).is_some_and(is_member))
    }

    /// What it makes of each generation.
    pub fn generations(&self) -> Generations {
        let (current, Extension { previous, sweep, .. }) = (self.generation, self.extension());
        match self.complete {
            true => Generations { current, previous, oldest: current, sweep },
            false => Generations { current, previous, oldest: previous, sweep: Sweep::NotBegun },
        }
    }
}

/// A rotation, with the admission that names the owner who signed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decree(pub Arc<(Signed<Admission>, Signed<Rotation>)>);

impl Decree {
    /// The key that signed it.
    pub fn owner(&self) -> PublicKey {
        self.0.0.body.owner
    }

    /// Checks its limits, and the chain from the operator.
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        let (admission, rotation) = &*self.0;
        admission.body.namespace == self.namespace
            && self.generation > FIRST_GENERATION
            && self.members.len() <= MAX_MEMBERS + 1
            && self.credentials().count() <= MAX_MEMBERS
            && self.members.iter().all(|member| member.share.len() <= MAX_SHARE)
            && admission.is_by(cluster, &cluster.operator)
            && rotation.is_by(cluster, &admission.body.owner)
    }
}

impl std::ops::Deref for Decree {
    type Target = Rotation;

    fn deref(&self) -> &Rotation {
        &self.0.1.body
    }
}

/// Which records of a namespace are old, and which void. By default none is either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Generations {
    current: u32,
    previous: u32,
    oldest: u32,
    sweep: Sweep,
}

impl Generations {
    /// Whether the version's generation is closed to new records.
    pub fn is_old(&self, version: &Version) -> bool {
        version.generation < self.current
    }

    /// Whether the owner has said that nothing of the version's generation is left to carry. No such
    /// record is ever served, and it stands for an absent key where a [`Checkpoint`] agrees.
    pub fn is_void(&self, version: &Version) -> bool {
        version.generation < self.oldest
    }

    /// The generation of new records.
    pub fn current(&self) -> u32 {
        self.current.max(FIRST_GENERATION)
    }

    /// The generation from which keys are carried into the current one.
    pub fn previous(&self) -> u32 {
        self.previous
    }

    /// The oldest generation that is not void.
    pub fn oldest(&self) -> u32 {
        self.oldest
    }

    /// Whether some keys may still have to be carried over.
    pub fn is_under_way(&self) -> bool {
        self.oldest < self.current
    }

    /// Whether the version carries a key over for a rotation that has since been completed. Unless it
    /// is saved, it holds a value that the owner found no reason to keep, and which may be a thief's.
    pub fn is_late_carry(&self, version: &Version) -> bool {
        is_carried(version) && version.generation == self.oldest && !self.is_under_way()
    }

    /// How far the owner has got with the [late carries](Self::is_late_carry).
    pub fn sweep(&self) -> Sweep {
        self.sweep
    }

    /// Whether only the owner's sweep may still propose this version.
    pub(crate) fn is_stopped_carry(&self, version: &Version) -> bool {
        self.sweep != Sweep::NotBegun && self.is_late_carry(version) && version.tag != REPAIR_TAG
    }

    /// Whether a replica may accept this version under `ballot`.
    pub(crate) fn may_accept(&self, version: &Version, ballot: &Ballot) -> bool {
        !self.is_stopped_carry(version) || self.sweep.owns(ballot)
    }

    /// The base of a key's first update in the current generation.
    pub fn origin(&self) -> Version {
        Version { generation: self.current, ..Version::ABSENT }
    }

    /// The version of the record that carries over `old`. Every put of the current generation
    /// outranks it, and its tag tells the writers of other old records how theirs fared. The tag is
    /// never 0, which is that of an update of an absent key.
    pub fn carried(&self, old: &Version) -> Version {
        let tag = if self.sweep == Sweep::NotBegun { carried_tag(old) } else { REPAIR_TAG };
        Version { tag, step: 1, ..self.origin() }
    }
}

/// The tag under which a rotation carries `old`.
pub(crate) fn carried_tag(old: &Version) -> u64 {
    old.counter.clamp(1, REPAIR_TAG - 1)
}

/// What the owner's client may do that no other may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mandate {
    /// What it assumes of records from before a completed rotation.
    pub disks: Disks,
    /// The sweep that it takes part in.
    pub sweep: Option<SweepId>,
}

/// Whether this version is one that [`Generations::carried`] gives.
pub fn is_carried(version: &Version) -> bool {
    version.generation > FIRST_GENERATION
        && (version.counter, version.step) == (0, 1)
        && version.tag != 0
}

/// The id of the one record in a [`Namespace::register`].
pub const REGISTER_ID: Id = Id([0; 16]);

impl Namespace {
    /// Where copies of the owner's file agree on each decree, by compare-and-swap, before any is
    /// signed. It is a namespace of its own, so that a thief can neither write there nor use up its
    /// ballots. Only the owner's key is granted access, and only to [`REGISTER_ID`].
    pub fn register(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}
