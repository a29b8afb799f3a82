//! Passes: how a replica learns which writes are final, repairs itself, merges, and comes to drop dead keys.
//!
//! A replica *follows* each member of its group on one ordered session. The peer sends a *receipt* for each
//! batch that it accepts, and *lists* what it held before. A write that is shown and not held is a *hint*,
//! which a *lookup* at all peers settles. The *watermark* rises to the minimum ballot that 2f+1 such sessions
//! have reached. A *merge* is the pass of a replica that does not vote yet.
//!
//! [`Passes`] serves one set of slots, and owns their acceptors. It reads the store, and does no other I/O.
//!
//! | Part | Its state |
//! |---|---|
//! | `view` | The group, its incarnations and the operator's overrides |
//! | `follower`, `lookup`, `check` | The sessions to peers, and the questions on them |
//! | `feeder`, `outgoing` | Followers' sessions, and the receipts for them |
//! | `namespaces`, `namespace` | Each namespace's pass, which is made of the parts below |
//! | `books`, `settling` | Its acceptor and its ledger |
//! | `receipts` | Who has accepted its recent batches |
//! | `source`, `hints` | What one peer has shown of it |
//! | `comparison`, `agenda` | Which of its keys to look up, and when |
//! | `endorser` | Its endorsements |
//! | `pace` | Repair's share of the time |
//! | `ration` | What one peer may take of that |

mod agenda;
mod api;
mod books;
mod check;
mod comparison;
mod endorser;
mod feeder;
mod follower;
mod hints;
mod lookup;
mod namespace;
mod namespaces;
mod outgoing;
mod pace;
pub(crate) mod ration;
mod receipts;
mod settling;
mod source;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};

pub use api::*;
pub use check::{Check, Checked};
use check::{Forwarded, Job, Outcome, Voted};
use feeder::Feeder;
use follower::Follower;
use namespace::Pass;
use namespaces::Namespaces;
use view::{Context, View};

use crate::acceptor::{Acceptance, Acceptor, Top};
use quorate_protocol::certificate::Vote;
use quorate_protocol::crypto::{Claim, Cluster, SecretKey, Signed};
use quorate_protocol::formats::ballot::{Ballot, Era, Rank};
use quorate_protocol::formats::bounds::{Bounds, Ceiling};
use quorate_protocol::formats::head_start::HeadStarts;
use quorate_protocol::formats::horizon::{Certificates, Scope};
use quorate_protocol::formats::ledger::Ledger;
use quorate_protocol::formats::pass::{MAX_ASKED, Receipt, Reply, Request};
use quorate_protocol::formats::unsettled::Unsettled;
use quorate_protocol::formats::votes::{AcceptedTree, BatchVotes, Bitmap};
use quorate_protocol::incarnation::{Condition, Remedy};
use quorate_protocol::map::NodeId;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace};
use quorate_protocol::rules::endorse::is_of_latest;
use quorate_protocol::storage::Damaged;
use quorate_protocol::storage::writes::{Dead, WriteStore};
use quorate_protocol::time::{Micros, Now};

/// What each live write adds to the feeder's share. That pays for listing it, and no liar can spend much of it.
const CREDIT_PER_WRITE: Micros = 1;

/// Who a replica is, and what its disk says of its group.
pub struct Start {
    /// Its durations and bounds.
    pub settings: Settings,
    /// Its cluster.
    pub cluster: Cluster,
    /// Its id.
    pub node: NodeId,
    /// Its key, which signs endorsements.
    pub secret: SecretKey,
    /// The group that it follows.
    pub group: Group,
    /// The latest incarnation numbers, its own included.
    pub incarnations: BTreeMap<NodeId, u32>,
    /// Seeds its hash tables and batch verification, and must be secret.
    pub seed: [u8; 32],
    /// Marks its cursors, which hold for as long as the store's feed does. So all sets of one process share it.
    pub issuer: u64,
    /// It is higher than that of any earlier set with the same issuer.
    pub serial: u64,
}

