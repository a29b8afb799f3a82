//! The keys that a restore is for. It leaves every other key alone, in the backup and in the namespace.

use std::ffi::OsString;

use borsh::BorshSerialize;
use quorate_client::Client;
use quorate_protocol::map::{SlotSet, slot};

use crate::arguments::not_empty;
use crate::bulk::shard::Shard;

#[derive(Debug, clap::Args)]
pub(super) struct Selecting {
    /// Restore only the keys whose names start with this. It may be repeated
    #[arg(long, value_parser = not_empty("it is empty; to restore every key, leave the option out"))]
    prefix: Vec<OsString>,
    /// Leave out the keys whose names start with this. It may be repeated
    #[arg(long, value_name = "PREFIX", value_parser = not_empty("it is empty, and would leave out every key"))]
    exclude: Vec<OsString>,
    /// Restore only this part of the keys, so that several machines can share the work
    #[arg(long, value_name = "I/N", default_value = "1/1")]
    pub(super) shard: Shard,
}

#[derive(BorshSerialize)]
pub(super) struct Selection {
    included: Prefixes,
    excluded: Prefixes,
    /// Of the namespace that is restored into.
    pub(super) slots: SlotSet,
    pub(super) is_sharded: bool,
}

/// They are sorted, and none starts with another.
#[derive(BorshSerialize)]
struct Prefixes(Vec<Vec<u8>>);

impl Prefixes {
    fn new(given: &[OsString]) -> Self {
        let mut all = Vec::from_iter(given.iter().map(|it| it.as_encoded_bytes().to_vec()));
        all.sort_unstable();
        all.dedup_by(|later, kept| later.starts_with(kept));
        Self(all)
    }

    fn begin(&self, name: &[u8]) -> bool {
        let before = &self.0[..self.0.partition_point(|prefix| &prefix[..] <= name)];
        before.last().is_some_and(|prefix| name.starts_with(prefix))
    }
}

impl Selection {
    pub(super) fn new(Selecting { prefix, exclude, shard }: &Selecting) -> Self {
        let included =
            if prefix.is_empty() { Prefixes(vec![Vec::new()]) } else { Prefixes::new(prefix) };
        Self {
            included,
            excluded: Prefixes::new(exclude),
            slots: shard.slots(),
            is_sharded: *shard != Shard::WHOLE,
        }
    }

    /// Whether the namespace's applications are out of work until the restore ends, so that it should hurry.
    pub(super) fn is_whole(&self) -> bool {
        self.included.begin(b"")
    }

    /// Whether it is selected. That seldom needs its id.
    pub(super) fn has(&self, client: &Client, name: &[u8]) -> bool {
        self.has_name(name) && (!self.is_sharded || self.slots.contains(slot(&client.id(name))))
    }

    pub(super) fn has_name(&self, name: &[u8]) -> bool {
        self.included.begin(name) && !self.excluded.begin(name)
    }
}

#[test]
fn a_name_is_found_under_the_shortest_of_its_prefixes() {
    let prefixes = Prefixes::new(&["b/1", "b/", "a/7/", "c", "b/1/x"].map(Into::into));
    assert!(["b/", "b/2", "b/1/y", "a/7/z", "cc"].iter().all(|it| prefixes.begin(it.as_bytes())));
    assert!(!["", "a/7", "a/70/", "b", "b0", "d"].iter().any(|it| prefixes.begin(it.as_bytes())));
}
