//! Closing every namespace, once a group's disks have been restored or salvaged.
//!
//! The writes and charters that such a group has lost are still validly signed. Each owner then
//! [reopens](crate::rotation::Rotator::reopen) its namespace, in an era in which none of them counts.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quorate_protocol::crypto::{Cluster, SecretKey, Signed};
use quorate_protocol::fact::Fact;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::era::{EraCertificate, Loss, MAX_SURVEYED, Recovery, Remedy};
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::quota::{Order, Terms};
use quorate_protocol::record::Namespace;
use quorate_protocol::rules::eras::{Eras, era_after};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::{Reply, Request};

use super::quorums::check_quorums;
use super::recorded::Recorded;
use super::{Admin, Answers, Step, Surveys, status_in};
use crate::rotation::RotationError;
use crate::{Error, Reason};

const POLL: Duration = Duration::from_millis(50);
/// How long the last members get to say what their copies hold.
const GRACE: Duration = Duration::from_secs(2);
/// How many facts are offered before it waits for the servers' disks.
const FACTS_AT_ONCE: usize = 256;

/// What signing a recovery takes.
#[derive(Clone, Debug)]
struct Author {
    cluster: Cluster,
    operator: SecretKey,
    remedy: fn(Ballot) -> Remedy,
    clock: Micros,
    path: PathBuf,
    recorded: Recorded,
}

/// What the servers hold, before the operator begins a new era.
#[derive(Clone, Debug)]
pub struct Inventory {
    group: GroupId,
    namespaces: BTreeMap<Namespace, Eras>,
    /// Those among them that are registers.
    registers: BTreeSet<Namespace>,
    /// The latest quota or eviction that any server has of each namespace.
    orders: BTreeMap<Namespace, Signed<Order>>,
    /// Present once the [`Loss`] is signed.
    author: Option<Author>,
    /// Each namespace's lowest watermark in the group.
    floors: BTreeMap<Namespace, Ballot>,
    /// The members of the group that did not answer.
    pub silent: BTreeSet<NodeId>,
    /// The members whose watermark is below a ripe horizon that f+1 members show. A restore may then bring back a
    /// key that was deleted after that watermark.
    pub outdated: BTreeSet<NodeId>,
    /// The members whose higher horizon, which f or fewer show, passes some watermark. Either they lie, or the
    /// other copies are outdated.
    pub ahead: BTreeSet<NodeId>,
    /// Whether 2f+1 members that are not ahead have merged, in each namespace in which any is ahead. Every quorum
    /// then has an honest one of those, which lacks no delete from before the oldest copy.
    pub outweighs_those_ahead: bool,
    /// Whether no server knows of any namespace.
    pub is_blank: bool,
}

impl Inventory {
    /// The namespaces that it covers.
    pub fn namespaces(&self) -> impl Iterator<Item = Namespace> {
        self.namespaces.keys().copied().filter(|it| !self.registers.contains(it))
    }

    /// Those of them that are closed, each with the era that it is in.
    pub fn closed(&self) -> impl Iterator<Item = (Namespace, Era)> {
        let closed = self.namespaces.iter().filter(|(_, eras)| eras.is_closed());
        closed.map(|(namespace, eras)| (*namespace, eras.latest()))
    }

    fn add(&mut self, namespace: Namespace) -> &mut Eras {
        self.namespaces.entry(namespace).or_insert_with(|| Eras::new(namespace))
    }

    fn add_with_register(&mut self, namespace: Namespace) {
        self.add(namespace);
        self.add(namespace.register());
        self.registers.insert(namespace.register());
    }

    /// Signs a new recovery for each of `some`, and records it before any server can see it.
    fn sign(&mut self, some: &[Namespace]) -> Result<(), RotationError> {
        let Some(author) = self.author.as_mut().filter(|_| !some.is_empty()) else { return Ok(()) };
        for &namespace in some {
            let eras = self.namespaces.get_mut(&namespace).expect("it is in the inventory");
            let last = author.recorded.eras.entry(namespace).or_default();
            *last = era_after(eras.latest().max(*last), author.clock)
                .ok_or(RotationError::NoEraLeft)?;
            let recovery = Recovery {
                namespace,
                era: *last,
                group: self.group,
                remedy: (author.remedy)(self.floors.get(&namespace).copied().unwrap_or_default()),
                // The owner needs its register to reopen the namespace.
                closes: !self.registers.contains(&namespace),
            };
            let signed = Signed::new(&author.cluster, &author.operator, recovery);
            let certificate = EraCertificate::Recovery(Box::new(signed)).verify(&author.cluster);
            eras.learn(certificate.ok_or(crate::OpenError::from(crate::keys::NotTheOperator))?);
        }
        Ok(author.recorded.write(&author.path)?)
    }

