//! Taking in one page of a peer's feed: finding what is lacking, fetching it, and checking it.
//!
//! Peers list much the same records at much the same time. So a follower claims the keys that it
//! fetches, and the others leave those to it unless it is slow.
//!
//! A listing is only a hint. What counts is the answer to the fetch, which covers a key if it brings
//! the peer's record, or says that the peer holds none or the same as this replica. A peer that
//! lists what it can't give has done no more than one that lists nothing, so the pass goes on.

use std::collections::VecDeque;

use rand::RngExt;

use super::check::{Check, Checked, Fetched};
use super::effort;
use super::follower::PENALTY;
use super::peers::{Follower, Pass, Step};
use crate::incarnation::Condition;
use crate::map::{Layout, NodeId, slot};
use crate::offence::Offence;
use crate::record::{Fingerprint, Key, Record};
use crate::replica::log::records::Need;
use crate::replica::serve::cold::{READ_AHEAD, Stall};
use crate::replica::{Output, Replica};
use crate::storage::{Damaged, Storage};
use crate::time::{MILLISECOND, Micros};
use crate::wire::{MAX_FETCH, MAX_SPAN, Page, Request};

/// How long to let a write that a peer lists arrive from its client.
pub(crate) const GRACE: Micros = 50 * MILLISECOND;
/// Between looks at whether other followers have brought what was left to them.
const LOOK_GAP: Micros = MILLISECOND;
/// For each needless fetch of a record that was not the one listed. An honest peer causes one only
/// when a key is overwritten in between, and a false feed is slowed to a trickle.
const MISLISTED: Micros = 2 * MILLISECOND;
/// The shortest pause between passes that a client can bring about.
const HASTENED: Micros = 20 * MILLISECOND;
/// How much longer a follower lets another's fetch take, for each key in it.
const PER_FETCHED: Micros = 100;
/// How many keys are looked up together.
const CHUNK: usize = 64;

type Entry = (Key, Fingerprint);

/// A record that is lacking: its key, its fingerprint as listed, and that of the one held.
type Lack = (Key, Fingerprint, Option<Fingerprint>);

/// What became of a fetched record.
enum Staged {
    Taken,
    Outranked,
    UnderOrphan,
    NoRoom,
}

/// A page, on its way in. Its entries move down these lists.
pub(crate) struct Intake {
    /// Without its entries. There is none if the entries are the discarded keys.
    page: Option<Page>,
    pub(super) began: Micros,
    /// It leaves everything to others until then.
    shy_until: Micros,
    unread: VecDeque<Entry>,
    /// Left to other followers, and since when it has had nothing else to do.
    left: VecDeque<Entry>,
    pub(crate) idle_since: Option<Micros>,
    /// Claimed: asked for, or about to be.
    claimed: Vec<Lack>,
    /// The fingerprints, as listed, of the records that are being checked.
    checking: Vec<Fingerprint>,
    /// Checked and not staged yet, each with its fingerprint as listed.
    arrived: VecDeque<(Fetched, Fingerprint)>,
    /// For the record that the first of them would replace.
    stall: Stall,
    /// How long to rest before the next fetch, for what the last one wasted.
    rest: Micros,
    /// Whether it listed anything lacking, and anything in a slot that this replica votes on.
    has_missed: bool,
    is_behind: bool,
}

impl<S: Storage> Replica<S> {
    /// Whether a merge, or a change of the map, may be waiting for its followers.
    fn is_pressed(&self) -> bool {
        self.is_merging() || !self.sources.is_empty()
    }

    /// Has the idle followers begin a pass soon, since a client says that peers have a record that it lacks.
    pub(crate) fn hasten_repair(&mut self) {
        let soon = self.now.steady + HASTENED;
        for follower in self.followers.each.values_mut().flatten() {
            if matches!(follower.step, Step::Idle) && follower.standing.is_some() {
                follower.wake = follower.wake.min(soon.max(follower.pace.not_before));
            }
        }
    }

    /// Begins on a page that lists records, or whose receipts have all been seen.
    pub(crate) fn begin_intake(&mut self, follower: &mut Follower, mut page: Page, is_new: bool) {
        let now = self.now.steady;
        follower.pace.lag = page.remaining.saturating_add(page.keys.len() as u64);
        let listed = std::mem::take(&mut page.keys).into_iter();
        let mut unread: VecDeque<Entry> =
            listed.zip(std::mem::take(&mut page.fingerprints)).collect();
        if self.state.is_recovering_in_copy() && self.followers.is_mate(follower.peer) {
            // Its peers copy as fast as it does, so it would not gain on them before the copy ends.
            let listed = unread.len();
            unread.retain(|(key, _)| self.owned.contains(slot(&key.id)));
            if unread.len() < listed {
                follower.pass_over();
            }
        }
        let shyness = if self.followers.schedule.is_distrusted(follower.peer, now) {
            GRACE + follower.pace.patience()
        } else if is_new && page.remaining == 0 && !self.is_pressed() {
            // The newest writes may still be on their way here from their clients.
            GRACE
        } else {
            0
        };
        self.take_entries(follower, Some(page), unread, shyness);
    }