/// The passes and acceptors of every namespace, for one set of slots.
///
/// After any event its owner [polls](Passes::poll) it, and then begins a commit if one is [due](Passes::commit_by).
pub struct Passes {
    view: View,
    namespaces: Namespaces,
    follower: Follower,
    feeder: Feeder,
    rng: ChaCha12Rng,
    /// The namespaces in the commit in flight.
    in_flight: Option<BTreeSet<Namespace>>,
    /// Those that have unreadable tops.
    damaged: BTreeSet<Namespace>,
    /// When to look for those again, and for restores that peers show.
    review_at: Micros,
    /// They are checked together, which is several times cheaper.
    unchecked_votes: Vec<(Voted, Vec<(Forwarded, Claim)>)>,
    outputs: Vec<Output>,
}

/// Namespaces, and what clients' requests need.
impl Passes {
    /// It has no namespace and no session yet.
    pub fn new(start: Start) -> Self {
        let Start { settings, cluster, node, secret, group, incarnations, seed, issuer, serial } =
            start;
        assert!((1..=MAX_ASKED).contains(&settings.page), "a page's keys fit a request");
        let mut rng = ChaCha12Rng::from_seed(seed);
        Self {
            view: View::new(settings, cluster, (node, secret), group, incarnations, rng.random()),
            namespaces: Namespaces::default(),
            follower: Follower::new(&settings),
            feeder: Feeder::new((issuer, serial), &settings),
            rng,
            in_flight: None,
            damaged: BTreeSet::new(),
            review_at: 0,
            unchecked_votes: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// Adds a namespace. It is ignored until then, and must be opened before any write of it is accepted.
    pub fn open(&mut self, now: Micros, host: &dyn Host, namespace: Namespace, stored: Stored) {
        let pass = Pass::new(Context { now, view: &self.view, host }, namespace, stored);
        self.follower.opened(namespace, pass.books().is_merging());
        self.namespaces.insert(namespace, pass);
    }

    /// Forgets a namespace that has been evicted, or that stays with its old group.
    pub fn close(&mut self, namespace: &Namespace) {
        self.close_unused(namespace);
        // Its tops are about to vanish under no horizon, so no listing of them may end.
        self.feeder.close_all();
    }

    /// Forgets a namespace that has never had a writer. Followers can't tell.
    pub fn close_unused(&mut self, namespace: &Namespace) {
        self.namespaces.remove(namespace);
        self.follower.removed(namespace);
        self.in_flight.iter_mut().for_each(|names| names.retain(|it| it != namespace));
    }

    /// Whether the replica may answer the namespace's clients.
    pub fn votes(&self, namespace: &Namespace) -> bool {
        self.namespaces.get(namespace).is_some_and(|pass| pass.votes(&self.view))
    }

    /// See [`Ledger::is_restoring`].
    pub fn is_restoring(&self, namespace: &Namespace) -> bool {
        self.namespaces.get(namespace).is_some_and(|pass| pass.books().latest().is_restoring)
    }

    /// A namespace's acceptor.
    pub fn acceptor(&self, namespace: &Namespace) -> Option<&Acceptor> {
        Some(&self.namespaces.get(namespace)?.books().acceptor)
    }

    /// The same, for a client's request. Its commits, polls and ceilings go through the passes.
    ///
    /// A replica that does not vote may hand it a batch with no write wanted, which saves fetching that.
    pub fn acceptor_mut(&mut self, namespace: &Namespace) -> Option<&mut Acceptor> {
        self.namespaces.acceptor_mut(namespace)
    }

    /// The bounds that hold for all of its slots.
    pub fn bounds(&self, namespace: &Namespace) -> Option<Bounds> {
        Some(self.namespaces.get(namespace)?.books().bounds())
    }

    /// The same, with the slots that are ahead of those bounds.
    pub fn all_bounds(&self, namespace: &Namespace) -> Option<(Bounds, &HeadStarts)> {
        let books = self.namespaces.get(namespace)?.books();
        Some((books.bounds(), &books.durable().head_starts))
    }

    /// The bounds of one key.
    pub fn bounds_of(&self, key: &Key) -> Option<Bounds> {
        self.all_bounds(&key.namespace).map(|(bounds, ahead)| ahead.bounds_of(key.id, bounds))
    }

    /// The signed ceiling to show to a client whose ballots are too low.
    pub fn signed_ceiling(&self, namespace: &Namespace) -> Option<&Signed<Ceiling>> {
        self.namespaces.get(namespace)?.books().latest().signed_ceiling.as_ref()
    }

    /// See [`Ledger::signed_clock`].
    pub fn signed_clock(&self, namespace: &Namespace) -> Option<Micros> {
        Some(self.namespaces.get(namespace)?.books().latest().signed_clock)
    }

    /// The tops that it may drop.
    pub fn dead(&self, namespace: &Namespace) -> Option<Dead> {
        Some(self.namespaces.get(namespace)?.books().dead())
    }

    /// What an answer shows of a key. It needs no read, so its ballot may be an upper bound.
    pub fn top(&self, store: &dyn WriteStore, key: &Key) -> Option<Top> {
        let books = self.namespaces.get(&key.namespace)?.books();
        Some(books.for_clients(key.id, books.top(store, key.id)))
    }

    /// The same with a looser bound, from the fingerprint that the store has just shown.
    #[inline]
    pub fn top_by_fingerprint(&self, key: &Key, fingerprint: Fingerprint) -> Option<Top> {
        let stored = || Rank::at_most(fingerprint);
        let books = self.namespaces.get(&key.namespace)?.books();
        Some(books.for_clients(key.id, books.top_over(key.id, stored)))
    }

    /// Those of these keys of which an answer may show more than that the store's top is final.
    pub fn restless(&self, namespace: &Namespace, ids: &[Id]) -> Bitmap {
        match self.namespaces.get(namespace).map(Pass::books) {
            Some(books) if !books.durable().is_suspect() && !books.latest().is_restoring => {
                books.acceptor.restless(ids)
            }
            _ => Bitmap::all(ids.len()),
        }
    }

    /// Takes in a ceiling whose signature has been checked, and whose signer may write.
    pub fn raise_ceiling(&mut self, now: Micros, ceiling: Signed<Ceiling>) {
        if let Some(pass) = self.namespaces.get_mut(&ceiling.body.namespace) {
            pass.books_mut().hear_clock(&ceiling);
            pass.books_mut().raise_ceiling(now, ceiling);
        }
    }

    /// The same for one that a peer has passed on. Its clock may be of any age.
    pub fn copy_ceiling(&mut self, now: Micros, ceiling: Signed<Ceiling>) {
        if let Some(pass) = self.namespaces.get_mut(&ceiling.body.namespace) {
            pass.books_mut().raise_ceiling(now, ceiling);
        }
    }

    /// Takes in an era whose certificate is on disk, or in the next commit. It is told again after each start.
    ///
    /// A hurried one closes the older eras at once, and its first ballot is endorsed with no grace.
    pub fn enter_era(&mut self, now: Micros, namespace: &Namespace, era: Era, is_hurried: bool) {
        if let Some(pass) = self.namespaces.get_mut(namespace) {
            pass.books_mut().acceptor.raise_ceiling(Ballot::first_of(era));
            if is_hurried {
                pass.hurry(now, &self.view, Ballot::first_of(era));
            }
        }
    }

    /// A credential of the namespace gets no more promises.
    pub fn note_revocation(&mut self, namespace: &Namespace) {
        if let Some(books) = self.namespaces.get_mut(namespace).map(Pass::books_mut) {
            let revoked_under = books.acceptor.staged_ceiling();
            books.add_unsettled(Unsettled { revoked_under, ..Unsettled::NONE });
        }
    }

    /// Has a ballot that its watermark has reached endorsed with no grace, as a writer asks.
    pub fn hurry(&mut self, now: Micros, namespace: &Namespace, ballot: Ballot) {
        if let Some(pass) = self.namespaces.get_mut(namespace) {
            pass.hurry_on_request(now, &self.view, ballot);
        }
    }

    /// Takes in a restore of its group, whose certificate is on disk or in the next commit.
    pub fn restore(&mut self, namespace: &Namespace, era: Era, floor: Ballot) {
        if self.namespaces.get_mut(namespace).is_some_and(|pass| pass.restore(era, floor)) {
            self.follower.restart(&self.view, &mut self.namespaces, namespace);
            self.feeder.close_all();
        }
    }

    /// Takes in the votes that a writer forwards. Watchers get them unchecked, and the replica needs them only
    /// once the batch's receipts are late.
    pub fn hear_votes(&mut self, namespace: &Namespace, votes: &Arc<BatchVotes>) {
        let Some(pass) = self.namespaces.get_mut(namespace) else { return };
        pass.books_mut().acceptor.learn_votes(votes);
        match pass.receipts().is_late(&votes.root) {
            true => self.learn_votes(namespace, votes),
            false => self.keep_votes(namespace, votes),
        }
    }

    /// Checks forwarded votes. Each counts as a receipt that its member can't withhold.
    pub fn learn_votes(&mut self, namespace: &Namespace, votes: &BatchVotes) {
        let Some(pass) = self.namespaces.get_mut(namespace) else { return };
        let (view, known) = (&self.view, self.view.numbers());
        let undecided = pass.receipts().undecided(&votes.root);
        let Some(((tree, counted), voters)) = undecided.zip(view.voters_in(votes.epoch)) else {
            return;
        };
        // A superseded vote is no receipt, nor is one from an earlier map. Either may still be part of a certificate.
        let is_superseded = |(_, vote): &(Bitmap, Vote)| {
            view.member(vote.node).is_some_and(|it| vote.incarnations.get(it) < known.get(it))
        };
        let needs_all = votes.epoch != view.group().epoch || votes.votes.iter().any(is_superseded);
        let claim = |(accepted, vote): &(Bitmap, Vote)| {
            let member = voters
                .member(vote.node)
                .filter(|_| vote.incarnations.len() == voters.members.len())?;
            let is_news = || !(*accepted - counted[member]).is_empty();
            (needs_all || is_news() && is_of_latest(&known, member, &vote.incarnations))
                .then_some(())?;
            let statement =
                vote.statement(votes.epoch, &AcceptedTree::new(&tree, *accepted)?.subject())?;
            let key = &voters.members[member].1;
            let forwarded =
                Forwarded { member, incarnations: vote.incarnations.to_vec(), accepted: *accepted };
            Some((forwarded, Claim::new(&view.cluster, key, &statement, &vote.signature)))
        };
        let claims = Vec::from_iter(votes.votes.iter().filter_map(claim).take(4 * view.size()));
        if !claims.is_empty() {
            self.unchecked_votes.push(((votes.epoch, *namespace, votes.root), claims));
        }
    }

    /// Keeps a writer's votes, in case it is gone by the time that they are wanted.
    pub fn keep_votes(&mut self, namespace: &Namespace, votes: &Arc<BatchVotes>) {
        let most = self.view.size() * (512 + 4 * self.view.size());
        let fits = borsh::object_length(votes).is_ok_and(|length| length <= most);
        if let Some(pass) = self.namespaces.get_mut(namespace).filter(|_| fits)
            && let Some(spare) = pass.receipts_mut().spare(&votes.root)
        {
            *spare = Some(votes.clone());
        }
    }

    /// Takes in the votes that it has [kept](Passes::keep_votes) for a batch, if any.
    pub fn use_kept_votes(
        &mut self,
        namespace: &Namespace,
        root: &quorate_protocol::crypto::Digest,
    ) {
        let pass = self.namespaces.get_mut(namespace);
        if let Some(votes) = pass.and_then(|it| it.receipts_mut().spare(root)?.take()) {
            self.hear_votes(namespace, &votes);
        }
    }

    /// Notes that it has served clients, with so many writes. Repair then keeps to its share of the time.
    pub fn note_clients(&mut self, now: Micros, writes: u64) {
        // Those slots' own clients are waiting for the merges.
        if self.view.has_switched() {
            return;
        }
        self.feeder.pace.note_clients(now, writes * CREDIT_PER_WRITE);
        self.follower.pace.note_clients(now, 0);
    }

    /// Puts off a voter's whole listings while clients work off what has waited in a switch, and then spaces them.
    pub fn put_off_listings(&mut self, until: Micros) {
        self.view.lists_from = Some(until);
        self.namespaces.for_each(|_| ());
    }

    /// Has its own repair rest so much longer, in percent of its work, even while it has no clients.
    pub fn set_rest(&mut self, percent: u64) {
        self.follower.pace.rest_percent = percent;
    }

    /// How a namespace's pass stands.
    pub fn progress(
        &self,
        now: Micros,
        host: &dyn Host,
        namespace: &Namespace,
    ) -> Option<Progress> {
        Some(self.namespaces.get(namespace)?.progress(Context { now, view: &self.view, host }))
    }

    /// What the disk holds of each namespace.
    pub fn ledgers(&self) -> impl Iterator<Item = (Namespace, (Ledger, Certificates))> {
        let books = self.namespaces.iter().map(Pass::books);
        books.map(|it| (it.namespace(), (it.durable().clone(), it.certificates().clone())))
    }

    /// About how many of a peer's keys it has yet to list or look up. It is zero only if there are none.
    pub fn lag(&self, peer: NodeId) -> u64 {
        let lag =
            |member| Some(self.follower.lag(peer)?.saturating_add(self.namespaces.lag(member)));
        self.view.member(peer).map_or(0, |member| lag(member).unwrap_or(1))
    }

    /// How many hints, keys and batches it holds in memory. They all go once the group is at rest.
    pub fn backlog(&self) -> usize {
        self.namespaces.iter().map(Pass::backlog).sum()
    }

    /// The same for one namespace, since only its writers can put it at rest.
    pub fn backlog_of(&self, namespace: &Namespace) -> usize {
        self.namespaces.get(namespace).map_or(0, Pass::backlog)
    }
}

/// The group.
impl Passes {
    /// Takes in a member's incarnation whose signature has been checked. The next commit must store it.
    pub fn learn_incarnation(&mut self, node: NodeId, number: u32) {
        let may_change = node != self.view.node || self.view.has_switched();
        assert!(may_change, "the incarnation in which it votes changes only with a merge");
        let is_news = self.view.learn(node, number);
        if let Some(member) = self.view.member(node).filter(|_| is_news) {
            self.follower.supersede(&self.view, &mut self.namespaces, member);
            self.namespaces.for_each(|pass| pass.supersede(member));
        }
    }

    /// Stops voting, and merges every open namespace in an incarnation in which it has never voted. The next
    /// commit must store that.
    ///
    /// A merge in a provisional incarnation never ends: see [`Passes::has_merged`].
    pub fn begin_merge(&mut self, condition: Condition, incarnation: u32, is_provisional: bool) {
        self.view.learn(self.view.node, incarnation);
        (self.view.condition, self.view.is_provisional) = (condition, is_provisional);
        self.view.end_wait();
        self.namespaces.for_each(|pass| pass.books_mut().begin_merge(condition));
        self.end_sessions();
        self.namespaces.for_each(|pass| pass.reincarnate(&self.view));
    }

    /// Whether every namespace has merged, or would have but for a provisional incarnation or a first copy.
    pub fn has_merged(&self) -> bool {
        self.namespaces.iter().all(Pass::has_merged)
    }

    /// Says in which condition it would open a new namespace. A follower that names one is told that.
    pub fn set_condition(&mut self, condition: Condition) {
        if std::mem::replace(&mut self.view.condition, condition) != condition {
            self.feeder.report_all();
        }
    }

    /// Says whether the replica has merged its peers' credentials and eras, so that a signer whom it does not
    /// know will stay unknown.
    pub fn set_informed(&mut self, is_informed: bool) {
        self.view.is_informed = is_informed;
    }

    /// Keeps every merge from ending, as a provisional incarnation does, or lets them end.
    pub fn hold_merges(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.view.is_provisional, is_held) != is_held {
            self.namespaces.for_each(|_| ());
        }
    }

    /// The namespaces whose merges have yet to end on disk.
    pub fn merging(&self) -> impl Iterator<Item = Namespace> {
        self.namespaces.iter().filter(|it| !it.has_resumed()).map(|it| it.books().namespace())
    }

    /// The one that best shows what the replica waits for. One that needs the operator goes first.
    pub fn most_stuck(&self) -> Option<Namespace> {
        let merging = self.namespaces.iter().filter(|it| !it.has_resumed());
        merging.min_by_key(|it| !it.needs_operator()).map(|it| it.books().namespace())
    }

    /// Whether there are any.
    pub fn is_merging(&self) -> bool {
        self.merging().next().is_some()
    }

    /// Whether it [has merged](Passes::has_merged), apart from namespaces that have long waited for a writer.
    pub fn is_caught_up(&self, now: Micros) -> bool {
        self.namespaces.iter().all(|it| it.has_merged() || it.waits_for_writer(now, &self.view))
    }

    /// Whether some merge has found no room for keys, and has not caught up since.
    pub fn lacks_room(&self) -> bool {
        self.namespaces.iter().any(Pass::lacks_room)
    }

    /// Whether every merge has ended on disk, with the same exception.
    pub fn has_resumed(&self, now: Micros) -> bool {
        self.namespaces.iter().all(|it| it.has_resumed() || it.waits_for_writer(now, &self.view))
    }

    /// Follows a map that is on disk. A replica outside the group merges again.
    pub fn regroup(&mut self, group: Group) {
        let last = Vec::from_iter(self.view.nodes().filter(|_| !self.view.has_switched()));
        let was_among_voters = self.view.is_among_voters();
        self.view.regroup(group);
        self.namespaces.for_each(|pass| pass.books_mut().acceptor.note_new_map());
        self.namespaces.for_each(Pass::forget_comparison);
        self.namespaces.for_each(|pass| pass.books_mut().enter_group(&self.view, &last));
        self.end_sessions();
        self.namespaces.for_each(|pass| pass.regroup(&self.view, &last, was_among_voters));
    }

    /// Says which groups the cluster has had, each with all the slots that it held then.
    pub fn set_former_groups(&mut self, all: &[Scope]) {
        let overlaps =
            |it: &&Scope| it.slots.intersection(&self.view.group().scope.slots).count() > 0;
        let groups = Vec::from_iter(all.iter().filter(overlaps).cloned());
        // A session carries each certificate once, and the replica may have passed over theirs.
        if groups.iter().any(|it| !self.view.former_groups.contains(it)) {
            self.follower.ask_for_evidence(&self.namespaces);
        }
        self.view.former_groups = groups;
    }

    /// Applies an override that the operator has signed for this wait. Returns whether it could.
    pub fn apply_override(&mut self, remedy: &Remedy) -> bool {
        let view = &mut self.view;
        let before = (view.allowances.clone(), view.is_vouched_for);
        match remedy {
            Remedy::Vouch if self.namespaces.iter().all(|it| it.may_vouch(view)) => {
                view.is_vouched_for = true
            }
            Remedy::Vouch => return false,
            Remedy::Salvage => view.allowances.is_salvage = true,
            Remedy::SalvageWith(verdict) => {
                (view.allowances.is_salvage, view.allowances.verdict) = (true, verdict.clone())
            }
            Remedy::Declare(nodes) => {
                let members = nodes.iter().filter_map(|node| view.member(*node));
                let all =
                    BTreeSet::from_iter(members.chain(view.allowances.declared.iter().copied()));
                if nodes.contains(&view.node) || view.faults().include_honest(all.iter().copied()) {
                    return false;
                }
                view.allowances.declared = all.into_iter().collect();
            }
        }
        if before != (view.allowances.clone(), view.is_vouched_for) {
            self.namespaces.for_each(|_| ());
        }
        true
    }

    /// Forgets the overrides, once their wait is over.
    pub fn end_wait(&mut self) {
        self.view.end_wait();
    }

    /// Says whether any member votes by an override or a salvage that the operator has yet to end.
    pub fn set_overridden(&mut self, is_overridden: bool) {
        if std::mem::replace(&mut self.view.is_overridden, is_overridden) != is_overridden {
            self.namespaces.for_each(Pass::forget_comparison);
            self.start_over();
        }
    }

    fn end_sessions(&mut self) {
        self.follower.start_over();
        self.feeder.close_all();
    }

    fn start_over(&mut self) {
        self.end_sessions();
        self.namespaces.for_each(|pass| pass.start_over(&self.view, &[]));
    }
}

/// Sessions, commits and time.
impl Passes {
    /// Its session to a peer has begun.
    pub fn connected(&mut self, peer: NodeId) {
        assert!(peer != self.view.node, "a replica does not follow itself");
        self.follower.connected(&self.view, &mut self.namespaces, peer);
    }

