//! Random calls beside real passes, under the faults that passes must mend.
//!
//! Each seed has one plot, and draws its own mix of faults. The oracle checks the members whenever a commit
//! lands. Once the faults stop, the members must agree, empty their tables and drop every dead key.
//! `QUORATE_SEEDS=FIRST..END` runs other seeds, and `QUORATE_TRACE=1` prints every message.

use std::collections::BTreeMap;

use quorate_member::pass::Settings;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::write::{HashedWrite, Header, Write};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Version;
use quorate_protocol::time::{MILLISECOND, SECOND};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::group::history::{Call, Ending, History};
use crate::group::plots::{Move, is_superseded};
use crate::group::{Conduct, Disk, Group, Manner, Member, Network};
use crate::histories::seeds;
use crate::passes::quick;
use crate::samples::{NAMESPACE, ballot, key};

const KEYS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Plot {
    Plain,
    /// More than f members may be without a vote at once.
    Blackouts,
    Override,
    Restore,
    Upgrade,
    Move,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Call,
    Crash,
    Reset,
    Partition,
    Restart,
    Reboot,
    RebootAll,
    Compact,
    Hurry,
    Plot,
}

/// Each fault, and the weights from which a seed draws its own.
const MIXES: [(Fault, [usize; 3]); 10] = [
    (Fault::Call, [20, 30, 50]),
    (Fault::Crash, [0, 4, 12]),
    (Fault::Reset, [0, 4, 12]),
    (Fault::Partition, [2, 5, 10]),
    (Fault::Restart, [0, 2, 5]),
    (Fault::Reboot, [0, 3, 8]),
    (Fault::RebootAll, [0, 1, 2]),
    (Fault::Compact, [0, 0, 10]),
    (Fault::Hurry, [0, 1, 4]),
    (Fault::Plot, [6, 8, 12]),
];

struct Storm {
    seed: u64,
    group: Group,
    plot: Plot,
    next_value: u64,
    /// The chance that a call deletes its key.
    deletes: f64,
    old_disks: Vec<(usize, Disk)>,
    /// The members that have yet to merge onto an old or empty disk.
    stale: Vec<usize>,
    /// For a restore, with what was decided before the oldest.
    copies: BTreeMap<usize, Disk>,
    survivors: Vec<Option<Rank>>,
    /// The change of members, and its latest epoch.
    change: Option<(Move, u64)>,
}

impl Storm {
    fn new(seed: u64, faults: usize, plot: Plot) -> Self {
        let mut rng = rand::rngs::ChaCha12Rng::seed_from_u64(!seed);
        let conduct =
            *[Conduct::Agreeable, Conduct::Agreeable, Conduct::Mixed].choose(&mut rng).unwrap();
        let liars = vec![conduct; if rng.random_bool(0.85) { faults } else { 0 }];
        let mut settings = quick();
        if rng.random() {
            settings =
                Settings { page: 1, hints: rng.random_range(1..4), unsent_receipts: 8, ..settings };
        }
        settings.acceptor.memory = *[20 * MILLISECOND, SECOND].choose(&mut rng).unwrap();
        let mut group = Group::new(seed, faults, &liars, rng.random_range(3..=5), settings);
        let manners = [
            Manner::Flattering,
            Manner::Hiding,
            Manner::Inventing,
            Manner::Inventing,
            Manner::Helpful,
        ];
        group.set_manner(*manners.choose(&mut rng).unwrap());
        group.network = Network {
            least_delay: 100,
            jitter: *[600, 20_000].choose(&mut rng).unwrap(),
            stalls: *[0.0, 0.002, 0.02].choose(&mut rng).unwrap(),
            fsync: *[1000, 30_000].choose(&mut rng).unwrap(),
        };
        group.janitor = rng.random_bool(0.7).then_some(0);
        group.watched = (0..KEYS).map(key).collect();
        group.blank.is_cold = rng.random();
        for member in &mut group.members {
            member.disk.is_cold = group.blank.is_cold;
            member.lead = *[0, 0, 0, -500_000, 1 << 50].choose(&mut rng).unwrap();
        }
        group.clients.iter_mut().for_each(|it| it.keeps_promises = rng.random_bool(0.7));
        let deletes = *[0.05, 0.2, 0.4].choose(&mut rng).unwrap();
        let (old_disks, stale, copies, survivors, change) = Default::default();
        Self {
            seed,
            group,
            plot,
            next_value: 0,
            deletes,
            old_disks,
            stale,
            copies,
            survivors,
            change,
        }
    }

