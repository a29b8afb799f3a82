//! Following one peer, in passes: fence it if need be, list its facts, then pull its feed to the end.
//!
//! A pass that reaches the feed's end has taken in everything that the peer held when the pass
//! began, since a record that is overwritten or moved goes to the end again. Background repair and
//! merging are both made of passes. Each peer has its own, so a liar holds back nobody else's.

use std::sync::Arc;

use super::effort;
use super::feed::MAX_FACTS;
use super::intake::GRACE;
use super::mend::MAX_DISCARDED;
use super::peers::{Follower, Pass, Step};
use crate::fact::{Fact, Topic};
use crate::incarnation::{Condition, Standing};
use crate::map::NodeId;
use crate::offence::Offence;
use crate::replica::paxos::requests::Merged;
use crate::replica::state::Name;
use crate::replica::{Output, Replica};
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::wire::{MAX_FETCH, Page, Reply, Request, RequestId, Scope};

/// Between passes while merging, and before trying again after a refusal.
const RETRY: Micros = 20 * MILLISECOND;
/// After a lie.
pub(crate) const PENALTY: Micros = SECOND;
/// Between pages that brought nothing, which bounds the cost of an endless feed.
const BARREN_GAP: Micros = 8 * MILLISECOND;
/// Between the pages of a peer that has been caught lying, unless a merge or a change of the map may
/// need it. Such a peer can have its whole feed listed again and again.
const LIAR_GAP: Micros = 250 * MILLISECOND;

impl<S: Storage> Replica<S> {
    /// Runs `act` with the follower of `peer` taken out of the table.
    pub(crate) fn with_follower(
        &mut self,
        peer: NodeId,
        act: impl FnOnce(&mut Self, &mut Follower) -> Result<(), Damaged>,
    ) {
        let Some(mut follower) = self.followers.each.get_mut(&peer).and_then(Option::take) else {
            return;
        };
        let result = act(self, &mut follower);
        self.note_skipped_fact(&mut follower);
        let result = Damaged::tolerate(result);
        if result == Ok(None) {
            follower.abandon(self.now.steady + RETRY);
        }
        self.followers.each.insert(peer, Some(follower));
        if let Err(damage) = result {
            self.stop(Output::Damaged(damage));
        }
    }

    /// If there was no room for a fact that the peer has just sent, the follower must go back for it,
    /// and for the records that depend on it.
    fn note_skipped_fact(&mut self, follower: &mut Follower) {
        if std::mem::take(&mut self.followers.skipped.has_just_skipped_fact) {
            self.followers.skipped.lacks_facts = true;
            follower.lacks_facts = true;
            follower.skip();
        }
    }

    fn tell(&mut self, follower: &Follower, request: Request) {
        self.sessions.outputs.push(Output::Send(follower.peer, request));
    }

    pub(crate) fn ask(
        &mut self,
        follower: &mut Follower,
        step: Step,
        make: impl FnOnce(RequestId) -> Request,
    ) {
        self.followers.clock += 1;
        follower.asked = Some((self.followers.clock, self.now.steady));
        (follower.step, follower.wake) = (step, self.now.steady + follower.pace.timeout());
        self.tell(follower, make(self.followers.clock));
    }

    /// Begins a new session to `peer`.
    pub(super) fn greet(&mut self, peer: NodeId) {
        // What was meant for the last session must not go before this one's hello.
        let is_stale = |output: &Output| matches!(output, Output::Send(to, _) if *to == peer);
        self.sessions.outputs.retain(|output| !is_stale(output));
        let hello = Request::Hello { credential: None, epoch: self.state.map.epoch() };
        self.sessions.outputs.push(Output::Send(peer, hello));
    }

    pub(crate) fn peer_connected(&mut self, follower: &mut Follower) {
        self.greet(follower.peer);
        follower.connected = true;
        (follower.standing, follower.postponed) = (None, None);
        follower.abandon(0);
    }

