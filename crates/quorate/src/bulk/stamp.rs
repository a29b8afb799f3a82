//! Tells whether a transaction has committed during a copy that reads each key at its own moment.

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::cut::status_versions;
use quorate_client::{Client, Id};
use quorate_protocol::crypto::encode;
use quorate_protocol::record::Version;
use sha2::{Digest, Sha256};

use super::checkpoint::fingerprint;
use super::source::Tally;

/// Stands for the versions of the status records before a job's first read.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Stamp(Id);

impl Stamp {
    /// It includes the job's start, so that a later job's stamp can't take its place.
    fn new(client: &Client, job: &Tally, versions: Vec<Option<Version>>) -> Self {
        Self(fingerprint(client, &Sha256::new_with_prefix(encode(&(job.began, versions)))))
    }

    /// A record that can't be read counts as absent. If it is absent at the end, it was so now.
    pub(super) fn take(client: &Client, job: &Tally) -> Result<Self> {
        let versions = status_versions(client)?.into_iter().map(Result::unwrap_or_default);
        Ok(Self::new(client, job, versions.collect()))
    }

    /// Whether no transaction has committed since. None can commit in an unreadable record.
    pub(super) fn holds(self, client: &Client, job: &Tally) -> Result<bool> {
        let versions = status_versions(client)?.into_iter().map(|version| match version {
            Err(error) if error.reason().is_unreadable_record() => Ok(None),
            version => version,
        });
        Ok(self == Self::new(client, job, versions.collect::<Result<_, _>>()?))
    }

    /// Fails, with the reason, if the job that saved `stamp` and `tally` must start anew.
    pub(super) fn check_resumable(
        stamp: Option<Self>,
        client: &Client,
        tally: &Tally,
    ) -> Result<(), &'static str> {
        match stamp {
            None => Err("the earlier run's snapshot is gone"),
            // If the records can't be read now, the check at the job's end decides.
            Some(stamp) if stamp.holds(client, tally).unwrap_or(true) => Ok(()),
            Some(_) => Err("transactions have run since it began"),
        }
    }
}