    /// Servers keep no era of such a namespace.
    fn remove_evicted(&mut self) {
        for (namespace, _) in self.orders.iter().filter(|it| it.1.body.terms == Terms::Evicted) {
            self.namespaces.remove(namespace);
            self.namespaces.remove(&namespace.register());
        }
    }
}

impl Admin {
    /// Finds every namespace that a server knows, and what the members of `group` hold of those and of `others`.
    /// Only the operator may ask.
    pub fn inventory(
        &mut self,
        group: GroupId,
        others: &[Namespace],
        timeout: Duration,
    ) -> Result<Inventory, Error> {
        let (namespaces, registers, floors, silent, outdated, ahead) = Default::default();
        let mut found = Inventory {
            group,
            namespaces,
            registers,
            orders: BTreeMap::new(),
            author: None,
            floors,
            silent,
            outdated,
            ahead,
            outweighs_those_ahead: true,
            is_blank: false,
        };
        self.list_namespaces(&mut found, timeout)?;
        found.is_blank = found.namespaces.is_empty();
        others.iter().for_each(|namespace| found.add_with_register(*namespace));
        found.remove_evicted();
        for some in Vec::from_iter(found.namespaces.keys().copied()).chunks(MAX_SURVEYED) {
            let surveys = self.survey_some(&mut found, (Vec::new(), some), (timeout, GRACE))?;
            // A group that is being removed is only in the previous layout.
            let members = self.map.layouts().find_map(|it| it.groups.get(&group));
            let members = members.map_or(&[][..], Vec::as_slice);
            found
                .silent
                .extend(members.iter().filter(|it| surveys.report(**it, &some[0]).is_none()));
            for namespace in some {
                let bounds =
                    |node: &NodeId| Some((*node, surveys.report(*node, namespace)?.bounds?));
                let copies = || members.iter().filter_map(bounds);
                let horizons = || copies().map(|(node, it)| (node, it.ripe));
                let shown = horizons().map(|it| it.1).enumerate();
                let horizon =
                    Faults(self.map.faults()).reached_by_honest(shown).unwrap_or_default();
                let harmless = copies().map(|it| it.1.watermark).min().max(Some(horizon));
                let ahead = horizons().filter(|it| Some(it.1) > harmless).map(|it| it.0);
                let ahead = BTreeSet::from_iter(ahead);
                let others = members.iter().filter(|it| !ahead.contains(it));
                let merged = others.filter_map(|it| surveys.report(*it, namespace));
                found.outweighs_those_ahead &= ahead.is_empty()
                    || merged.filter(|it| it.has_merged).count() >= self.map.quorum();
                found.ahead.extend(ahead);
                found
                    .outdated
                    .extend(copies().filter(|it| it.1.watermark < horizon).map(|it| it.0));
                found.floors.extend(copies().map(|(_, it)| (*namespace, it.watermark)).min());
            }
        }
        Ok(found)
    }

