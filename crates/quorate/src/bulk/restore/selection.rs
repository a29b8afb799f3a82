//! The keys that a restore is for. It leaves every other key alone, in the backup and in the namespace.

use std::ffi::OsString;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use quorate_client::Client;
use quorate_protocol::map::{SlotSet, slot};

use crate::arguments::not_empty;
use crate::bulk::shard::Shard;
use crate::names::show;

/// How many options an error names.
const SHOWN: usize = 10;

#[derive(Debug, clap::Args)]
pub(super) struct Selecting {
    /// Restore only the keys whose names start with this. It may be repeated
    #[arg(long, value_parser = not_empty("it is empty; to restore every key, leave the option out"))]
    prefix: Vec<OsString>,
    /// Leave out the keys whose names start with this. It may be repeated
    #[arg(long, value_name = "PREFIX", value_parser = not_empty("it is empty, and would leave out every key"))]
    exclude: Vec<OsString>,
    /// Go on although a --prefix or an --exclude matches no name
    #[arg(long)]
    pub(super) allow_unmatched: bool,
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

    /// The position of the one that begins this name.
    fn find(&self, name: &[u8]) -> Option<usize> {
        let at = self.0.partition_point(|prefix| &prefix[..] <= name).checked_sub(1);
        at.filter(|at| name.starts_with(&self.0[*at]))
    }

    fn begin(&self, name: &[u8]) -> bool {
        self.find(name).is_some()
    }
}

impl Selection {
    pub(super) fn new(Selecting { prefix, exclude, shard, .. }: &Selecting) -> Self {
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

    pub(super) fn has_prefixes(&self) -> bool {
        !self.is_whole() || !self.excluded.0.is_empty()
    }

    /// Whether it is selected. That seldom needs its id.
    pub(super) fn has(&self, client: &Client, name: &[u8]) -> bool {
        self.has_name(name) && (!self.is_sharded || self.slots.contains(slot(&client.id(name))))
    }

    pub(super) fn has_name(&self, name: &[u8]) -> bool {
        self.included.begin(name) && !self.excluded.begin(name)
    }
}

/// Finds the prefixes that match no name. Those are mistakes, and a mistaken exclusion would restore what was to be
/// left out.
pub(super) struct Matches<'a> {
    selection: &'a Selection,
    /// Whether each prefix has matched.
    included: Vec<AtomicBool>,
    excluded: Vec<AtomicBool>,
}

impl<'a> Matches<'a> {
    pub(super) fn new(selection: &'a Selection) -> Self {
        let flags = |all: &Prefixes| all.0.iter().map(|it| it.is_empty().into()).collect();
        Self {
            selection,
            included: flags(&selection.included),
            excluded: flags(&selection.excluded),
        }
    }

    pub(super) fn note(&self, name: &[u8]) {
        let excluded = self.selection.excluded.find(name).map(|at| &self.excluded[at]);
        let flag = excluded.or_else(|| Some(&self.included[self.selection.included.find(name)?]));
        flag.filter(|it| !it.load(Relaxed)).iter().for_each(|it| it.store(true, Relaxed));
    }

    /// Each option that has not matched, as it was typed.
    fn unmatched(&self) -> impl Iterator<Item = String> {
        let Selection { included, excluded, .. } = self.selection;
        let all = [("--prefix", included, &self.included), ("--exclude", excluded, &self.excluded)];
        all.into_iter().flat_map(|(option, prefixes, flags)| {
            let left = prefixes.0.iter().zip(flags).filter(|(_, flag)| !flag.load(Relaxed));
            left.map(move |(prefix, _)| format!("{option} {}", show(prefix)))
        })
    }

    /// Notes the names of the whole namespace too, unless all have matched. A shard notes only the excluded ones, since
    /// another shard may have deleted the rest, and each must refuse what any would.
    pub(super) fn search(&self, client: &Client) -> Result<()> {
        let mut scan =
            self.unmatched().next().map(|_| client.scan().heads_only().skip_unreadable());
        while let Some(entry) = scan.as_mut().and_then(|it| it.wait_next()) {
            let name = entry.context("can't look for the prefixes in the namespace")?.name;
            if !self.selection.is_sharded || self.selection.excluded.begin(&name) {
                self.note(&name);
            }
            let mut flags = self.included.iter().chain(&self.excluded);
            scan = scan.filter(|_| flags.any(|it| !it.load(Relaxed)));
        }
        Ok(())
    }

    pub(super) fn ensure_all(&self) -> Result<()> {
        let mut unmatched = self.unmatched();
        let shown = Vec::from_iter(unmatched.by_ref().take(SHOWN)).join(", ");
        let more = if unmatched.next().is_some() { " and more" } else { "" };
        let place = if self.selection.is_sharded {
            ", and a shard's --prefix of one in the backup"
        } else {
            ""
        };
        ensure!(
            shown.is_empty(),
            "nothing is restored, since no name matches {shown}{more}. A prefix must be the start of a \
             name{place}. If no such key is expected, pass --allow-unmatched"
        );
        Ok(())
    }
}

#[test]
fn a_name_is_found_under_the_shortest_of_its_prefixes() {
    let prefixes = Prefixes::new(&["b/1", "b/", "a/7/", "c", "b/1/x"].map(Into::into));
    assert!(["b/", "b/2", "b/1/y", "a/7/z", "cc"].iter().all(|it| prefixes.begin(it.as_bytes())));
    assert!(!["", "a/7", "a/70/", "b", "b0", "d"].iter().any(|it| prefixes.begin(it.as_bytes())));
}
