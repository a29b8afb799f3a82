//! Drives a change to its end. All its state is in the ledger and the replicas, so any process may
//! be killed at any point, and running it again resumes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use quorate_client::admin::{Admin, Answers, Problem};
use quorate_client::keys::Access;
use quorate_protocol::crypto::{SecretKey, Signed};
use quorate_protocol::map::{Draft, Layout, Map, MapBody, Node, NodeId, Phase};
use quorate_protocol::placement::{self, Holdup, Progress, Reports, Why};
use quorate_protocol::status::Status;
use quorate_protocol::wire::Refusal::Inapplicable;

use super::reservation::{Consent, reserve};
use super::{Ledger, PATIENCE, ServerList, ledger, overrides};
use crate::output::note;
use crate::status::{describe_wait, honest_denial, names, phase_name};

/// The kind of a file that holds an unsigned map.
pub(super) const DRAFT: &str = "map-draft";

const POLL: Duration = Duration::from_millis(100);
/// If a server takes so many writes in one such time, a switch is not settled until this much later.
const BUSY: u64 = 32;
const RECOVERY: Duration = Duration::from_secs(2);
const REPORT_EVERY: Duration = Duration::from_secs(2);
const ADVISE_EVERY: Duration = Duration::from_secs(10);
/// Stragglers get as long again as the others took, and at least this.
const LEAST_GRACE: Duration = Duration::from_secs(2);
/// How long up to f members of a group, who may be liars, can hold up a signature by refusing their
/// locks while too few others answer. A rival command that has those locks shows its map far sooner.
const LOCK_GRACE: Duration = Duration::from_secs(10);
const HOLDUPS_SHOWN: usize = 5;
const SIGNED_SWITCH: &str = "  The switch has been signed, so no other map can come before it. \
                             `apply --skip-copy` delivers it unless a group lacks room";

/// Where the operator's key is.
#[derive(Debug)]
pub enum Signer {
    /// On this machine.
    Here(SecretKey),
    /// On another. This credential is used to talk to the replicas.
    Elsewhere(Box<Access>),
}

impl Signer {
    pub(super) fn admin(&self, map: Map) -> anyhow::Result<Admin> {
        Ok(match self {
            Self::Here(key) => Admin::as_operator(map, key)?,
            Self::Elsewhere(access) => Admin::as_client(map, access)?,
        })
    }
}

/// How long a change may wait.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Pace {
    /// Switch once the new servers answer, without waiting for the copy. No write is lost, but keys
    /// may pause until it is done
    #[arg(long)]
    pub skip_copy: bool,
    /// How long to wait, and for whom.
    #[command(flatten)]
    pub patience: Patience,
}

/// What every command that signs a map waits for.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Patience {
    /// Sign though a group lacks 2f+1 voting servers, or would at its new addresses. This splits the
    /// cluster if a newer map exists, or if a command in another directory is signing one and reaches
    /// other servers
    #[arg(long)]
    pub assume_newest: bool,
    /// Stop waiting after this long, such as 30m, and exit with 3. Running it again resumes
    #[arg(long, value_name = "DURATION", value_parser = crate::times::duration)]
    pub timeout: Option<Duration>,
}

impl Patience {
    fn deadline(self) -> Option<Instant> {
        Instant::now().checked_add(self.timeout?)
    }
}

/// How far a change got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It has ended, and 2f+1 of every group have the final map.
    Settled,
    /// This draft must be signed on the machine with the key.
    NeedsSignature(PathBuf),
    /// It is still waiting.
    TimedOut,
}

/// The operator, connected to the cluster.
pub struct Change {
    ledger: Ledger,
    admin: Admin,
    signer: Signer,
    /// The servers that are being dropped on the operator's word that they have never run.
    unstarted: BTreeSet<NodeId>,
}

impl Change {
    /// Connects, finishes handing out the newest map, and learns of any that is newer still.
    pub fn connect(ledger: Ledger, signer: Signer) -> anyhow::Result<Self> {
        // Starting one map back reaches the servers that the newest drops.
        let start = ledger.previous().unwrap_or_else(|| ledger.newest().clone());
        let mut change =
            Self { ledger, admin: signer.admin(start)?, signer, unstarted: BTreeSet::new() };
        change.offer()?;
        Ok(change)
    }

