//! What a key held before an attempt.

use std::rc::Rc;

use crate::client::{self, Turn};
use crate::envelope::Space;
use crate::error::{Error, Reason};
use crate::transactions::plaintext::Plaintext;
use crate::transactions::seen::{Seen, Source};
use crate::transactions::version::{Body, Premise, Version};
use crate::transactions::writes;
use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::register::Parent;

pub(super) struct Found {
    pub(super) version: Version,
    pub(super) is_live: bool,
    pub(super) watermark: Ballot,
    /// Absent if it comes from a get.
    pub(super) prepare: Option<Prepare>,
}

pub(super) struct Prepare {
    pub(super) ballot: Ballot,
    /// As in its [`Parent`].
    pub(super) is_decided: bool,
    is_settled: bool,
    /// The parent's body, if that is an intent.
    lock: Option<Rc<Body>>,
    /// The parent's fingerprint, if the key is unchanged for as long as it has that.
    pub(super) mark: Option<Fingerprint>,
    pub(super) is_full: bool,
}

impl From<Seen> for Found {
    fn from(Seen { version, is_live, watermark, .. }: Seen) -> Self {
        Self { version, is_live, watermark, prepare: None }
    }
}

impl Found {
    /// The version under an intent is left to the caller.
    pub(super) fn offered(name: &[u8], turn: &Turn) -> Result<Self, Error> {
        let (version, lock) = match body_of(name, turn)? {
            Body::Plain(version) => (version, None),
            locked => (Version::missing(Default::default()), Some(Rc::new(locked))),
        };
        let Parent { ballot, is_decided, is_settled, watermark, .. } = *turn.parent;
        let lasts = turn.found.bytes().is_some() && lock.is_none() && version.deadline().is_none();
        let mark = turn.parent.write.as_ref().filter(|_| lasts).map(|it| it.rank().fingerprint);
        let prepare = Prepare { ballot, is_decided, is_settled, lock, mark, is_full: turn.is_full };
        Ok(Self { version, is_live: false, watermark, prepare: Some(prepare) })
    }

    pub(super) fn lock(&self) -> Option<&Rc<Body>> {
        self.prepare.as_ref()?.lock.as_ref()
    }

    pub(super) fn premise(&self, key: Id) -> Premise {
        let Self { is_live: was_live, watermark, .. } = *self;
        Premise { key, stamp: self.version.stamp, was_live, watermark }
    }

    /// What a get would find while the key has its [mark](Prepare::mark), with the prepare's ballot for the write's.
    pub(super) fn seen(&self, key: Id, prepare: &Prepare) -> Seen {
        let Self { is_live, watermark, .. } = *self;
        let version = Version { stamp: self.version.stamp, ..Version::missing(Default::default()) };
        Seen { key, version, is_live, watermark, source: Source::Plain(prepare.ballot) }
    }

    /// Whether it has a value that the attempt must delete.
    pub(super) fn has_expired(&self) -> bool {
        self.version.content.is_some() && !self.is_live
    }

    /// Whether the key surely held it at some time during the attempt, even if that writes nothing.
    pub(super) fn is_certain(&self) -> bool {
        let is_settled = |it: &Prepare| it.is_settled && it.lock.is_none();
        self.prepare.as_ref().is_none_or(is_settled) && !self.has_expired()
    }
}

pub(super) fn body_of(name: &[u8], turn: &Turn) -> Result<Body, Error> {
    let body = match turn.found {
        client::Found::Plaintext(it) => Plaintext::body_of((Space::User, name), it, turn.origin),
        _ => writes::missing(turn.parent).map(Body::Plain).ok_or(Reason::Malformed),
    };
    body.map_err(Error::NotApplied)
}
