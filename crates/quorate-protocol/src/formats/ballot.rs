//! Ballots, which put all of a key's writes in one order, as in Rystsov's CASPaxos.

use std::cmp::Ordering;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::record::{Fingerprint, Version};
use crate::time::Micros;

/// A stretch of a namespace's life. A revocation, rotation, restore or salvage begins a new one.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Era(pub u32);

impl Era {
    /// The era of a new namespace.
    pub const FIRST: Self = Self(1);
}

/// How a write is hashed and signed.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub enum Form {
    /// A record that a release before 0.4.0 stored. Its version is its ballot, and it has no header.
    #[default]
    Record,
    /// A write with a header. It ranks above every record of its era.
    Write,
}

/// A write's place in its key's history. Fields compare in order.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshDeserialize)]
pub struct Ballot {
    /// The era in which it was signed.
    pub era: Era,
    /// The form of its write.
    pub form: Form,
    /// Roughly the writer's wall clock. One writer never prepares the same counter twice for a key.
    pub counter: Micros,
    /// Random for each client, which makes ballots unique.
    pub writer: u64,
    /// How many writes have followed the prepared one, each under a kept promise. Stored ballots have no other
    /// room, so the high bits name a [recovery](Ballot::recovery).
    pub step: u64,
}

/// Its fields in order. A derived one would not be inlined.
impl BorshSerialize for Ballot {
    #[inline(always)]
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.era.0.to_le_bytes())?;
        writer.write_all(&[self.form as u8])?;
        writer.write_all(&self.counter.to_le_bytes())?;
        writer.write_all(&self.writer.to_le_bytes())?;
        writer.write_all(&self.step.to_le_bytes())
    }
}

/// Each write takes dozens of comparisons, and two of wide numbers cost less than five of fields.
impl Ord for Ballot {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let join = |high: u64, low: u64| u128::from(high) << 64 | u128::from(low);
        let high = |it: &Self| join(u64::from(it.era.0) << 1 | it.form as u64, it.counter);
        let low = |it: &Self| join(it.writer, it.step);
        high(self).cmp(&high(other)).then_with(|| low(self).cmp(&low(other)))
    }
}

impl PartialOrd for Ballot {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ballot {
    /// How many low bits of a step count writes. A public version takes the highest three.
    const STEP_BITS: u32 = 29;

    /// The ballot of "absent", which is below every write's.
    pub const ZERO: Self = Self { form: Form::Record, ..Self::first_of(Era(0)) };

    /// Stands for "no limit".
    pub const MAX: Self =
        Self { writer: u64::MAX, step: u64::MAX, ..Self::at(Era(u32::MAX), Micros::MAX) };

    /// The lowest ballot that a writer can use in `era`.
    pub const fn first_of(era: Era) -> Self {
        Self::at(era, 0)
    }

    /// The lowest ballot of any writer at `counter`.
    pub const fn at(era: Era, counter: Micros) -> Self {
        Self { era, form: Form::Write, counter, writer: 0, step: 0 }
    }

    /// The same as a prepared ballot, of a writer that knows of the recovery which began this era.
    #[must_use]
    pub fn after(self, recovery: Era) -> Self {
        Self { step: u64::from(recovery.0) << Self::STEP_BITS, ..self }
    }

    /// The era of the last recovery after which the owner had reopened the namespace, as far as the writer knew.
    /// It is zero if there was none. The write's signature and every vote for it cover this.
    pub fn recovery(self) -> Era {
        Era((self.step >> Self::STEP_BITS) as u32)
    }

    /// Whether it had promises of its own, and did not follow a write under a kept promise.
    pub fn is_prepared(self) -> bool {
        self.step.trailing_zeros() >= Self::STEP_BITS
    }

    /// The very next ballot. None lies between the two, so this one's accepts serve as its promises.
    pub fn next_step(self) -> Option<Self> {
        Some(Self { step: self.step.checked_add(1)?, ..self })
    }

    /// The lowest ballot of its era above this one.
    pub fn next(self) -> Option<Self> {
        let next_writer = || Some(Self { writer: self.writer.checked_add(1)?, step: 0, ..self });
        let next_counter =
            || Some(Self { counter: self.counter.checked_add(1)?, writer: 0, step: 0, ..self });
        let first_write = (self.form == Form::Record).then_some(Self::first_of(self.era));
        self.next_step().or_else(next_writer).or_else(next_counter).or(first_write)
    }

    /// The highest ballot below this one, which turns a ceiling into an upper bound. Zero has none, and stays.
    #[must_use]
    pub fn previous(self) -> Self {
        let Self { era, form, counter, writer, step } = self;
        let last = Self { era, form, ..Self::MAX };
        match (era.0, form, counter, writer, step) {
            (.., 1..) => Self { step: step - 1, ..self },
            (.., 1.., _) => Self { counter, writer: writer - 1, ..last },
            (_, _, 1.., ..) => Self { counter: counter - 1, ..last },
            (_, Form::Write, ..) => Self { form: Form::Record, ..last },
            (1.., ..) => Self { era: Era(era.0 - 1), ..Self::MAX },
            _ => Self::ZERO,
        }
    }

    /// TO BE DELETED with `Success::version`.
    pub fn as_version(self) -> Version {
        Version { generation: self.era.0, counter: self.counter, tag: self.writer, step: self.step }
    }

    /// The version of the stored record that has this ballot, if it is a record's.
    pub fn record_version(self) -> Option<Version> {
        let Self { era: Era(generation), form, counter, writer: tag, step } = self;
        (form == Form::Record).then_some(Version { generation, counter, tag, step })
    }
}

impl From<Version> for Ballot {
    fn from(Version { generation, counter, tag, step }: Version) -> Self {
        Self { era: Era(generation), form: Form::Record, counter, writer: tag, step }
    }
}

impl fmt::Debug for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let form = if self.form == Form::Record { "r" } else { "" };
        write!(f, "{}{form}.{}.{:x}.{}", self.era.0, self.counter, self.writer, self.step)
    }
}

/// The total order of a key's writes. A stolen key can sign two at one ballot, so fingerprints break ties.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Rank {
    /// The write's ballot.
    pub ballot: Ballot,
    /// The write's fingerprint.
    pub fingerprint: Fingerprint,
}

impl Rank {
    /// The highest that the write with this fingerprint can have.
    pub fn at_most(fingerprint: Fingerprint) -> Self {
        let ballot = if fingerprint == Fingerprint::ABSENT { Ballot::ZERO } else { Ballot::MAX };
        Self { ballot, fingerprint }
    }

    /// The rank of a key that holds no write.
    pub const ABSENT: Self = Self { ballot: Ballot::ZERO, fingerprint: Fingerprint::ABSENT };

    /// Whether it stands for no write.
    pub fn is_absent(&self) -> bool {
        self.fingerprint == Fingerprint::ABSENT
    }
}
