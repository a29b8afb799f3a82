//! The statements that begin a namespace's eras.
//!
//! The owner signs a *charter* to revoke a credential or rotate the data key, and the operator a *recovery*
//! to restore or salvage a group. A recovery *closes* the namespace, until a charter that names it *reopens* it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::ballot::{Ballot, Era};
use super::bounds::Bounds;
use crate::bounded;
use crate::credential::Admission;
use crate::crypto::{Cluster, PublicKey, Signed, Statement, Verified};
use crate::map::GroupId;
use crate::record::{Id, Namespace};
use crate::rotation::Decree;

/// The most credentials that a charter lists, with or without a share.
pub const MAX_LISTED: usize = 1 << 14;

/// The most of them that have a share.
pub const MAX_MEMBERS: usize = 4096;

/// The most [retired](Charter::retired) data keys.
pub const MAX_RETIRED: usize = 256;

/// The most recoveries that a charter [names](Charter::reopened).
pub const MAX_REOPENED: usize = 1024;

/// The longest share, or encrypted data key.
pub(crate) const MAX_SHARE: usize = 256;

/// The most namespaces that one survey asks about.
pub const MAX_SURVEYED: usize = 1024;

/// The id of the one key in a [`Namespace::register`].
pub const REGISTER_ID: Id = Id([0; 16]);

impl Namespace {
    /// Where copies of the owner's file agree on each charter, by compare-and-swap, before any is
    /// signed. It is a namespace of its own, so that a thief can neither write there nor use up its
    /// ballots. Only the owner's key is granted access, and only to [`REGISTER_ID`].
    pub fn register(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}

/// A charter's era and serial.
pub type Edition = (Era, u64);

/// The last recovery that a charter names, and its edition. One with a higher precedence replaces it, so no charter
/// that a recovery has erased comes back, whatever clocks numbered it.
pub type Precedence = (Era, Edition);

/// What a charter says of one credential.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Listing {
    /// It has access. This is the current and the previous data key, encrypted to its key.
    Member(Bytes),
    /// The rotation that began this era did not keep it. Its signatures are void from then on.
    LeftOut(Era),
    /// Its signatures are void in this era and later ones, and it may never be a member again.
    Revoked(Era),
}

/// The data keys that may be in use. Each is named by the era that it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keyring {
    /// Writers encrypt with this one.
    pub current: Era,
    /// The one before, which members get too.
    pub previous: Era,
    /// Whether some key may still have to be encrypted again.
    pub is_rotating: bool,
}

/// The owner's statement of who may sign and read. Each says all that the earlier ones did.
///
/// Copies of the owner's file agree on it by compare-and-swap before one of them signs it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charter {
    /// The namespace.
    pub namespace: Namespace,
    /// For the era of each recovery that closed the namespace, the era in which the owner reopened it.
    pub reopened: BTreeMap<Era, Era>,
    /// The era of the last revocation or rotation.
    pub era: Era,
    /// Orders the charters of one era. It follows the owner's clock, so a restore can't make it repeat.
    pub serial: u64,
    /// The data keys.
    pub keyring: Keyring,
    /// The data keys before the keyring's, each encrypted under the current one. A restore can bring back
    /// writes that need them.
    pub retired: BTreeMap<Era, Bytes>,
    /// By each credential's key.
    pub listed: BTreeMap<PublicKey, Listing>,
    /// From this era on, only members may sign. It is absent until the first rotation.
    pub members_only_from: Option<Era>,
    /// Stored records below this era are void, since a rotation before 0.4.0 left them behind.
    pub records_from: Era,
}

/// Where release 0.4.0 has only the tag of an option, a bit says that [`Charter::reopened`] follows. So a charter that
/// names no recovery has the bytes which that release signed.
const MEMBERS_ONLY: u8 = 1;
const REOPENED: u8 = 2;

impl BorshSerialize for Charter {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.namespace, self.era, self.serial, self.keyring).serialize(writer)?;
        let reopened = Some(&self.reopened).filter(|it| !it.is_empty());
        let bits =
            self.members_only_from.map_or(0, |_| MEMBERS_ONLY) | reopened.map_or(0, |_| REOPENED);
        (&self.retired, &self.listed, bits).serialize(writer)?;
        self.members_only_from.iter().try_for_each(|it| it.serialize(writer))?;
        reopened.iter().try_for_each(|it| it.serialize(writer))?;
        self.records_from.serialize(writer)
    }
}

