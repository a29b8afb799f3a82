//! A write: a header and a ciphertext, named by a fingerprint.

pub(crate) mod column;

use std::io::{Error, ErrorKind, Read};
use std::num::NonZeroU32;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::{SmallVec, smallvec};

use super::ballot::{Ballot, Form, Rank};
use crate::crypto::{Digest, HashDomain};
use crate::record::{Fingerprint, Key, MAX_CIPHERTEXT, Stamp, Version};
use crate::time::{Micros, SECOND};

/// The most ancestors that a trail names.
pub const LONGEST_TRAIL: usize = 4;

/// A write's nearest ancestors, from its parent back to the first that was known to be chosen.
///
/// It is empty if the write is a put that found no parent. [`Fingerprint::ABSENT`] ends it if the key
/// was absent.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Trail(SmallVec<[Fingerprint; 1]>);

/// A derived one would go through an iterator.
impl Clone for Trail {
    #[inline]
    fn clone(&self) -> Self {
        match self[..] {
            [parent] => Self([parent].into()),
            _ => Self(SmallVec::from_slice(self)),
        }
    }
}

impl FromIterator<Fingerprint> for Trail {
    /// Keeps the nearest [`LONGEST_TRAIL`].
    fn from_iter<I: IntoIterator<Item = Fingerprint>>(ancestors: I) -> Self {
        Self(ancestors.into_iter().take(LONGEST_TRAIL).collect())
    }
}

impl Deref for Trail {
    type Target = [Fingerprint];

    #[inline]
    fn deref(&self) -> &[Fingerprint] {
        &self.0
    }
}

impl BorshSerialize for Trail {
    #[inline(always)]
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&[self.len() as u8])?;
        for ancestor in self.iter() {
            ancestor.serialize(writer)?;
        }
        Ok(())
    }
}

impl Trail {
    #[inline]
    fn read(length: u8, reader: &mut impl Read) -> std::io::Result<Self> {
        match usize::from(length) {
            0 => Ok(Self::default()),
            1 => Ok(Self([Fingerprint::deserialize_reader(reader)?].into())),
            2..=LONGEST_TRAIL => {
                (0..length).map(|_| Fingerprint::deserialize_reader(reader)).collect()
            }
            _ => Err(Error::new(ErrorKind::InvalidData, "a trail has too many ancestors")),
        }
    }
}

impl BorshDeserialize for Trail {
    #[inline]
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::read(u8::deserialize_reader(reader)?, reader)
    }
}

/// The second, since the Unix epoch, from which replicas may drop a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct DiscardTime(pub u32);

impl DiscardTime {
    /// The first one at or after `time` that is `offset` seconds past a multiple of `grace` seconds.
    ///
    /// The offset is a keyed hash of the key, so that servers learn a deadline only to within a grace,
    /// and keys don't all fall due at once. A time after the year 2105 has none.
    pub fn rounded_up(time: Micros, grace: NonZeroU32, offset: u32) -> Option<Self> {
        let (second, grace) = (time.div_ceil(SECOND), u64::from(grace.get()));
        let wait = (u64::from(offset) + grace - second % grace) % grace;
        u32::try_from(second + wait).ok().map(Self)
    }

    /// The same instant, on the wall clock.
    pub fn time(self) -> Micros {
        Micros::from(self.0) * SECOND
    }
}

/// What other writers must know of a write without fetching it. Servers see only [`MaskedFlags`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags {
    /// It is a caller's unconditional put or delete, so it can absorb concurrent ones.
    pub is_blind: bool,
    /// It is a transaction's lock, which no put may simply replace.
    pub is_intent: bool,
}

/// A keyed hash that only a namespace's clients can compute.
pub trait Mask {
    /// A pseudorandom byte for this digest.
    fn pad(&self, digest: &Digest) -> u8;
}

/// A write's [`Flags`] under a [`Mask`]. They are also the last two bits of its fingerprint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct MaskedFlags(u8);

impl MaskedFlags {
    const BLIND: u8 = 1;
    const INTENT: u8 = 2;
    const BITS: u8 = Self::BLIND | Self::INTENT;

    /// Splits a fingerprint into the digest that picks its pad, and its flags.
    fn split(Fingerprint(mut bytes): Fingerprint) -> (Digest, Self) {
        let flags = bytes[23] & Self::BITS;
        bytes[23] ^= flags;
        (Digest(bytes), Self(flags))
    }