    /// A namespace or an order counts only with the operator's signature, so no liar can invent one.
    fn list_namespaces(&mut self, found: &mut Inventory, timeout: Duration) -> Result<(), Error> {
        let (request, map, mut quorate) = (self.next_request(), self.map.clone(), None);
        let (cluster, list) = (map.cluster, |after| Request::Facts { request, after, since: None });
        let judge = |_, reply| {
            let Reply::Facts { facts, more, .. } = reply else { return Step::Ignore };
            for fact in &facts {
                if let Some(admission) = fact.admission()
                    && !found.registers.contains(&admission.body.namespace.register())
                    && admission.is_by(&cluster, &cluster.operator)
                {
                    found.add_with_register(admission.body.namespace);
                }
                if let Fact::Order(order) = fact
                    && (found.orders.get(&order.body.namespace))
                        .is_none_or(|known| known.body.rank() < order.body.rank())
                    && order.is_by(&cluster, &cluster.operator)
                {
                    found.orders.insert(order.body.namespace, order.clone());
                }
            }
            if more { Step::Ask(list(facts.last().map(Fact::topic))) } else { Step::Finish(()) }
        };
        let enough = |answers: &Answers<()>| {
            check_quorums(&map, answers).is_ok()
                && quorate.get_or_insert_with(Instant::now).elapsed() >= GRACE
        };
        let answers = self.ask_until(map.nodes.clone(), &[list(None)], timeout, judge, enough);
        check_quorums(&map, &answers).map_err(|cause| Error::NotApplied(Reason::Protocol(cause)))
    }

    fn survey_some(
        &mut self,
        inventory: &mut Inventory,
        (offered, some): (Vec<EraCertificate>, &[Namespace]),
        patience: (Duration, Duration),
    ) -> Result<Surveys, Error> {
        let known =
            some.iter().map(|namespace| inventory.namespaces[namespace].summary()).collect();
        let mut surveys = self.survey(offered, known, patience)?;
        for certificate in std::mem::take(&mut surveys.certificates) {
            if let Some(eras) = inventory.namespaces.get_mut(&certificate.namespace()) {
                eras.learn(certificate);
            }
        }
        Ok(surveys)
    }

    /// Surveys some namespaces, after offering the certificates of those that a server had `missed` the last time.
    /// It replaces each recovery that a charter has overtaken.
    fn offer_some(
        &mut self,
        inventory: &mut Inventory,
        some: &[Namespace],
        missed: &mut BTreeSet<Namespace>,
        patience: (Duration, Duration),
    ) -> Result<Surveys, RotationError> {
        let owed = some.iter().filter(|it| missed.remove(*it));
        let offered =
            owed.flat_map(|it| inventory.namespaces[it].certificates()).cloned().collect();
        let surveys = self.survey_some(inventory, (offered, some), patience)?;
        let overtaken = some.iter().filter(|it| inventory.namespaces[*it].is_overtaken());
        inventory.sign(&Vec::from_iter(overtaken.copied()))?;
        missed.extend(some.iter().filter(|it| surveys.is_missed(&inventory.namespaces[*it])));
        Ok(surveys)
    }

    /// Repeats the quotas and evictions, and closes each namespace with a restore. It returns once 2f+1 of every group
    /// have all that on disk.
    ///
    /// The file `record` lists the eras that the operator has signed. Always give the same one.
    pub fn begin_restore(
        &mut self,
        inventory: &mut Inventory,
        (operator, record): (&SecretKey, &Path),
        timeout: Duration,
    ) -> Result<(), RotationError> {
        let remedy = |floor| Remedy::Restore { floor };
        self.begin_recovery(inventory, (operator, record), timeout, remedy)
    }

    /// The same for a salvage.
    pub fn begin_salvage(
        &mut self,
        inventory: &mut Inventory,
        (operator, record): (&SecretKey, &Path),
        timeout: Duration,
    ) -> Result<(), RotationError> {
        self.begin_recovery(inventory, (operator, record), timeout, |_| Remedy::Salvage)
    }

    fn begin_recovery(
        &mut self,
        inventory: &mut Inventory,
        (operator, record): (&SecretKey, &Path),
        timeout: Duration,
        remedy: fn(Ballot) -> Remedy,
    ) -> Result<(), RotationError> {
        let surveys = self.survey(Vec::new(), Vec::new(), (timeout, GRACE))?;
        let (cluster, clock) = (self.map.cluster, surveys.unique_time(&self.map));
        let mut recorded = Recorded::read(record)?;
        let last = recorded.loss.max(surveys.last_loss.unwrap_or_default());
        recorded.loss = era_after(last, clock).ok_or(RotationError::NoEraLeft)?;
        recorded.namespaces.extend(inventory.namespaces());
        recorded.write(record)?;
        let loss = Fact::Loss(Signed::new(&cluster, operator, Loss(recorded.loss)));
        self.store_facts(&[loss], timeout)?;
        let orders = Vec::from_iter(inventory.orders.values().cloned().map(Fact::Order));
        self.store_facts(&orders, timeout)?;

        let (operator, path) = (operator.clone(), record.into());
        inventory.author = Some(Author { cluster, operator, remedy, clock, path, recorded });
        inventory.sign(&Vec::from_iter(inventory.namespaces.keys().copied()))?;
        self.deliver_recoveries(inventory, timeout)
    }

