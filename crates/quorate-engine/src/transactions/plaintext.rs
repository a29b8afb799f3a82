//! A write's plaintext, which is version 3 of the envelope.
//!
//! It is the values, the name, the fields, zeros up to a size class, the offset of the fields in four
//! bytes, and the format. The value comes first so that a get can hand over the decrypted buffer. An
//! intent holds only once the bytes that its two values share. A stamp is left out if it is the
//! *origin*, the ballot of encryption, which identity writes keep, or the ballot just below that.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::SmallVec;

use super::delta::Delta;
use super::status::AttemptId;
use super::upgrade::OldId;
use super::version::{Body, Intent, MAX_UNLOCKED, Premises, Stamp, Version};
use crate::envelope::{self, Content, MAX_ANNOTATION, Space};
use crate::error::Reason;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{MAX_CIPHERTEXT, MAX_NAME, MAX_VALUE};
use quorate_protocol::time::Micros;

const FORMAT: u8 = 3;
const TRAILER: usize = 5;
const FITS: &str = "its lists are short";

/// The longest plaintext: an intent with two values and every premise.
pub const MAX_PLAINTEXT: usize = MAX_CIPHERTEXT - 40;

/// The step between the size classes of intents that are longer than any plain version.
const LARGE_STEP: usize = 128 << 10;
/// The longest padded plain version.
const LARGEST_PLAIN: usize = MAX_NAME + MAX_VALUE + 216;

/// A key's name, and what one write says of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plaintext<N = Bytes> {
    /// The space of the name.
    pub space: Space,
    /// The key's name.
    pub name: N,
    /// What the key holds.
    pub body: Body,
}

/// What a plaintext that is no intent says of its key. It borrows the name, and copies no value.
pub(crate) struct Unlocked<'a> {
    pub(crate) space: Space,
    pub(crate) name: &'a [u8],
    pub(crate) stamp: Stamp,
    /// It has the length of the value, with which the plaintext begins.
    pub(crate) content: Option<Content<u32>>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
enum StoredStamp {
    Origin,
    Other(Stamp),
    /// The ballot just below the origin. Tidying usually takes the step after its intent's.
    Previous,
}

/// A version, with its value's length in place of the value.
#[derive(BorshSerialize)]
struct Outline<'a> {
    stamp: StoredStamp,
    content: Option<Content<u32>>,
    extras: Extras<'a>,
}

/// A version's annotation, whether its deadline is shared, and its script's time. Most have none of them.
#[derive(BorshSerialize)]
enum Extras<'a> {
    None,
    Untimed(&'a [u8], bool),
    Timed(&'a [u8], bool, Micros),
}

#[derive(BorshSerialize)]
#[allow(clippy::large_enum_variant, reason = "it lives only while a plaintext is coded")]
enum Lock<'a> {
    None,
    Intent { id: AttemptId, new: Outline<'a>, source: Source, premises: StoredPremises<'a> },
    Old(OldId),
}

/// They are the last field. Any summary follows them, where others have padding or nothing.
struct StoredPremises<'a>(Cow<'a, Premises>);

impl BorshSerialize for StoredPremises<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.0.serialize(writer)?;
        if self.0.summary.is_some() { self.0.summary.serialize(writer) } else { Ok(()) }
    }
}

impl StoredPremises<'_> {
    fn take(rest: &mut &[u8]) -> Option<Self> {
        let listed = take(rest)?;
        Some(Self(Cow::Owned(Premises { summary: take::<Option<_>>(rest).flatten(), ..listed })))
    }
}

/// Where an intent's new value is.
#[derive(BorshSerialize, BorshDeserialize)]
enum Source {
    /// It follows the old one.
    Whole,
    /// It is the old one.
    Shared,
    /// Its literals follow the old one.
    Delta(Delta),
}

