//! `cluster`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use quorate_client::ClientConfig;
use quorate_client::admin::Admin;
use quorate_protocol::crypto::{Cluster, PublicKey};
use quorate_protocol::map::{Map, MapBody, Node, Phase};
use quorate_protocol::placement;

use super::change::DRAFT;
use super::preview::{describe, summary};
use super::providers::Providers;
use super::server_list::check_server;
use super::{Change, Home, Ledger, Outcome, Pace, Patience, ServerList, Signer, ledger, overrides};
use crate::cli::Global;
use crate::exit::Exit;
use crate::output::{note, report};
use crate::status;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    home: Home,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show where servers.toml would put servers and data. Needs no key and no network
    Preview,
    /// Sign a new cluster's first map. Needs no network
    Create(Providers),
    /// Take the cluster to servers.toml, live. Run it again to resume
    Apply {
        #[command(flatten)]
        pace: Pace,
        #[command(flatten)]
        swap: Swap,
        #[command(flatten)]
        providers: Providers,
    },
    /// Call off a change that is still copying, and retire its newcomers
    Abandon(Patience),
    /// Sign a draft that `apply` wrote on a machine without the key. Needs no network
    Sign {
        /// The draft
        draft: PathBuf,
        /// Has no effect
        #[arg(long, hide = true)]
        only_signer: bool,
        #[command(flatten)]
        swap: Swap,
        #[command(flatten)]
        providers: Providers,
    },
    /// Deliver an override that `vouch`, `declare` or `salvage` wrote with --out
    Deliver {
        /// The override
        file: PathBuf,
    },
    /// End the restore of a group's disks, so that no write which it erased can return
    Restore(super::restore::Restore),
    /// Print the newest map as a server list, by group
    Show,
    /// Show the health of each group and replica
    Status(status::Args),
}

#[derive(Debug, clap::Args)]
struct Swap {
    /// Swap more than f of a group during a switch. This affirms that the servers which you drop have
    /// never run. If one has, saved writes can be lost
    #[arg(long)]
    never_started: bool,
}

impl Swap {
    /// The map that follows `map` on the way to `servers`, if there is one.
    fn revise(&self, map: &Map, servers: &[Node]) -> Option<MapBody> {
        let revise = if self.never_started { placement::swap_unstarted } else { placement::revise };
        revise(map, servers).ok().flatten()
    }
}

impl Args {
    pub(crate) fn run(self, global: &Global) -> anyhow::Result<Exit> {
        let (home, json) = (&self.home, global.json);
        let list = || ServerList::load(&home.servers_file());
        let connect = || Change::connect(Ledger::open(home)?, signer(home, global)?);
        match self.command {
            Command::Preview => preview(home, &list()?, json)?,
            Command::Restore(restore) => return restore.run(home, json),
            Command::Create(providers) => {
                let list = list()?;
                providers.check(None, &first_map(&list)?)?;
                let ledger = Ledger::create(home, &list, &home.read_key()?)?;
                report(json, summary(ledger.newest()), describe(None, ledger.newest()))?;
                note(format_args!("\nWrote {}.", home.map_file().display()));
            }
            Command::Apply { pace, swap, providers } => {
                let apply = if swap.never_started { Change::swap_unstarted } else { Change::apply };
                let mut change = connect()?;
                if let Some(outcome) = change.release_pending(pace)? {
                    return conclude(outcome, json);
                }
                // The list is read last, since each step so far may have found it stale.
                let list = list()?;
                if let Some(draft) = swap.revise(change.map(), &list.servers) {
                    providers.check(Some(change.map()), &draft)?;
                }
                return conclude(apply(&mut change, &list, pace)?, json);
            }
            Command::Abandon(patience) => return abandon(connect()?, patience, json),
            Command::Sign { draft, swap, providers, .. } => {
                sign(home, &draft, &swap, providers, json)?
            }
            Command::Deliver { file } => {
                return overrides::deliver_file(admin(home, global)?, &file, json);
            }
            Command::Show => {
                let map = home.newest_map()?;
                let text = ServerList::of(&map).to_toml(|server| {
                    let id = map.node_with_key(&server.key);
                    let group = id.and_then(|id| placement::target(&map).group_with(id));
                    group.map(|group| format!(" # group {group}")).unwrap_or_default()
                })?;
                report(json, summary(&map), text.trim_end())?;
            }
            Command::Status(args) if home.has_key() => {
                return args.run_as_operator(home, global);
            }
            Command::Status(args) => return args.run(admin(home, global)?, None, global),
        }
        Ok(Exit::Success)
    }
}

fn abandon(mut change: Change, patience: Patience, json: bool) -> anyhow::Result<Exit> {
    const TOO_LATE: &str = "only a change that is still copying can be abandoned";
    ensure!(!matches!(change.map().phase, Phase::Switching { .. }), TOO_LATE);
    ensure!(
        !change.has_pending_switch(),
        "the switch has been signed, and a rival map could fork the cluster. Nothing was sent. Finish \
         the change with `quorate cluster apply`, and then apply the old list"
    );
    let (was_copying, pace) =
        (change.map().phase != Phase::Settled, Pace { skip_copy: false, patience });
    let outcome = match change.release_pending(pace)? {
        Some(outcome) => outcome,
        None => {
            // The map that came from the signing machine may have abandoned it.
            let body = placement::abandon(change.map());
            ensure!(was_copying || body.is_some(), TOO_LATE);
            change.drive(body, pace)?
        }
    };
    if outcome == Outcome::TimedOut && change.map().phase != Phase::Settled {
        note("error: nothing was abandoned; run `quorate cluster abandon` again");
        return Ok(Exit::Unavailable);
    }
    conclude(outcome, json)
}

