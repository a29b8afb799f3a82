//! Following one peer, in passes: fence it if need be, list its facts, then pull its feed to the end.
//!
//! A pass that reaches the feed's end has taken in everything that the peer held when the pass
//! began, since a record that is overwritten or moved goes to the end again. Background repair and
//! merging are both made of passes. Each peer has its own, so a liar holds back nobody else's.

use std::collections::VecDeque;
use std::sync::Arc;

use super::feed::FETCH_KEYS;
use super::peers::{Follower, Followers, Pass, Step};
use super::state::Name;
use super::{Output, Replica};
use crate::fact::{Fact, Topic};
use crate::incarnation::Standing;
use crate::map::{Layout, NodeId, slot};
use crate::record::{Fingerprint, Key, Record};
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::{Page, Reply, Request, RequestId};

/// Between passes while merging, and before trying again after a refusal.
const RETRY: Micros = 20 * MILLISECOND;
/// After a lie.
const PENALTY: Micros = SECOND;
/// How long to let a write that a peer lists arrive from its client.
const GRACE: Micros = 50 * MILLISECOND;
/// Between pages that brought nothing, which bounds the cost of an endless feed.
const BARREN_GAP: Micros = 2 * MILLISECOND;
/// For each needless fetch of a record that was not the one listed. An honest peer causes one only
/// when a key is overwritten in between, and a false feed is slowed to a trickle.
const MISLISTED: Micros = 2 * MILLISECOND;
/// How long other followers fetch for themselves after one of them was slow.
const DISTRUST: Micros = 10 * SECOND;
/// The least and the most that it waits for an answer before it begins the pass again.
const MIN_TIMEOUT: Micros = SECOND;
const MAX_TIMEOUT: Micros = 120 * SECOND;

impl<S: Storage> Replica<S> {
    /// Runs `act` with the follower of `peer` taken out of the table.
    pub(super) fn with_follower(
        &mut self,
        peer: NodeId,
        act: impl FnOnce(&mut Self, &mut Follower) -> Result<(), Damaged>,
    ) {
        let Some(mut follower) = self.followers.each.get_mut(&peer).and_then(Option::take) else {
            return;
        };
        let result = act(self, &mut follower);
        self.followers.each.insert(peer, Some(follower));
        if let Err(damage) = result {
            self.stop(Output::Damaged(damage));
        }
    }

    fn tell(&mut self, follower: &Follower, request: Request) {
        self.sessions.outputs.push(Output::Send(follower.peer, request));
    }

    pub(super) fn ask(
        &mut self,
        follower: &mut Follower,
        step: Step,
        make: impl FnOnce(RequestId) -> Request,
    ) {
        self.followers.clock += 1;
        follower.asked = Some((self.followers.clock, self.now.steady));
        let timeout = (2 * follower.round_trip).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        (follower.step, follower.wake) = (step, self.now.steady + timeout);
        self.tell(follower, make(self.followers.clock));
    }

    pub(super) fn peer_connected(&mut self, follower: &mut Follower) {
        // What was meant for the last session must not go before this one's hello.
        let is_stale =
            |output: &Output| matches!(output, Output::Send(to, _) if *to == follower.peer);
        self.sessions.outputs.retain(|output| !is_stale(output));
        follower.connected = true;
        (follower.standing, follower.postponed) = (None, None);
        follower.abandon(0);
        self.tell(follower, Request::Hello { credential: None, epoch: self.state.map.epoch() });
    }

    pub(super) fn peer_reply(
        &mut self,
        follower: &mut Follower,
        reply: Reply,
    ) -> Result<(), Damaged> {
        let now = self.now.steady;
        let may_be_forged =
            matches!(reply, Reply::Map(_) | Reply::Writer(_) | Reply::Rotation { .. });
        let is_honest = match reply {
            Reply::Standing(standing) if !follower.allowance.take(now, &self.state.map) => {
                (follower.standing, follower.postponed) = (None, Some(standing));
                follower.abandon(now + RETRY);
                true
            }
            Reply::Standing(standing) => self.peer_standing(follower, standing)?,
            _ if may_be_forged && follower.allowance.is_forging(now) => true,
            Reply::Map(map) => self.offer_map(map),
            Reply::Writer(credential) => self.verifier.learn_writer(&credential),
            Reply::Rotation { decree, .. } => self.learn(Fact::Rotation(decree))?,
            reply => {
                let is_awaited = |(asked, _): &mut (RequestId, _)| Some(*asked) == reply.request();
                let Some((_, sent)) = follower.asked.take_if(is_awaited) else { return Ok(()) };
                follower.round_trip = now - sent;
                self.step_answered(follower, reply)?
            }
        };
        if !is_honest {
            if may_be_forged {
                follower.allowance.forged(now);
            }
            follower.lies += 1;
            follower.not_before = now + PENALTY;
            follower.abandon(0);
        }
        Ok(())
    }