    /// Begins to fetch the keys whose records were discarded. The cursor may be past them.
    pub(super) fn begin_refetch(&mut self, follower: &mut Follower) {
        let unread = self.mending.discarded().iter().map(|&key| (key, Fingerprint::NO_ANSWER));
        self.take_entries(follower, None, unread.collect(), 0);
    }

    fn take_entries(
        &self,
        follower: &mut Follower,
        page: Option<Page>,
        unread: VecDeque<Entry>,
        shyness: Micros,
    ) {
        let now = self.now.steady;
        let intake = Intake {
            page,
            began: now,
            shy_until: now + shyness,
            unread,
            left: VecDeque::new(),
            idle_since: None,
            claimed: Vec::new(),
            checking: Vec::new(),
            arrived: VecDeque::new(),
            stall: Stall::default(),
            rest: 0,
            has_missed: false,
            is_behind: false,
        };
        (follower.step, follower.wake) = (Step::Taking(Box::new(intake)), now);
    }

    /// Does a slice of the work on a page.
    pub(crate) fn take_in(
        &mut self,
        follower: &mut Follower,
        mut intake: Box<Intake>,
    ) -> Result<(), Damaged> {
        let now = self.now.steady;
        follower.wake = now;
        if !intake.arrived.is_empty() {
            self.stage_arrived(follower, &mut intake)?;
        } else if intake.rest > 0 && !self.is_pressed() {
            follower.wake = now + std::mem::take(&mut intake.rest).min(PENALTY);
        } else {
            let room = MAX_FETCH / usize::from(MAX_SPAN) * usize::from(self.span(follower));
            let is_stuck = self.sift(follower, &mut intake, room)?;
            let is_sifted = intake.unread.is_empty() && (is_stuck || intake.left.is_empty());
            if intake.claimed.len() >= room || (is_sifted && !intake.claimed.is_empty()) {
                let keys = intake.claimed.iter().map(|&(key, _, held)| (key, held)).collect();
                self.ask(follower, Step::Taking(intake), |request| Request::Fetch {
                    request,
                    keys,
                });
                return Ok(());
            } else if is_stuck {
                follower.wake = (now + LOOK_GAP).max(intake.shy_until.min(now + GRACE / 2));
            } else if is_sifted && let Some(page) = &intake.page {
                follower.pace.note_progress(now, page.remaining, intake.is_behind);
                follower.pace.is_trailing = !intake.has_missed;
                self.turn_page(follower, page);
                return Ok(());
            } else if is_sifted {
                follower.pass = follower.pass.map(|pass| Pass { has_refetched: true, ..pass });
                follower.resume(now);
                return Ok(());
            }
        }
        follower.step = Step::Taking(intake);
        Ok(())
    }

    /// Goes through entries until `room` are claimed or the turn is over. Returns true if all that
    /// remains is to wait for others.
    fn sift(
        &mut self,
        follower: &Follower,
        intake: &mut Intake,
        room: usize,
    ) -> Result<bool, Damaged> {
        let (mut keys, mut stored) = (Vec::new(), Vec::new());
        while intake.claimed.len() < room && self.followers.schedule.effort_left > 0 {
            let is_last_look = intake.unread.is_empty();
            if is_last_look {
                intake.idle_since.get_or_insert(self.now.steady);
            }
            let first = intake.unread.front().or(intake.left.front());
            let Some(&(first, _)) = first else { break };
            // Feeds list runs of records in much the same order, so the next ones are likely claimed too.
            if self.is_claimed(follower, intake, &first) {
                if is_last_look {
                    return Ok(true);
                }
                intake.has_missed = true;
                intake.left.extend(intake.unread.drain(..CHUNK.min(intake.unread.len())));
                continue;
            }
            let list = if is_last_look { &mut intake.left } else { &mut intake.unread };
            let is_kept = |(key, _): &Entry| {
                self.kept.contains(slot(&key.id)) && !self.evictions.contains(&key.namespace)
            };
            let chunk: Vec<_> = list.drain(..CHUNK.min(list.len())).filter(is_kept).collect();
            self.followers.schedule.spend(effort::of_lookups(chunk.len().max(CHUNK / 4)));
            keys.clear();
            keys.extend(chunk.iter().map(|(key, _)| *key));
            stored.clear();
            self.records.storage.fingerprints(&keys, &mut stored)?;
            for (place, (&(key, listed), stored)) in chunk.iter().zip(&stored).enumerate() {
                let stored = stored.filter(|stored| *stored != Fingerprint::NO_ANSWER);
                if stored == Some(listed) {
                    continue;
                }
                let held = self.staging.held(&key).map(|staged| staged.fingerprint()).or(stored);
                if held == Some(listed) {
                    continue;
                }
                intake.has_missed = true;
                intake.is_behind |= self.owned.contains(slot(&key.id));
                if self.now.steady >= intake.shy_until && !self.is_claimed(follower, intake, &key) {
                    self.followers.schedule.claims.insert(key, (follower.peer, self.now.steady));
                    intake.claimed.push((key, listed, held));
                } else if is_last_look {
                    chunk[place..].iter().rev().for_each(|entry| intake.left.push_front(*entry));
                    return Ok(true);
                } else {
                    intake.left.push_back((key, listed));
                }
            }
        }
        Ok(false)
    }

