//! What a key holds: a version, or an intent with an old version and a new one.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::status::AttemptId;
use super::upgrade::OldId;
use crate::envelope::Content;
use quorate_protocol::crypto::{Digest, HashDomain};
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::prefetch::prefetch_start;
use quorate_protocol::record::Id;
use quorate_protocol::rules::clock::{CLOCK_AGREEMENT, Times};
use quorate_protocol::time::Micros;

/// The most keys that an intent lists as read without a lock.
pub const MAX_UNLOCKED: usize = 32;

/// Tells a key's versions apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stamp {
    /// The ballot at which a caller wrote the version.
    Written(Ballot),
    /// The key had no write, and any that it once had was dropped under this horizon.
    Missing(Horizon),
}

impl Stamp {
    fn written_at(self) -> Option<Ballot> {
        if let Self::Written(ballot) = self { Some(ballot) } else { None }
    }
}

/// What a key holds between two callers' writes. Locks, rollbacks and tidying keep its stamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
    /// Its stamp.
    pub stamp: Stamp,
    /// `None` for an absent key.
    pub content: Option<Content<Bytes>>,
    /// See [`Annotated::annotation`](crate::envelope::Annotated::annotation).
    pub annotation: Bytes,
    /// Whether a transaction may have given its deadline to other keys too.
    pub is_deadline_shared: bool,
    /// See [`History::script_time`].
    pub script_time: Option<Micros>,
}

/// What a function is shown of how a key came to hold its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct History {
    /// The ballot of its last write, if it has one. It tells equal contents apart.
    pub written_at: Option<Ballot>,
    /// The time that the last script to write the key has read. The next script must read a later one, whatever
    /// its gateway's clock shows. A function may set this when it writes the key.
    pub script_time: Option<Micros>,
}

/// What a caller writes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// `None` for a delete.
    pub content: Option<Content<Bytes>>,
    /// If this is empty, the key keeps its annotation.
    pub annotation: Bytes,
    /// Whether it only annotates the key, as a settle does. No watch then counts it as a write.
    pub keeps_stamp: bool,
    /// With `None` the key keeps its own, for as long as a clock may be behind that.
    pub script_time: Option<Micros>,
}

impl Change {
    /// The same, with the time that its function has set in the `history` of the version that it was `shown`.
    #[must_use]
    pub fn noting(self, history: History, shown: &Version) -> Self {
        let script_time = history.script_time.filter(|_| history.script_time != shown.script_time);
        Self { script_time, ..self }
    }

    /// The one change that has the effect of an `earlier` one and then this.
    #[must_use]
    pub fn after(self, earlier: Self) -> Self {
        let annotation =
            if self.annotation.is_empty() { earlier.annotation } else { self.annotation };
        let keeps_stamp = self.keeps_stamp && earlier.keeps_stamp;
        let script_time = self.script_time.or(earlier.script_time);
        Self { annotation, keeps_stamp, script_time, ..self }
    }
}

impl Version {
    /// The version of a key that has no write.
    pub fn missing(horizon: Horizon) -> Self {
        let (content, annotation, is_deadline_shared, script_time) = Default::default();
        Self {
            stamp: Stamp::Missing(horizon),
            content,
            annotation,
            is_deadline_shared,
            script_time,
        }
    }

    /// A hint that its bytes are about to be read.
    pub(crate) fn prefetch(&self) {
        self.content.iter().for_each(|content| prefetch_start(&content.bytes));
        prefetch_start(&self.annotation);
    }

    /// Its history.
    pub fn history(&self) -> History {
        History { written_at: self.stamp.written_at(), script_time: self.script_time }
    }

    /// When its value expires.
    pub fn deadline(&self) -> Option<Micros> {
        self.content.as_ref()?.deadline
    }

    /// Whether it has a value that has not expired. While that is in doubt there is no answer, and the
    /// call waits. The earlier time must be from before the key was read, and the later from after.
    pub fn is_live(&self, times: Times) -> Option<bool> {
        match self.deadline() {
            None => Some(self.content.is_some()),
            Some(deadline) if times.has_passed_for_all(deadline) => Some(false),
            Some(deadline) => times.is_before(deadline).then_some(true),
        }
    }

    /// The earlier time from which a writer may delete its value. If other keys may expire with it, every
    /// right clock must have passed the deadline first.
    pub fn deletable_from(&self) -> Option<Micros> {
        let margin = if self.is_deadline_shared { CLOCK_AGREEMENT } else { 0 };
        Some(self.deadline()?.saturating_add(margin))
    }

    /// What a writer saves if no caller changes the key. It deletes an expired value.
    #[must_use]
    pub fn kept(&self, is_live: bool) -> Self {
        self.clone().into_kept(is_live)
    }