impl Source {
    fn of(old: &[u8], new: &[u8]) -> Self {
        if old == new {
            return Self::Shared;
        }
        Some(Delta::between(old, new)).filter(|it| !it.is_empty()).map_or(Self::Whole, Self::Delta)
    }
}

#[derive(BorshSerialize)]
struct Fields<'a> {
    space: u8,
    version: Outline<'a>,
    lock: Lock<'a>,
}

/// Borsh can't borrow what it reads, so the types that do are read here, field by field.
fn take<T: BorshDeserialize>(rest: &mut &[u8]) -> Option<T> {
    T::deserialize(rest).ok()
}

impl<'a> Extras<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let annotation = |rest: &mut &'a [u8]| {
            let length = take::<u32>(rest)?;
            rest.split_off(..length as usize)
        };
        Some(match take::<u8>(rest)? {
            0 => Self::None,
            1 => Self::Untimed(annotation(rest)?, take(rest)?),
            2 => Self::Timed(annotation(rest)?, take(rest)?, take(rest)?),
            _ => return None,
        })
    }

    fn parts(&self) -> (&'a [u8], bool, Option<Micros>) {
        match *self {
            Self::None => Default::default(),
            Self::Untimed(annotation, is_shared) => (annotation, is_shared, None),
            Self::Timed(annotation, is_shared, time) => (annotation, is_shared, Some(time)),
        }
    }
}

impl<'a> Lock<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        Some(match take::<u8>(rest)? {
            0 => Self::None,
            1 => {
                let (id, new, source) = (take(rest)?, Outline::take(rest)?, take(rest)?);
                Self::Intent { id, new, source, premises: StoredPremises::take(rest)? }
            }
            2 => Self::Old(take(rest)?),
            _ => return None,
        })
    }
}

fn with_bytes<A, B>(content: &Content<A>, bytes: B) -> Content<B> {
    Content { kind: content.kind, deadline: content.deadline, bytes }
}

fn value(version: &Version) -> &[u8] {
    version.content.as_ref().map_or(&[], |content| &content.bytes)
}

impl<'a> Outline<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        Some(Self { stamp: take(rest)?, content: take(rest)?, extras: Extras::take(rest)? })
    }

    fn of(version: &'a Version, origin: Ballot) -> Self {
        let content = version.content.as_ref().map(|it| with_bytes(it, it.bytes.len() as u32));
        let stamp = match version.stamp {
            Stamp::Written(ballot) if ballot == origin => StoredStamp::Origin,
            Stamp::Written(ballot) if ballot == origin.previous() => StoredStamp::Previous,
            other => StoredStamp::Other(other),
        };
        let (annotation, is_shared) = (&version.annotation[..], version.is_deadline_shared);
        let extras = match version.script_time {
            Some(time) => Extras::Timed(annotation, is_shared, time),
            None if annotation.is_empty() && !is_shared => Extras::None,
            None => Extras::Untimed(annotation, is_shared),
        };
        Self { stamp, content, extras }
    }

    fn stamp(&self, origin: Ballot) -> Stamp {
        match self.stamp {
            StoredStamp::Origin => Stamp::Written(origin),
            StoredStamp::Other(stamp) => stamp,
            StoredStamp::Previous => Stamp::Written(origin.previous()),
        }
    }

    /// Takes its value from the front of `values`. It was read from `plaintext`.
    fn fill(self, values: &mut Bytes, (plaintext, origin): (&Bytes, Ballot)) -> Option<Version> {
        let length = self.content.map_or(0, |content| content.bytes as usize);
        let bytes = (length <= values.len()).then(|| values.split_to(length))?;
        let content = self.content.map(|content| with_bytes(&content, bytes));
        let stamp = self.stamp(origin);
        let (annotation, is_deadline_shared, script_time) = self.extras.parts();
        let annotation = plaintext.slice_ref(annotation);
        Some(Version { stamp, content, annotation, is_deadline_shared, script_time })
    }
}