    /// That session has ended.
    pub fn disconnected(&mut self, peer: NodeId) {
        self.follower.disconnected(&self.view, &mut self.namespaces, peer);
    }

    /// Part of a reply has come on that session.
    pub fn receiving(&mut self, now: Micros, peer: NodeId) {
        self.follower.receiving(now, peer);
    }

    /// Takes in a reply on that session.
    pub fn reply(&mut self, peer: NodeId, reply: Reply) {
        self.follower.reply(peer, reply);
    }

    /// Takes in a request from a server that may follow it.
    pub fn request(&mut self, follower: NodeId, request: Request) {
        let offence = self.feeder.request(follower, request).err();
        self.outputs.extend(offence.map(|offence| Output::Offence(follower, offence)));
    }

    /// That server's session has ended.
    pub fn follower_left(&mut self, follower: NodeId) {
        self.feeder.left(follower);
    }

    fn check(&mut self, job: Job) -> Check {
        Check { cluster: self.view.cluster, seed: self.rng.random(), job }
    }

    /// Takes in what a [`Check`] has found.
    pub fn checked(&mut self, now: Micros, host: &dyn Host, Checked(outcome): Checked) {
        let cx = Context { now, view: &self.view, host };
        match outcome {
            Outcome::Reply(peer, serial, reply) => {
                let offence =
                    self.follower.checked(cx, &mut self.namespaces, (peer, serial), reply).err();
                self.outputs.extend(offence.map(|offence| Output::Offence(peer, offence)));
            }
            Outcome::Votes(batches) => {
                let known = cx.view.numbers();
                for ((epoch, namespace, root), votes) in batches {
                    let pass = self.namespaces.get_mut(&namespace);
                    let Some((pass, voters)) = pass.zip(cx.view.voters_in(epoch)) else { continue };
                    let receipts = votes.iter().filter(|_| epoch == cx.view.group().epoch);
                    for vote in
                        receipts.filter(|it| is_of_latest(&known, it.member, &it.incarnations))
                    {
                        pass.count(cx, vote.member, root, vote.accepted);
                    }
                    pass.choose(cx, root, Forwarded::certify(voters.faults(), &votes));
                }
            }
        }
    }