    /// The newest map.
    pub fn map(&self) -> &Map {
        self.ledger.newest()
    }

    /// Puts into force the map that was signed with no network, if there is one. Returns why the command
    /// ends here, if it must.
    pub fn release_pending(&mut self, pace: Pace) -> anyhow::Result<Option<Outcome>> {
        let Some(body) = self.ledger.pending().map(|pending| (*pending.map).clone()) else {
            return Ok(None);
        };
        let consent = match placement::proceed(self.map()) {
            _ if pace.patience.assume_newest => Consent::Assumed,
            Some(next_step) if next_step == body => Consent::OneGroup,
            _ => Consent::EveryGroup,
        };
        self.release(body, consent, pace.skip_copy, pace.patience.deadline())
    }

    /// Whether a switch has been signed that no server is known to have.
    pub fn has_pending_switch(&self) -> bool {
        self.ledger.pending().is_some_and(|it| matches!(it.map.phase, Phase::Switching { .. }))
    }

    /// Takes the cluster to `list`, and reports progress on standard error.
    pub fn apply(&mut self, list: &ServerList, pace: Pace) -> anyhow::Result<Outcome> {
        let draft = list.revise(self.map())?;
        if let Some(draft) = &draft {
            ledger::refuse_removed_keys(self.ledger.home(), self.map(), draft)?;
            if matches!(self.map().phase, Phase::Switching { .. }) {
                self.check_swap(draft)?;
            }
        }
        self.drive(draft, pace)
    }

    /// [`Change::apply`], on the operator's word that the servers which `list` drops have never run.
    pub fn swap_unstarted(&mut self, list: &ServerList, pace: Pace) -> anyhow::Result<Outcome> {
        let draft = placement::swap_unstarted(self.map(), &list.servers)?;
        if let Some(draft) = &draft {
            ledger::refuse_removed_keys(self.ledger.home(), self.map(), draft)?;
            let dropped = self.map().nodes.keys().filter(|id| !draft.nodes.contains_key(id));
            self.unstarted = dropped.copied().collect();
            let answered = self.reports()?.into_keys();
            self.expect_unstarted(answered)?;
        }
        self.drive(draft, pace)
    }

    fn expect_unstarted(&self, answered: impl Iterator<Item = NodeId>) -> anyhow::Result<()> {
        let started = answered.filter(|id| self.unstarted.contains(id));
        if let Some(name) = names(self.map(), started).first() {
            anyhow::bail!("{name} has started, and may hold writes; keep it in the list");
        }
        Ok(())
    }

    fn check_swap(&mut self, draft: &MapBody) -> anyhow::Result<()> {
        let (reports, map) = (self.reports()?, self.map());
        let blockers =
            placement::swap_blockers(map, draft, &reports, |epoch| self.ledger.at(epoch));
        let names = names(map, blockers);
        anyhow::ensure!(
            names.is_empty(),
            "another swap could lose writes until these newcomers have merged: {}; wait, or swap those",
            names.join(", ")
        );
        Ok(())
    }

    fn reports(&mut self) -> anyhow::Result<Reports> {
        let answers = self.admin.statuses(PATIENCE);
        self.usable(answers)
    }

    /// The answers that are reports. Fails if a rival map has so many of a group that this one can
    /// never have a quorum there, or if the servers refuse the credential that stands in for the key.
    fn usable(&self, answers: Answers<Status>) -> anyhow::Result<Reports> {
        if let (Signer::Elsewhere(_), Some(why)) =
            (&self.signer, honest_denial(self.map(), &answers))
        {
            anyhow::bail!("the servers refuse the credential in --config: {why}");
        }
        let is_forked = |id: &NodeId| answers.get(id) == Some(&Err(Problem::Forked));
        for members in self.map().layout.groups.values() {
            let forked = names(self.map(), members.iter().copied().filter(is_forked));
            anyhow::ensure!(
                forked.len() <= self.map().faults(),
                "{} follow a map that was signed in another directory, and refuse every map from \
                 this one. Go on in that directory, and never sign in this one again",
                forked.join(", ")
            );
        }
        Ok(answers.into_iter().filter_map(|(id, got)| Some((id, got.ok()?))).collect())
    }

