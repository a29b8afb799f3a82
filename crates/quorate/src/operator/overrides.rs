//! `vouch`, `declare` and `salvage`. Each ends one wait of a replica, at a risk that it states.
//! `undeclare` ends the emergency that a declaration begins.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use quorate_client::admin::{Admin, Answers, Problem};
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::incarnation::{Emergency, Override, Remedy, Verdict};
use quorate_protocol::map::{GroupId, Map, NodeId};
use quorate_protocol::status::{Need, Status, Wait};

use super::census::{Unknown, note_closed};
use super::emergencies::Held;
use super::{Home, PATIENCE, report_delivery};
use crate::exit::Exit;
use crate::output::{note, report};
use crate::status::names;

const KIND: &str = "override";
const REFUSED: &str = "refused the override: its wait has ended, or this remedy does not fit it";
const DECLARE_RISK: &str = "You affirm that the named servers and any liars are together at most f \
    of their group. If that is wrong, saved writes can be lost.";

const OFFLINE_SALVAGE: &str = "this salvage closes no namespace, so its group serves no client \
    until it votes and you have run `quorate cluster restore` for it";

/// How long the servers have for each step of beginning a salvage's era.
const ERA_PATIENCE: Duration = Duration::from_secs(30);

/// What the operator signs for one remedy. Each replica gets the emergencies ahead of its override.
type Orders = (Vec<Signed<Emergency>>, Vec<Signed<Override>>);