fn signer(home: &Home, global: &Global) -> anyhow::Result<Signer> {
    if home.has_key() {
        return Ok(Signer::Here(home.read_key()?));
    }
    let config = global.config.as_deref().with_context(|| {
        format!(
            "{} does not exist; give --key, or a client's --config if you sign on another machine",
            home.key_file().display()
        )
    })?;
    Ok(Signer::Elsewhere(Box::new(ClientConfig::load(config)?.access()?)))
}

fn admin(home: &Home, global: &Global) -> anyhow::Result<Admin> {
    signer(home, global)?.admin(home.newest_map()?)
}

/// Where a new cluster would put the listed servers.
fn first_map(list: &ServerList) -> anyhow::Result<MapBody> {
    let unsigned = Cluster { operator: PublicKey([0; 32]), nonce: 0 };
    Ok(placement::first_map(unsigned, list.faults, &list.servers)?)
}

fn preview(home: &Home, list: &ServerList, json: bool) -> anyhow::Result<()> {
    let with_changed = |map: &MapBody, is_changed: bool| {
        let mut value = summary(map);
        value["changed"] = is_changed.into();
        value
    };
    let Some(map) = ledger::newest(home)? else {
        let first = first_map(list)?;
        return Ok(report(json, with_changed(&first, true), describe(None, &first))?);
    };
    let draft = list.revise(&map)?;
    let text = match &draft {
        Some(draft) => {
            ledger::refuse_removed_keys(home, &map, draft)?;
            describe(Some(&map), draft)
        }
        None if map.phase == Phase::Settled => {
            format!("{}\n\nThe cluster matches the list.", describe(None, &map))
        }
        None => {
            format!("{}\n\nThis change is under way; `apply` resumes it.", describe(None, &map))
        }
    };
    Ok(report(json, with_changed(draft.as_ref().unwrap_or(&map), draft.is_some()), text)?)
}

fn sign(
    home: &Home,
    path: &Path,
    swap: &Swap,
    providers: Providers,
    json: bool,
) -> anyhow::Result<()> {
    let draft: MapBody = quorate_files::read_public(path, DRAFT)?;
    let mut ledger = Ledger::open(home)?;
    let last_signed =
        |ledger: &Ledger| ledger.pending().map_or(ledger.newest(), |it| &it.map).clone();
    let map = last_signed(&ledger);
    if draft != *map {
        let (drafted, signed) = (draft.epoch(), map.epoch());
        ensure!(
            drafted == signed + 1,
            "the draft is for epoch {drafted}, but the last map signed here is of epoch {signed}; \
             take {} to the other machine, and apply again",
            home.map_file().display(),
        );
        // The machine that wrote the draft has no key, so it is not trusted to skip a phase, nor to
        // put control characters in what the operator is about to read.
        for (_, node) in draft.nodes.iter().filter(|(id, node)| map.nodes.get(id) != Some(node)) {
            check_server(node).map_err(|rule| anyhow!("the draft has a bad server: {rule}"))?;
        }
        let placed = placement::target(&draft);
        let listed = draft.nodes.iter().filter(|(id, _)| placed.group_with(**id).is_some());
        let listed: Vec<_> = listed.map(|(_, node)| node.clone()).collect();
        let is_abandon = placement::abandon(&map).is_some_and(|step| step == draft);
        let steps = [placement::proceed(&map), swap.revise(&map, &listed)];
        ensure!(
            is_abandon || steps.into_iter().flatten().any(|step| step == draft),
            "the draft does not follow the last map that was signed here. If another has taken its \
             epoch, bring cluster.map from the other machine"
        );
        if !is_abandon {
            providers.check(Some(&map), &draft)?;
        }
        // The other machine drafts on top of a map only once that counts.
        if ledger.pending().is_some() {
            ledger.confirm_pending()?;
        }
        ledger.sign_pending(draft, &home.key_for(&map)?)?;
    }
    let signed = last_signed(&ledger);
    report(json, summary(&signed), describe(Some(&map), &signed))?;
    note(format_args!(
        "\nTake {} to the other machine, and apply again.",
        home.map_file().display()
    ));
    Ok(())
}

fn conclude(outcome: Outcome, json: bool) -> anyhow::Result<Exit> {
    Ok(match outcome {
        Outcome::Settled => {
            report(json, serde_json::json!({ "settled": true }), "the cluster is settled")?;
            Exit::Success
        }
        Outcome::NeedsSignature(draft) => {
            note(format_args!(
                "Take {} to the machine with the key, and run `quorate cluster sign` on it.",
                draft.display()
            ));
            Exit::NeedsSignature
        }
        Outcome::TimedOut => {
            note("error: the change is still waiting; apply again to resume it");
            Exit::Unavailable
        }
    })
}