    /// The same, with no copy.
    #[must_use]
    pub fn into_kept(mut self, is_live: bool) -> Self {
        self.content.take_if(|_| !is_live);
        self.is_deadline_shared &= is_live;
        self
    }

    /// The version that a caller writes over this one at `ballot`.
    #[must_use]
    pub fn changed(&self, ballot: Ballot, change: Change) -> Self {
        let Change { content, annotation, keeps_stamp, script_time } = change;
        let stamp = if keeps_stamp { self.stamp } else { Stamp::Written(ballot) };
        let annotation = if annotation.is_empty() { self.annotation.clone() } else { annotation };
        let deadline = content.as_ref().and_then(|content| content.deadline);
        let is_deadline_shared = self.is_deadline_shared && deadline == self.deadline();
        // A ballot follows its writer's clock, which may be fast, so it can't show that this time has passed.
        let script_time = script_time.or(self.script_time);
        Self { stamp, content, annotation, is_deadline_shared, script_time }
    }
}

/// What a watch or an intent remembers of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Premise {
    /// The key.
    pub key: Id,
    /// The stamp that it had.
    pub stamp: Stamp,
    /// Whether it had a value that had not expired.
    pub was_live: bool,
    /// The watermark that came with the answer. No later write of the key is below it.
    pub watermark: Ballot,
}

/// What an attempt relies on that its locks do not protect. If it commits, it took effect while these held.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Premises {
    /// The keys that it only reads. An intent lists up to [`MAX_UNLOCKED`].
    pub unlocked: Vec<Premise>,
    /// The earliest deadline among the other live values that it read.
    pub deadline: Option<Micros>,
    /// How many keys it locks before it checks these. Its entry may list more.
    pub locks: u16,
    /// Present if an intent has it in place of the keys. Releases up to 0.5.0 neither write nor read it.
    #[borsh(skip)]
    pub summary: Option<Summary>,
}

/// Stands for premises that are too many to list. The attempt's entry names their keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The hash of each key, the ballot of its version if it has one, and whether it was live.
    digest: Digest,
    /// The lowest watermark among the missing keys.
    watermark: Option<Ballot>,
    /// See [`Premises::deadline`].
    pub deadline: Option<Micros>,
}

impl Summary {
    fn digest(premises: &[Premise]) -> Digest {
        let version = |it: &Premise| (it.key, it.stamp.written_at(), it.was_live);
        Digest::of(HashDomain::Premises, &Vec::from_iter(premises.iter().map(version)))
    }

    /// Whether these `later` reads, in the order of their keys, are of the same keys and [confirm](Premise::holds)
    /// each premise.
    pub fn is_confirmed_by(&self, later: &[Premise]) -> bool {
        let is_kept = |it: &Premise| match it.stamp {
            Stamp::Written(_) => true,
            Stamp::Missing(horizon) => horizon.clock == 0 || Some(horizon.ballot) <= self.watermark,
        };
        Self::digest(later) == self.digest && later.iter().all(is_kept)
    }
}

impl Premises {
    /// What the attempt's intents say of them. If the keys are too many to list, the intents name a deadline that
    /// has passed, so that a get waits for the decision unless it checks their summary.
    #[must_use]
    pub fn as_stored(&self) -> Self {
        if self.unlocked.len() > MAX_UNLOCKED {
            let missing = self.unlocked.iter().filter(|it| it.stamp.written_at().is_none());
            let summary = Some(Summary {
                digest: Summary::digest(&self.unlocked),
                watermark: missing.map(|it| it.watermark).min(),
                deadline: self.deadline,
            });
            return Self { unlocked: Vec::new(), deadline: Some(0), locks: self.locks, summary };
        }
        self.clone()
    }

    /// Whether the attempt's deadline is certainly still ahead.
    pub fn are_in_time(&self, times: Times) -> bool {
        self.deadline.is_none_or(|deadline| times.is_before(deadline))
    }
}

/// An attempt's lock on a key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Intent {
    /// The attempt.
    pub id: AttemptId,
    /// What the key holds unless the attempt commits.
    pub old: Version,
    /// What it holds if the attempt commits.
    pub new: Version,
    /// They are the same in all of the attempt's intents.
    pub premises: Premises,
}

/// What one write of a key says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// The key is not locked.
    Plain(Version),
    /// The key is locked.
    Intent(Box<Intent>),
    /// A transaction of 0.3.0 locked the key at this version. Only [`upgrade`](super::upgrade) reads it.
    OldIntent(OldId, Version),
}

impl Body {
    /// The time from which its write's discard time is rounded up, if it is written `now`. An intent has
    /// none, so replicas never drop it.
    pub fn discard_after(&self, now: Micros) -> Option<Micros> {
        match self {
            Self::Plain(Version { content: None, .. }) => Some(now),
            Self::Plain(version) => version.deadline(),
            Self::Intent(_) | Self::OldIntent(..) => None,
        }
    }
}
