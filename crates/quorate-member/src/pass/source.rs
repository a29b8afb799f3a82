//! What a follower has learned from one peer about one namespace.

use super::api::Settings;
use super::hints::Hints;
use quorate_protocol::crypto::Signed;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::head_start::HeadStarts;
use quorate_protocol::formats::horizon::Endorsement;
use quorate_protocol::formats::pass::{Evidence, Stance};
use quorate_protocol::incarnation::Condition;
use quorate_protocol::record::Id;
use quorate_protocol::rules::pass::Cover;
use quorate_protocol::time::Micros;
use quorate_protocol::wire::Cursor;

/// A voter slows a peer's listings after so many in a row have shed a hint, or so many full lookups were in vain.
const WASTED_LISTINGS: usize = 32;
const WASTED_LOOKUPS: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// It needs a listing, which may begin at this time.
    Unlisted(Micros),
    Listing,
    /// The listing goes on for other namespaces, but counts for nothing in this one.
    Spoiled,
    /// It has missed nothing since the listing began.
    Following,
}

/// What lasts for one session. The hints and the cursor go on to the next.
pub(super) struct Session {
    stage: Stage,
    stance: Option<Stance>,
    /// The peer's stance when its last whole listing ended.
    listed: Option<Stance>,
    /// The minimum ballot in its last page.
    paged: Ballot,
    /// The last one that had no unaccounted write below it.
    minimum: Ballot,
    pub(super) hints: Hints,
    /// Whatever the peer has accepted or merged before this place is held, hinted or looked up. No listing need
    /// repeat that.
    cursor: Option<Cursor>,
    /// If receipts have brought the cursor there, the number of the next. A replay of them can stand for a listing.
    next_receipt: Option<u64>,
    /// Whether a replay has, and the replica has yet to account for some of its receipts.
    is_replaying: bool,
    /// How many of its hints have lately come to nothing.
    vain_hints: usize,
    /// How many listings in a row have shed a hint and brought no write.
    wasted_listings: usize,
    /// Whether it has ever followed the peer while that voted.
    pub(super) was_followed: bool,
}

/// What lasts for one incarnation of the peer. Its penalties go on to the next.
pub(super) struct Source {
    pub(super) session: Session,
    /// How many lookups in a row have left one of its hints standing, and brought no write.
    wasted_hints: usize,
    /// No listing of it begins before this, unless a merge needs one.
    pub(super) rests_until: Micros,
    /// The first tick in this incarnation since which it has needed a listing.
    pub(super) unlisted_since: Option<Micros>,
    /// The highest watermark that it has shown.
    pub(super) claim: Ballot,
    pub(super) endorsement: Option<Signed<Endorsement>>,
    /// What has good signatures, but waits for its signer's credential or for a higher ceiling.
    pub(super) evidence: Evidence,
    pub(super) head_starts: HeadStarts,
    pub(super) has_had_head_start: bool,
}

impl Source {
    /// See [`Session::settle`].
    pub(super) fn settle(&mut self, id: Id, current: Rank, through: Ballot, was_vain: bool) {
        if self.session.hints.get(&id).is_some() {
            self.session.settle(id, current, through, was_vain);
            let stands = usize::from(self.session.hints.get(&id).is_some());
            self.wasted_hints = if was_vain { self.wasted_hints + stands } else { 0 };
        }
    }

    /// Drops the hints of a peer that seems to invent keys, and does without it for a while. A hint just below the
    /// ceiling is otherwise looked up again until the minimum ballot passes it.
    pub(super) fn rest_if_wasteful(&mut self, now: Micros, settings: &Settings, seed: u64) {
        if self.wasted_hints > WASTED_LOOKUPS * settings.page {
            (self.wasted_hints, self.rests_until) = (0, now + 32 * settings.longest_pause);
            self.session.unlist(0);
            self.session.hints = Hints::new(seed);
        }
    }

    pub(super) fn note_tick(&mut self, now: Micros) {
        let since = self.unlisted_since.unwrap_or(now);
        self.unlisted_since = (!self.session.is_following()).then_some(since);
    }

