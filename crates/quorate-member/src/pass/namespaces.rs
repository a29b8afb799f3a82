//! Every namespace's pass, and which of them need attention. An idle one costs no time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use super::api::{Output, Part};
use super::namespace::Pass;
use super::view::{Context, View};
use crate::acceptor::Acceptor;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::{Micros, Now};

/// With many namespaces each watermark moves less often, so that all take a small part of the time.
const TICK_EACH: Micros = 200;

/// One time for each of some namespaces.
#[derive(Default)]
struct Timers {
    by_name: BTreeMap<Namespace, Micros>,
    by_time: BTreeSet<(Micros, Namespace)>,
}

impl Timers {
    fn set(&mut self, namespace: Namespace, at: Micros) {
        let old = match at {
            Micros::MAX => self.by_name.remove(&namespace),
            _ => self.by_name.insert(namespace, at),
        };
        if old != Some(at) {
            self.by_time.remove(&(old.unwrap_or(Micros::MAX), namespace));
            self.by_time.extend((at < Micros::MAX).then_some((at, namespace)));
        }
    }

    /// Sets the time unless it is earlier already.
    fn advance(&mut self, namespace: Namespace, at: Micros) {
        if at < self.get(&namespace) {
            self.set(namespace, at);
        }
    }

    fn get(&self, namespace: &Namespace) -> Micros {
        self.by_name.get(namespace).copied().unwrap_or(Micros::MAX)
    }

    fn next(&self) -> Micros {
        self.by_time.first().map_or(Micros::MAX, |(at, _)| *at)
    }

    fn due(&self, now: Micros) -> impl Iterator<Item = Namespace> {
        self.by_time.iter().take_while(move |(at, _)| *at <= now).map(|(_, namespace)| *namespace)
    }
}

/// How one peer's session stands over all namespaces, as of the last poll.
#[derive(Default)]
struct Sessions {
    /// When each is due a listing.
    unlisted: Timers,
    /// When each that it does not follow comes to need this peer.
    needed: Timers,
    /// The hints in each that has any, and their sum.
    hints: BTreeMap<Namespace, usize>,
    all_hints: usize,
    /// Those that are being listed, and whose hints are half full.
    congested: BTreeSet<Namespace>,
}

/// How it stands in one namespace.
#[derive(Clone, Copy, Default, PartialEq)]
struct Standing {
    listing_due: Option<Micros>,
    needed_at: Option<Micros>,
    hints: usize,
    is_congested: bool,
}

impl Standing {
    fn of(pass: &Pass, view: &View, member: usize, follows_quorum: bool) -> Self {
        let (session, listing_due) = (pass.session(member), pass.listing_due(view, member));
        // A replay costs next to nothing.
        let may_replay = listing_due.is_some() && session.next_receipt().is_some();
        let needed_at = (!session.is_following()).then(|| {
            match follows_quorum && session.was_followed && !may_replay {
                true => pass.spare_until(view, member),
                false => 0,
            }
        });
        let hints = session.hints.len();
        let is_congested = session.is_listing() && hints > view.settings.hints / 2;
        Self { listing_due, needed_at, hints, is_congested }
    }
}

impl Sessions {
    fn set(&mut self, namespace: Namespace, standing: Standing) {
        let Standing { listing_due, needed_at, hints, is_congested } = standing;
        self.unlisted.set(namespace, listing_due.unwrap_or(Micros::MAX));
        self.needed.set(namespace, needed_at.unwrap_or(Micros::MAX));
        let old = if hints == 0 {
            self.hints.remove(&namespace)
        } else {
            self.hints.insert(namespace, hints)
        };
        self.all_hints = self.all_hints + hints - old.unwrap_or(0);
        set_member(&mut self.congested, namespace, is_congested);
    }
}

fn set_member(set: &mut BTreeSet<Namespace>, namespace: Namespace, is_member: bool) {
    match is_member {
        true => set.insert(namespace),
        false => set.remove(&namespace),
    };
}