    /// Does what is due, and appends what the replica must do to `out`.
    pub fn poll(
        &mut self,
        now: Now,
        host: &dyn Host,
        out: &mut Vec<Output>,
    ) -> Result<(), Damaged> {
        let cx = Context { now: now.steady, view: &self.view, host };
        for (peer, serial, unchecked) in self.follower.take_replies(cx, &mut self.namespaces) {
            let has_signatures = unchecked.has_signatures();
            let check = self.check(Job::Reply(peer, serial, Box::new(unchecked)));
            match has_signatures {
                true => out.push(Output::Check(Box::new(check))),
                false => self.checked(now.steady, host, check.run()),
            }
        }
        if !self.unchecked_votes.is_empty() {
            let job = Job::Votes(std::mem::take(&mut self.unchecked_votes));
            out.push(Output::Check(Box::new(self.check(job))));
        }
        if self.review_at <= now.steady {
            self.review_at = now.steady + self.view.settings.lateness;
            self.follow_restores();
            self.tell_ceilings();
            self.review_damage(host.store());
            self.feeder.forget_receipts(now.steady);
            let usage = host.usage();
            for pace in [&mut self.feeder.pace, &mut self.follower.pace] {
                pace.rations.fit(now.steady, usage);
            }
        }
        let cx = Context { now: now.steady, view: &self.view, host };
        let mut changed = self.namespaces.poll(now, cx, out)?;
        self.follower.poll_lookups(cx, &mut self.namespaces, out)?;
        // Listings must know whether those have left any fresh keys.
        changed.extend(self.namespaces.poll(now, cx, out)?);
        self.follower.ask(cx, &mut self.namespaces, out);
        changed.extend(self.namespaces.poll(now, cx, out)?);
        changed.into_iter().for_each(|namespace| self.feeder.report(namespace));
        self.feeder.poll(cx, &self.namespaces, out)?;
        out.append(&mut self.outputs);
        Ok(())
    }