impl BorshDeserialize for Charter {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (namespace, era, serial, keyring) = BorshDeserialize::deserialize_reader(reader)?;
        let mut charter = Self { era, serial, keyring, ..Self::first(namespace) };
        charter.retired = bounded::map::<MAX_RETIRED, _, _>(reader)?;
        charter.listed = bounded::map::<{ MAX_LISTED + MAX_MEMBERS }, _, _>(reader)?;
        let bits = u8::deserialize_reader(reader)?;
        if bits & MEMBERS_ONLY != 0 {
            charter.members_only_from = Some(Era::deserialize_reader(reader)?);
        }
        if bits & REOPENED != 0 {
            charter.reopened = bounded::map::<MAX_REOPENED, _, _>(reader)?;
        }
        if bits & !MEMBERS_ONLY != if charter.reopened.is_empty() { 0 } else { REOPENED } {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a charter has a false bit"));
        }
        charter.records_from = Era::deserialize_reader(reader)?;
        Ok(charter)
    }
}

impl Statement for Charter {
    const DOMAIN: &'static str = "quorate/1/charter";
}

/// A charter, after the admission that names the owner who signed it.
pub type SignedCharter = Box<(Signed<Admission>, Signed<Charter>)>;

/// Why a charter can't be changed as asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CharterError {
    #[error("too many rotations in a row have not finished")]
    Rotating,
    #[error("{0} has been revoked, so it is not given the data key")]
    Revoked(PublicKey),
    #[error("the namespace lists too many credentials; rotate its data key to make room")]
    TooMany,
    #[error("at most {MAX_MEMBERS} credentials can have the data key, counting the owner")]
    TooManyMembers,
}

impl Charter {
    /// What holds until the owner signs one.
    pub fn first(namespace: Namespace) -> Self {
        Self {
            namespace,
            reopened: BTreeMap::new(),
            era: Era::FIRST,
            serial: 0,
            keyring: Keyring { current: Era::FIRST, previous: Era::FIRST, is_rotating: false },
            retired: BTreeMap::new(),
            listed: BTreeMap::new(),
            members_only_from: None,
            records_from: Era::FIRST,
        }
    }

    /// Its place among the charters that name the same recovery.
    pub fn edition(&self) -> Edition {
        (self.era, self.serial)
    }

    /// Its place among all of the namespace's charters.
    pub fn precedence(&self) -> Precedence {
        (self.last_reopened(), self.edition())
    }

    /// The era of the last recovery that it names, or zero.
    pub fn last_reopened(&self) -> Era {
        self.reopened.last_key_value().map_or(Era(0), |(recovery, _)| *recovery)
    }

    /// Names more recoveries, each with the era that reopened the namespace.
    #[must_use]
    pub fn reopen(mut self, recoveries: impl IntoIterator<Item = (Era, Era)>) -> Self {
        for (recovery, era) in recoveries {
            self.reopened.entry(recovery).or_insert(era);
            if self.reopened.len() > MAX_REOPENED {
                self.reopened.pop_first();
            }
        }
        self
    }

    /// Whether it lists this key as revoked.
    pub fn has_revoked(&self, key: &PublicKey) -> bool {
        matches!(self.listed.get(key), Some(Listing::Revoked(_)))
    }

    /// The keys that have a share.
    pub fn members(&self) -> impl Iterator<Item = &PublicKey> {
        self.listed.iter().filter(|(_, it)| matches!(it, Listing::Member(_))).map(|(key, _)| key)
    }

    /// Whether the signature of a writer with this key counts in `era`, if that era has begun.
    pub fn allows(&self, signer: &PublicKey, era: Era) -> bool {
        self.void_from(signer).is_none_or(|void| era < void)
    }

    /// The last era, up to its own, in which it lets a writer with this key sign.
    pub fn last_allowed(&self, signer: &PublicKey) -> Option<Era> {
        self.void_from(signer)
            .map_or(Some(self.era), |void| Some(self.era.min(Era(void.0.checked_sub(1)?))))
    }

