//! Which peers a replica follows, and how far it has got with each. Merges rest on this state.
//! What only sets their speed is in [`super::pacing`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::follower::PENALTY;
use super::intake::Intake;
use super::pacing::{Pace, Schedule};
use super::skipped::Skipped;
use crate::allowance::Allowance;
use crate::fact::{Fact, Topic};
use crate::incarnation::{Condition, Standing};
use crate::map::{Node, NodeId};
use crate::offence::Offence;
use crate::record::{Fingerprint, Key, Namespace, Version};
use crate::replica::paxos::recall::Recall;
use crate::replica::state::{Bookmark, Name};
use crate::replica::{Output, Replica};
use crate::status::FeedStatus;
use crate::storage::Storage;
use crate::table::RecentSet;
use crate::time::Micros;
use crate::wire::{Cursor, Page, RequestId};

/// How many of the newest batches a replica recognises by their receipts.
const SEEN: usize = 1 << 14;

/// Where a pass stands.
pub(crate) enum Step {
    Idle,
    Fencing,
    Listing {
        after: Option<Topic>,
    },
    Recalling {
        after: Option<(Key, Version)>,
        until: Micros,
    },
    Pulling,
    /// Asking for the records of these keys, which are unreadable here.
    Mending(Vec<Key>),
    /// Waiting for the batches of a page of receipts to come from their writers.
    Expecting(Box<Page>),
    /// Asking for the records behind those that did not.
    Expanding(Box<Page>),
    Taking(Box<Intake>),
}

/// How a pass began.
#[derive(Clone, Copy)]
pub(crate) struct Pass {
    /// When it began, on [`Followers::clock`].
    pub(crate) began: u64,
    /// The peer's condition then.
    pub(crate) condition: Condition,
    /// Whether it takes in ceilings and proposals too.
    pub(crate) is_merge: bool,
    /// Whether it has fetched the keys whose records were discarded.
    pub(crate) has_refetched: bool,
}

pub(crate) struct Follower {
    pub(crate) peer: NodeId,
    node: Node,
    pub(crate) connected: bool,
    pub(crate) standing: Option<Arc<Standing>>,
    pub(crate) allowance: Allowance,
    /// A standing that came past the allowance. No pass begins until it is taken in.
    pub(crate) postponed: Option<Arc<Standing>>,
    /// The peer's incarnation number, in which `fenced` and `finished` hold.
    pub(crate) incarnation: u32,
    /// When it recorded this replica's incarnation, on [`Followers::clock`].
    pub(crate) fenced: Option<u64>,
    /// The keys for which the peer counts as lost, if it has said with that fence that those are all.
    pub(super) only_loss: Option<BTreeSet<Key>>,
    pub(crate) pass: Option<Pass>,
    /// The last pass that reached the end of its feed.
    pub(crate) finished: Option<Pass>,
    /// Once it has listed its superseded proposals: where it may have dropped some.
    pub(crate) gaps: Option<BTreeSet<Namespace>>,
    pub(crate) step: Step,
    /// The request in flight, and when it was sent.
    pub(crate) asked: Option<(RequestId, Micros)>,
    /// The [`Check`](super::check::Check) of its records that is under way. It has one at a time.
    pub(crate) checking: Option<u64>,
    pub(crate) wake: Micros,
    pub(super) pace: Pace,
    pub(crate) bookmark: Bookmark,
    /// Where it has got to, while the bookmark stays before an old record that it passed over. A
    /// merge would need that record, until the rotation is complete.
    pub(crate) ahead: Option<Cursor>,
    /// Whether it has everything committed before its cursor, so that receipts will do. Until a
    /// page has reached the feed's end, a record may have been moved ahead of the cursor unseen.
    pub(crate) brief: bool,
    /// How far its lasting facts went when it gave its last page, and how far they have been listed.
    pub(crate) facts_offered: Option<Cursor>,
    pub(crate) facts_listed: Option<Cursor>,
    /// Whether it has listed the peer's facts since this replica started, and while the peer voted.
    pub(crate) has_listed: bool,
    pub(super) has_listed_voter: bool,
    /// Whether its bookmark stays before a record that there was no room for.
    pub(crate) has_skipped: bool,
    /// Whether it stays before a record that could not be checked, or that an orphan outranked.
    pub(crate) has_passed_over: bool,
    /// Whether there was no room for one of the peer's lasting facts, and it has not listed all since.
    pub(crate) lacks_facts: bool,
    /// [`Skipped::retries`], when it last began a pass.
    pub(crate) retries: u64,
    pub(crate) lies: u64,
    pub(crate) last_offence: Option<Offence>,
}