    fn follow_restores(&mut self) {
        let shown = |it: &Pass| Some((it.books().namespace(), it.shown_restore(&self.view)?));
        for (namespace, (era, floor)) in Vec::from_iter(self.namespaces.iter().filter_map(shown)) {
            self.restore(&namespace, era, floor);
        }
    }

    fn tell_ceilings(&mut self) {
        for pass in self.namespaces.iter() {
            let tell = |peer| Output::TellCeiling(peer, pass.books().namespace());
            self.outputs.extend(pass.members_behind(&self.view).map(tell));
        }
    }

    fn review_damage(&mut self, store: &dyn WriteStore) {
        let mut found = BTreeMap::from_iter(self.damaged.iter().map(|it| (*it, Vec::<Id>::new())));
        for key in store.unreadable_tops().into_iter().filter(|key| self.view.keeps(&key.id)) {
            found.entry(key.namespace).or_default().push(key.id);
        }
        let damaged =
            found.iter().filter(|(_, ids)| !ids.is_empty()).map(|(namespace, _)| *namespace);
        self.damaged = damaged.collect();
        for (namespace, ids) in found {
            if let Some(pass) = self.namespaces.get_mut(&namespace) {
                pass.set_unreadable(store, ids);
            }
        }
    }

    /// When to poll if nothing else happens.
    pub fn next_wake(&self) -> Micros {
        let parts =
            [self.follower.next_wake(&self.namespaces), self.feeder.next_wake(), self.review_at];
        let own = if self.outputs.is_empty() && self.unchecked_votes.is_empty() {
            self.namespaces.next_wake()
        } else {
            0
        };
        parts.into_iter().fold(own, Micros::min)
    }

