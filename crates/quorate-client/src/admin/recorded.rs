//! The operator's record of its namespaces, and of the eras that its recoveries have begun.
//!
//! A second restore can erase the first one's recovery from every server, and a liar can keep it. If clocks were
//! fast for the first, only this record makes the second outrank it. A restore can also erase a whole
//! namespace, which must be closed all the same.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_files::Error;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::Namespace;

const KIND: &str = "recoveries";

/// Adds a new namespace to the file `record`, which is the one that restores and salvages are given.
pub fn record_namespace(record: &Path, namespace: Namespace) -> Result<(), Error> {
    record_namespaces(record, [namespace].into())
}

/// The same for several. It writes only if one is news.
pub fn record_namespaces(record: &Path, namespaces: BTreeSet<Namespace>) -> Result<(), Error> {
    if namespaces.is_subset(&Recorded::read(record)?.namespaces) {
        return Ok(());
    }
    Recorded { namespaces, ..Recorded::default() }.write(record)
}

/// The namespaces that were added to that file, or that an earlier recovery has closed.
pub fn recorded_namespaces(record: &Path) -> Result<Vec<Namespace>, Error> {
    Ok(Vec::from_iter(Recorded::read(record)?.namespaces))
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Recorded {
    pub(super) namespaces: BTreeSet<Namespace>,
    /// The era of the last [`Loss`](quorate_protocol::formats::era::Loss).
    pub(super) loss: Era,
    /// That of the last recovery of each namespace and register.
    pub(super) eras: BTreeMap<Namespace, Era>,
}

impl Recorded {
    /// It is empty before the first recovery.
    pub(super) fn read(path: &Path) -> Result<Self, Error> {
        quorate_files::read_public_or_default(path, KIND)
    }

    /// Keeps what another command has recorded meanwhile.
    pub(super) fn write(&self, path: &Path) -> Result<(), Error> {
        quorate_files::update_public(path, KIND, |all: &mut Self| {
            all.namespaces.extend(&self.namespaces);
            all.loss = all.loss.max(self.loss);
            for (namespace, era) in &self.eras {
                let last = all.eras.entry(*namespace).or_default();
                *last = *era.max(last);
            }
        })
    }
}