    pub(crate) fn peer_reply(
        &mut self,
        follower: &mut Follower,
        reply: Reply,
    ) -> Result<(), Damaged> {
        let now = self.now.steady;
        let forgery = match reply {
            Reply::Map(_) | Reply::Draft(_) => Some(Offence::ForgedMap),
            Reply::Writer(_) => Some(Offence::ForgedCredential),
            Reply::Rotation { .. } => Some(Offence::ForgedRotation),
            Reply::Evicted(_) => Some(Offence::ForgedEviction),
            _ => None,
        };
        let offence = match reply {
            Reply::Standing(_) => Offence::ForgedIncarnation,
            _ => forgery.unwrap_or(Offence::UnfitReply),
        };
        let is_honest = match reply {
            Reply::Standing(standing) if !follower.allowance.take(now, &self.state.map) => {
                (follower.standing, follower.postponed) = (None, Some(standing));
                follower.abandon(now + RETRY);
                true
            }
            Reply::Standing(standing) => self.peer_standing(follower, standing)?,
            _ if forgery.is_some() && follower.allowance.is_forging(now) => true,
            Reply::Map(map) => self.offer_map(map),
            Reply::Draft(draft) => self.merge_draft(draft),
            Reply::Writer(credential) => self.learn(Fact::Writer(credential))?,
            Reply::Checkpoint { namespace, checkpoint, .. } => {
                self.hear_checkpoint(follower.peer, namespace, checkpoint);
                true
            }
            Reply::Evicted(order) => self.learn(Fact::Order(order))?,
            Reply::Rotation { decree, .. } => self.learn(Fact::Rotation(decree))?,
            Reply::Discarded(keys) if keys.len() > MAX_DISCARDED => false,
            Reply::Discarded(keys) => {
                if matches!(follower.step, Step::Fencing) {
                    follower.only_loss = Some(keys.into_iter().collect());
                }
                true
            }
            reply => {
                let is_awaited = |(asked, _): &mut (RequestId, _)| Some(*asked) == reply.request();
                let Some((_, sent)) = follower.asked.take_if(is_awaited) else { return Ok(()) };
                follower.pace.answered(now - sent);
                self.step_answered(follower, reply)?
            }
        };
        if !is_honest {
            if forgery.is_some() {
                follower.allowance.forged(now);
            }
            self.note_skipped_fact(follower);
            // What it could not check may rest on a fact that it had no room for. Once there is room
            // again, the follower still lacks that fact until it starts over.
            let skipped = &self.followers.skipped;
            if follower.has_skipped && (skipped.lacks_facts || skipped.is_owed_to(follower.retries))
            {
                follower.abandon(now + PENALTY);
            } else {
                follower.lied(now, offence);
            }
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
            (Step::Expanding(_), Reply::Refused { .. }) => {
                follower.brief = false;
                self.pull(follower);
            }
            // A peer refuses a fetch whose first record is unreadable there too.
            (Step::Mending(keys), Reply::Refused { .. }) => self.mend_refused(follower, keys[0]),
            (Step::Mending(keys), Reply::Fetched { records, covered, .. }) => {
                let covered = keys.get(..covered as usize).filter(|keys| !keys.is_empty());
                return Ok(covered.is_some_and(|covered| self.mend(follower, covered, records)));
            }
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
                    || facts.len() > MAX_FACTS
                    || !facts.iter().all(is_asked_for)
                {
                    return Ok(false);
                }
                if facts.iter().any(|fact| self.must_wait_for_records(follower, fact)) {
                    follower.pass = follower.pass.map(|pass| Pass { is_merge: false, ..pass });
                    self.pull(follower);
                    return Ok(true);
                }
                for fact in facts {
                    let topic = Some(fact.topic());
                    let is_honest = match fact {
                        _ if topic <= after => false,
                        Fact::Proposal(proposal) => {
                            match self.merge_proposal(follower, proposal)? {
                                Merged::NoRoom => return Ok(true),
                                merged => matches!(merged, Merged::Taken),
                            }
                        }
                        fact => self.learn(fact)?,
                    };
                    if !is_honest {
                        return Ok(false);
                    }
                    after = topic;
                }
                if more {
                    self.list(follower, after);
                    return Ok(true);
                }
                follower.facts_listed = follower.facts_offered;
                follower.has_listed = true;
                follower.has_listed_voter |=
                    follower.pass.is_some_and(|pass| pass.condition == Condition::Voting);
                follower.lacks_facts &= follower.has_skipped;
                if self.should_recall(follower) {
                    self.begin_recall(follower);
                } else {
                    self.pull(follower);
                }
            }
            (Step::Recalling { after, until }, Reply::Superseded { proposals, gaps, .. }) => {
                return self.recalled(follower, (after, until), proposals, gaps);
            }
            (Step::Pulling, Reply::Page { page, .. }) if follower.rewinds_for(&page) => {
                follower.abandon(self.now.steady + BARREN_GAP);
            }
            (Step::Pulling, Reply::Page { page, .. }) if page.lists_records() => {
                follower.brief = false;
                self.begin_intake(follower, *page, true);
            }
            (Step::Pulling, Reply::Page { page, .. }) if follower.brief && page.keys.is_empty() => {
                self.review_receipts(follower, page, true);
            }
            (Step::Expanding(receipts), Reply::Page { page, .. }) if page.lists_records() => {
                let Page { keys, fingerprints, .. } = *page;
                self.begin_intake(follower, Page { keys, fingerprints, ..*receipts }, false);
            }
            (Step::Taking(intake), Reply::Fetched { records, covered, .. }) => {
                return Ok(self.fetched(follower, intake, records, covered as usize));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Until it has the records, every old proposal that a liar has kept looks live. So past their
    /// room, it lists proposals only once it has reached the end of an honest feed.
    fn must_wait_for_records(&self, follower: &Follower, fact: &Fact) -> bool {
        let finished =
            self.followers.iter().chain([follower]).filter(|other| other.finished.is_some());
        matches!(fact, Fact::Proposal(proposal) if !self.acceptor.open.has_room(&proposal.key.namespace, 0))
            && finished.count() <= self.state.map.faults()
    }

    /// Takes the next step of a follower whose time has come.
    pub(crate) fn follow(&mut self, follower: &mut Follower) -> Result<(), Damaged> {
        if let Some(standing) = follower.postponed.take() {
            return self.peer_reply(follower, Reply::Standing(standing));
        }
        if follower.checking.is_some() {
            follower.wake = Micros::MAX;
            return Ok(());
        }
        if let Some((_, sent)) = follower.asked {
            // A merge may need this peer, which may answer the next request.
            follower.pace.timed_out(self.now.steady - sent);
            follower.abandon(0);
        }
        // Repair has room of its own, which no client can take.
        let has_room = self.staging.own_bytes() <= self.tuning.max_staged_bytes / 4;
        if !has_room || self.check_room().and(self.check_pace(0)).is_err() {
            self.staging.make_room();
            // The other followers wait for the disk too, which is not their peers' fault.
            if let Step::Taking(intake) = &mut follower.step {
                intake.idle_since = None;
            }
            follower.wake = self.now.steady + RETRY;
            return Ok(());
        }
        if matches!(follower.step, Step::Idle | Step::Pulling)
            && self.pulls_from(follower)
            && self.ask_for_unreadable(follower)
        {
            return Ok(());
        }
        match std::mem::replace(&mut follower.step, Step::Idle) {
            Step::Expecting(page) => self.review_receipts(follower, page, false),
            Step::Taking(intake) => self.take_in(follower, intake)?,
            // A revocation must not wait for the end of a long feed.
            Step::Pulling if !self.is_merging() && follower.has_facts_to_list() => {
                self.list(follower, None);
            }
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
        if standing.map != self.state.map.digest() || !self.pulls_from(follower) {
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
            follower.only_loss = None;
            return self
                .ask(follower, Step::Fencing, |request| Request::Fence { request, incarnation });
        }
        self.followers.clock += 1;
        follower.pass = Some(Pass {
            began: self.followers.clock,
            condition: standing.condition,
            // Ceilings and proposals are listed before the decree that admits their signers.
            is_merge: self.is_merging() && !follower.lacks_facts,
            has_refetched: self.mending.discarded().is_empty(),
        });
        let retries = self.followers.skipped.retries();
        if std::mem::replace(&mut follower.retries, retries) != retries {
            follower.facts_listed = None;
            if std::mem::take(&mut follower.has_skipped) {
                (follower.ahead, follower.brief) = (None, false);
            }
        }
        if self.is_merging() || follower.has_facts_to_list() {
            self.list(follower, None);
        } else {
            self.pull(follower);
        }
    }

    fn list(&mut self, follower: &mut Follower, after: Option<Topic>) {
        let lasting = !follower.pass.is_some_and(|pass| pass.is_merge);
        let since = follower.facts_listed;
        self.ask(follower, Step::Listing { after }, |request| Request::Facts {
            since,
            request,
            after,
            lasting,
        });
    }

    pub(crate) fn pull(&mut self, follower: &mut Follower) {
        if follower.pass.is_some_and(|pass| pass.is_merge && !pass.has_refetched) {
            return self.begin_refetch(follower);
        }
        self.ask_for_checkpoints(follower);
        // Receipts follow the store by a moment, so a merge reads the feed itself.
        follower.brief &= !self.is_merging();
        let scope =
            if follower.brief { Scope::Receipts } else { Scope::Records(self.span(follower)) };
        let cursor = follower.cursor();
        self.ask(follower, Step::Pulling, |request| Request::Pull { request, cursor, scope });
    }

    /// Passes a page of receipts, or asks for the records of the batches that it has not seen.
    fn review_receipts(&mut self, follower: &mut Follower, mut page: Box<Page>, is_patient: bool) {
        self.followers.schedule.spend(effort::of_listing(page.fingerprints.len()));
        page.fingerprints.retain(|receipt| !self.followers.seen_batches.contains(receipt));
        if page.fingerprints.is_empty() {
            self.begin_intake(follower, *page, false);
        } else if is_patient {
            (follower.step, follower.wake) = (Step::Expecting(page), self.now.steady + GRACE);
        } else if page.fingerprints.len() > MAX_FETCH {
            follower.brief = false;
            self.pull(follower);
        } else {
            let scope = Scope::Missed(std::mem::take(&mut page.fingerprints));
            let (cursor, step) = (follower.cursor(), Step::Expanding(page));
            self.ask(follower, step, |request| Request::Pull { request, cursor, scope });
        }
    }

    /// Moves the cursor past a page, all of which is now held or staged.
    pub(crate) fn turn_page(&mut self, follower: &mut Follower, page: &Page) {
        let now = self.now.steady;
        let has_moved = follower.cursor() != page.next;
        let must_return = || follower.has_skipped || follower.has_passed_over || self.is_rotating();
        follower.ahead = follower.ahead.filter(|_| must_return()).and(Some(page.next));
        let bookmark = &mut follower.bookmark;
        let whole = if page.remaining == 0 { page.next } else { bookmark.whole };
        if follower.ahead.is_none() && (bookmark.cursor, bookmark.whole) != (page.next, whole) {
            (bookmark.cursor, bookmark.whole) = (page.next, whole);
            self.staging.note(now, Name::Bookmark(follower.peer).set(bookmark));
        }
        follower.facts_offered = Some(page.facts);
        if page.remaining > 0 {
            let gap = match (has_moved, !follower.pace.is_trailing || self.is_merging()) {
                (true, true) => 0,
                (true, false) => BARREN_GAP,
                (false, _) => GRACE,
            };
            let is_needed = follower.lies == 0 || self.is_merging() || !self.sources.is_empty();
            let gap = if is_needed { gap } else { LIAR_GAP };
            (follower.step, follower.wake) = (Step::Pulling, now + gap);
            return;
        }
        follower.pace.pass_ended();
        self.count_checkpoint_claims(follower);
        // A merge that had no room for a record must go back for it.
        let pass = follower
            .pass
            .take()
            .map(|pass| Pass { is_merge: pass.is_merge && !follower.has_skipped, ..pass });
        (follower.finished, follower.brief) = (pass, true);
        // What a new owner has not copied by the switch, it must fetch while the keys wait.
        let is_source = self.sources.iter().any(|members| members.contains(&follower.peer));
        let interval = if is_source || self.is_merging() { RETRY } else { Micros::MAX };
        follower.abandon(now + interval.min(self.tuning.pull_interval));
    }
}