impl Follower {
    fn new(peer: NodeId, node: Node, bookmark: Bookmark) -> Self {
        Self {
            peer,
            node,
            connected: false,
            standing: None,
            allowance: Allowance::default(),
            postponed: None,
            incarnation: 0,
            fenced: None,
            only_loss: None,
            pass: None,
            finished: None,
            gaps: None,
            step: Step::Idle,
            asked: None,
            checking: None,
            wake: Micros::MAX,
            pace: Pace::default(),
            bookmark,
            ahead: None,
            brief: false,
            facts_offered: None,
            facts_listed: None,
            has_listed: false,
            has_listed_voter: false,
            has_skipped: false,
            has_passed_over: false,
            lacks_facts: false,
            retries: 0,
            lies: 0,
            last_offence: None,
        }
    }

    /// Drops the pass in hand, and begins another at `wake`. The cursor keeps its progress.
    pub(crate) fn abandon(&mut self, wake: Micros) {
        (self.step, self.pass, self.asked) = (Step::Idle, None, None);
        self.wake = wake.max(self.pace.not_before);
    }

    /// Goes on with the pass in hand, or begins one, after a fetch that was no part of a page.
    pub(crate) fn resume(&mut self, now: Micros) {
        (self.step, self.wake) =
            (if self.pass.is_some() { Step::Pulling } else { Step::Idle }, now);
    }

    /// Leaves the bookmark before the page in hand, which has a record that there is no room for.
    pub(crate) fn skip(&mut self) {
        self.ahead.get_or_insert(self.bookmark.cursor);
        self.has_skipped = true;
    }

    /// Leaves the bookmark before the page in hand, so that the next merge looks at it again.
    pub(crate) fn pass_over(&mut self) {
        self.ahead.get_or_insert(self.bookmark.cursor);
        self.has_passed_over = true;
    }

    /// Whether the peer may have lasting facts that it has not listed.
    pub(crate) fn has_facts_to_list(&self) -> bool {
        let is_voter = self.pass.is_some_and(|pass| pass.condition == Condition::Voting);
        self.facts_listed != self.facts_offered || (is_voter && !self.has_listed_voter)
    }

    /// Where its next page starts.
    pub(crate) fn cursor(&self) -> Cursor {
        self.ahead.unwrap_or(self.bookmark.cursor)
    }

    /// Notes which of the peer's processes gave a page. One that has started since may have been rolled
    /// back, so the follower returns to the end of its last whole pass. Returns whether it had to.
    pub(crate) fn rewinds_for(&mut self, page: &Page) -> bool {
        let is_new_run = self.bookmark.run != page.facts.issuer;
        self.bookmark.run = page.facts.issuer;
        let rewinds = is_new_run && self.cursor() != self.bookmark.whole;
        if rewinds {
            self.bookmark.cursor = self.bookmark.whole;
            (self.ahead, self.brief) = (self.ahead.and(Some(self.bookmark.whole)), false);
        }
        rewinds
    }

    pub(crate) fn disconnected(&mut self) {
        (self.connected, self.standing, self.pace.backlog) = (false, None, None);
        self.postponed = None;
        self.abandon(Micros::MAX);
    }

    pub(crate) fn accuse(&mut self, offence: Offence) {
        (self.lies, self.last_offence) = (self.lies + 1, Some(offence));
    }

    /// Drops the pass in hand, and rests, for something that no honest peer would send.
    pub(crate) fn lied(&mut self, now: Micros, offence: Offence) {
        self.accuse(offence);
        self.pace.not_before = now + PENALTY;
        self.abandon(0);
    }
}

pub(crate) struct Followers {
    /// A follower is taken out while it acts.
    pub(crate) each: BTreeMap<NodeId, Option<Follower>>,
    /// The other members of its own group, in any layout.
    mates: BTreeSet<NodeId>,
    /// Bookmarks from the disk that no follower has taken up yet.
    bookmarks: BTreeMap<NodeId, Bookmark>,
    /// The receipts of the batches whose records it has lately staged, or found superseded, in whole.
    pub(crate) seen_batches: RecentSet<Fingerprint>,
    /// How many records from peers each coming commit will make durable.
    pub(crate) unlanded: BTreeMap<u64, u64>,
    pub(crate) schedule: Schedule,
    /// Numbers requests, and orders fences and passes.
    pub(crate) clock: u64,
    /// Names the current wait, for an override.
    pub(crate) ticket: u64,
    /// The peers that the operator has declared faulty for this wait.
    pub(crate) declared: BTreeSet<NodeId>,
    pub(crate) recall: Recall,
    pub(crate) skipped: Skipped,
    /// Whether the operator has vouched for the disk in this wait.
    pub(crate) vouched: bool,
    /// Whether the operator has let it merge from what is left, in this wait.
    pub(crate) salvaging: bool,
    /// When the replica started.
    pub(crate) started: Micros,
    /// Whether it has heard of the [revocations](super::revocations) from before it started.
    pub(crate) is_informed: bool,
}