    /// Whether it shows that it has voided `signer` no earlier than `other`.
    pub fn has_outlasted(&self, signer: &PublicKey, other: &PublicKey) -> bool {
        let Some((own, others)) = self.void_from(signer).zip(self.void_from(other)) else {
            return false;
        };
        // A rotation forgets whom earlier ones left out, and they then seem void from its own era.
        let rotations = self.retired.keys().chain([&self.keyring.previous, &self.keyring.current]);
        let may_be_forgotten =
            rotations.filter(|it| **it > Era::FIRST).skip(1).any(|it| *it == own)
                || own <= self.records_from;
        let is_left_out = matches!(self.listed.get(signer), Some(Listing::LeftOut(_)));
        others <= own && (is_left_out || !may_be_forgotten)
    }

    fn void_from(&self, signer: &PublicKey) -> Option<Era> {
        match self.listed.get(signer) {
            Some(Listing::Member(_)) => None,
            Some(Listing::LeftOut(void) | Listing::Revoked(void)) => Some(*void),
            None => self.members_only_from,
        }
    }

    /// The data keys of a member, encrypted to its key.
    pub fn share(&self, member: &PublicKey) -> Option<&Bytes> {
        match self.listed.get(member)? {
            Listing::Member(share) => Some(share),
            Listing::LeftOut(_) | Listing::Revoked(_) => None,
        }
    }

    /// Voids the signatures of `signers` from `era`, which must be above every era that has begun.
    ///
    /// A revocation can't name a time instead, since a thief chooses its own ballots.
    pub fn revoke(mut self, era: Era, signers: &[PublicKey]) -> Result<Self, CharterError> {
        assert!(era > self.era, "a revocation begins an era");
        self.era = era;
        for signer in signers {
            let void = match self.listed.get(signer) {
                Some(Listing::Member(_)) => era,
                Some(Listing::LeftOut(void) | Listing::Revoked(void)) => *void,
                None => self.members_only_from.unwrap_or(era),
            };
            self.listed.insert(*signer, Listing::Revoked(void));
        }
        self.within_limits()
    }

    /// Begins `era` with a new data key, which only those in `shares` get. All others lose access.
    ///
    /// It may overtake a rotation that has not finished. Records then still need every data key since the last that
    /// did, so it refuses long before it would have to forget one of those.
    pub fn rotate(
        mut self,
        era: Era,
        shares: BTreeMap<PublicKey, Bytes>,
    ) -> Result<Self, CharterError> {
        assert!(era > self.era, "a rotation begins an era");
        let in_use = self.retired.keys().filter(|key| Some(**key) >= self.members_only_from);
        if self.keyring.is_rotating && in_use.count() >= MAX_RETIRED / 2 {
            return Err(CharterError::Rotating);
        }
        let unlisted = self.members_only_from.map(Listing::LeftOut);
        self.listed.retain(|_, listing| Some(&*listing) != unlisted.as_ref());
        let members = self.listed.values_mut().filter(|it| matches!(it, Listing::Member(_)));
        members.for_each(|listing| *listing = Listing::LeftOut(era));
        shares.into_iter().try_for_each(|(member, share)| self.admit(member, share))?;
        self.members_only_from = self.members_only_from.or(Some(era));
        let Keyring { current, previous, .. } = self.keyring;
        self.keyring = Keyring { current: era, previous: current, is_rotating: true };
        self.era = era;
        self.retired.values_mut().for_each(Bytes::clear);
        self.retire(previous);
        self.within_limits()
    }

    /// Lists an older data key, for the owner to encrypt before it signs. Every credential has the first.
    pub fn retire(&mut self, key: Era) {
        if Era::FIRST < key && key < self.keyring.current && key != self.keyring.previous {
            self.retired.entry(key).or_default();
        }
        if self.retired.len() > MAX_RETIRED {
            self.retired.pop_first();
        }
    }

    /// Gives one more credential the data keys. It begins no era.
    pub fn add_member(mut self, member: PublicKey, share: Bytes) -> Result<Self, CharterError> {
        self.admit(member, share)?;
        self.within_limits()
    }