    /// Returns once 2f+1 of every group have these on disk.
    fn store_facts(&mut self, facts: &[Fact], timeout: Duration) -> Result<(), RotationError> {
        facts.chunks(FACTS_AT_ONCE).try_for_each(|some| self.store_at_once(some, timeout))
    }

    fn store_at_once(&mut self, facts: &[Fact], timeout: Duration) -> Result<(), RotationError> {
        // A replica gives its status only once the offers are on its disk.
        let asked = Cell::new(0);
        let requests = |request| {
            asked.set(request);
            facts.iter().cloned().map(Request::Learn).chain([Request::Status { request }]).collect()
        };
        self.ask_quorums(requests, timeout, |_, _, reply| status_in(reply, asked.get()))?;
        Ok(())
    }

    /// Lets the group's members that have the map and those eras on disk answer clients again. Returns the others.
    pub fn release_members(
        &mut self,
        inventory: &mut Inventory,
        timeout: Duration,
    ) -> Result<BTreeSet<NodeId>, RotationError> {
        // It counts seconds, which a server's incarnations don't outrun.
        let Era(number) = inventory.author.as_ref().map_or(Era(0), |it| it.recorded.loss);
        let (began, all) = (Instant::now(), Vec::from_iter(inventory.namespaces.keys().copied()));
        let members = self.map.layouts().flat_map(|it| it.members(inventory.group));
        let mut held = BTreeSet::from_iter(members.copied());
        let mut missed = BTreeSet::new();
        loop {
            let (mut ready, waited) = (self.map.nodes.clone(), began.elapsed());
            ready.retain(|node, _| held.contains(node));
            for some in all.chunks(MAX_SURVEYED) {
                let surveys = self.offer_some(inventory, some, &mut missed, (timeout, waited))?;
                for own in some.iter().map(|it| inventory.namespaces[it].summary()) {
                    ready.retain(|node, _| {
                        surveys
                            .report(*node, &own.namespace)
                            .is_some_and(|it| it.known.covers(&own))
                    });
                }
            }
            let request = self.next_request();
            let release = Request::Release { request, epoch: self.map.epoch(), number };
            let requests = [Request::Map(self.map.signed().clone()), release];
            let answers = self.ask(ready, &requests, GRACE, |reply| match reply {
                Reply::Done { request: answered } if answered == request => Step::Finish(()),
                _ => Step::Ignore,
            });
            held.retain(|node| answers.get(node).is_none_or(Result::is_err));
            if held.is_subset(&inventory.silent) || waited >= timeout {
                return Ok(held);
            }
            std::thread::sleep(POLL);
        }
    }

    /// Delivers each namespace's certificates, until 2f+1 of every group have them.
    fn deliver_recoveries(
        &mut self,
        inventory: &mut Inventory,
        timeout: Duration,
    ) -> Result<(), RotationError> {
        let (began, mut left) =
            (Instant::now(), Vec::from_iter(inventory.namespaces.keys().copied()));
        let mut missed = BTreeSet::new();
        loop {
            let (mut lags, waited) = (BTreeMap::new(), began.elapsed());
            for some in left.chunks(MAX_SURVEYED) {
                let surveys =
                    self.offer_some(inventory, some, &mut missed, (timeout, waited / 4))?;
                for namespace in some {
                    let eras = &inventory.namespaces[namespace];
                    let lag = surveys.lag(&self.map, eras, |it| it.len() >= self.map.quorum());
                    lags.extend(lag.map(|lag| (*namespace, lag)));
                }
            }
            left = lags.keys().copied().collect();
            let Some((group, holdups)) = lags.into_values().next() else { return Ok(()) };
            if waited >= timeout {
                return Err(RotationError::Incomplete { group, holdups });
            }
            std::thread::sleep(POLL);
        }
    }
}