    /// Whether another follower is fetching `key`, and has not taken too long.
    fn is_claimed(&mut self, follower: &Follower, intake: &Intake, key: &Key) -> bool {
        let now = self.now.steady;
        let Some(&(peer, since)) = self.followers.schedule.claims.get(key) else { return false };
        let Some(rival @ Follower { step: Step::Taking(theirs), .. }) = self.followers.get(peer)
        else {
            return false;
        };
        if since < theirs.began || self.followers.schedule.is_distrusted(peer, now) {
            return false;
        }
        if rival.checking.is_some() {
            return true;
        }
        // A liar can have a key asked of it anew for ever, so this follower's own wait counts too.
        let patience = follower.pace.patience() + PER_FETCHED * theirs.claimed.len() as Micros;
        let is_late = rival.asked.is_some_and(|(_, sent)| now > sent + patience)
            || intake.idle_since.is_some_and(|idle| now > idle + 4 * patience);
        if is_late {
            self.followers.distrust(peer, now);
        }
        !is_late
    }

    /// Whether the map has `peer` keep `key`. It lists only what it holds, and drops nothing else.
    pub(super) fn must_keep(&self, peer: NodeId, key: &Key) -> bool {
        let holds = |layout: &Layout| layout.members(layout.group_of(&key.id)).contains(&peer);
        self.state.map.layouts().any(holds) && !self.evictions.contains(&key.namespace)
    }

    /// Takes the answer to a fetch. Returns false if it is not one.
    pub(crate) fn fetched(
        &mut self,
        follower: &mut Follower,
        mut intake: Box<Intake>,
        records: Vec<Record>,
        covered: usize,
    ) -> bool {
        if !(1..=intake.claimed.len()).contains(&covered) {
            return false;
        }
        // A lost peer may have discarded a record since it listed it.
        let stands_by_listing = intake.page.is_some()
            && follower.standing.as_ref().is_some_and(|it| it.condition != Condition::Lost);
        let (mut given, mut is_false) = (records.iter().peekable(), false);
        for (key, listed, held) in intake.claimed.drain(..covered) {
            match given.next_if(|record| record.key == key) {
                Some(_) => intake.checking.push(listed),
                None => {
                    is_false |=
                        stands_by_listing && held.is_none() && self.must_keep(follower.peer, &key);
                    intake.rest += MISLISTED;
                    self.followers.schedule.claims.remove(&key);
                }
            }
        }
        if is_false {
            follower.accuse(Offence::FalseListing);
        }
        (follower.step, follower.wake) = (Step::Taking(intake), self.now.steady);
        if given.next().is_some() {
            return false;
        }
        if !records.is_empty() {
            self.followers.clock += 1;
            let (serial, cluster) = (self.followers.clock, self.state.map.cluster);
            (follower.checking, follower.wake) = (Some(serial), Micros::MAX);
            let check =
                Check { peer: follower.peer, serial, cluster, records, seed: self.rng.random() };
            self.sessions.outputs.push(Output::Check(check));
        }
        true
    }