    fn value(&mut self) -> u64 {
        self.next_value += 1;
        self.next_value
    }

    /// Each key may have a saved record, and a later one that only some members have.
    fn upgrade(&mut self) {
        let (honest, faults) = (self.group.nodes(), self.group.map.faults());
        for (name, is_saved) in (0..KEYS).flat_map(|name| [(name, true), (name, false)]) {
            let (value, group) = (self.value(), &mut self.group);
            let least = if is_saved { 2 * faults + 1 - group.liars.len() } else { 0 };
            let count = group.rng.random_range(least..=honest.len());
            let holders = Vec::from_iter(honest.sample(&mut group.rng, count).copied());
            if group.rng.random_bool(0.75) {
                let header =
                    Header::of_record(Version { generation: 1, counter: value, tag: 0, step: 0 });
                let write = Write { header, ciphertext: value.to_le_bytes().to_vec().into() };
                group.store_old(HashedWrite::new(key(name), write), &holders);
                let call = group.history.begin(0, name, Call::Put(value));
                group.history.end(
                    0,
                    call,
                    if is_saved { Ending::Done(None) } else { Ending::Unknown },
                    0,
                );
            }
        }
        let merge = self.group.rng.random_bool(0.5).then_some(Condition::Unproven);
        honest.into_iter().for_each(|node| self.group.start(node, merge));
    }

    fn blow(&mut self) {
        let rng = &mut self.group.rng;
        let faults =
            MIXES.iter().flat_map(|(fault, weights)| vec![*fault; *weights.choose(rng).unwrap()]);
        let (faults, pause) =
            (Vec::from_iter(faults), *[10, 60, 300].choose(rng).unwrap() * MILLISECOND);
        for _ in 0..100 {
            let fault = *faults.choose(&mut self.group.rng).unwrap();
            self.strike(fault);
            let is_long = self.group.rng.random_bool(0.03);
            let pause = self.group.rng.random_range(0..if is_long { 3 * SECOND } else { pause });
            self.group.run_for(pause);
        }
    }

    fn strike(&mut self, fault: Fault) {
        let (new, has_blackouts, group) = (self.value(), self.has_blackouts(), &mut self.group);
        let (client, name) =
            (group.rng.random_range(1..group.clients.len()), group.rng.random_range(0..KEYS));
        let nodes = group.nodes();
        let (node, other) =
            (*nodes.choose(&mut group.rng).unwrap(), *nodes.choose(&mut group.rng).unwrap());
        if crate::group::is_traced() {
            println!("{} {fault:?} of member {node} or client {client}", group.now);
        }
        match fault {
            Fault::Call => {
                let calls = [
                    Call::Read,
                    Call::Get,
                    Call::Put(new),
                    Call::Exchange(new),
                    Call::Exchange(new),
                ];
                let call = *calls.choose(&mut group.rng).unwrap();
                let call = if group.rng.random_bool(self.deletes) { Call::Put(0) } else { call };
                group.call(client, name, call);
            }
            Fault::Crash => {
                // Its write reaches only some members.
                group.call(client, name, Call::Exchange(new));
                let (before, end) = (group.signed.batches.len(), group.now + 100 * MILLISECOND);
                while group.signed.batches.len() == before && group.step(end) {}
                for node in nodes {
                    if group.rng.random() {
                        group.reset(client, node);
                    }
                }
                group.crash(client);
            }
            Fault::Reset if node == other => group.reset(client, node),
            Fault::Reset => group.reset_peer(node, other),
            Fault::Partition => {
                group.heal();
                group.announce();
                let count =
                    *[0, group.map.faults(), group.map.faults()].choose(&mut group.rng).unwrap();
                Vec::from_iter(nodes.sample(&mut group.rng, count))
                    .into_iter()
                    .for_each(|it| group.cut_off(*it));
                self.old_disks.push((node, group.member(node).disk.clone()));
            }
            Fault::Restart => {
                let keeps_commit = group.rng.random();
                group.restart(node, keeps_commit);
            }
            Fault::Reboot => self.reboot(node),
            Fault::RebootAll if has_blackouts => nodes.into_iter().for_each(|it| self.reboot(it)),
            Fault::RebootAll => {}
            Fault::Compact => group.member_mut(node).disk.relocate(&key(name)),
            Fault::Hurry => drop(group.hurry()),
            Fault::Plot => self.advance_plot(node, client),
        }
    }

