//! The files of a backup. None changes once it has its name.
//!
//! | File | Holds |
//! |---|---|
//! | `step-N` | A signed [`Step`]: the keys that have changed since step N − 1 |
//! | `range-N-HASH` | A signed [`Range`]: every key of some slots, each as it was at some time after step N |
//! | `part-N-HASH.age` | Some records of step N or of such a range. Each is the [`borsh`] encoding of an id and a [`Record`](quorate_client::cut::Record) |
//! | `index-N-HASH` | The id and the [`Summary`](quorate_client::cut::Summary) of each record of a part, encrypted for the signer |
//!
//! A step that names ranges is a *restore point*. A key's record there is its last in the steps since the oldest of
//! those ranges. If they have none, it is the one in the first of the ranges that has its slot.
//!
//! At a *gap* the servers can no longer list the changes. The next step then names the last point's ranges as
//! *patched*. The ranges after it are *patches*, which have only the keys that differ from the indexes. The step after
//! that has their parts before its own, so a restore reads no patch.

use std::fmt;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::cut::Mark;
use quorate_client::keys::Access;
use quorate_protocol::credential::Holder;
use quorate_protocol::crypto::{Claim, Cluster, Signature, Statement};
use quorate_protocol::map::SlotSet;
use quorate_protocol::time::Micros;
use sha2::{Digest, Sha256};

use super::folder::Folder;

pub(super) type Hash = [u8; 32];

pub(super) fn hash(bytes: &[u8]) -> Hash {
    Sha256::digest(bytes).into()
}

/// A file's name. The number is that of a step, and the others have the start of the file's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Name {
    Index(u64, u64),
    Part(u64, u64),
    Range(u64, u64),
    Step(u64),
}

fn start(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.first_chunk().expect("a hash is longer"))
}

impl Name {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let mut words = text.trim_end_matches(".age").split('-');
        let (kind, step) = (words.next()?, words.next()?.parse().ok()?);
        let name = match (kind, words.next().and_then(|it| u64::from_str_radix(it, 16).ok())) {
            ("index", Some(hash)) => Self::Index(step, hash),
            ("part", Some(hash)) => Self::Part(step, hash),
            ("range", Some(hash)) => Self::Range(step, hash),
            _ => Self::Step(step),
        };
        (name.to_string() == text).then_some(name)
    }

    pub(super) fn step(self) -> u64 {
        let (Self::Index(step, _) | Self::Part(step, _) | Self::Range(step, _) | Self::Step(step)) =
            self;
        step
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Index(step, hash) => write!(formatter, "index-{step:010}-{hash:016x}"),
            Self::Part(step, hash) => write!(formatter, "part-{step:010}-{hash:016x}.age"),
            Self::Range(step, hash) => write!(formatter, "range-{step:010}-{hash:016x}"),
            Self::Step(step) => write!(formatter, "step-{step:010}"),
        }
    }
}

/// Names a step, a range or a part by the number in its name and the hash of its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Link {
    pub(super) step: u64,
    pub(super) hash: Hash,
}

impl Link {
    pub(super) fn as_range(&self) -> Name {
        Name::Range(self.step, start(&self.hash))
    }
}

/// What a part has. A long list's pages lie in other slots than its head, so a job that is only for some slots, or
/// only for long lists, can leave most parts unread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Holds {
    /// Absent ones too.
    Keys,
    Heads,
    Pages,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Part {
    pub(super) file: Link,
    pub(super) holds: Holds,
    pub(super) length: u64,
    /// The hash and the length of its index.
    pub(super) index: (Hash, u64),
}

impl Part {
    pub(super) fn name(&self) -> Name {
        Name::Part(self.file.step, start(&self.file.hash))
    }

    pub(super) fn index_name(&self) -> Name {
        Name::Index(self.file.step, start(&self.index.0))
    }

    /// Its own and its index's, each with its hash and length.
    pub(super) fn files(&self) -> [(Name, Hash, u64); 2] {
        [
            (self.name(), self.file.hash, self.length),
            (self.index_name(), self.index.0, self.index.1),
        ]
    }
}

/// The records of a step or a range.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Records {
    pub(super) parts: Vec<Part>,
    /// How many are not pages.
    pub(super) keys: u64,
}

impl Records {
    pub(super) fn extend(&mut self, later: &Self) {
        self.parts.extend_from_slice(&later.parts);
        self.keys += later.keys;
    }