    fn peer_standing(
        &mut self,
        follower: &mut Follower,
        standing: Arc<Standing>,
    ) -> Result<bool, Damaged> {
        let peer = follower.peer;
        let number = standing.number(peer);
        if number != follower.incarnation {
            follower.incarnation = number;
            (follower.fenced, follower.finished) = (None, None);
            follower.gaps = None;
        }
        let essence = |s: &Standing| (s.map, s.condition, s.number(peer));
        if follower.standing.as_deref().map(essence) != Some(essence(&standing)) {
            follower.abandon(0);
        }
        (follower.standing, follower.postponed) = (Some(standing.clone()), None);
        if standing.incarnations.len() > self.state.map.most_mates() {
            return Ok(false);
        }
        for incarnation in &standing.incarnations {
            if !self.learn(Fact::Incarnation(incarnation.clone()))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Takes the answer to the request in flight. Returns false if no honest peer would give it.
    fn step_answered(&mut self, follower: &mut Follower, reply: Reply) -> Result<bool, Damaged> {
        match (std::mem::replace(&mut follower.step, Step::Idle), reply) {
            (_, Reply::Refused { .. }) => follower.abandon(self.now.steady + RETRY),
            (Step::Fencing, Reply::Done { .. }) => {
                let own = self.state.identity.incarnation.as_ref().map(|own| &own.body);
                let recorded = follower.standing.as_ref().zip(self.state.me);
                let taken = recorded.and_then(|(standing, me)| standing.incarnation(me)) == own;
                self.followers.clock += 1;
                follower.fenced = taken.then_some(self.followers.clock);
                follower.abandon(if taken { 0 } else { self.now.steady + RETRY });
            }
            (Step::Listing { mut after }, Reply::Facts { facts, more, .. }) => {
                let is_merge = follower.pass.is_some_and(|pass| pass.is_merge);
                let is_asked_for = |fact: &Fact| is_merge || fact.topic().is_lasting();
                if (more && facts.is_empty())
                    || facts.len() > FETCH_KEYS
                    || !facts.iter().all(is_asked_for)
                {
                    return Ok(false);
                }
                if facts.iter().any(|fact| self.must_wait_for_records(fact)) {
                    follower.pass = follower.pass.map(|pass| Pass { is_merge: false, ..pass });
                    self.pull(follower);
                    return Ok(true);
                }
                for fact in facts {
                    let topic = Some(fact.topic());
                    if topic <= after || !self.learn(fact)? {
                        return Ok(false);
                    }
                    after = topic;
                }
                if more {
                    self.list(follower, after);
                } else if self.should_recall(follower) {
                    self.recall_from(follower, None);
                } else {
                    self.pull(follower);
                }
            }
            (Step::Recalling { after }, Reply::Superseded { proposals, gaps, .. }) => {
                return self.recalled(follower, after, proposals, gaps);
            }
            (Step::Pulling, Reply::Page { page, .. }) => {
                let is_whole = page.keys.len() == page.fingerprints.len();
                let is_receipts = follower.brief && page.keys.is_empty();
                if !is_whole && !is_receipts {
                    return Ok(false);
                }
                self.review(follower, page, true)?;
            }
            (Step::Fetching { page, missing, asked }, Reply::Fetched { records, covered, .. }) => {
                return self.fetched(follower, page, missing, asked, records, covered as usize);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Until it has the records, every old proposal that a liar has kept looks live. So past their
    /// room, it lists proposals only once it has reached the end of an honest feed.
    fn must_wait_for_records(&self, fact: &Fact) -> bool {
        let finished = self.followers.iter().filter(|other| other.finished.is_some());
        matches!(fact, Fact::Proposal(proposal) if self.acceptor.is_full(&proposal.key.namespace))
            && finished.count() <= self.state.map.faults()
    }

    /// Takes the next step of a follower whose time has come.
    pub(super) fn follow(&mut self, follower: &mut Follower) -> Result<(), Damaged> {
        if let Some(standing) = follower.postponed.take() {
            return self.peer_reply(follower, Reply::Standing(standing));
        }
        if let Some((_, sent)) = follower.asked {
            // A merge may need this peer, which may answer the next request. The next wait is twice
            // as long, in case it is only slow.
            follower.round_trip = self.now.steady - sent;
            follower.abandon(0);
        }
        if self.staging.is_disk_full() || self.staging.bytes() > self.tuning.max_staged_bytes / 4 {
            // What fills the room may be notes that nothing else would hurry to the disk.
            self.staging.hurry();
            follower.wake = self.now.steady + RETRY;
            return Ok(());
        }
        match std::mem::replace(&mut follower.step, Step::Idle) {
            Step::Reviewing(page) => self.review(follower, page, false)?,
            Step::Fetching { page, missing, .. } => self.fetch_missing(follower, page, missing)?,
            Step::Pulling => self.pull(follower),
            _ => self.begin_pass(follower),
        }
        Ok(())
    }

    fn begin_pass(&mut self, follower: &mut Follower) {
        follower.wake = Micros::MAX;
        let Some(standing) = follower.standing.clone() else { return };
        if standing.epoch < self.state.map.epoch() {
            return self.tell(follower, Request::Map(self.state.map.signed().clone()));
        }
        follower.wake = self.now.steady + self.tuning.pull_interval;
        if standing.map != self.state.map.digest() {
            return;
        }
        if self.state.identity.nonce() != self.next.identity.nonce() {
            // Nobody may hear of an incarnation, or be merged from, before that is on disk.
            return;
        }
        if !self.is_current(follower) {
            if let Some(later) = self.facts.get(&Topic::Incarnation(follower.peer)).cloned() {
                self.tell(follower, Request::Learn(later));
            }
            return;
        }
        if let Some(incarnation) = self.state.identity.incarnation.clone()
            && !self.state.is_voting()
            && self.followers.is_mate(follower.peer)
            && follower.fenced.is_none()
        {
            return self
                .ask(follower, Step::Fencing, |request| Request::Fence { request, incarnation });
        }
        self.followers.clock += 1;
        follower.pass = Some(Pass {
            began: self.followers.clock,
            condition: standing.condition,
            is_merge: self.is_merging(),
        });
        if self.is_merging() || follower.facts_listed != follower.facts_offered {
            follower.facts_listed = None;
            self.list(follower, None);
        } else {
            self.pull(follower);
        }
    }

    fn list(&mut self, follower: &mut Follower, after: Option<Topic>) {
        let lasting = !follower.pass.is_some_and(|pass| pass.is_merge);
        self.ask(follower, Step::Listing { after }, |request| Request::Facts {
            request,
            after,
            lasting,
        });
    }

    pub(super) fn pull(&mut self, follower: &mut Follower) {
        follower.facts_listed = follower.facts_listed.or(follower.facts_offered);
        // Receipts follow the store by a moment, so a merge reads the feed itself.
        follower.brief &= !self.is_merging();
        let (cursor, brief) = (follower.ahead.unwrap_or(follower.bookmark.cursor), follower.brief);
        self.ask(follower, Step::Pulling, |request| Request::Pull { request, cursor, brief });
    }

    fn lacks(&self, (key, fingerprint): &(Key, Fingerprint)) -> Result<bool, Damaged> {
        Ok(self.kept.contains(slot(&key.id))
            && !self.followers.seen.contains(fingerprint)
            && self.records.storage.fingerprint(key)? != Some(*fingerprint))
    }

    /// Works out what a page lists that this replica lacks.
    fn review(
        &mut self,
        follower: &mut Follower,
        page: Box<Page>,
        patient: bool,
    ) -> Result<(), Damaged> {
        let Followers { seen, seen_batches, .. } = &self.followers;
        let is_seen = |receipt| seen_batches.contains(receipt) || seen.contains(receipt);
        if page.keys.len() == page.fingerprints.len() {
            follower.brief = false;
            let listed = page.keys.iter().copied().zip(page.fingerprints.iter().copied());
            let unseen: VecDeque<_> = listed.filter(|(_, listed)| !seen.contains(listed)).collect();
            let keys: Vec<_> = unseen.iter().map(|(key, _)| (*key, false)).collect();
            self.records.storage.prefetch(&keys);
            // The newest writes may still be on their way here from their clients.
            if patient && page.remaining == 0 && !unseen.is_empty() && !self.is_merging() {
                (follower.step, follower.wake) = (Step::Reviewing(page), self.now.steady + GRACE);
            } else {
                self.fetch_missing(follower, page, unseen)?;
            }
        } else if page.fingerprints.iter().all(is_seen) {
            self.turn_page(follower, &page);
        } else if patient {
            (follower.step, follower.wake) = (Step::Reviewing(page), self.now.steady + GRACE);
        } else {
            follower.brief = false;
            self.pull(follower);
        }
        Ok(())
    }

    /// Fetches some of what is missing, leaving out what another peer has just been asked for.
    fn fetch_missing(
        &mut self,
        follower: &mut Follower,
        page: Box<Page>,
        mut missing: VecDeque<(Key, Fingerprint)>,
    ) -> Result<(), Damaged> {
        let now = self.now.steady;
        let patience = 50 * MILLISECOND + 2 * follower.round_trip;
        // A liar can have a key asked of it anew for ever, so this follower's own wait counts too.
        let idle_since = follower.idle_since.take().unwrap_or(now);
        let mut asked = Vec::new();
        for _ in 0..missing.len() {
            let Some(entry) = missing.pop_front_if(|_| asked.len() < FETCH_KEYS) else { break };
            if !self.lacks(&entry)? {
                continue;
            }
            follower.has_missed = true;
            let rival = self.followers.fetching.get(&entry.0).copied();
            let distrusted = &mut self.followers.distrusted;
            match rival.filter(|(peer, _)| distrusted.get(peer).is_none_or(|&until| until < now)) {
                Some((peer, since))
                    if peer != follower.peer && now < since.min(idle_since) + patience =>
                {
                    missing.push_back(entry);
                    continue;
                }
                Some((peer, _)) if peer != follower.peer => {
                    distrusted.insert(peer, now + DISTRUST);
                }
                _ => {}
            }
            self.followers.fetching.insert(entry.0, (follower.peer, now));
            asked.push(entry);
        }
        if !asked.is_empty() {
            let keys = asked.iter().map(|(key, _)| *key).collect();
            let step = Step::Fetching { page, missing, asked };
            self.ask(follower, step, |request| Request::Fetch { request, keys });
        } else if missing.is_empty() {
            self.turn_page(follower, &page);
        } else {
            follower.step = Step::Fetching { page, missing, asked };
            (follower.wake, follower.idle_since) = (now + BARREN_GAP, Some(idle_since));
        }
        Ok(())
    }

    fn fetched(
        &mut self,
        follower: &mut Follower,
        page: Box<Page>,
        mut missing: VecDeque<(Key, Fingerprint)>,
        asked: Vec<(Key, Fingerprint)>,
        records: Vec<Record>,
        covered: usize,
    ) -> Result<bool, Damaged> {
        for (key, _) in &asked {
            self.followers.fetching.remove(key);
        }
        let Some((answered, rest)) = asked.split_at_checked(covered) else { return Ok(false) };
        // A peer lists only what it holds, and drops only what it need not keep.
        let must_keep = |key: &Key| {
            let holds =
                |layout: &Layout| layout.members(layout.group_of(&key.id)).contains(&follower.peer);
            self.state.map.layouts().any(holds)
        };
        let mut given = records.iter().map(|record| &record.key).peekable();
        let is_whole =
            answered.iter().all(|(key, _)| given.next_if_eq(&key).is_some() || !must_keep(key));
        if covered == 0 || !is_whole || given.next().is_some() {
            return Ok(false);
        }
        let listed = answered.iter().map(|(_, fingerprint)| fingerprint);
        let (records, listed): (Vec<_>, Vec<&Fingerprint>) = records
            .into_iter()
            .zip(listed)
            .filter(|(record, _)| self.wants_from_peer(record))
            .unzip();
        if records.len() < covered {
            follower.ahead.get_or_insert(follower.bookmark.cursor);
        }
        let Some(records) = self.verifier.records(records, &mut self.rng) else { return Ok(false) };
        let (mut news, mut mislisted) = (0, 0);
        for (record, listed) in records.into_iter().zip(listed) {
            let is_as_listed = record.fingerprint == *listed;
            let is_news = self.stage(record)?;
            news += usize::from(is_news);
            mislisted += Micros::from(!is_news && !is_as_listed);
        }
        self.counters.repaired += news as u64;
        missing.extend(rest);
        follower.step = Step::Fetching { page, missing, asked: Vec::new() };
        // A peer that lists old records costs little, and a merge is not held up by it.
        let wasteful = news < covered / 2 && !self.is_merging();
        follower.wake = self.now.steady + mislisted * MISLISTED + if wasteful { GRACE } else { 0 };
        Ok(true)
    }

    /// Moves the cursor past a page, all of which is now held or staged.
    fn turn_page(&mut self, follower: &mut Follower, page: &Page) {
        let now = self.now.steady;
        let has_moved = follower.ahead.unwrap_or(follower.bookmark.cursor) != page.next;
        follower.ahead =
            follower.ahead.filter(|_| self.verifier.is_rotating()).and(Some(page.next));
        if follower.ahead.is_none() && follower.bookmark.cursor != page.next {
            follower.bookmark.cursor = page.next;
            self.staging.note(now, Name::Cursor(follower.peer).set(&follower.bookmark));
        }
        follower.facts_offered = Some(page.facts);
        let has_missed = follower.note_progress(now, page.remaining);
        if page.remaining > 0 {
            let gap = match (has_moved, has_missed || self.is_merging()) {
                (true, true) => 0,
                (true, false) => 4 * BARREN_GAP,
                (false, _) => GRACE,
            };
            (follower.step, follower.wake) = (Step::Pulling, now + gap);
            return;
        }
        (follower.finished, follower.brief) = (follower.pass.take(), true);
        let interval = self.tuning.pull_interval;
        follower.abandon(now + if self.is_merging() { RETRY.min(interval) } else { interval });
    }
}