    fn admit(&mut self, member: PublicKey, share: Bytes) -> Result<(), CharterError> {
        match self.listed.insert(member, Listing::Member(share)) {
            Some(Listing::Revoked(_)) => Err(CharterError::Revoked(member)),
            _ => Ok(()),
        }
    }

    /// Ends the rotation, once its era is complete and every key has been encrypted again.
    ///
    /// Nothing undecided is left below that era, so it forgets who was left out before. If room is short, it
    /// forgets whom it left out itself, and earlier revocations too.
    /// Such a key stays shut out unless the owner makes it a member.
    #[must_use]
    pub fn finish_rotation(mut self) -> Self {
        let complete = self.keyring.current;
        let is_crowded = self.listed.len() > MAX_LISTED / 2;
        self.listed.retain(|_, listing| match listing {
            Listing::Member(_) => true,
            Listing::LeftOut(void) => *void == complete && !is_crowded,
            Listing::Revoked(void) => *void > complete || !is_crowded,
        });
        (self.members_only_from, self.keyring.is_rotating) = (Some(complete), false);
        self
    }

    fn within_limits(self) -> Result<Self, CharterError> {
        self.check_limits().map(|()| self)
    }

    /// A rotation has room for its members however many were revoked, since it is what makes room.
    fn check_limits(&self) -> Result<(), CharterError> {
        if self.members().count() > MAX_MEMBERS {
            return Err(CharterError::TooManyMembers);
        }
        let shares = self.members().filter_map(|key| self.share(key));
        let most = MAX_LISTED + if self.keyring.is_rotating { MAX_MEMBERS } else { 0 };
        let fits = self.listed.len() <= most
            && self.retired.len() <= MAX_RETIRED
            && self.reopened.len() <= MAX_REOPENED
            && shares.chain(self.retired.values()).all(|share| share.len() <= MAX_SHARE);
        fits.then_some(()).ok_or(CharterError::TooMany)
    }
}

/// What the operator did to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// All of its disks were replaced by copies.
    Restore {
        /// The lowest watermark on any of the copies.
        floor: Ballot,
    },
    /// Its members merged from too few intact disks.
    Salvage,
}

/// The operator's statement that a group may have lost writes from before this era.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The namespace.
    pub namespace: Namespace,
    /// The era that it begins, in every group. It is above that of every earlier recovery, even an erased one.
    pub era: Era,
    /// The group.
    pub group: GroupId,
    /// What was done.
    pub remedy: Remedy,
    /// Whether it closes the namespace. That of a register does not, nor does one from before release 0.5.0.
    pub closes: bool,
}

/// The remedy's stored number has a bit for each of these.
const SALVAGE: u8 = 1;
const CLOSES: u8 = 2;

impl BorshSerialize for Recovery {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.namespace, self.era, self.group).serialize(writer)?;
        let closes = if self.closes { CLOSES } else { 0 };
        match self.remedy {
            Remedy::Restore { floor } => (closes, floor).serialize(writer),
            Remedy::Salvage => (closes | SALVAGE).serialize(writer),
        }
    }
}

impl BorshDeserialize for Recovery {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (namespace, era, group, bits): (_, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        let remedy = match bits & !CLOSES {
            0 => Remedy::Restore { floor: Ballot::deserialize_reader(reader)? },
            SALVAGE => Remedy::Salvage,
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "the remedy is unknown")),
        };
        Ok(Self { namespace, era, group, remedy, closes: bits & CLOSES != 0 })
    }
}

impl Recovery {
    /// Whether it is a restore, and no salvage.
    pub fn is_restore(&self) -> bool {
        self.remedy != Remedy::Salvage
    }
}

impl Statement for Recovery {
    const DOMAIN: &'static str = "quorate/1/recovery";
}

/// The operator's statement that some group may have lost writes from before this era, in any namespace.
///
/// A [`Recovery`] is signed only for the namespaces that a server still knows. This begins no era, and only
/// ends the cursors and checkpoints that rely on earlier writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Loss(pub Era);

