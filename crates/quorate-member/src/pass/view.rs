//! The one view of whose word counts: the group, its incarnations, and the operator's overrides.

use std::collections::BTreeMap;

use super::api::{Group, Host, Phase, Settings};
use quorate_protocol::crypto::{Cluster, Digest, SecretKey};
use quorate_protocol::formats::horizon::Scope;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::map::{Epoch, NodeId, slot};
use quorate_protocol::record::{Id, Namespace};
use quorate_protocol::rules::pass::{Allowances, count_as_lost};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::time::Micros;

/// A change of servers takes this many maps, which can all come before a write's receipts are late.
const EARLIER_EPOCHS: usize = 3;

pub(super) struct View {
    pub(super) settings: Settings,
    pub(super) cluster: Cluster,
    pub(super) secret: SecretKey,
    pub(super) node: NodeId,
    /// Keys the hash tables.
    pub(super) seed: u64,
    group: Group,
    scope: Digest,
    /// The groups that have held any of its slots, by maps that the operator has signed.
    pub(super) former_groups: Vec<Scope>,
    /// The last few epochs in which it was among the voters, each with its group, latest first.
    earlier: Vec<(Epoch, Scope)>,
    known: BTreeMap<NodeId, u32>,
    /// Whether any of those is in no commit yet.
    has_news: bool,
    /// Those that the commit in flight makes durable, and those that are.
    in_flight: Option<BTreeMap<NodeId, u32>>,
    durable: BTreeMap<NodeId, u32>,
    /// Its condition in every namespace that it has not opened.
    pub(super) condition: Condition,
    /// The replica has merged its peers' facts.
    pub(super) is_informed: bool,
    pub(super) allowances: Allowances,
    /// The operator has said that the disk is intact.
    pub(super) is_vouched_for: bool,
    /// The replica may not vote in its present incarnation.
    pub(super) is_provisional: bool,
    /// Some member votes by an override or a salvage, so another may hold a write's last copy.
    pub(super) is_overridden: bool,
    /// Present after a switch: when a voter may begin its first whole listing.
    pub(super) lists_from: Option<Micros>,
}

/// What every part may read during one event.
#[derive(Clone, Copy)]
pub(super) struct Context<'a> {
    /// The steady clock.
    pub(super) now: Micros,
    pub(super) view: &'a View,
    pub(super) host: &'a dyn Host,
}

impl Context<'_> {
    /// Whether these slots' writes of a namespace have lately found no room.
    pub(super) fn is_full(self, namespace: &Namespace) -> bool {
        let first = self.view.group.scope.slots.first();
        first.is_some_and(|slot| self.host.is_full(namespace, slot.into()))
    }
}

impl View {
    pub(super) fn new(
        settings: Settings,
        cluster: Cluster,
        (node, secret): (NodeId, SecretKey),
        group: Group,
        known: BTreeMap<NodeId, u32>,
        seed: u64,
    ) -> Self {
        Self {
            settings,
            cluster,
            secret,
            node,
            seed,
            scope: group.scope.digest(),
            group,
            former_groups: Vec::new(),
            earlier: Vec::new(),
            durable: known.clone(),
            known,
            has_news: false,
            in_flight: None,
            condition: Condition::Lost,
            is_informed: false,
            allowances: Allowances::default(),
            is_vouched_for: false,
            is_provisional: false,
            is_overridden: false,
            lists_from: None,
        }
    }

    pub(super) fn group(&self) -> &Group {
        &self.group
    }

    pub(super) fn regroup(&mut self, mut group: Group) {
        assert!(group.epoch >= self.group.epoch, "an epoch only rises");
        assert!(self.group.scope.slots == group.scope.slots, "other slots have their own passes");
        // A horizon may have reached only a few members before one was swapped. The others must be able to check it.
        if group.other_scopes.iter().any(|it| it.members != group.scope.members) {
            let former = std::iter::once(&self.group.scope).chain(&self.group.other_scopes);
            let unnamed =
                former.filter(|it| **it != group.scope && !group.other_scopes.contains(it));
            group.other_scopes.extend(Vec::from_iter(unnamed.cloned()));
        }
        if self.is_among_voters() && group.epoch > self.group.epoch {
            self.earlier.truncate(EARLIER_EPOCHS - 1);
            self.earlier.insert(0, (self.group.epoch, self.group.scope.clone()));
        }
        (self.scope, self.group) = (group.scope.digest(), group);
        self.end_wait();
    }

    /// How long it rests between pages. A newcomer follows closely, since whatever it lacks at the switch must be fetched
    /// while nobody serves the keys.
    pub(super) fn period(&self) -> Micros {
        self.settings.period / if self.me().is_some() { 1 } else { 8 }
    }

    /// How long it waits for a missed batch to come from its writer, who sends none to a replica outside the group.
    pub(super) fn wait_for_batch(&self) -> Micros {
        if self.me().is_some() { self.settings.patience } else { 0 }
    }

    /// Whether it is a member of the group that votes on these slots.
    pub(super) fn is_among_voters(&self) -> bool {
        self.me().is_some() && !self.has_switched()
    }