impl<'a> Fields<'a> {
    /// Also gives the space, and the values and the name.
    fn of(plaintext: &'a [u8]) -> Option<(Self, Space, &'a [u8])> {
        let (padded, &[a, b, c, d, FORMAT]) = plaintext.split_last_chunk()? else { return None };
        let (front, mut rest) =
            padded.split_at_checked(u32::from_le_bytes([a, b, c, d]) as usize)?;
        let rest = &mut rest;
        let fields =
            Self { space: take(rest)?, version: Outline::take(rest)?, lock: Lock::take(rest)? };
        let space = *[Space::User, Space::Status, Space::Receipt].get(usize::from(fields.space))?;
        Some((fields, space, front))
    }
}

impl<'a> Unlocked<'a> {
    /// It gives nothing for an intent, for an earlier format, and where [`Plaintext::decode`] would not.
    pub(crate) fn of(plaintext: &'a [u8], origin: Ballot) -> Option<Self> {
        let (Fields { version, lock: Lock::None, .. }, space, front) = Fields::of(plaintext)?
        else {
            return None;
        };
        let length = version.content.map_or(0, |content| content.bytes as usize);
        let (name, stamp) = (front.get(length..)?, version.stamp(origin));
        let annotation = version.extras.parts().0.len();
        (name.len() <= MAX_NAME && fits(length, annotation)).then_some(Self {
            space,
            name,
            stamp,
            content: version.content,
        })
    }
}

fn fits(value: usize, annotation: usize) -> bool {
    value <= MAX_VALUE && annotation <= MAX_ANNOTATION
}

fn size_class(length: usize) -> usize {
    match length {
        ..=LARGEST_PLAIN => quorate_protocol::padding::padded(length),
        _ => length.next_multiple_of(LARGE_STEP).min(MAX_PLAINTEXT),
    }
}

impl<N: AsRef<[u8]>> Plaintext<N> {
    /// Whether a client may write it. No other is read, since a backup that held it could not be restored.
    pub fn is_within_limits(&self) -> bool {
        let fits = |it: &Version| fits(value(it).len(), it.annotation.len());
        self.name.as_ref().len() <= MAX_NAME
            && match &self.body {
                Body::Plain(version) | Body::OldIntent(_, version) => fits(version),
                Body::Intent(it) => {
                    let most = if it.premises.summary.is_some() { 0 } else { MAX_UNLOCKED };
                    fits(&it.old) && fits(&it.new) && it.premises.unlocked.len() <= most
                }
            }
    }

    /// The bytes to encrypt at `origin`. Re-encryption must therefore decode and encode them again.
    ///
    /// # Panics
    /// Unless it [is within limits](Self::is_within_limits).
    pub fn encode(&self, origin: Ballot) -> Vec<u8> {
        assert!(self.is_within_limits(), "the caller checks lengths");
        let mut parts = SmallVec::<[&[u8]; 6]>::new();
        let (version, lock) = match &self.body {
            Body::Plain(version) => (version, Lock::None),
            Body::OldIntent(id, version) => (version, Lock::Old(*id)),
            Body::Intent(intent) => {
                let Intent { id, old, new, premises } = &**intent;
                let source = Source::of(value(old), value(new));
                match &source {
                    Source::Whole => parts.push(value(new)),
                    Source::Shared => {}
                    Source::Delta(delta) => parts.extend(delta.literals(value(new))),
                }
                let (new, premises) =
                    (Outline::of(new, origin), StoredPremises(Cow::Borrowed(premises)));
                (old, Lock::Intent { id: *id, new, source, premises })
            }
        };
        let fields =
            Fields { space: self.space as u8, version: Outline::of(version, origin), lock };
        parts.insert(0, value(version));
        parts.push(self.name.as_ref());
        let offset: usize = parts.iter().map(|part| part.len()).sum();
        let length = size_class(offset + borsh::object_length(&fields).expect(FITS) + TRAILER);
        let mut plaintext = Vec::with_capacity(length);
        parts.iter().for_each(|part| plaintext.extend_from_slice(part));
        fields.serialize(&mut plaintext).expect(FITS);
        plaintext.resize(length - TRAILER, 0);
        plaintext.extend((offset as u32).to_le_bytes());
        plaintext.push(FORMAT);
        plaintext
    }
}

