//! The evidence that a write is saved. Few callers look at it, so its certificate is built on demand.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use crate::certificate::AttachedMap;
use crate::formats::ballot::Ballot;
use crate::formats::certificate::{Certificate, VoteSet};
use crate::formats::votes::VoteSets;
use crate::formats::write::HashedWrite;
use crate::map::Map;
use crate::merkle::Tree;
use crate::record::{Fingerprint, Key};

/// The votes that a batch had when they chose some of its writes. No later event changes them.
#[derive(Debug)]
pub(super) struct Quorum {
    pub(super) map: Map,
    pub(super) sets: VoteSets<Arc<Tree>>,
}

/// The 2f+1 verified votes for one write of a batch.
#[derive(Clone, Debug)]
pub struct Choice {
    pub(super) quorum: Arc<Quorum>,
    pub(super) index: usize,
}

impl Choice {
    /// The write's place in its batch.
    pub fn index(&self) -> usize {
        self.index
    }

    /// The votes, each with the path that leads to it.
    pub fn votes(&self) -> Vec<VoteSet> {
        self.quorum.sets.of(self.index)
    }
}

/// A [`Certificate`] that is built when it is first looked at.
#[derive(Clone)]
pub struct Saved {
    /// Absent if it began as a whole certificate.
    parts: Option<(Arc<HashedWrite>, Choice)>,
    whole: OnceLock<Box<Certificate>>,
}

impl Saved {
    pub(super) fn new(write: Arc<HashedWrite>, choice: Choice) -> Self {
        Self { parts: Some((write, choice)), whole: OnceLock::new() }
    }

    /// The ballot of the write that it certifies. This builds nothing.
    pub fn ballot(&self) -> Ballot {
        self.parts.as_ref().map_or_else(|| self.subject().header.ballot, |it| it.0.header().ballot)
    }

    /// A hint that it is about to be used or dropped.
    #[inline]
    pub fn prefetch(&self) {
        self.parts.iter().for_each(|(write, _)| crate::prefetch::prefetch_shared(write));
    }

    /// That write's key. This builds nothing.
    pub fn key(&self) -> Key {
        self.parts.as_ref().map_or_else(|| self.key, |(write, _)| *write.key())
    }

    /// That write's fingerprint, if this client made its ciphertext. This builds nothing.
    pub fn own_fingerprint(&self) -> Option<Fingerprint> {
        let (write, _) = self.parts.as_ref()?;
        write.header().inherited_origin.is_none().then(|| write.rank().fingerprint)
    }

    /// Gives it the map of its epoch, if a member showed it and it has none.
    pub fn attach(&mut self, map: &Map) {
        if let Some(whole) = self.whole.get_mut() {
            whole.map.0.get_or_insert_with(|| map.clone());
        }
    }

    /// The certificate.
    pub fn certificate(mut self) -> Certificate {
        self.whole.take().map_or_else(|| self.build(), |whole| *whole)
    }

    fn build(&self) -> Certificate {
        let (write, choice) = self.parts.as_ref().expect("it has its parts or is whole");
        let (map, link) = (&choice.quorum.map, write.link().clone());
        let bare = Certificate::new(map.epoch(), *write.key(), link, choice.votes());
        Certificate { map: AttachedMap(Some(map.clone())), ..bare }
    }
}

impl Deref for Saved {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        self.whole.get_or_init(|| self.build().into())
    }
}

impl From<Certificate> for Saved {
    fn from(certificate: Certificate) -> Self {
        Self { parts: None, whole: Box::new(certificate).into() }
    }
}

impl PartialEq for Saved {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Saved {}

impl std::fmt::Debug for Saved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (**self).fmt(f)
    }
}
