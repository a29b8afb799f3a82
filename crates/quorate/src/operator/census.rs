//! Which namespaces a restore or a salvage must close. One that it passes over stays open to revoked credentials.
//!
//! Lost disks may have held every trace of a namespace, so the operator's directory lists them too. A *census* fills
//! that list from healthy servers, and a file says that one has been taken.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use quorate_client::admin::{Admin, Answers, Inventory, record_namespaces, recorded_namespaces};
use quorate_protocol::map::{GroupId, Map};
use quorate_protocol::quota::{MAX_USAGES, NamespaceUsage};
use quorate_protocol::record::Namespace;

use super::Home;
use crate::output::note;

fn marker(home: &Home) -> PathBuf {
    home.recoveries_file().with_added_extension("complete")
}

/// Notes that the directory lists every namespace so far.
pub(super) fn mark_complete(home: &Home) -> Result<(), quorate_files::Error> {
    if marker(home).exists() { Ok(()) } else { quorate_files::replace(&marker(home), b"") }
}

/// Records the namespaces that f+1 members of some group have, so that no liar can invent one.
pub(crate) fn take(
    home: &Home,
    map: &Map,
    usages: &Answers<Vec<NamespaceUsage>>,
    is_healthy: bool,
) {
    let mut found = BTreeSet::new();
    for members in map.layouts().flat_map(|layout| layout.groups.values()) {
        let mut holders = BTreeMap::<Namespace, BTreeSet<_>>::new();
        for member in members {
            let shown = usages.get(member).into_iter().flatten().flatten();
            for usage in shown.filter(|it| it.keys > 0 || it.writers > 0 || it.revocations > 0) {
                holders.entry(usage.namespace).or_default().insert(member);
            }
        }
        found.extend(holders.into_iter().filter(|it| it.1.len() > map.faults()).map(|it| it.0));
    }
    let is_whole = |node| matches!(usages.get(node), Some(Ok(all)) if all.len() < MAX_USAGES);
    let is_complete = is_healthy && map.nodes.keys().all(is_whole);
    let recorded = record_namespaces(&home.recoveries_file(), found)
        .and_then(|()| if is_complete { mark_complete(home) } else { Ok(()) });
    // The directory may be on a medium that can't be written.
    if let Err(error) = recorded {
        note(format_args!("can't record the namespaces ({error}), so name them to any salvage"));
    }
}

/// The operator's word on the namespaces that neither its directory nor any server knows.
#[derive(Debug, clap::Args)]
pub(super) struct Unknown {
    /// A namespace to close, which no disk that is left knows of, and which this directory has not created or seen
    #[arg(long = "namespace", value_name = "ID")]
    namespaces: Vec<Namespace>,
    /// Affirm that there is no such namespace, if the command can't tell
    #[arg(long, conflicts_with = "namespaces")]
    no_other_namespaces: bool,
}

impl Unknown {
    pub(super) fn is_given(&self) -> bool {
        !self.namespaces.is_empty() || self.no_other_namespaces
    }

    /// Fails if nothing shows which namespaces there were.
    pub(super) fn inventory(
        &self,
        (home, admin): (&Home, &mut Admin),
        group: GroupId,
        timeout: Duration,
    ) -> anyhow::Result<Inventory> {
        let record = home.recoveries_file();
        let others = [recorded_namespaces(&record)?, self.namespaces.clone()].concat();
        let found = admin.inventory(group, &others, timeout)?;
        if found.is_blank && !marker(home).exists() {
            ensure!(
                self.is_given(),
                "nothing was done, since no server knows of any namespace, and this directory lists only \
                 {}. Any other would stay open to its revoked credentials. Name each with --namespace ID, \
                 or add --no-other-namespaces. `quorate namespace credentials` shows an owner its id",
                found.namespaces().count()
            );
            record_namespaces(&record, self.namespaces.iter().copied().collect())?;
            mark_complete(home)?;
        }
        Ok(found)
    }
}

/// Says what is left to do after a restore or a salvage.
pub(super) fn note_closed(inventory: &Inventory, group: GroupId) {
    for namespace in inventory.namespaces() {
        note(format_args!(
            "namespace {namespace} is closed until its owner runs `quorate namespace reopen`"
        ));
    }
    note(format_args!(
        "any other namespace is still open, even to credentials that its owner had revoked. Close it with \
         `quorate cluster restore --group {group} --namespace ID`"
    ));
}