    fn join(self, Digest(mut bytes): Digest) -> Fingerprint {
        bytes[23] = bytes[23] & !Self::BITS | self.0;
        Fingerprint(bytes)
    }
}

impl BorshDeserialize for MaskedFlags {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            bits @ ..=Self::BITS => Ok(Self(bits)),
            _ => Err(Error::new(ErrorKind::InvalidData, "a write has an unknown flag")),
        }
    }
}

impl Flags {
    /// The flags of the write with this fingerprint. Those of a [`Form::Record`] are random, so a
    /// caller that would act on a set flag must first see the header.
    pub fn of(fingerprint: Fingerprint, mask: &impl Mask) -> Self {
        if fingerprint == Fingerprint::ABSENT {
            return Self::default();
        }
        let (digest, MaskedFlags(masked)) = MaskedFlags::split(fingerprint);
        let bits = masked ^ mask.pad(&digest);
        Self {
            is_blind: bits & MaskedFlags::BLIND != 0,
            is_intent: bits & MaskedFlags::INTENT != 0,
        }
    }

    fn masked(self, fingerprint: Fingerprint, mask: &impl Mask) -> MaskedFlags {
        let bits = (u8::from(self.is_blind) * MaskedFlags::BLIND)
            | (u8::from(self.is_intent) * MaskedFlags::INTENT);
        MaskedFlags((bits ^ mask.pad(&MaskedFlags::split(fingerprint).0)) & MaskedFlags::BITS)
    }
}

/// What servers see of a write, apart from its key and size.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// Its place in its key's history.
    pub ballot: Ballot,
    /// Present in an identity write, which repeats a ciphertext: see [`Header::origin`].
    pub inherited_origin: Option<Ballot>,
    /// Present if it is a tombstone, or its value has a deadline.
    pub discard: Option<DiscardTime>,
    /// Its ancestors.
    pub trail: Trail,
    /// Its flags.
    pub flags: MaskedFlags,
}

impl Header {
    /// What a stored record of this version stands for.
    pub fn of_record(version: Version) -> Self {
        Self { ballot: version.into(), ..Self::default() }
    }

    /// The ballot of encryption. The ciphertext is bound to it, and its era picks the data key.
    pub fn origin(&self) -> Ballot {
        self.inherited_origin.unwrap_or(self.ballot)
    }

    /// The fingerprint of the write of `key` with this header, whose ciphertext has this digest.
    pub fn fingerprint(&self, key: &Key, digest: &Digest) -> Fingerprint {
        self.fingerprint_from(
            key,
            digest,
            Digest::of(HashDomain::Write, &self.covered(key, digest)),
        )
    }

    #[inline(always)]
    fn covered(&self, key: &Key, digest: &Digest) -> impl BorshSerialize {
        let Self { ballot, inherited_origin, discard, trail, flags: _ } = self;
        (&key.namespace, &key.id, ballot, inherited_origin, discard, trail, digest)
    }

    /// The same, given the hash of what a write's fingerprint [covers](Header::covered).
    #[inline]
    fn fingerprint_from(&self, key: &Key, digest: &Digest, covered: Digest) -> Fingerprint {
        match self.ballot.record_version() {
            // A record's leaf covers no other field, so a header that sets one must not get it.
            Some(version) if *self == Self::of_record(version) => {
                Fingerprint::of(&Stamp { version, digest: *digest }.leaf(key))
            }
            _ => self.flags.join(covered),
        }
    }
}

/// A write that nobody has hashed yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Write {
    /// Its header.
    pub header: Header,
    /// Holds the name, the value or its absence, any deadline, and the stamp.
    pub ciphertext: Bytes,
}

impl Write {
    /// Whether it obeys the limits that every replica enforces.
    #[inline]
    pub fn is_well_formed(&self) -> bool {
        let Header { ballot, inherited_origin, .. } = self.header;
        let is_of_its_form = match ballot.record_version() {
            Some(version) => ballot > Ballot::ZERO && self.header == Header::of_record(version),
            None => inherited_origin.is_none_or(|origin| origin < ballot),
        };
        is_of_its_form && self.ciphertext.len() <= MAX_CIPHERTEXT
    }
}

/// A write without its ciphertext. It is enough to check the write's fingerprint and follow its trail.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    /// The write's header.
    pub header: Header,
    /// The digest of its ciphertext.
    pub digest: Digest,
}

