//! `cluster restore`, which ends the restore of a group's disks.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use quorate_client::admin::{Admin, Inventory};
use quorate_protocol::fact::Fact;
use quorate_protocol::map::GroupId;
use quorate_protocol::status::Need;
use serde_json::json;

use super::census::{Unknown, note_closed};
use super::emergencies::Held;
use super::{Home, PATIENCE, report_delivery};
use crate::exit::Exit;
use crate::output::{note, report};
use crate::status::names;

const POLL: Duration = Duration::from_millis(200);

#[derive(Debug, clap::Args)]
pub(crate) struct Restore {
    /// The group whose members now run on copies of their disks
    #[arg(long)]
    group: GroupId,
    #[command(flatten)]
    unknown: Unknown,
    /// Go on though a member is silent, declared faulty or outdated. Deleted keys may return, and the
    /// writes that only such a member holds are lost
    #[arg(long)]
    accept_deleted_keys: bool,
    /// How long to wait for each step
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = crate::times::duration)]
    timeout: Duration,
}

impl Restore {
    pub(crate) fn run(self, home: &Home, json: bool) -> anyhow::Result<Exit> {
        let Self { group, timeout, .. } = self;
        let map = home.newest_map()?;
        let key = home.key_for(&map)?;
        let mut admin = Admin::as_operator(map.clone(), &key)?;
        admin.offer_map(&map, PATIENCE)?;
        let exists = admin.map().layouts().any(|it| it.groups.contains_key(&group));
        ensure!(exists, "the map has no group {group}");
        let statuses = admin.statuses(PATIENCE);
        let members = admin.map().layout.members(group).iter();
        let reports = Vec::from_iter(members.filter_map(|node| statuses.get(node)?.as_ref().ok()));
        let waits = reports.iter().filter_map(|it| it.wait.as_ref());
        ensure!(
            waits.filter(|wait| wait.need == Need::Salvage).count() <= map.faults(),
            "nothing was done, since more than f members count as lost. So do copies from before a reboot \
             or a change that others have seen. Check that each member runs on its copy, run `quorate \
             salvage --group {group} --accept-loss`, and then run this again"
        );

        let mut inventory = self.take_inventory(&mut admin, home)?;
        let silent = Vec::from_iter(inventory.silent.iter().copied());
        let emergencies = Held(admin.emergencies(&silent, PATIENCE));
        let declared = emergencies.declared(admin.map(), group);
        let doubts = [
            (
                &declared,
                "was declared faulty, and the restore gives up every write that only it holds. If it has come back \
                 and caught up, run `quorate undeclare` first",
            ),
            (&inventory.silent, "did not answer; start every member"),
            (
                &inventory.outdated,
                "may have missed deletes that another member has forgotten. Use a later copy, or wait for it to catch \
                 up, which it can't if `quorate cluster status` says that a key needs a writer",
            ),
            (
                if inventory.outweighs_those_ahead { &BTreeSet::new() } else { &inventory.ahead },
                "claimed to have forgotten deletes that other copies lack, and fewer than 2f+1 other members have \
                 merged; `quorate cluster status` says what they wait for",
            ),
        ];
        for (members, doubt) in doubts {
            ensure!(
                members.is_empty() || self.accept_deleted_keys,
                "nothing was done, since {} {doubt}. To go on, add --accept-deleted-keys: a key that was \
                 deleted after that copy was made may then return",
                names(admin.map(), members.iter().copied()).join(", ")
            );
        }
        admin.begin_restore(&mut inventory, (&key, &home.recoveries_file()), timeout)?;
        if !declared.is_empty() {
            // Nobody endorses during an emergency, so the restore's era could never complete.
            let end = Fact::Emergency(emergencies.end(&map, &key, group)?);
            let told = admin.deliver(&end, PATIENCE);
            if report_delivery(admin.map(), &told, "ended the declaration").is_none() {
                return Ok(Exit::Unavailable);
            }
        }
        let held = admin.release_members(&mut inventory, timeout)?;
        let held = names(admin.map(), held);
        let warning = format!(
            "{} did not take the restore, and will serve no client until this is run again",
            held.join(", ")
        );
        ensure!(held.len() <= map.faults(), warning);
        if !held.is_empty() {
            note(warning);
        }
        note_closed(&inventory, group);
        let unfinished = Vec::from_iter(inventory.namespaces().map(|it| it.to_string()));
        let count = unfinished.len();
        let value =
            json!({ "group": group, "namespaces": count, "unfinished": unfinished, "held": held });
        report(json, value, format_args!("restored group {group} in {count} namespaces"))?;
        Ok(Exit::Success)
    }

    /// A few members' horizons matter only until the others have merged, so it gives them time for that.
    fn take_inventory(&self, admin: &mut Admin, home: &Home) -> anyhow::Result<Inventory> {
        let began = Instant::now();
        loop {
            let found = self.unknown.inventory((home, admin), self.group, self.timeout)?;
            let is_over = self.accept_deleted_keys || began.elapsed() >= self.timeout;
            if found.outweighs_those_ahead || is_over {
                return Ok(found);
            }
            std::thread::sleep(POLL);
        }
    }
}