impl Statement for Loss {
    const DOMAIN: &'static str = "quorate/1/loss";
}

/// Something that begins an era or amends one, with all that is needed to check it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum EraCertificate {
    /// Signed by the owner.
    Charter(SignedCharter),
    /// Signed by the operator.
    Recovery(Box<Signed<Recovery>>),
    /// A rotation that an earlier release stored.
    Decree(Decree),
}

impl EraCertificate {
    /// Its namespace.
    pub fn namespace(&self) -> Namespace {
        match self {
            Self::Charter(signed) => signed.1.body.namespace,
            Self::Recovery(signed) => signed.body.namespace,
            Self::Decree(decree) => decree.namespace,
        }
    }

    /// The charter that it is or stands for.
    pub fn charter(&self) -> Option<Charter> {
        match self {
            Self::Charter(signed) => Some(signed.1.body.clone()),
            Self::Decree(decree) => Some(Charter::from(&**decree)),
            Self::Recovery(_) => None,
        }
    }

    /// The era that it begins or amends.
    pub fn era(&self) -> Era {
        match self {
            Self::Charter(signed) => signed.1.body.era,
            Self::Recovery(signed) => signed.body.era,
            Self::Decree(decree) => decree.edition().0,
        }
    }

    /// Orders charters. Signatures order the rivals of one edition, so that everyone keeps the same one.
    pub(crate) fn precedence(&self) -> Option<(Precedence, Option<[u8; 64]>)> {
        match self {
            Self::Charter(it) => Some((it.1.body.precedence(), Some(it.1.signature.0))),
            Self::Decree(decree) => Some(((Era(0), decree.edition()), None)),
            Self::Recovery(_) => None,
        }
    }

    /// Checks its limits, and the chain from the operator.
    pub fn verify(self, cluster: &Cluster) -> Option<Verified<Self>> {
        let is_valid = match &self {
            Self::Charter(signed) => {
                let (admission, charter) = &**signed;
                admission.body.namespace == charter.body.namespace
                    && charter.body.check_limits().is_ok()
                    && admission.is_by(cluster, &cluster.operator)
                    && charter.is_by(cluster, &admission.body.owner)
            }
            Self::Recovery(signed) => signed.is_by(cluster, &cluster.operator),
            Self::Decree(decree) => decree.is_valid(cluster),
        };
        is_valid.then_some(Verified(self))
    }
}

/// What keeps an era from being complete at one replica.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    thiserror::Error,
)]
#[allow(missing_docs)]
pub enum Holdup {
    #[error("it waits for its peers")]
    Peers,
    #[error("it is comparing every key with its peers")]
    Comparing,
    #[error("an unfinished write waits for a writer")]
    Writer(Id),
    #[error("an override or a change of the map has yet to end")]
    Suspended,
    #[error("its disk is full")]
    Full,
}

/// Names the latest certificates that somebody has of a namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EraSummary {
    /// The namespace.
    pub namespace: Namespace,
    /// The precedence of its charter.
    pub charter: Precedence,
    /// The highest era of any charter, even an erased one.
    pub chartered: Era,
    /// The era of its last restore or salvage.
    pub recovered: Option<Era>,
}

impl EraSummary {
    /// Whether it names nothing older than `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.has_charters_of(other) && self.recovered >= other.recovered
    }

    /// The same for charters alone.
    pub fn has_charters_of(&self, other: &Self) -> bool {
        self.charter >= other.charter && self.chartered >= other.chartered
    }

    /// The era of its charter.
    pub fn charter_era(&self) -> Era {
        self.charter.1.0
    }
}

/// A replica's word on how far one namespace's eras have got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EraReport {
    /// The certificates on its disk.
    pub known: EraSummary,
    /// Whether it votes on all of its slots.
    pub is_voting: bool,
    /// Whether it has merged all of its slots. A copy that has may still answer no client.
    pub has_merged: bool,
    /// The lowest watermark and horizon, and the highest ceiling and ripe ballot, of its slots. They are zero if it
    /// does not know the namespace, and absent if its disk is lost.
    pub bounds: Option<Bounds>,
    /// What it waits for, if the latest era is not complete.
    pub holdup: Holdup,
}