    /// The group whose votes of that epoch make a certificate, if the epoch is this one or has just ended.
    pub(super) fn voters_in(&self, epoch: Epoch) -> Option<&Scope> {
        let earlier = self.earlier.iter().map(|(epoch, scope)| (*epoch, scope));
        let mut all = earlier.chain([(self.group.epoch, &self.group.scope)]);
        all.find_map(|(of, scope)| (of == epoch).then_some(scope))
    }

    /// An override applies to one wait.
    pub(super) fn end_wait(&mut self) {
        (self.allowances, self.is_vouched_for) = (Allowances::default(), false);
    }

    pub(super) fn scope(&self) -> Digest {
        self.scope
    }

    pub(super) fn faults(&self) -> Faults {
        self.group.scope.faults()
    }

    pub(super) fn size(&self) -> usize {
        self.group.scope.members.len()
    }

    pub(super) fn member(&self, node: NodeId) -> Option<usize> {
        self.group.scope.member(node)
    }

    pub(super) fn node_of(&self, member: usize) -> NodeId {
        self.group.scope.members[member].0
    }

    /// The replica's own index, unless it is taking the slots over.
    pub(super) fn me(&self) -> Option<usize> {
        self.member(self.node)
    }

    /// Those of the members in these conditions that [count as lost](count_as_lost).
    pub(super) fn lost(&self, members: impl IntoIterator<Item = (usize, Condition)>) -> Vec<usize> {
        count_as_lost(self.faults(), members, |it| {
            self.group.swapped_in.contains(&self.node_of(*it))
        })
    }

    /// Whether members in these conditions may merge from each other.
    pub(super) fn admits(&self, members: impl IntoIterator<Item = (usize, Condition)>) -> bool {
        self.allowances.admit(self.faults(), &self.lost(members))
    }

    /// Whether no override is in force.
    pub(super) fn is_usual(&self) -> bool {
        !self.is_overridden && self.allowances == Allowances::default()
    }

    pub(super) fn keeps(&self, id: &Id) -> bool {
        self.group.scope.slots.contains(slot(id))
    }

    pub(super) fn has_switched(&self) -> bool {
        matches!(self.group.phase, Phase::Switched { .. })
    }

    /// Whether these members held the slots before the change that is under way, or hold them if none is. A swap
    /// brings in only new servers, so a switch that has left those members never returns to them.
    pub(super) fn is_old_group(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        let old = self.group.other_scopes.first().unwrap_or(&self.group.scope);
        old.members.iter().map(|it| it.0).eq(nodes)
    }

    /// Whether the member's bounds may be those of the next group.
    pub(super) fn is_staying(&self, member: usize) -> bool {
        matches!(&self.group.phase, Phase::Switched { staying } if staying.contains(&self.node_of(member)))
    }

    pub(super) fn may_end_merges(&self) -> bool {
        !self.is_provisional && (self.me().is_some() || self.group.phase != Phase::Serving)
    }

    pub(super) fn may_endorse(&self) -> bool {
        self.group.phase == Phase::Serving && !self.is_overridden
    }

    /// Returns whether it is news.
    pub(super) fn learn(&mut self, node: NodeId, number: u32) -> bool {
        self.has_news |= self.known.get(&node) < Some(&number);
        let known = self.known.entry(node).or_default();
        std::mem::replace(known, number.max(*known)) < number
    }

    /// The latest incarnation number of each member.
    pub(super) fn numbers(&self) -> Vec<u32> {
        self.in_order(|node| self.known.get(&node).copied())
    }

    /// Those on disk.
    pub(super) fn durable_numbers(&self) -> Vec<u32> {
        self.in_order(|node| self.durable.get(&node).copied())
    }

    /// Those that a peer has shown.
    pub(super) fn numbers_in(&self, shown: &[(NodeId, u32)]) -> Vec<u32> {
        self.in_order(|node| shown.iter().find(|it| it.0 == node).map(|it| it.1))
    }

    /// The same, if they are of just this group's members.
    pub(super) fn numbers_of_group(&self, shown: &[(NodeId, u32)]) -> Option<Vec<u32>> {
        self.nodes().eq(shown.iter().map(|it| it.0)).then(|| self.numbers_in(shown))
    }

    pub(super) fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.group.scope.members.iter().map(|(node, _)| *node)
    }

    fn in_order(&self, number: impl Fn(NodeId) -> Option<u32>) -> Vec<u32> {
        self.nodes().map(|node| number(node).unwrap_or(0)).collect()
    }

    pub(super) fn shown(&self) -> Vec<(NodeId, u32)> {
        self.durable.iter().map(|(node, number)| (*node, *number)).collect()
    }

    pub(super) fn wants_commit(&self) -> bool {
        self.has_news
    }

    pub(super) fn begin_commit(&mut self) {
        self.in_flight = std::mem::take(&mut self.has_news).then(|| self.known.clone());
    }

    /// Returns whether the durable numbers have changed.
    pub(super) fn landed(&mut self) -> bool {
        self.in_flight.take().map(|known| self.durable = known).is_some()
    }
}