    /// Releases `first`, if any, and then each further step when the replicas are ready for it.
    pub fn drive(&mut self, first: Option<MapBody>, pace: Pace) -> anyhow::Result<Outcome> {
        let (assume_newest, deadline) = (pace.patience.assume_newest, pace.patience.deadline());
        let mut consent = if assume_newest { Consent::Assumed } else { Consent::EveryGroup };
        let mut next = first;
        loop {
            if let Some(body) = next {
                if let Some(outcome) = self.release(body, consent, pace.skip_copy, deadline)? {
                    return Ok(outcome);
                }
                if consent == Consent::EveryGroup {
                    consent = Consent::OneGroup;
                }
            }
            if !self.wait(pace.skip_copy, deadline)? {
                return Ok(Outcome::TimedOut);
            }
            next = placement::proceed(self.map());
            if next.is_none() {
                return Ok(Outcome::Settled);
            }
        }
    }

    /// Signs `body` and hands it out, or says why the command ends here.
    fn release(
        &mut self,
        body: MapBody,
        consent: Consent,
        skip_copy: bool,
        deadline: Option<Instant>,
    ) -> anyhow::Result<Option<Outcome>> {
        loop {
            if consent != Consent::Assumed && !self.confirm_addresses(&body, deadline)? {
                return Ok(Some(Outcome::TimedOut));
            }
            // A replica that restarts forgets its lock, so each signature takes them again.
            let needs_quorum = consent == Consent::EveryGroup;
            let Some(reached) = self.confirm_newest(&body, needs_quorum, deadline)? else {
                return Ok(Some(Outcome::TimedOut));
            };
            if self.is_early_switch(&body, skip_copy)? {
                self.admin.unlock();
                if !self.wait(skip_copy, deadline)? {
                    return Ok(Some(Outcome::TimedOut));
                }
                continue;
            }
            self.expect_unstarted(reached.keys().copied())?;
            let pending = self.ledger.pending().filter(|pending| *pending.map == body);
            let key = match &self.signer {
                Signer::Here(key) => Some(key),
                Signer::Elsewhere(_) => None,
            };
            let own = match (pending, key) {
                (Some(pending), _) => {
                    Signed { body: Draft(body.clone()), signature: pending.as_draft }
                }
                (None, Some(key)) => Signed::new(&body.cluster, key, Draft(body.clone())),
                (None, None) => {
                    let path = self.ledger.home().draft_file();
                    quorate_files::write_public(&path, DRAFT, &body)?;
                    return Ok(Some(Outcome::NeedsSignature(path)));
                }
            };
            let (epoch, own) = (body.epoch(), own.into());
            let reserved =
                reserve(&mut self.admin, &self.ledger, &reached, own, key.is_some(), consent)?;
            match (reserved, key) {
                (Some(reserved), _) if reserved == body => {
                    match key.filter(|_| pending.is_none()) {
                        Some(key) => self.ledger.sign(body, key)?,
                        None => self.ledger.confirm_pending()?,
                    }
                    self.unstarted.clear();
                    return self.offer().map(|()| None);
                }
                (Some(rival), Some(key)) => {
                    self.ledger.sign_draft(rival, key)?;
                    self.offer()?;
                    anyhow::bail!(
                        "a command that was interrupted, here or in another directory, may have \
                         signed epoch {epoch}, so its map is now in force; check the server list, \
                         and apply again"
                    );
                }
                _ => note(format_args!(
                    "waiting for 2f+1 of a group to reserve epoch {epoch}. If they can't, and no \
                     other directory has signed that epoch, add --assume-newest"
                )),
            }
            self.admin.unlock();
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(Some(Outcome::TimedOut));
            }
            thread::sleep(REPORT_EVERY);
        }
    }

    /// Waits until no group would lose its quorum to addresses that `draft` changes. Returns false at the deadline.
    fn confirm_addresses(
        &mut self,
        draft: &MapBody,
        deadline: Option<Instant>,
    ) -> anyhow::Result<bool> {
        let map = self.map().clone();
        let moves =
            |id: &NodeId| map.nodes.get(id).is_some_and(|it| it.address != draft.nodes[id].address);
        while draft.nodes.keys().any(moves) {
            let answers = self.admin.statuses_of(draft.nodes.clone(), PATIENCE);
            let reports = self.usable(answers)?;
            self.expect_no_newer_map()?;
            let absent = |members: &Vec<NodeId>| {
                Vec::from_iter(members.iter().copied().filter(|id| !reports.contains_key(id)))
            };
            // Future members serve nobody yet, and the copy waits for them.
            let is_serving =
                |it: &&Layout| !matches!(&draft.phase, Phase::Copying { next } if next == *it);
            let groups = draft.layouts().filter(is_serving).flat_map(|it| it.groups.values());
            let lost = groups.map(absent).filter(|absent| absent.len() > map.faults()).flatten();
            let lost = BTreeSet::from_iter(lost.filter(moves));
            if lost.is_empty() {
                break;
            }
            let places = lost.iter().map(|id| &draft.nodes[id]);
            let places = Vec::from_iter(places.map(|it| format!("{} at {}", it.name, it.address)));
            note(format_args!(
                "waiting for {} to answer, or the new addresses would leave a group without 2f+1 \
                 servers. Correct the list if they are wrong. If the servers can move only after \
                 the map is signed, add --assume-newest",
                places.join(", ")
            ));
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(false);
            }
            thread::sleep(REPORT_EVERY);
        }
        Ok(true)
    }

    /// Whether `body` begins a switch for which the servers are no longer ready. Much can have changed during a trip to
    /// the signing machine, or a wait for locks.
    ///
    /// A switch that was signed offline can't be taken back. So `skip_copy` passes over servers that have died since,
    /// or no other map could ever be signed.
    fn is_early_switch(&mut self, body: &MapBody, skip_copy: bool) -> anyhow::Result<bool> {
        let phases = (&self.map().phase, &body.phase);
        if !matches!(phases, (Phase::Copying { .. }, Phase::Switching { .. })) {
            return Ok(false);
        }
        let reports = self.reports()?;
        let is_excused =
            |it: &Holdup| skip_copy && self.has_pending_switch() && it.why != Why::NoRoom;
        Ok(!judge(self.map(), &reports, skip_copy).blockers.iter().all(is_excused))
    }

    /// Waits until 2f+1 voting members of every group have given it their locks, at their addresses
    /// in the newest map or in `draft`. A map may take effect in one group alone, but it has reached
    /// 2f+1 there, so an honest one of them shows it, and a restored directory signs no rival. Nor
    /// does one that runs at the same time, since it can't have those locks. Unless it
    /// `needs_quorum`, the locks of whichever servers answer will do. Returns the servers that
    /// answered, or `None` at the deadline.
    fn confirm_newest(
        &mut self,
        draft: &MapBody,
        needs_quorum: bool,
        deadline: Option<Instant>,
    ) -> anyhow::Result<Option<BTreeMap<NodeId, Node>>> {
        let (map, mut noted, mut refused_since) = (self.map().clone(), None, None);
        loop {
            let (mut heard, mut taken) = (BTreeSet::new(), BTreeSet::new());
            let mut reached = BTreeMap::new();
            let has_group = |among: &BTreeSet<NodeId>, least: usize| {
                map.layout.groups.values().any(|ids| count_among(ids, among) >= least)
            };
            for nodes in [&map.nodes, &draft.nodes] {
                let answers = match self.signer {
                    Signer::Here(_) => self.admin.lock(nodes.clone(), PATIENCE),
                    // Only the operator may lock. Reservations keep rivals apart without that.
                    Signer::Elsewhere(_) => self.admin.statuses_of(nodes.clone(), PATIENCE),
                };
                let is_taken = |id: &NodeId| answers[id] == Err(Problem::Refused(Inapplicable));
                taken.extend(answers.keys().copied().filter(is_taken));
                let has_answered = |id: &NodeId| answers[id].is_ok() || is_taken(id);
                reached.extend(nodes.clone().into_iter().filter(|(id, _)| has_answered(id)));
                let reports = self.usable(answers)?.into_iter();
                heard.extend(reports.filter(|(_, s)| s.standing.is_voting()).map(|(id, _)| id));
                self.expect_no_newer_map()?;
                let consent = if needs_quorum { Consent::EveryGroup } else { Consent::OneGroup };
                // Another command may have the locks of another group.
                if consent.is_given(&map, &heard) && !has_group(&taken, map.faults() + 1) {
                    return Ok(Some(reached));
                }
            }
            let may_be_lies = !taken.is_empty() && !has_group(&taken, map.faults() + 1);
            refused_since = may_be_lies.then(|| refused_since.unwrap_or_else(Instant::now));
            let is_free =
                taken.is_empty() || refused_since.is_some_and(|at| at.elapsed() >= LOCK_GRACE);
            if is_free && !needs_quorum {
                return Ok(Some(reached));
            }
            self.admin.unlock();
            if noted.is_none_or(|at: Instant| at.elapsed() >= REPORT_EVERY) {
                note(why_unconfirmed(&map, taken.iter().copied(), needs_quorum));
                noted = Some(Instant::now());
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Ok(None);
            }
            // Two commands that each got half of the locks must not meet again.
            let back_off = rand::random_range(POLL..4 * POLL);
            thread::sleep(if taken.is_empty() { REPORT_EVERY } else { back_off });
        }
    }

    fn expect_no_newer_map(&mut self) -> anyhow::Result<()> {
        let epoch = self.map().epoch();
        self.catch_up()?;
        anyhow::ensure!(
            self.map().epoch() == epoch,
            "a newer map was signed in another directory; check the server list, and apply again"
        );
        Ok(())
    }

    /// Waits until the newest map's phase is over. Returns false at the deadline.
    fn wait(&mut self, skip_copy: bool, deadline: Option<Instant>) -> anyhow::Result<bool> {
        let (epoch, began) = (self.map().epoch(), Instant::now());
        let (mut reported, mut advised, mut grace_ends) = (began, began, None);
        note(format_args!("epoch {epoch}: {}", phase_name(&self.map().phase)));
        loop {
            let reports = self.reports()?;
            self.expect_no_newer_map()?;
            let (progress, now) = (judge(self.map(), &reports, skip_copy), Instant::now());
            if progress.may_go_on() {
                let grace = began.elapsed().max(LEAST_GRACE);
                if progress.stragglers.is_empty() || now >= *grace_ends.get_or_insert(now + grace) {
                    if matches!(self.map().phase, Phase::Switching { .. }) {
                        self.let_clients_recover(&reports)?;
                    }
                    return Ok(true);
                }
            }
            let is_late = deadline.is_some_and(|deadline| now >= deadline);
            if is_late || reported.elapsed() >= REPORT_EVERY {
                note(summary(self.map(), &progress, &reports));
                reported = now;
            }
            if is_late || advised.elapsed() >= ADVISE_EVERY {
                let advice = advice(self.map(), &progress, &reports);
                advice.iter().for_each(note);
                if !advice.is_empty() && self.has_pending_switch() {
                    note(SIGNED_SWITCH);
                }
                let dir = self.ledger.home().dir();
                if !advice.is_empty() && dir != "." {
                    note(format_args!("  Give those commands --dir {}", dir.display()));
                }
                advised = now;
            }
            if is_late {
                return Ok(false);
            }
            if reports.values().any(|status| status.standing.epoch < epoch) {
                self.offer()?;
            }
            // Asking less often as time passes keeps a long copy from costing the replicas much.
            thread::sleep((began.elapsed() / 10).clamp(POLL, REPORT_EVERY));
        }
    }

    /// Each map makes clients begin all their rounds again, which costs most while they work off what has waited
    /// during a switch.
    fn let_clients_recover(&mut self, before: &Reports) -> anyhow::Result<()> {
        thread::sleep(POLL);
        let writes = |reports: &Reports, node| reports.get(node).map_or(0, |it| it.counters.writes);
        let after = self.reports()?;
        if before.keys().any(|it| writes(&after, it).saturating_sub(writes(before, it)) >= BUSY) {
            thread::sleep(RECOVERY);
        }
        Ok(())
    }

    fn offer(&mut self) -> anyhow::Result<()> {
        self.admin.offer_map(self.ledger.newest(), PATIENCE)?;
        self.catch_up()
    }

    /// Records a map that the replicas have and the ledger lacks, as after restoring a backup.
    fn catch_up(&mut self) -> anyhow::Result<()> {
        if self.admin.map().epoch() > self.map().epoch() {
            self.ledger.adopt(self.admin.map())?;
        }
        Ok(())
    }
}

