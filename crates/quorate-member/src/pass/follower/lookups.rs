//! The lookups that are under way, and which peer does what for each.

use std::collections::BTreeMap;

use super::pipeline::Asked;
use crate::pass::api::Output;
use crate::pass::lookup::{Heard, Lookup};
use crate::pass::namespace::Pass;
use crate::pass::namespaces::Namespaces;
use crate::pass::pace::Pace;
use crate::pass::view::Context;
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::pass::Request;
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Namespace;
use quorate_protocol::storage::Damaged;
use quorate_protocol::time::Micros;

/// How many are under way at most, and how many of those may have yet to be asked of enough members.
const MOST: usize = 32;
const MOST_UNASKED: usize = 4;

struct Job {
    lookup: Lookup,
    /// The same for every member, so it is hashed once.
    request: Option<Request>,
    /// Whether it has been asked of enough members.
    is_asked: bool,
    /// The members that are fetching for it, each with the end of its claim.
    fetchers: BTreeMap<usize, Micros>,
    /// Those for which it has had nothing to fetch since it last changed.
    unwanted: Vec<usize>,
}

impl Job {
    fn unclaim(&mut self, member: usize) {
        self.lookup.unclaim(member);
        self.fetchers.remove(&member);
        self.unwanted.clear();
    }

    fn ask(
        &mut self,
        cx: Context,
        pass: &Pass,
        serial: u64,
        member: usize,
    ) -> Option<(Asked, Request)> {
        let question = pass.would_ask(member).then(|| self.lookup.ask(member))?;
        let votes =
            |at| pass.session(at).stance().is_some_and(|it| it.condition == Condition::Voting);
        self.is_asked |=
            pass.is_basis(cx.view, self.lookup.asked().iter().map(|&at| (at, votes(at))));
        let request = self.request.get_or_insert_with(|| question.request());
        Some((Asked::Lookup(serial, question), request.clone()))
    }

    fn fetch(&mut self, cx: Context, serial: u64, member: usize) -> Option<(Asked, Request)> {
        if self.fetchers.contains_key(&member) || self.unwanted.contains(&member) {
            return None;
        }
        let limit = cx.view.settings.page.div_ceil(4);
        let Some((keys, until)) = self.lookup.claim(cx.now, member, limit) else {
            self.unwanted.push(member);
            return None;
        };
        self.fetchers.insert(member, until);
        let (namespace, ids) = (self.lookup.namespace(), keys.iter().map(|it| it.1).collect());
        Some((Asked::Fetch(serial, namespace, keys), Request::Fetch(namespace, ids)))
    }
}

#[derive(Default)]
pub(super) struct Lookups {
    /// By serial number.
    jobs: BTreeMap<u64, Job>,
    last_serial: u64,
}

impl Lookups {
    pub(super) fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub(super) fn contains(&self, serial: u64) -> bool {
        self.jobs.contains_key(&serial)
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(Namespace) -> bool) {
        self.jobs.retain(|_, job| is_kept(job.lookup.namespace()));
    }

    /// The member's session has ended, and no more will come of what it was asked.
    pub(super) fn closed(&mut self, member: usize) {
        for job in self.jobs.values_mut() {
            job.unclaim(member);
            job.lookup.closed(member);
        }
    }

    pub(super) fn supersede(&mut self, member: usize) {
        self.jobs.values_mut().for_each(|job| job.lookup.supersede(member));
    }

    pub(super) fn hear(&mut self, now: Micros, serial: u64, heard: Heard) {
        self.jobs.entry(serial).and_modify(|job| job.lookup.hear(now, heard));
    }

    /// Writes are coming for a lookup. Later ones wait for their turn.
    pub(super) fn receiving(&mut self, now: Micros, serial: u64) {
        self.jobs.range_mut(serial..).for_each(|(_, job)| job.lookup.receiving(now));
    }

    pub(super) fn fetched(
        &mut self,
        now: Micros,
        (serial, member): (u64, usize),
        writes: impl Iterator<Item = (usize, Option<Held>)>,
    ) {
        self.receiving(now, serial);
        if let Some(job) = self.jobs.get_mut(&serial) {
            writes.for_each(|(index, write)| job.lookup.fetched(now, member, index, write));
            job.unclaim(member);
        }
    }

    fn has_room(&self) -> bool {
        self.jobs.len() < MOST
            && self.jobs.values().filter(|it| !it.is_asked).count() < MOST_UNASKED
    }

    /// Judges those that have news, and begins others. Returns whether it did either.
    pub(super) fn poll(
        &mut self,
        cx: Context,
        namespaces: &mut Namespaces,
        pace: &mut Pace,
        out: &mut Vec<Output>,
    ) -> Result<bool, Damaged> {
        let mut has_changed = false;
        for Job { lookup, unwanted, .. } in self.jobs.values_mut() {
            if lookup.next_wake() <= cx.now && pace.ready() <= cx.now {
                let pass = namespaces.get_mut(&lookup.namespace()).expect("its namespace is open");
                let step = pace.begin(cx);
                lookup.poll(cx, pass, &step, out)?;
                pace.spend(cx.now, step.elapsed(cx));
                unwanted.clear();
                has_changed = true;
            }
        }
        self.jobs.retain(|_, job| !job.lookup.is_over());
        while self.has_room() && pace.ready() <= cx.now {
            let Some(namespace) = namespaces.take_turn(cx.now) else { break };
            let pass = namespaces.get_mut(&namespace).expect("its namespace is open");
            let step = pace.begin(cx);
            if let Some(lookup) = Lookup::begin(cx, pass) {
                let (is_asked, fetchers, unwanted) = Default::default();
                self.last_serial += 1;
                self.jobs.insert(
                    self.last_serial,
                    Job { lookup, request: None, is_asked, fetchers, unwanted },
                );
            }
            // Its own poll would do this next, outside the share.
            pass.scan(cx)?;
            pace.spend(cx.now, step.elapsed(cx));
            has_changed = true;
        }
        Ok(has_changed)
    }

    /// What a member should do next for the oldest lookup that has a use for it.
    pub(super) fn request_for(
        &mut self,
        cx: Context,
        namespaces: &Namespaces,
        member: usize,
        may_fetch: impl Fn(&Lookup) -> bool,
    ) -> Option<(Asked, Request)> {
        self.jobs.iter_mut().find_map(|(&serial, job)| {
            let question = match job.lookup.asked().contains(&member) {
                true => None,
                false => job.ask(cx, namespaces.get(&job.lookup.namespace())?, serial, member),
            };
            question.or_else(|| may_fetch(&job.lookup).then(|| job.fetch(cx, serial, member))?)
        })
    }

    /// Lets others fetch what slow members have claimed, and returns those.
    pub(super) fn expire_claims(&mut self, now: Micros) -> Vec<usize> {
        let mut slow = Vec::new();
        for Job { lookup, fetchers, unwanted, .. } in self.jobs.values_mut() {
            for (&member, until) in fetchers.iter_mut().filter(|(_, until)| **until <= now) {
                lookup.unclaim(member);
                unwanted.clear();
                *until = Micros::MAX;
                slow.push(member);
            }
        }
        slow
    }

    pub(super) fn next_expiry(&self) -> Micros {
        let ends = self.jobs.values().flat_map(|job| job.fetchers.values());
        ends.copied().min().unwrap_or(Micros::MAX)
    }

    pub(super) fn next_wake(&self, namespaces: &Namespaces) -> Micros {
        let begin = if self.has_room() { namespaces.next_lookup() } else { Micros::MAX };
        self.jobs.values().map(|job| job.lookup.next_wake()).fold(begin, Micros::min)
    }
}