    pub(super) fn length(&self) -> u64 {
        self.parts.iter().map(|part| part.length).sum()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Step {
    pub(super) number: u64,
    /// The hash of the step before. It has none if the changes since then are not known.
    pub(super) previous: Option<Hash>,
    /// It is later than that step's, unless a wrong clock gave that.
    pub(super) time: Micros,
    pub(super) changes: Records,
    /// Where the next step goes on.
    pub(super) mark: Mark,
    /// If it is a restore point, these cover every slot.
    pub(super) ranges: Vec<Link>,
    /// If the ranges after it are patches, these are the ranges of the point before the gap.
    pub(super) patched: Vec<Link>,
    /// The oldest restore point that has not been pruned, once there is one.
    pub(super) first_point: Option<u64>,
    /// A slot is to be copied again if its range is from before this step.
    pub(super) copy_from: u64,
}

impl Step {
    pub(super) fn is_point(&self) -> bool {
        !self.ranges.is_empty()
    }

    pub(super) fn is_patched(&self) -> bool {
        !self.patched.is_empty()
    }

    /// The step after which its oldest range was read.
    pub(super) fn base(&self) -> Option<u64> {
        self.ranges.iter().map(|range| range.step).min()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Range {
    /// A step that had been written before any of its keys was read.
    pub(super) after: Link,
    pub(super) slots: SlotSet,
    pub(super) records: Records,
}

/// Who made a file, and for which backup key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Origin {
    pub(super) cluster: Cluster,
    pub(super) signer: Holder,
    pub(super) recipient: Hash,
}

impl Origin {
    pub(super) fn recipient(key: &age::pq::Recipient) -> Hash {
        hash(key.to_string().as_bytes())
    }
}

/// What a signed file holds.
pub(super) trait Body: BorshSerialize + BorshDeserialize {
    const KIND: &'static str;
    const DOMAIN: &'static str;
}

impl Body for Step {
    const KIND: &'static str = "backup-step";
    const DOMAIN: &'static str = "quorate/1/backup-step";
}

impl Body for Range {
    const KIND: &'static str = "backup-range";
    const DOMAIN: &'static str = "quorate/1/backup-range";
}

#[derive(BorshSerialize)]
struct Made<'a, T>(Origin, &'a T);

impl<T: Body> Statement for Made<'_, T> {
    const DOMAIN: &'static str = T::DOMAIN;
}

/// A step or a range whose signature holds. Its signer may be anyone.
pub(super) struct File<T> {
    pub(super) origin: Origin,
    pub(super) body: T,
    pub(super) link: Link,
}

impl<T: Body> File<T> {
    pub(super) fn sign(access: &Access, origin: Origin, body: &T) -> Vec<u8> {
        let signature = access.key.sign(&origin.cluster, &Made(origin, body));
        quorate_files::public_line(T::KIND, &(origin, body, signature)).into()
    }

    fn parse(bytes: &[u8], step: u64) -> Result<Self> {
        let (origin, body, signature): (Origin, T, Signature) =
            quorate_files::parse_public_line(T::KIND, &String::from_utf8_lossy(bytes))?;
        let claim =
            Claim::new(&origin.cluster, &origin.signer.key, &Made(origin, &body), &signature);
        let file = Self { origin, body, link: Link { step, hash: hash(bytes) } };
        claim
            .holds()
            .then_some(file)
            .context("its signature is wrong, so it was changed after it was made")
    }

    /// Reads it, and checks that `name_of` it is the name that it has.
    fn read(folder: &Folder, name: Name, name_of: impl Fn(&Self) -> Name) -> Result<Self> {
        let file = Self::parse(&folder.read(name)?, name.step());
        let file = file.and_then(|it| {
            (name_of(&it) == name).then_some(it).context("it has been renamed or replaced")
        });
        file.with_context(|| format!("can't open {:?}", folder.path_of(name)))
    }
}

impl File<Step> {
    pub(super) fn step(folder: &Folder, number: u64) -> Result<Self> {
        Self::read(folder, Name::Step(number), |it| Name::Step(it.body.number))
    }
}

impl File<Range> {
    pub(super) fn range(folder: &Folder, name: Name) -> Result<Self> {
        Self::read(folder, name, |it| Link { step: it.body.after.step, ..it.link }.as_range())
    }
}