impl Link {
    /// The write's rank, if it is a write of `key`.
    pub fn rank(&self, key: &Key) -> Rank {
        Rank { ballot: self.header.ballot, fingerprint: self.header.fingerprint(key, &self.digest) }
    }
}

/// A write with its hashes worked out. Its fields are private, so they always agree.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HashedWrite {
    key: Key,
    link: Link,
    ciphertext: Bytes,
    fingerprint: Fingerprint,
}

impl HashedWrite {
    /// Hashes a write of `key`.
    #[inline]
    pub fn new(key: Key, Write { header, ciphertext }: Write) -> Self {
        let digest = Digest::of(HashDomain::Ciphertext, &ciphertext[..]);
        let fingerprint = header.fingerprint(&key, &digest);
        Self { key, link: Link { header, digest }, ciphertext, fingerprint }
    }

    /// The same for many, at under half of the cost.
    pub fn all(writes: impl Iterator<Item = (Key, Write)>) -> Vec<Self> {
        let (digest, fingerprint) = (Digest([0; _]), Fingerprint::ABSENT);
        let mut all = Vec::from_iter(writes.map(|(key, Write { header, ciphertext })| Self {
            key,
            link: Link { header, digest },
            ciphertext,
            fingerprint,
        }));
        let mut hashes: SmallVec<[_; 256]> = smallvec![digest; all.len()];
        Digest::of_all(HashDomain::Ciphertext, &mut hashes, |at| &all[at].ciphertext[..]);
        all.iter_mut().zip(&hashes).for_each(|(it, digest)| it.link.digest = *digest);
        Digest::of_all(HashDomain::Write, &mut hashes, |at| {
            all[at].link.header.covered(&all[at].key, &all[at].link.digest)
        });
        for (Self { key, link, fingerprint, .. }, covered) in all.iter_mut().zip(&hashes) {
            *fingerprint = link.header.fingerprint_from(key, &link.digest, *covered);
        }
        all
    }

    /// Gives a new write its flags.
    #[must_use]
    pub fn with_flags(mut self, flags: Flags, mask: &impl Mask) -> Self {
        assert_eq!(self.link.header.ballot.form, Form::Write, "a record has no flags");
        self.link.header.flags = flags.masked(self.fingerprint, mask);
        self.fingerprint = self.link.header.flags.join(self.leaf());
        self
    }

    /// Its flags.
    pub fn flags(&self, mask: &impl Mask) -> Flags {
        match self.header().ballot.form {
            Form::Record => Flags::default(),
            Form::Write => Flags::of(self.fingerprint, mask),
        }
    }

    /// The *identity write* of this one at `ballot`: the same ciphertext, origin, discard time and
    /// intent flag. It is never blind, or it would absorb a put that it does not follow.
    #[must_use]
    pub fn identity(&self, ballot: Ballot, trail: Trail, mask: &impl Mask) -> Self {
        let inherited_origin = Some(self.header().origin());
        let header = Header { ballot, inherited_origin, trail, ..self.header().clone() };
        let link = Link { header, digest: self.link.digest };
        let fingerprint = link.rank(&self.key).fingerprint;
        let flags = Flags { is_blind: false, ..self.flags(mask) };
        Self { link, fingerprint, ..self.clone() }.with_flags(flags, mask)
    }

    /// Its key.
    pub fn key(&self) -> &Key {
        &self.key
    }

    /// Its header.
    #[inline]
    pub fn header(&self) -> &Header {
        &self.link.header
    }

    /// Its header, and its ciphertext's digest.
    pub fn link(&self) -> &Link {
        &self.link
    }

    /// Its ciphertext, which may keep its whole batch's in memory.
    pub fn ciphertext(&self) -> &Bytes {
        &self.ciphertext
    }

    /// Its ballot and fingerprint.
    #[inline]
    pub fn rank(&self) -> Rank {
        Rank { ballot: self.header().ballot, fingerprint: self.fingerprint }
    }

    /// Its fingerprint, as a leaf of its writer's batch.
    #[inline]
    pub fn leaf(&self) -> Digest {
        Digest(self.fingerprint.0)
    }

    /// The write, to be sent.
    #[inline]
    pub fn write(&self) -> Write {
        Write { header: self.header().clone(), ciphertext: self.ciphertext.clone() }
    }
}