/// The replicas that an override is for, and how it reaches them.
#[derive(Debug, clap::Args)]
struct Recipients {
    /// The waiting replica's name
    #[arg(required_unless_present = "group")]
    server: Option<String>,
    /// In place of a name: every waiting member of this group
    #[arg(long, conflicts_with_all = ["server", "ticket"])]
    group: Option<GroupId>,
    #[command(flatten)]
    home: Home,
    /// With --out: the ticket that `quorate status` shows for the replica
    #[arg(long, requires = "out")]
    ticket: Option<u64>,
    /// Use no network, and write the override here for `quorate cluster deliver`
    #[arg(long, value_name = "PATH", requires = "ticket")]
    out: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Vouch {
    #[command(flatten)]
    recipients: Recipients,
    /// Affirm that no other copy of the server is running, or will ever be started
    #[arg(long)]
    only_copy: bool,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Declare {
    #[command(flatten)]
    recipients: Recipients,
    /// The silent servers to count among the f faulty
    #[arg(long, required = true, value_name = "NAME,...", value_delimiter = ',')]
    faulty: Vec<String>,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Salvage {
    #[command(flatten)]
    recipients: Recipients,
    /// Accept that a saved write is gone for good if no honest member has a copy left
    #[arg(long)]
    accept_loss: bool,
    /// Take these servers' word that a key was deleted, though another holds it. If one lies, such keys are lost
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    trust: Vec<String>,
    /// Keep a key that a server holds, though others say that it was deleted, or are declared faulty and can't say. If it was, it returns
    #[arg(long)]
    accept_deleted_keys: bool,
    #[command(flatten)]
    unknown: Unknown,
}

#[derive(Debug, clap::Args)]
pub(crate) struct Undeclare {
    /// The group of the servers that were declared faulty
    #[arg(long)]
    group: GroupId,
    #[command(flatten)]
    home: Home,
    /// Use no network, and write the order here for `quorate cluster deliver`
    #[arg(long, value_name = "PATH")]
    out: Option<PathBuf>,
}

impl Undeclare {
    pub(crate) fn run(self, json: bool) -> anyhow::Result<Exit> {
        let Self { group, home, out } = self;
        let map = if out.is_some() { home.last_signed_map() } else { home.newest_map() }?;
        let key = home.key_for(&map)?;
        ensure!(
            map.layouts().any(|it| it.groups.contains_key(&group)),
            "the map has no group {group}"
        );
        if let Some(path) = out {
            return write(&path, &(vec![Held::default().end(&map, &key, group)?], Vec::new()));
        }
        let mut admin = Admin::as_operator(map.clone(), &key)?;
        let end = Held(admin.emergencies(&[], PATIENCE)).end(&map, &key, group)?;
        deliver(admin, (vec![end], Vec::new()), json)
    }
}

fn write(path: &Path, orders: &Orders) -> anyhow::Result<Exit> {
    ensure!(!path.exists(), "{} exists; choose another path", path.display());
    quorate_files::write_public(path, KIND, orders)?;
    Ok(Exit::Success)
}

impl Vouch {
    pub(crate) fn run(self, json: bool) -> anyhow::Result<Exit> {
        ensure!(
            self.only_copy,
            "vouching affirms that the disk has everything that the server ever wrote, and that no \
             other copy of the server is running or will ever be started. If either is wrong, the \
             server counts among the f liars, and reads can return old values. To move a server, \
             replace it instead. To go on, add --only-copy"
        );
        self.recipients.issue(json, |_| Ok(Remedy::Vouch))
    }
}

impl Declare {
    pub(crate) fn run(self, json: bool) -> anyhow::Result<Exit> {
        self.recipients.issue(json, |map| {
            let ids = self.faulty.iter().map(|name| find(map, name));
            let ids: BTreeSet<NodeId> = ids.collect::<Result<_, _>>()?;
            ensure!(
                self.recipients.server.as_ref().is_none_or(|name| !self.faulty.contains(name)),
                "the waiting replica can't be among the silent ones"
            );
            for (group, members) in map.layouts().flat_map(|layout| &layout.groups) {
                let (named, f) =
                    (ids.iter().filter(|id| members.contains(id)).count(), map.faults());
                ensure!(named <= f, "{named} members of group {group} are named, but f is {f}");
            }
            note(DECLARE_RISK);
            Ok(Remedy::Declare(ids.into_iter().collect()))
        })
    }
}

impl Salvage {
    pub(crate) fn run(self, json: bool) -> anyhow::Result<Exit> {
        ensure!(
            self.accept_loss,
            "salvaging lets a group vote on what its members have left, although more than f have \
             lost their disks. A saved write of which no honest member has a copy is then gone for \
             good, and its key reads as older or absent. So a deleted key comes back if all the \
             disks that are left date from before its delete. First restart each server that runs on \
             the wrong data_dir, or whose volume is not mounted. One that logged `waiting for the \
             disk` recovers once its storage is repaired. To go on, add --accept-loss"
        );
        ensure!(
            self.recipients.out.is_none() || !self.unknown.is_given(),
            "a salvage that is signed offline closes no namespace, so name them to `quorate cluster restore`"
        );
        self.recipients.issue_after(
            json,
            |map| {
                let trusted = self.trust.iter().map(|name| find(map, name));
                let trusted: BTreeSet<NodeId> = trusted.collect::<Result<_, _>>()?;
                let (trusted, keeps_the_rest) = (Vec::from_iter(trusted), self.accept_deleted_keys);
                Ok(Remedy::SalvageWith(Verdict { trusted, keeps_the_rest }))
            },
            |admin, key, group| {
                let home = &self.recipients.home;
                let mut inventory = self.unknown.inventory((home, admin), group, ERA_PATIENCE)?;
                admin.begin_salvage(
                    &mut inventory,
                    (key, &home.recoveries_file()),
                    ERA_PATIENCE,
                )?;
                note_closed(&inventory, group);
                Ok(())
            },
        )
    }
}

impl Recipients {
    fn issue(
        &self,
        json: bool,
        remedy: impl Fn(&Map) -> anyhow::Result<Remedy>,
    ) -> anyhow::Result<Exit> {
        self.issue_after(json, remedy, |_, _, _| Ok(()))
    }

    /// `prepare` gets the group of the waiting replicas, unless the override is only written to a file.
    fn issue_after(
        &self,
        json: bool,
        remedy: impl Fn(&Map) -> anyhow::Result<Remedy>,
        prepare: impl Fn(&mut Admin, &SecretKey, GroupId) -> anyhow::Result<()>,
    ) -> anyhow::Result<Exit> {
        let map =
            if self.out.is_some() { self.home.last_signed_map() } else { self.home.newest_map() }?;
        let key = self.home.key_for(&map)?;
        let remedy = remedy(&map)?;
        let nodes = self.nodes(&map, &remedy)?;
        let sign = |node, ticket| {
            Signed::new(&map.cluster, &key, Override { node, ticket, remedy: remedy.clone() })
        };
        let faulty = if let Remedy::Declare(faulty) = &remedy { &faulty[..] } else { &[] };
        let salvages = matches!(remedy, Remedy::SalvageWith(_));
        if let (Some(ticket), Some(path), Some(&node)) = (self.ticket, &self.out, nodes.first()) {
            if salvages {
                note(OFFLINE_SALVAGE);
            }
            let emergencies = Held::default().declare(&map, &key, faulty)?;
            return write(path, &(emergencies, vec![sign(node, ticket)]));
        }

        let mut admin = Admin::as_operator(map.clone(), &key)?;
        let (mut waits, mut unreachable) = (Vec::new(), 0);
        for (node, answer) in statuses_with_tickets(&mut admin, &nodes) {
            match answer {
                Ok(status) => waits.extend(status.wait.map(|wait| (node, wait))),
                Err(problem) => {
                    note(format_args!("can't reach {}: {problem}", map.nodes[&node].name));
                    unreachable += 1;
                }
            }
        }
        if waits.is_empty() && unreachable > 0 {
            return Ok(Exit::Unavailable);
        }
        let who = self.server.as_deref().unwrap_or("the group");
        ensure!(!waits.is_empty(), "{who} is not waiting for peers");
        ensure!(
            !salvages || waits.iter().any(|(_, wait)| asks_for_salvage(wait)),
            "{who} does not wait because of lost disks; `quorate cluster status` says why it waits"
        );
        if let Some(group) = map.layouts().find_map(|layout| layout.group_with(waits[0].0)) {
            prepare(&mut admin, &key, group)?;
        }
        let overrides = waits.iter().map(|(node, wait)| sign(*node, wait.ticket)).collect();
        let held = (!faulty.is_empty()).then(|| Held(admin.emergencies(faulty, PATIENCE)));
        deliver(admin, (held.unwrap_or_default().declare(&map, &key, faulty)?, overrides), json)
    }

    fn nodes(&self, map: &Map, remedy: &Remedy) -> anyhow::Result<BTreeSet<NodeId>> {
        let Some(group) = self.group else {
            return self.server.iter().map(|name| find(map, name)).collect();
        };
        let members = map.layouts().flat_map(|layout| layout.members(group)).copied();
        let is_declared = |node: &_| matches!(remedy, Remedy::Declare(ids) if ids.contains(node));
        let nodes: BTreeSet<NodeId> = members.filter(|node| !is_declared(node)).collect();
        ensure!(!nodes.is_empty(), "the map has no group {group}");
        Ok(nodes)
    }
}

/// A replica that has just started has no ticket until its new incarnation is on disk.
fn statuses_with_tickets(admin: &mut Admin, nodes: &BTreeSet<NodeId>) -> Answers<Status> {
    let (began, mut servers) = (Instant::now(), admin.map().nodes.clone());
    servers.retain(|id, _| nodes.contains(id));
    loop {
        let answers = admin.statuses_of(servers.clone(), PATIENCE);
        let is_ready = |status: &Status| status.wait.is_some() || status.standing.is_voting();
        if answers.values().flatten().all(is_ready) || began.elapsed() > PATIENCE {
            return answers;
        }
        thread::sleep(Duration::from_millis(20));
    }
}

pub(super) fn deliver_file(mut admin: Admin, path: &Path, json: bool) -> anyhow::Result<Exit> {
    let orders: Orders = quorate_files::read_public(path, KIND)?;
    for Signed { body, .. } in &orders.0 {
        Held(admin.emergencies(&body.absent, PATIENCE)).check(body)?;
    }
    let is_salvage =
        |it: &&Signed<Override>| matches!(it.body.remedy, Remedy::Salvage | Remedy::SalvageWith(_));
    let Some(salvage) = orders.1.iter().find(is_salvage) else {
        return deliver(admin, orders, json);
    };
    // A replica takes a salvage in the operator's session to have closed the namespaces.
    let mut stranger = Admin::as_stranger(admin.map().clone())?;
    let Override { node, ticket, .. } = salvage.body;
    let mates = BTreeSet::from_iter(admin.map().mates(node).chain([node]));
    let waits = statuses_with_tickets(&mut admin, &mates).into_iter();
    let waits = Vec::from_iter(waits.filter_map(|(id, it)| Some((id, it.ok()?.wait?))));
    if waits.iter().any(|(id, wait)| (*id, wait.ticket) == (node, ticket)) {
        for (mate, _) in waits.iter().filter(|(id, _)| *id != node) {
            // It refuses in any case, and the salvage waits for one that is silent.
            _ = stranger.offer_override(*mate, (&[], salvage.clone()), PATIENCE);
        }
    }
    note(OFFLINE_SALVAGE);
    deliver(stranger, orders, json)
}

/// Succeeds if any replica accepts its order. Once some of a group vote, the others may end their
/// waits by themselves, and then refuse theirs.
fn deliver(mut admin: Admin, (emergencies, orders): Orders, json: bool) -> anyhow::Result<Exit> {
    let facts = Vec::from_iter(emergencies.into_iter().map(Fact::Emergency));
    if let ([end], []) = (&facts[..], &orders[..]) {
        let answers = admin.deliver(end, PATIENCE);
        let Some(told) = report_delivery(admin.map(), &answers, "were told") else {
            return Ok(Exit::Unavailable);
        };
        let value = serde_json::json!({ "told": told });
        report(json, value, format_args!("{told} servers know that the declaration has ended"))?;
        return Ok(Exit::Success);
    }
    let (mut accepted, mut refused) = (Vec::new(), Vec::new());
    for order in orders {
        let node = order.body.node;
        match admin.deliver_override_after(&facts, order, PATIENCE) {
            Ok(()) => accepted.push(node),
            Err(Problem::Refused(_)) => refused.push(node),
            Err(problem) => {
                let name = names(admin.map(), [node]).concat();
                note(format_args!("can't reach {name}: {problem}"));
            }
        }
    }
    let list = |nodes: Vec<NodeId>| names(admin.map(), nodes).join(", ");
    match (accepted.is_empty(), refused.is_empty()) {
        (true, true) => return Ok(Exit::Unavailable),
        (true, false) => bail!("{} {REFUSED}", list(refused)),
        (false, false) => note(format_args!("{} {REFUSED}", list(refused))),
        (false, true) => {}
    }
    let value = serde_json::json!({ "accepted": names(admin.map(), accepted.clone()) });
    report(json, value, format_args!("{} accepted the override", list(accepted)))?;
    Ok(Exit::Success)
}

/// Whether only a `salvage`, or a second one with a verdict, would end the wait.
fn asks_for_salvage(wait: &Wait) -> bool {
    matches!(wait.need, Need::Salvage | Need::Verdict(_))
}

/// [`advise`], but a salvage can lose writes, so it is advised only on the word of f+1 members.
pub(crate) fn advise_if_borne_out<'a>(
    map: &Map,
    node: NodeId,
    wait: &Wait,
    report_of: impl Fn(&NodeId) -> Option<&'a Status>,
) -> String {
    let agrees = |status: &&Status| {
        status.standing.condition == Condition::Lost
            || status.wait.as_ref().is_some_and(asks_for_salvage)
    };
    let mates: BTreeSet<NodeId> = map.mates(node).chain([node]).collect();
    if asks_for_salvage(wait)
        && mates.iter().filter_map(&report_of).filter(agrees).count() <= map.faults()
    {
        return "it says that more than f members have lost their disks, but too few others bear \
                that out. Bring back any that don't answer. If they all vote, it is faulty"
            .into();
    }
    if let Need::Verdict(witnesses) = &wait.need
        && witnesses.iter().any(|it| report_of(it).is_none())
    {
        return format!(
            "only {} may know that some keys were deleted. Bring that back if you can, and restart the \
             waiting members, which ends a declaration. Otherwise repeat the salvage with \
             --accept-deleted-keys, which keeps every value that is left. Add --trust with the running \
             servers that you know to be honest, so that the keys which those have dropped stay deleted",
            names(map, witnesses.iter().copied().filter(|it| report_of(it).is_none())).join(", "),
        );
    }
    let is_held = |it: &Status| it.standing.is_restored && it.standing.is_voting();
    if !asks_for_salvage(wait) && report_of(&node).is_some_and(is_held) {
        return "a namespace needs a writer, and none is served before `quorate cluster restore`"
            .into();
    }
    let advice = advise(map, node, wait);
    if wait.need == Need::Peers && wait.missing.iter().all(|id| report_of(id).is_some()) {
        return format!("they all answer, so this should end by itself. If it lasts, and {advice}");
    }
    advice
}

/// The commands that would end the wait of the replica `node`.
pub(crate) fn advise(map: &Map, node: NodeId, wait: &Wait) -> String {
    let name = &map.nodes[&node].name;
    let group = map.layouts().find_map(|layout| layout.group_with(node)).unwrap_or_default();
    if wait.need == Need::Salvage {
        let may_be_new = map.epoch() == 1 && wait.lost.len() >= map.quorum();
        let unformatted = " If the cluster is new and was never formatted, stop each server, move \
             its data_dir aside, and run `quorate format`.";
        return format!(
            "more than f members have lost their disks, or were swapped in and have not merged. \
             Restart any that runs on the wrong data_dir, or whose volume is not mounted. One that \
             logged `waiting for the disk` recovers once its storage is repaired.{} Failing \
             that, `quorate salvage --group {group}` merges what the members have left, which can \
             lose saved writes",
            if may_be_new { unformatted } else { "" }
        );
    }
    if wait.need == Need::Room {
        return "give it more disk space or memory, whichever is full, or evict a namespace".into();
    }
    if let Need::Verdict(witnesses) = &wait.need {
        let (salvage, witnesses) = (
            format!("quorate salvage --group {group} --accept-loss"),
            names(map, witnesses.iter().copied()).join(","),
        );
        return format!(
            "either those keys were deleted, or a liar hides their last copies. `{salvage} --trust \
             {witnesses}` keeps them deleted, so name only servers that you know to be honest. \
             `{salvage} --accept-deleted-keys` keeps their values, which each owner should then check"
        );
    }
    let mut advice = format!(
        "if they can't be brought back, `quorate declare {name} --faulty NAME,...` counts silent \
         servers among the f faulty, and `--group {group}` in place of the name tells every member"
    );
    if wait.may_vouch {
        advice += &format!(
            "; after a mere reboot, `quorate vouch {name}` affirms that its disk is intact"
        );
    }
    advice
}

/// The commands that would each bring back a whole group, whose members have these `waits` while
/// the servers `down` do not answer. `None` if its members need advice of their own.
pub(crate) fn advise_group(
    map: &Map,
    group: GroupId,
    waits: &[&Wait],
    down: &[NodeId],
) -> Option<String> {
    let is_awaited = |id: &NodeId| waits.iter().any(|wait| wait.missing.contains(id));
    let fits = waits.len() > map.faults()
        && !waits.iter().any(|wait| asks_for_salvage(wait))
        && (1..=map.faults()).contains(&down.len())
        && down.iter().all(is_awaited);
    let down = names(map, down.iter().copied());
    let vouch = format!(
        "\n  quorate vouch --group {group} --only-copy\n    Use it after a mere reboot. You affirm \
         that each waiting server's disk has everything that it ever wrote, and that no copy of \
         the server will run. If that is wrong, reads can return old values."
    );
    fits.then(|| {
        format!(
            "Group {group} waits for {}. Bringing that back is safe. Otherwise, one command brings \
             the group back:{}\n  quorate declare --group {group} --faulty {}\n    {DECLARE_RISK}",
            down.join(", "),
            if waits.iter().all(|wait| wait.may_vouch) { &vouch } else { "" },
            down.join(","),
        )
    })
}

fn find(map: &Map, name: &str) -> anyhow::Result<NodeId> {
    let found = map.nodes.iter().find(|(_, node)| node.name == name);
    found.map(|(&id, _)| id).with_context(|| format!("the map has no server called {name:?}"))
}