impl Followers {
    pub(crate) fn new(
        now: Micros,
        bookmarks: BTreeMap<NodeId, Bookmark>,
        ticket: u64,
        seed: u64,
    ) -> Self {
        Self {
            each: BTreeMap::new(),
            mates: BTreeSet::new(),
            bookmarks,
            seen_batches: RecentSet::new(SEEN, seed),
            unlanded: BTreeMap::new(),
            schedule: Schedule::new(now, seed),
            clock: 0,
            ticket,
            declared: BTreeSet::new(),
            recall: Recall::default(),
            skipped: Skipped::default(),
            vouched: false,
            salvaging: false,
            started: now,
            is_informed: false,
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Follower> {
        self.each.values().flatten()
    }

    pub(crate) fn get(&self, peer: NodeId) -> Option<&Follower> {
        self.each.get(&peer)?.as_ref()
    }

    pub(crate) fn mates(&self) -> impl Iterator<Item = NodeId> {
        self.mates.iter().copied()
    }

    pub(crate) fn is_mate(&self, peer: NodeId) -> bool {
        self.mates.contains(&peer)
    }

    /// Begins a new wait, to which no earlier override applies.
    pub(crate) fn begin_wait(&mut self, ticket: u64) {
        (self.ticket, self.vouched, self.salvaging) = (ticket, false, false);
        self.declared.clear();
    }

    /// Begins to merge in a new epoch or incarnation. No fence or pass so far counts toward it.
    pub(crate) fn restart(&mut self) {
        self.recall = Recall::default();
        self.seen_batches.clear();
        self.skipped.retry_now();
        for follower in self.each.values_mut().flatten() {
            (follower.fenced, follower.finished, follower.gaps) = (None, None, None);
            (follower.ahead, follower.brief, follower.has_passed_over) = (None, false, false);
            follower.abandon(0);
        }
    }

    pub(crate) fn report(&self) -> Vec<FeedStatus> {
        let unlanded = self.unlanded.values().sum();
        let report = |&Follower { peer, connected, ref pace, lies, last_offence, .. }| FeedStatus {
            peer,
            connected,
            lag: pace.lag.max(unlanded),
            lies,
            last_offence,
        };
        self.iter().map(report).collect()
    }
}

impl<S: Storage> Replica<S> {
    /// Whether the peer speaks in the latest incarnation of it that is known.
    pub(crate) fn is_current(&self, follower: &Follower) -> bool {
        matches!(
            self.facts.get(&Topic::Incarnation(follower.peer)),
            Some(Fact::Incarnation(known)) if known.body.number == follower.incarnation
        )
    }

    /// Follows its own group, the groups that it takes slots from, and those that leftovers concern.
    pub(crate) fn choose_peers(&mut self) {
        let Some(me) = self.state.me else { return };
        let (map, now) = (self.state.map.clone(), self.now.steady);
        self.followers.mates = map.mates(me).filter(|&peer| peer != me).collect();
        let mut wanted = self.followers.mates.clone();
        wanted.extend(self.sources.iter().flatten().copied().filter(|&peer| peer != me));
        wanted.extend(self.leftover_peers().filter(|&peer| peer != me));

        let Followers { each, bookmarks, .. } = &mut self.followers;
        for (peer, follower) in each.extract_if(.., |peer, _| !wanted.contains(peer)) {
            self.sessions.outputs.push(Output::Disconnect(peer));
            bookmarks.extend(follower.map(|follower| (peer, follower.bookmark)));
        }
        for (&peer, node) in map.nodes.iter().filter(|(peer, _)| wanted.contains(peer)) {
            let start = || Bookmark::new(self.kept.clone());
            let place = each.entry(peer).or_default();
            if place.as_ref().is_none_or(|follower| !follower.node.is_reached_like(node)) {
                let bookmark = place.take().map(|old| old.bookmark).or(bookmarks.remove(&peer));
                *place = Some(Follower::new(peer, node.clone(), bookmark.unwrap_or_else(start)));
                self.sessions.outputs.push(Output::Connect(peer, node.clone()));
            }
            // A cursor says nothing about slots that were not kept all along.
            if let Some(Follower { bookmark, .. }) =
                place.as_mut().filter(|f| f.bookmark.slots != self.kept)
            {
                *bookmark = match bookmark.slots.covers(&self.kept) {
                    true => Bookmark { slots: self.kept.clone(), ..*bookmark },
                    false => start(),
                };
                self.staging.note(now, Name::Bookmark(peer).set(bookmark));
            }
        }
        for peer in std::mem::take(bookmarks).into_keys() {
            self.staging.note(now, Name::Bookmark(peer).delete());
        }
    }
}