impl Plaintext {
    /// Reads any release's plaintext that was encrypted at `origin`, without copying a value.
    pub fn decode(plaintext: &Bytes, origin: Ballot) -> Option<Self> {
        let decoded = match plaintext.last()? {
            &FORMAT => Self::decode_own(plaintext, origin),
            _ => Self::decode_earlier(plaintext, origin),
        };
        decoded.filter(Self::is_within_limits)
    }

    fn decode_own(plaintext: &Bytes, origin: Ballot) -> Option<Self> {
        let (Fields { version, lock, .. }, space, front) = Fields::of(plaintext)?;
        let mut front = plaintext.slice_ref(front);
        let whence = (plaintext, origin);
        let version = version.fill(&mut front, whence)?;
        let body = match lock {
            Lock::None => Body::Plain(version),
            Lock::Old(id) => Body::OldIntent(id, version),
            Lock::Intent { id, new, source, premises } => {
                let new = match source {
                    Source::Whole => new.fill(&mut front, whence)?,
                    Source::Shared => {
                        new.fill(&mut plaintext.slice_ref(value(&version)), whence)?
                    }
                    Source::Delta(delta) => {
                        let (mut rest, length) = (&front[..], new.content?.bytes as usize);
                        let whole = delta.apply(value(&version), &mut rest, length)?;
                        front = plaintext.slice_ref(rest);
                        new.fill(&mut whole.into(), whence)?
                    }
                };
                Body::Intent(Box::new(Intent {
                    id,
                    old: version,
                    new,
                    premises: premises.0.into_owned(),
                }))
            }
        };
        Some(Self { space, name: front, body })
    }

    fn decode_earlier(plaintext: &Bytes, origin: Ballot) -> Option<Self> {
        let old = envelope::Envelope::decode(plaintext)?;
        let version = Version {
            stamp: Stamp::Written(origin),
            content: old.content.map(|it| with_bytes(&it, plaintext.slice_ref(it.bytes))),
            annotation: plaintext.slice_ref(old.annotation),
            is_deadline_shared: old.mark.is_some()
                && old.content.is_some_and(|it| it.deadline.is_some()),
            script_time: None,
        };
        let body = match old.intent {
            Some(id) => Body::OldIntent(id, version),
            None => Body::Plain(version),
        };
        Some(Self { space: old.space, name: plaintext.slice_ref(old.name), body })
    }

    /// What a plaintext says of the key `name` in `space`.
    pub fn body_of(
        (space, name): (Space, &[u8]),
        plaintext: &Bytes,
        origin: Ballot,
    ) -> Result<Body, Reason> {
        let own =
            Self::decode(plaintext, origin).filter(|it| (it.space, &*it.name) == (space, name));
        own.map(|it| it.body).ok_or(Reason::Malformed)
    }

    /// The plaintext of a hidden key's value, which is written at `ballot`.
    pub(crate) fn hidden(
        space: Space,
        name: &[u8],
        ballot: Ballot,
        content: Option<Content<Bytes>>,
    ) -> Self {
        let blank = Version::missing(Default::default());
        let body = Body::Plain(Version { stamp: Stamp::Written(ballot), content, ..blank });
        Self { space, name: Bytes::copy_from_slice(name), body }
    }

    /// The value of a hidden key, unless its plaintext is of any other kind.
    pub(crate) fn hidden_value(key: (Space, &[u8]), plaintext: &Bytes) -> Option<Bytes> {
        let Ok(Body::Plain(version)) = Self::body_of(key, plaintext, Ballot::ZERO) else {
            return None;
        };
        Some(version.content?.bytes)
    }
}