    fn has_blackouts(&self) -> bool {
        matches!(self.plot, Plot::Blackouts | Plot::Restore | Plot::Upgrade)
    }

    /// At most f members are without their latest disks at once.
    fn reboot(&mut self, node: usize) {
        let (has_blackouts, group) = (self.has_blackouts(), &mut self.group);
        self.stale.retain(|it| group.member(*it).merge.is_some());
        let away = group.members.iter().filter(|it| it.node != node && it.merge.is_some()).count();
        if self.change.is_some() || away >= group.map.faults() && !has_blackouts {
            return;
        }
        let stale = self.stale.iter().filter(|other| **other != node).count();
        if stale >= group.map.faults() || group.rng.random_bool(0.3) {
            return group.reboot(node, Condition::Unproven, None);
        }
        self.stale.push(node);
        self.old_disks.push((node, group.member(node).disk.clone()));
        // A disk that missed the last restore is formatted.
        let restored = |disk: &Disk| disk.ledgers.get(&NAMESPACE).map(|it| it.0.restored);
        let is_usable =
            |it: &&(usize, Disk)| it.0 == node && restored(&it.1) == Some(group.oracle.restored);
        let usable = Vec::from_iter(self.old_disks.iter().filter(is_usable));
        let Some((_, mut disk)) = usable.choose(&mut group.rng).copied().cloned() else {
            return group.lose_disk(node);
        };
        match group.rng.random_range(0..6) {
            0 | 1 => group.lose_disk(node),
            2 => group.reboot(node, Condition::Lost, Some(disk)),
            3 => {
                // Damage of unknown extent.
                disk.erase(&key(group.rng.random_range(0..KEYS)));
                let (ledger, _) = disk.ledgers.get_mut(&NAMESPACE).unwrap();
                *ledger = Ledger {
                    watermark: Ballot::ZERO,
                    suspect_below: ledger.ceiling,
                    ..ledger.clone()
                };
                group.reboot(node, Condition::Lost, Some(disk));
            }
            _ => group.reboot(node, Condition::Unproven, Some(disk)),
        }
    }

    fn advance_plot(&mut self, node: usize, client: usize) {
        match self.plot {
            Plot::Override if self.group.rng.random_bool(0.4) => {
                self.group.orders.is_overridden ^= true;
                self.group.heal();
                self.group.announce();
            }
            Plot::Restore if self.group.orders.restore.is_none() => self.copy_or_restore(),
            Plot::Move if self.next_value > 20 => self.advance_move(Some((node, client))),
            _ => {}
        }
    }

    fn copy_or_restore(&mut self) {
        let group = &mut self.group;
        if self.copies.len() < group.members.len() {
            if self.copies.is_empty() {
                let latest =
                    |key| group.oracle.decided.get(key).and_then(|all| all.last().copied());
                self.survivors = group.watched.iter().map(latest).collect();
            }
            for member in
                group.members.iter().filter(|it| it.merge.is_none() && !it.disk.ledgers.is_empty())
            {
                if group.rng.random_bool(0.6) {
                    self.copies.entry(member.node).or_insert_with(|| member.disk.clone());
                }
            }
            return;
        }
        let copies = Vec::from_iter(self.copies.values().cloned());
        let lost =
            Vec::from_iter(group.nodes().into_iter().filter(|node| is_superseded(&copies, *node)));
        if lost.len() > group.map.faults() || group.rng.random() {
            return;
        }
        let ledgers = || copies.iter().map(|copy| &copy.ledgers[&NAMESPACE].0);
        let lowest = ledgers().map(|ledger| ledger.watermark).min().unwrap();
        // A liar may report a lower watermark than any honest copy has.
        let floor =
            if group.rng.random_bool(0.25) { lowest.min(ballot(group.now / 2)) } else { lowest };
        let may_keys_return = ledgers().any(|ledger| ledger.horizon.ballot > floor);
        self.restore(&copies, floor, may_keys_return);
        self.stale = lost;
    }