fn judge(map: &Map, reports: &Reports, skip_copy: bool) -> Progress {
    match map.phase {
        Phase::Copying { .. } if skip_copy => placement::progress_without_copy(map, reports),
        _ => placement::progress(map, reports),
    }
}

fn count_among(ids: &[NodeId], among: &BTreeSet<NodeId>) -> usize {
    ids.iter().filter(|id| among.contains(*id)).count()
}

fn why_unconfirmed(map: &Map, taken: impl Iterator<Item = NodeId>, needs_quorum: bool) -> String {
    let taken = names(map, taken.filter(|id| map.nodes.contains_key(id)));
    let why = match &taken[..] {
        [] => "`quorate cluster status` says why they don't".into(),
        _ => format!(
            "{} say that a command in another directory is signing maps; let it end, or stop it",
            taken.join(", ")
        ),
    };
    if !needs_quorum {
        return format!("waiting for the servers' locks; {why}");
    }
    format!(
        "waiting for 2f+1 voters of each group to confirm that epoch {} is the newest; {why}. If they \
         can't be had, and no map was signed elsewhere or before a restore of this directory, nor is \
         being signed now, add --assume-newest. A wrong assumption splits the cluster for good",
        map.epoch()
    )
}

fn summary(map: &Map, progress: &Progress, reports: &Reports) -> String {
    let holdups = if progress.may_go_on() { &progress.stragglers } else { &progress.blockers };
    let describe = |Holdup { node, why }: &Holdup| {
        let left = reports.get(node).and_then(|status| status.seconds_left).map(|seconds| {
            format!(", about {} left", humantime::format_duration(Duration::from_secs(seconds)))
        });
        format!("{} {why}{}", map.nodes[node].name, left.unwrap_or_default())
    };
    let mut shown: Vec<String> = holdups.iter().take(HOLDUPS_SHOWN).map(describe).collect();
    if holdups.len() > shown.len() {
        shown.push(format!("and {} more", holdups.len() - shown.len()));
    }
    format!("epoch {}: {}: {}", map.epoch(), phase_name(&map.phase), shown.join("; "))
}