    /// When a commit must begin, as of the last poll. What can wait goes with any earlier one.
    pub fn commit_by(&self) -> Micros {
        let is_urgent = self.view.wants_commit() || self.follower.wants_commit();
        if is_urgent { 0 } else { self.namespaces.commit_by() }
    }

    /// Hands over what the next commit must hold. One is in flight at a time, and is retried until it lands.
    pub fn take_commit(&mut self) -> Vec<Part> {
        assert!(self.in_flight.is_none(), "one commit is in flight at a time");
        self.view.begin_commit();
        self.follower.begin_commit();
        let names = self.in_flight.insert(self.namespaces.take_uncommitted());
        let take = |name| self.namespaces.take_part(name, &self.view);
        let is_empty = |it: &Part| {
            it.update.keys.is_empty() && it.update.dead.is_none() && it.ledger.is_none()
        };
        names.iter().filter_map(take).filter(|part| !is_empty(part)).collect()
    }

    /// The commit is durable, and the store shows it. Returns the votes that are due. Their receipts are on
    /// their way.
    pub fn landed(&mut self, now: Micros, host: &dyn Host) -> Vec<Acceptance> {
        if self.view.landed() {
            self.namespaces.for_each(|_| ());
        }
        let (cx, mut all) = (Context { now, view: &self.view, host }, Vec::new());
        for namespace in self.in_flight.take().expect("a commit is in flight") {
            let pass = self.namespaces.get_mut(&namespace).expect("its namespace is open");
            for acceptance in pass.landed(cx) {
                let Acceptance { batch, accepted, .. } = &acceptance;
                let accepted = (accepted.len() < batch.writes().len()).then_some(*accepted);
                let receipt = Receipt { namespace, root: batch.root(), accepted };
                self.feeder.send_receipt(now, receipt, self.view.settings.unsent_receipts);
                let keys = ration::of_writes(batch.writes().len() as u64, batch.weight() as u64);
                for pace in [&mut self.feeder.pace, &mut self.follower.pace] {
                    pace.rations.credit(keys);
                }
                all.push(acceptance);
            }
        }
        self.follower.landed(!all.is_empty());
        self.feeder.note_receipted(host.feed_end());
        all
    }
}
