//! The plaintext of an application's key, with the blind flag and the intent bit of its header.

use std::rc::Rc;

use super::seen::Seen;
use super::status::Id;
use crate::rule::Rule;
use crate::sim::register::Body;
use crate::sim::{Sim, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    pub value: u32,
    pub deadline: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stamp {
    /// The ballot at which a caller last wrote the key.
    Written(Time),
    /// The key had no record, and this was its group's horizon.
    Missing(Time),
}

/// What a key holds between two callers' writes. Locks, rollbacks and tidying copy it unchanged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Version {
    pub content: Option<Content>,
    pub stamp: Stamp,
}

impl Version {
    pub fn content_at(&self, time: Time) -> Option<Content> {
        self.content.filter(|content| content.deadline.is_none_or(|deadline| time < deadline))
    }

    pub fn has_expired(&self, time: Time) -> bool {
        self.content != self.content_at(time)
    }

    pub fn outlives(&self, deadline: Time) -> bool {
        self.content_at(deadline).is_some()
    }

    /// What a writer saves if no caller changes the key. It deletes an expired value.
    pub fn kept_at(self, time: Time) -> Self {
        Self { content: self.content_at(time), ..self }
    }

    pub fn discard_after(&self) -> Option<Time> {
        self.content.map_or(Some(0), |content| content.deadline)
    }
}

/// What an attempt relies on that its locks do not protect. If it commits, it took effect while these held.
pub struct Premises {
    /// The keys that it read and did not lock.
    pub reads: Vec<Seen>,
    /// The earliest deadline of the live values that it read from locked keys.
    pub until: Time,
}

#[derive(Clone)]
pub struct Intent {
    pub id: Id,
    pub old: Version,
    pub new: Version,
    pub premises: Rc<Premises>,
    /// The intent bit, which is all that a put sees without fetching its parent.
    pub is_flagged: bool,
}

impl Intent {
    /// Only the statistics use this. An old value that the attempt found expired ended before its premises do.
    pub fn is_renewal(&self) -> bool {
        let deadline = self.old.content.and_then(|content| content.deadline);
        deadline
            .is_some_and(|deadline| deadline >= self.premises.until && self.new.outlives(deadline))
    }
}

#[derive(Clone)]
pub enum Envelope {
    Plain(Version),
    /// A plain record whose write may absorb puts.
    Blind(Version),
    Intent(Intent),
}

impl Envelope {
    pub fn missing(horizon: Time) -> Self {
        Self::Plain(Version { content: None, stamp: Stamp::Missing(horizon) })
    }

    /// The version, if any intent is ignored.
    pub fn old(&self) -> Version {
        match self {
            Self::Plain(version) | Self::Blind(version) => *version,
            Self::Intent(intent) => intent.old,
        }
    }

    /// A plain record, which is blind only in the variant that lacks the rule.
    pub fn not_blind(sim: &Sim, rule: Rule, version: Version) -> Self {
        if sim.keeps(rule) { Self::Plain(version) } else { Self::Blind(version) }
    }

    /// What an identity write makes of its parent.
    pub fn repeated(self, sim: &Sim) -> Self {
        match self {
            Self::Blind(version) => Self::not_blind(sim, Rule::IdentityNotBlind, version),
            Self::Intent(intent) if !sim.keeps(Rule::IdentityKeepsIntentBit) => {
                Self::Intent(Intent { is_flagged: false, ..intent })
            }
            same => same,
        }
    }

    pub fn intent(&self) -> Option<&Intent> {
        if let Self::Intent(intent) = self { Some(intent) } else { None }
    }
}

impl Body for Envelope {
    fn discard_after(&self, sim: &Sim) -> Option<Time> {
        match self {
            Self::Plain(version) | Self::Blind(version) => version.discard_after(),
            Self::Intent(_) if sim.keeps(Rule::IntentsNeverDropped) => None,
            Self::Intent(intent) => intent.new.discard_after(),
        }
    }

    fn dropped(horizon: Time) -> Self {
        Self::missing(horizon)
    }
}