    /// The peer has a new incarnation. Its cursor names its process, and so ends only with that.
    pub(super) fn supersede(&mut self) {
        self.unlisted_since = None;
        self.session.close();
        self.session.next_receipt = None;
        (self.claim, self.endorsement, self.evidence) = (Ballot::ZERO, None, Evidence::default());
        (self.head_starts, self.has_had_head_start) = (HeadStarts::default(), false);
    }

    pub(super) fn new(seed: u64) -> Self {
        let (session, evidence) = (Session::new(seed), Evidence::default());
        Self {
            session,
            wasted_hints: 0,
            rests_until: 0,
            unlisted_since: None,
            claim: Ballot::ZERO,
            endorsement: None,
            evidence,
            head_starts: HeadStarts::default(),
            has_had_head_start: false,
        }
    }
}

impl Session {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            stage: Stage::Unlisted(0),
            stance: None,
            listed: None,
            paged: Ballot::ZERO,
            minimum: Ballot::ZERO,
            hints: Hints::new(seed),
            cursor: None,
            next_receipt: None,
            is_replaying: false,
            vain_hints: 0,
            wasted_listings: 0,
            was_followed: false,
        }
    }

    /// The session has ended. It counts for nothing until another has listed the rest.
    pub(super) fn close(&mut self) {
        (self.stage, self.stance, self.listed) = (Stage::Unlisted(0), None, None);
        (self.paged, self.minimum) = (Ballot::ZERO, Ballot::ZERO);
        self.is_replaying = false;
    }

    /// Takes over the hints and the cursor of a session from before a merge began. Returns the hinted keys.
    pub(super) fn resume(&mut self, earlier: Self) -> Vec<Id> {
        (self.hints, self.cursor) = (earlier.hints, earlier.cursor);
        (self.next_receipt, self.was_followed) = (earlier.next_receipt, earlier.was_followed);
        self.hints.block_merge_again()
    }

    pub(super) fn stance(&self) -> Option<&Stance> {
        self.stance.as_ref()
    }

    pub(super) fn listed(&self) -> Option<&Stance> {
        self.listed.as_ref()
    }

    pub(super) fn is_listing(&self) -> bool {
        self.stage == Stage::Listing
    }

    pub(super) fn is_following(&self) -> bool {
        self.stage == Stage::Following
    }

    pub(super) fn is_replaying(&self) -> bool {
        self.is_replaying
    }

    pub(super) fn has_cursor(&self) -> bool {
        self.cursor.is_some()
    }

    pub(super) fn next_receipt(&self) -> Option<u64> {
        self.next_receipt
    }

    /// Its listing has ended in a replay, whose receipts are about to be counted.
    pub(super) fn begin_replay(&mut self) {
        self.is_replaying = self.is_following();
    }

    pub(super) fn hear(&mut self, stance: Stance, is_in_page: bool) {
        self.stance = Some(stance);
        if is_in_page {
            self.paged = stance.bounds.minimum;
        }
        // The peer's merge has brought it writes for which it gives no receipts.
        if self.is_following() && self.listed.is_some_and(|it| it.condition != stance.condition) {
            self.spoil(0);
        }
    }

    /// Lists again if the peer has taken back a bound that its last listing ended with. A merge would
    /// otherwise go on waiting to reach that bound.
    pub(super) fn heed_retraction(&mut self, retry_at: Micros) {
        let Some((then, now)) = self.listed.zip(self.stance).map(|it| (it.0.bounds, it.1.bounds))
        else {
            return;
        };
        let has_fallen = then.ceiling > now.ceiling
            || then.endorsed > now.endorsed
            || then.horizon.ballot > now.horizon.ballot;
        if has_fallen && self.is_following() {
            self.spoil(retry_at);
        }
    }

    /// When a listing may begin, if one is of use. Only a merge has any for a peer that does not vote.
    pub(super) fn listing_due(&self, is_merging: bool, settings: &Settings) -> Option<Micros> {
        let Stage::Unlisted(at) = self.stage else { return None };
        let is_of_use = is_merging || self.stance?.condition == Condition::Voting;
        let is_futile = !is_merging && self.wasted_listings > WASTED_LISTINGS;
        let at = at + if is_futile { settings.longest_pause } else { 0 };
        (is_of_use && self.stance.is_some() && self.hints.len() <= settings.hints / 2).then_some(at)
    }

    /// Returns where the listing may begin.
    pub(super) fn begin_listing(&mut self) -> Option<Cursor> {
        self.stage = Stage::Listing;
        self.cursor
    }

    /// The listing has reached a place. That counts only if it has shed no hint.
    pub(super) fn reach(&mut self, cursor: Option<Cursor>) {
        self.move_cursor(cursor.filter(|_| self.is_listing()), None);
    }

    fn move_cursor(&mut self, cursor: Option<Cursor>, next_receipt: Option<u64>) {
        let Some(cursor) = cursor else { return };
        let is_past = |it: Cursor| it.issuer == cursor.issuer && it.position > cursor.position;
        if !self.cursor.is_some_and(is_past) {
            self.cursor = Some(cursor);
        }
        self.next_receipt = next_receipt;
    }

    /// `is_fenced` says whether the peer knew the latest incarnations. Members that don't vote count only
    /// then, since at most f of their disks were old at one time.
    pub(super) fn end_listing(&mut self, is_fenced: bool, retry_at: Micros) {
        self.wasted_listings = if self.is_listing() { 0 } else { self.wasted_listings + 1 };
        let counts = |it: &Stance| is_fenced || it.condition == Condition::Voting;
        match self.stance.filter(|it| self.is_listing() && counts(it)) {
            Some(stance) => (self.stage, self.listed) = (Stage::Following, Some(stance)),
            None => self.stage = Stage::Unlisted(retry_at),
        }
        self.was_followed |= self.listed.is_some_and(|it| it.condition == Condition::Voting);
    }

    /// A later incarnation of some member has become known.
    pub(super) fn unfence(&mut self) {
        if self.listed.is_some_and(|it| it.condition != Condition::Voting) {
            self.listed = None;
            self.spoil(0);
        }
    }

    /// It counts for nothing until it has listed everything again.
    pub(super) fn unlist(&mut self, retry_at: Micros) {
        (self.listed, self.cursor) = (None, None);
        self.spoil(retry_at);
    }

    /// Every receipt of the last page has been accounted for.
    pub(super) fn end_page(&mut self, receipted: Option<(Cursor, u64)>) {
        if self.is_following() {
            (self.minimum, self.is_replaying) = (self.paged, false);
            // A merge gives no receipts for what it stores.
            let votes = self.listed.is_some_and(|it| it.condition == Condition::Voting);
            let (cursor, next_receipt) = receipted.filter(|_| votes).unzip();
            self.move_cursor(cursor, next_receipt);
        }
    }

    /// The follower has let one of the peer's writes go. Its minimum stays where it is until another listing ends.
    pub(super) fn spoil(&mut self, retry_at: Micros) {
        self.next_receipt = None;
        self.listed.take_if(|_| std::mem::take(&mut self.is_replaying));
        self.stage = match self.stage {
            Stage::Listing | Stage::Spoiled => Stage::Spoiled,
            Stage::Following => Stage::Unlisted(retry_at),
            unlisted => unlisted,
        };
    }

    /// Notes a lookup by which the replica holds `current`, and whatever else can be chosen below `through`.
    pub(super) fn settle(&mut self, id: Id, current: Rank, through: Ballot, was_vain: bool) {
        if self.hints.get(&id).is_none() {
            return;
        }
        self.vain_hints += usize::from(was_vain);
        if !was_vain {
            self.wasted_listings = 0;
        }
        self.hints.dismiss(&id, |hint| hint.is_covered_by(current));
        self.hints.looked_up(id, through);
    }

    pub(super) fn take_vain_hints(&mut self) -> usize {
        std::mem::take(&mut self.vain_hints)
    }

    /// The highest watermark that it allows for some keys alone.
    pub(super) fn allows_among(&self, is_among: impl Fn(&Id) -> bool) -> Ballot {
        self.minimum.min(self.hints.allows_among(is_among))
    }

    /// How far it covers the namespace, for a follower with this ceiling.
    pub(super) fn cover(&self, member: usize, ceiling: Ballot) -> Option<Cover> {
        let Stance { condition, bounds, .. } = self.listed?;
        let is_merged =
            !self.hints.block_merge() && !self.is_replaying && bounds.ceiling <= ceiling;
        let allows = self.minimum.min(self.hints.allows());
        Some(Cover { member, condition, endorsed: bounds.endorsed, allows, is_merged })
    }
}