#[derive(Default)]
pub(super) struct Namespaces {
    passes: BTreeMap<Namespace, Pass>,
    /// Those that have had an event since they were last polled.
    touched: BTreeSet<Namespace>,
    /// Those of which only the acceptor has. One may occur several times.
    served: Vec<Namespace>,
    polls: Timers,
    commits: Timers,
    lookups: Timers,
    /// By member.
    peers: BTreeMap<usize, Sessions>,
    /// What those were last told of each namespace. Most polls change none of it.
    indexed: BTreeMap<Namespace, Vec<Standing>>,
    /// Those that have fresh keys for a lookup that can begin.
    fresh: BTreeSet<Namespace>,
    /// The last to have had a lookup.
    last_served: Option<Namespace>,
}

impl Namespaces {
    pub(super) fn names(&self) -> impl Iterator<Item = Namespace> {
        self.passes.keys().copied()
    }

    pub(super) fn len(&self) -> usize {
        self.passes.len()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Pass> {
        self.passes.values()
    }

    pub(super) fn get(&self, namespace: &Namespace) -> Option<&Pass> {
        self.passes.get(namespace)
    }

    pub(super) fn get_mut(&mut self, namespace: &Namespace) -> Option<&mut Pass> {
        let pass = self.passes.get_mut(namespace)?;
        self.touched.insert(*namespace);
        Some(pass)
    }

    /// What is done to an acceptor alone concerns the rest of its pass only at the next tick.
    pub(super) fn acceptor_mut(&mut self, namespace: &Namespace) -> Option<&mut Acceptor> {
        let pass = self.passes.get_mut(namespace)?;
        if self.served.last() != Some(namespace) {
            self.served.push(*namespace);
        }
        Some(&mut pass.books_mut().acceptor)
    }

    /// The pass has nothing new to do until that commit lands.
    pub(super) fn take_part(&mut self, namespace: &Namespace, view: &View) -> Option<Part> {
        Some(self.passes.get_mut(namespace)?.books_mut().take_part(view))
    }

    pub(super) fn for_each(&mut self, edit: impl FnMut(&mut Pass)) {
        self.touched.extend(self.passes.keys());
        self.passes.values_mut().for_each(edit);
    }

    pub(super) fn insert(&mut self, namespace: Namespace, pass: Pass) {
        assert!(self.passes.insert(namespace, pass).is_none(), "a namespace is opened once");
        self.touched.insert(namespace);
    }

    pub(super) fn remove(&mut self, namespace: &Namespace) {
        self.passes.remove(namespace);
        self.touched.remove(namespace);
        self.served.retain(|it| it != namespace);
        self.indexed.remove(namespace);
        self.fresh.remove(namespace);
        for timers in [&mut self.polls, &mut self.commits, &mut self.lookups] {
            timers.set(*namespace, Micros::MAX);
        }
        self.peers.values_mut().for_each(|sessions| sessions.set(*namespace, Standing::default()));
    }

    /// Polls those that are due. Returns the ones whose reports have changed.
    pub(super) fn poll(
        &mut self,
        now: Now,
        cx: Context,
        out: &mut Vec<Output>,
    ) -> Result<Vec<Namespace>, Damaged> {
        while let Some(namespace) = self.served.pop() {
            let pass = self.passes.get_mut(&namespace).expect("only open namespaces are served");
            let notices = pass.books_mut().acceptor.take_notices();
            out.extend(notices.into_iter().map(|notice| Output::Notice(namespace, notice)));
            self.polls.advance(namespace, pass.next_tick().min(pass.books().acceptor.next_wake()));
            self.commits.advance(namespace, pass.books().commit_by());
        }
        self.touched.extend(self.polls.due(cx.now));
        let (patience, least) =
            (cx.view.settings.patience, TICK_EACH * self.passes.len() as Micros);
        let mut changed = Vec::new();
        while let Some(namespace) = self.touched.pop_first() {
            let pass = self.passes.get_mut(&namespace).expect("only open namespaces are touched");
            // Clients may be waiting for a merge.
            let tick = least.max(if pass.books().is_merging() { patience / 10 } else { patience });
            self.polls.set(namespace, pass.poll(now, cx, tick, out)?);
            changed.extend(pass.has_new_report(cx.view).then_some(namespace));
            self.commits.set(namespace, pass.books().commit_by());
            let lookup = pass.lookup_due(cx.view);
            self.lookups.set(namespace, lookup.unwrap_or(Micros::MAX));
            set_member(&mut self.fresh, namespace, lookup.is_some() && pass.has_fresh_keys());
            let indexed = self.indexed.entry(namespace).or_default();
            indexed.resize(indexed.len().max(cx.view.size()), Default::default());
            let follows_quorum = pass.follows_quorum(cx.view);
            for (member, indexed) in indexed.iter_mut().enumerate().take(cx.view.size()) {
                let standing = Standing::of(pass, cx.view, member, follows_quorum);
                if std::mem::replace(indexed, standing) != standing {
                    self.peers.entry(member).or_default().set(namespace, standing);
                }
            }
        }
        Ok(changed)
    }

    pub(super) fn next_wake(&self) -> Micros {
        if self.touched.is_empty() && self.served.is_empty() { self.polls.next() } else { 0 }
    }

    /// When a commit must begin, as of the last poll.
    pub(super) fn commit_by(&self) -> Micros {
        self.commits.next()
    }

    /// Those that may have something to commit.
    pub(super) fn take_uncommitted(&mut self) -> BTreeSet<Namespace> {
        std::mem::take(&mut self.commits)
            .by_name
            .into_keys()
            .chain(self.touched.iter().chain(&self.served).copied())
            .collect()
    }

    pub(super) fn next_lookup(&self) -> Micros {
        self.lookups.next()
    }

    /// A namespace that is due a lookup. They take turns.
    pub(super) fn take_turn(&mut self, now: Micros) -> Option<Namespace> {
        let after = self.last_served.map_or(Unbounded, Excluded);
        let mut order = self.lookups.by_name.range((after, Unbounded)).chain(&self.lookups.by_name);
        let namespace = *order.find(|(_, at)| **at <= now)?.0;
        self.lookups.set(namespace, Micros::MAX);
        self.fresh.remove(&namespace);
        self.last_served = Some(namespace);
        Some(namespace)
    }

    pub(super) fn has_fresh_keys(&self) -> bool {
        !self.fresh.is_empty()
    }

    /// The namespaces that are due a listing by this member, and [need it](Pass::spare_until) by some time.
    pub(super) fn unlisted(&self, cx: Context, member: usize, needed_by: Micros) -> Vec<Namespace> {
        let Some(Sessions { unlisted, needed, .. }) = self.peers.get(&member) else {
            return Vec::new();
        };
        let due = unlisted.due(cx.now).filter(|it| needed.get(it) <= needed_by);
        due.filter(|it| self.passes[it].listing_due(cx.view, member).is_some()).collect()
    }

    /// When any comes to need it, of those that have yet to list it.
    pub(super) fn needed_at(&self, member: usize) -> Micros {
        self.peers.get(&member).map_or(Micros::MAX, |it| it.needed.next())
    }

    /// The hints against this member, and the namespaces that it has yet to list.
    pub(super) fn lag(&self, member: usize) -> u64 {
        self.peers.get(&member).map_or(0, |it| (it.all_hints + it.unlisted.by_name.len()) as u64)
    }

    pub(super) fn is_congested(&self, member: usize) -> bool {
        self.peers.get(&member).is_some_and(|sessions| !sessions.congested.is_empty())
    }

    /// The hints against this member in all namespaces.
    pub(super) fn hints(&self, member: usize) -> usize {
        self.peers.get(&member).map_or(0, |sessions| sessions.all_hints)
    }

    /// How many hints against this member one namespace may hold now. Once they hold too many in all, each
    /// keeps its share.
    pub(super) fn most_hints(&self, view: &View, member: usize) -> usize {
        let (each, in_all) = (view.settings.hints, 4 * view.settings.hints);
        if self.hints(member) < in_all {
            each
        } else {
            in_all.div_ceil(self.passes.len()).min(each)
        }
    }
}
