//! The *decrees* by which releases before 0.4.0 rotated a data key. Stores, owners' registers and rotation
//! records still hold them, and each is read as the [`Charter`] that it stands for.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::bounded;
use crate::credential::Admission;
use crate::crypto::{Cluster, PublicKey, Signed, Statement};
use crate::formats::ballot::Era;
use crate::formats::era::{Charter, Edition, Keyring, Listing, MAX_MEMBERS, MAX_SHARE};
use crate::record::Namespace;

/// A member whose key begins with this many zeros is no credential. If the rotation's generation follows
/// them, the member's own generation is the previous one.
const ZEROS: usize = 22;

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
    /// The era that it began.
    pub generation: u32,
    /// Whether every key has been encrypted again.
    pub complete: bool,
    /// Raised whenever the owner signed another.
    pub serial: u32,
    /// Sorted by key.
    #[borsh(deserialize_with = "bounded::list::<{ MAX_MEMBERS + 1 }, _>")]
    pub members: Vec<Member>,
}

impl Statement for Rotation {
    const DOMAIN: &'static str = "quorate/1/rotation";
}

impl Rotation {
    /// Any charter of the same era is later, since its serial is a time in microseconds.
    pub fn edition(&self) -> Edition {
        (Era(self.generation), u64::from(self.complete) << u32::BITS | u64::from(self.serial))
    }

    fn credentials(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.key.0[..ZEROS] != [0; ZEROS])
    }

    fn previous(&self) -> u32 {
        let prefix = [&[0; ZEROS][..], &self.generation.to_be_bytes()].concat();
        let named = self.members.iter().find(|member| member.key.0.starts_with(&prefix));
        named.map_or(u32::MAX, |member| member.generation).min(self.generation.saturating_sub(1))
    }
}

impl From<&Rotation> for Charter {
    fn from(rotation: &Rotation) -> Self {
        let ((current, serial), previous) = (rotation.edition(), Era(rotation.previous()));
        let listed = rotation.credentials().map(|member| {
            let is_kept = member.generation >= rotation.generation;
            let void = Listing::LeftOut(Era(member.generation.saturating_add(1)));
            (member.key, if is_kept { Listing::Member(member.share.clone()) } else { void })
        });
        let oldest = if rotation.complete { current } else { previous };
        Self {
            era: current,
            serial,
            keyring: Keyring { current, previous, is_rotating: !rotation.complete },
            listed: listed.collect(),
            members_only_from: Some(if oldest > Era::FIRST { oldest } else { current }),
            records_from: oldest,
            ..Self::first(rotation.namespace)
        }
    }
}

/// A rotation, with the admission that names the owner who signed it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decree(pub Arc<(Signed<Admission>, Signed<Rotation>)>);

impl Decree {
    /// Checks its limits, and the chain from the operator.
    pub fn is_valid(&self, cluster: &Cluster) -> bool {
        let (admission, rotation) = &*self.0;
        admission.body.namespace == self.namespace
            && Era(self.generation) > Era::FIRST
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