    /// What was decided before the oldest copy must survive.
    fn restore(&mut self, copies: &[Disk], floor: Ballot, may_keys_return: bool) {
        (0..self.group.clients.len()).for_each(|client| self.group.crash(client));
        self.check_history();
        let (group, before) = (&mut self.group, std::mem::take(&mut self.survivors));
        let erased = std::mem::take(&mut group.oracle.decided);
        group.history = History::default();
        group.restore(copies, floor);
        for (key, survivor) in group.watched.clone().into_iter().zip(before) {
            let is_dead =
                |it: &Rank| group.signed.writes[&it.fingerprint].header().discard.is_some();
            let was_deleted = |it: &Rank| erased[&key].range(*it..).any(is_dead);
            if let Some(survivor) =
                survivor.filter(|it| !was_deleted(it) || !may_keys_return && is_dead(it))
            {
                group.decide(key, survivor);
            }
        }
    }

    /// The operator signs the next map if it may, and some or all learn the latest.
    fn advance_move(&mut self, learners: Option<(usize, usize)>) {
        let group = &mut self.group;
        if self.change.is_none() && group.members.iter().all(|member| member.merge.is_none()) {
            let count = group.rng.random_range(1..=group.members.len());
            self.change = Some((group.begin_move(count), 1));
        }
        let Some((change, epoch)) = &mut self.change else { return };
        if *epoch == 1 && group.rng.random() {
            *epoch += 1;
        }
        let map = &change.maps[*epoch as usize - 1];
        for node in group.nodes() {
            if learners.is_none_or(|it| it.0 == node) || group.rng.random() {
                group.learn_map(change, node, *epoch);
            }
        }
        for client in 0..group.clients.len() {
            if learners.is_none_or(|it| it.1 == client) || group.rng.random() {
                group.client_learns(client, map);
            }
        }
        group.map = map.clone();
    }

    /// The honest members of the latest group.
    fn owners(group: &Group) -> impl Iterator<Item = &Member> {
        group
            .members
            .iter()
            .filter(|it| group.map.layout.members(0).iter().any(|id| id.0 as usize == it.node))
    }

    fn expect(&mut self, what: &str, is_done: impl Fn(&Group) -> bool) -> Result<(), String> {
        let has_moved = |storm: &Self| storm.change.as_ref().is_none_or(|(_, epoch)| *epoch == 2);
        for _ in 0..200 {
            if has_moved(self) && is_done(&self.group) {
                return Ok(());
            }
            if self.change.is_some() {
                self.advance_move(None);
            }
            self.group.run_for(250 * MILLISECOND);
        }
        let group = &self.group;
        let state = |it: &Member| {
            let tops = Vec::from_iter(group.watched.iter().map(|key| it.top(key)));
            format!(
                "\n{} {:?} {:?}\n  {:?}\n  {tops:?}",
                it.node,
                it.disk.ledgers.get(&NAMESPACE).map(|it| it.0.condition),
                it.progress(group.now, NAMESPACE),
                it.bounds()
            )
        };
        Err(format!(
            "{what}: {}",
            String::from_iter(group.members.iter().map(state))
                + &format!(
                    "\n{:?}",
                    Vec::from_iter(group.history.entries.iter().filter(|it| it.end.is_none()))
                )
        ))
    }

    /// A merge needs 2f+1 other voters, so the liars help until it ends. Then they need not.
    fn recover(&mut self) -> Result<(), String> {
        let group = &mut self.group;
        (group.network, group.janitor, group.orders.is_overridden) =
            (Network::CALM, Some(0), false);
        group.members.iter_mut().for_each(|member| member.lead = 0);
        (1..group.clients.len()).for_each(|client| group.crash(client));
        group.heal();
        group.announce();
        group.set_manner(Manner::Helpful);
        group.liars.iter_mut().for_each(|liar| liar.conduct = Conduct::Agreeable);
        self.expect("a merge never ends", |group| {
            Self::owners(group).all(|it| it.votes() && it.merge.is_none())
        })?;
        let group = &mut self.group;
        let manner = *[Manner::Silent, Manner::Silent, Manner::Hiding, Manner::Inventing]
            .choose(&mut group.rng)
            .unwrap();
        group.set_manner(manner);
        group.liars.iter_mut().for_each(|liar| liar.conduct = Conduct::Silent);
        let goal = Self::owners(group).map(|member| member.bounds().ceiling).max().unwrap();
        self.expect("a watermark stops", |group| {
            Self::owners(group).all(|it| it.bounds().watermark >= goal)
        })?;
        let hurried = self.group.orders.era.map_or(Ballot::ZERO, Ballot::first_of);
        self.expect("a hurried era never completes", |group| {
            Self::owners(group).all(|member| member.bounds().horizon.ballot >= hurried)
        })
    }