    /// Takes the outcome of checking the records of a fetch.
    pub(crate) fn checked(&mut self, Checked { peer, serial, records }: Checked) {
        self.with_follower(peer, |replica, follower| {
            if follower.checking.take_if(|awaited| *awaited == serial).is_none() {
                return Ok(());
            }
            let now = replica.now.steady;
            follower.wake = now.max(follower.pace.not_before);
            match (records, &mut follower.step) {
                (None, _) => {
                    replica.followers.distrust(peer, now);
                    follower.lied(now, Offence::ForgedRecord);
                }
                (Some(records), Step::Taking(intake)) => {
                    intake.arrived.extend(records.into_iter().zip(intake.checking.drain(..)));
                }
                // The pass has been abandoned meanwhile.
                (Some(_), _) => {}
            }
            Ok(())
        });
    }

    /// Whether the next record that has arrived must be compared with one that is not in memory.
    fn must_wait_for_disk(
        &mut self,
        follower: &mut Follower,
        Intake { arrived, stall, .. }: &mut Intake,
    ) -> Result<bool, Damaged> {
        let mut needs = arrived
            .iter()
            .map(|(fetched, _)| fetched.height())
            .map(|(key, height)| (key, Need::Outrank(height)));
        let has_begun = stall.has_begun();
        let is_warm = Damaged::tolerate(self.records.has_all(needs.by_ref().take(1), true))?;
        if is_warm != Some(false) || !stall.go_on(self.now.steady) {
            stall.advance();
            return Ok(false);
        }
        if !has_begun {
            Damaged::tolerate(self.records.has_all(needs.take(READ_AHEAD), true))?;
        }
        follower.wake = stall.until;
        Ok(true)
    }

    /// Stages a slice of the records that have arrived.
    ///
    /// It passes over a record whose signer it does not admit. An honest peer sends its decree and
    /// the signer's credential first, and has nothing saved beneath an [orphan](super::orphans). So
    /// that loses no saved record of a namespace whose owner and writers keep to the protocol.
    fn stage_arrived(
        &mut self,
        follower: &mut Follower,
        intake: &mut Intake,
    ) -> Result<(), Damaged> {
        let slice = self.followers.schedule.effort_left.div_ceil(effort::of_record(0)) as usize;
        let heights = intake.arrived.iter().take(slice).map(|(fetched, _)| fetched.height());
        let mut news = 0;
        for is_surely_higher in self.records.are_surely_below(heights) {
            if self.followers.schedule.effort_left == 0
                || (!is_surely_higher && self.must_wait_for_disk(follower, intake)?)
            {
                break;
            }
            let Some((fetched, listed)) = intake.arrived.pop_front() else { break };
            let (record, is_as_listed) =
                (&fetched.hashed.record, fetched.hashed.fingerprint == listed);
            self.followers.schedule.spend(effort::of_record(record.ciphertext.len()));
            self.followers.schedule.claims.remove(&record.key);
            if self.evictions.contains(&record.key.namespace) {
                continue;
            }
            let is_admitted =
                self.verifier.admits(&record.key, record.proof.signer, &record.version);
            if self.may_have_turned_down(follower, &record.writer()) {
                follower.skip();
            } else if !self.wants_from_peer(record) {
                follower.ahead.get_or_insert(follower.bookmark.cursor);
            } else if is_admitted {
                match Damaged::tolerate(self.stage_if_room(fetched, is_surely_higher))? {
                    Some(Staged::Taken) => news += 1,
                    // A peer that lists old records costs little.
                    Some(Staged::Outranked) if is_as_listed => intake.rest += MISLISTED / 8,
                    Some(Staged::Outranked) => intake.rest += MISLISTED,
                    Some(Staged::UnderOrphan) => follower.pass_over(),
                    Some(Staged::NoRoom) => follower.skip(),
                    // It may be higher than the unreadable record.
                    None => follower.skip(),
                }
            } else {
                follower.pass_over();
            }
        }
        if news > 0 {
            let commit = self.counters.commits + self.staging.commits_owed();
            *self.followers.unlanded.entry(commit).or_default() += news;
        }
        Ok(())
    }

    fn stage_if_room(
        &mut self,
        Fetched { hashed, receipt }: Fetched,
        outranks_disk: bool,
    ) -> Result<Staged, Damaged> {
        let key = hashed.record.key;
        let is_first = outranks_disk && self.staging.stamp(&key).is_none();
        if !is_first && !self.is_highest(&key, &hashed.stamp)? {
            if !self.holds_orphan(&key)? {
                return Ok(Staged::Outranked);
            } else if !self.may_replace_orphans() {
                return Ok(Staged::UnderOrphan);
            }
        }
        if !self.has_room_for_fetched(&hashed)? {
            self.followers.skipped.for_space.insert(key.namespace);
            return Ok(Staged::NoRoom);
        }
        self.staging.records(self.now.steady, key.namespace, [hashed.into()]);
        self.staging.receipt(receipt);
        Ok(Staged::Taken)
    }
}