/// The ways out, for the blockers that are making no progress.
fn advice(map: &Map, progress: &Progress, reports: &Reports) -> Vec<String> {
    let gainers: Vec<_> = placement::gainers(map).into_values().flatten().collect();
    let advise = |Holdup { node, why }: &Holdup| {
        let (name, status) = (&map.nodes[node].name, reports.get(node));
        let swap = "if it is dead or lying, list a new server in its place and apply again";
        let text = match status.and_then(|status| status.wait.as_ref()) {
            _ if *why == Why::NoRoom => format!(
                "{why}; give it more disk space or memory, whichever is full, or delete keys, or run \
                 `quorate cluster abandon`"
            ),
            _ if status.is_some_and(|status| status.seconds_left.is_some()) => return None,
            None if *why == Why::Copying => format!(
                "needs 2f+1 of each group that it copies from; if one's disks were restored, run \
                 `quorate cluster restore` for it; if they can't be had, stop this \
                 command, and run `quorate cluster apply --skip-copy` and then `quorate declare \
                 {name} --faulty NAME,...`; {swap}"
            ),
            None if *why == Why::Restored => {
                format!("{why}; run `quorate cluster restore` for its group")
            }
            Some(wait) => {
                let advice = overrides::advise_if_borne_out(map, *node, wait, |id| reports.get(id));
                format!("{}; {advice}", describe_wait(map, wait))
            }
            None if gainers.contains(node) => format!("{why}, and gains data; {swap}"),
            None => format!("{why}, and its group is short of 2f+1 servers that have this map"),
        };
        Some(format!("  {name} {text}"))
    };
    let is_copy = |id: &&NodeId| reports.get(id).is_some_and(|it| it.standing.is_restored);
    let groups = map.layouts().flat_map(|layout| &layout.groups);
    let restored = groups.filter(|it| it.1.iter().filter(is_copy).count() > map.faults());
    let restored = BTreeSet::from_iter(restored.map(|(group, _)| {
        format!("  group {group} runs on copies of its disks; run `quorate cluster restore --group {group}`")
    }));
    if !restored.is_empty() {
        return restored.into_iter().collect();
    }
    progress.blockers.iter().filter_map(advise).take(HOLDUPS_SHOWN).collect()
}