    /// Dead keys go once the liars claim the watermark. They need give no other help.
    fn reclaim(&mut self) -> Result<(), String> {
        self.group.set_manner(Manner::Hiding);
        self.expect("the members never come to rest", |group| {
            let is_right = |member: &Member, key| {
                let latest = group.oracle.decided.get(key).and_then(|all| all.last());
                let live = latest
                    .filter(|it| group.signed.writes[&it.fingerprint].header().discard.is_none());
                member.disk.top(key).map(|(write, _)| write.rank()) == live.copied()
            };
            let is_at_rest = |it: &Member| {
                it.passes.backlog() + it.acceptor().backlog() == 0
                    && group.watched.iter().all(|key| is_right(it, key))
            };
            group.is_idle() && Self::owners(group).all(is_at_rest)
        })?;
        for call in [Call::Read, Call::Exchange(self.value()), Call::Read] {
            (0..KEYS).for_each(|name| assert!(self.group.call(1, name, call)));
            self.expect("a call never ends", Group::is_idle)?;
        }
        Ok(())
    }

    /// After a restore only the oracle can tell, since a key may restart at one of several values.
    fn check_history(&self) {
        let history = &self.group.history;
        if let Some(name) = history.broken_key().filter(|_| self.group.orders.restore.is_none()) {
            panic!("{:#?}", Vec::from_iter(history.entries.iter().filter(|it| it.key == name)));
        }
    }

    fn run(&mut self) {
        if self.plot == Plot::Upgrade {
            self.upgrade();
        }
        self.blow();
        let mut outcome = self.recover();
        if outcome.is_err() && self.group.oracle.has_unbacked_endorsement {
            // The one stall that the design allows. The operator runs a restore on the present disks.
            println!(
                "seed {}: an old disk has lost an endorsement: {}",
                self.seed as u32,
                outcome.unwrap_err()
            );
            let disks = Vec::from_iter(self.group.members.iter().map(|member| member.disk.clone()));
            let floor =
                disks.iter().map(|disk| disk.ledgers[&NAMESPACE].0.watermark).min().unwrap();
            self.restore(&disks, floor, true);
            outcome = self.recover();
        }
        outcome.and_then(|()| self.reclaim()).unwrap_or_else(|stall| panic!("{stall}"));
        self.check_history();
    }
}

fn sweep(plot: Plot, usual: u64) {
    let (mut failed, mut drops, mut merges) = (Vec::new(), 0, 0);
    for seed in seeds(usual) {
        let faults = [2, 2, 3].get(seed as usize % 32).copied().unwrap_or(1);
        let mut storm = Storm::new(seed ^ (plot as u64) << 32, faults, plot);
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| storm.run())).is_err() {
            println!("{plot:?} failed with seed {seed}");
            failed.push(seed);
            assert!(failed.len() < 3, "{failed:?}");
        }
        drops += storm.group.members.iter().map(|member| member.disk.drops).sum::<usize>();
        merges += storm.group.next_incarnation() - 2;
    }
    println!("{plot:?}: {merges} merges begun and {drops} drops");
    assert_eq!(failed, [0u64; 0]);
}

#[test]
fn members_lose_disks_one_at_a_time() {
    sweep(Plot::Plain, 32);
}

#[test]
fn whole_groups_reboot() {
    sweep(Plot::Blackouts, 32);
}

#[test]
fn overrides_come_and_go() {
    sweep(Plot::Override, 16);
}

#[test]
fn groups_are_restored() {
    sweep(Plot::Restore, 32);
}

#[test]
fn old_records_are_upgraded() {
    sweep(Plot::Upgrade, 16);
}

#[test]
fn slots_move() {
    sweep(Plot::Move, 16);
}
