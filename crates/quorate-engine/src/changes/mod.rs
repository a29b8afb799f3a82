//! Turns the members' [lists](crate::listing) into a stream of one group's changes, and a cursor.
//!
//! Lists only name keys. Each change comes from a get, so no liar can invent one. A saved write is on f+1
//! honest members, so a key is read once f+1 have listed it, and no liar can hide one.
//!
//! The *cursor* is a ballot. For every write that can ever be chosen below it, the stream has given that write
//! or a later one. A member *vouches* for its watermark once its list has ended, and the stream has given
//! each top in it. A key with another top in that list holds the member back to the ballot that was given.
//! The cursor is what f+1 members vouch for.
//!
//! An intent can commit with no write of its key, and a first cursor may be above it. So the keys that
//! unfinished transactions may have locked are [suspects](Tracker::suspect), whatever the lists say.

#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};

use smallvec::SmallVec;

use crate::transactions::version::Stamp;
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::Horizon;
use quorate_protocol::record::{Fingerprint, Id};
use quorate_protocol::rules::quorum::Faults;
use quorate_protocol::table::{Table, table};
use quorate_protocol::time::{MILLISECOND, Micros};

/// How often to call [`Tracker::review`].
pub const REVIEW_INTERVAL: Micros = 200 * MILLISECOND;
/// A member's list waits while it has this many mentions.
const MOST_MENTIONS: usize = 1 << 16;
/// How many keys a review reads on one member's word.
const LONE_READS: usize = 512;
/// For each review, so many bytes may be read on one member's word and bring no change.
const LONE_BYTES: usize = 1 << 20;
/// The bytes count this many times if they were not even the write that it listed. An honest member lists such writes
/// too, so that holds only once the stream has caught up, and needs no more than f+1 members.
const FALSE_WEIGHT: usize = 16;
/// At least this many of the latest readings are remembered.
const REMEMBERED: usize = 400_000;
/// A list begins again if a mention has held it back for this many reviews. No list shows an erased top.
const STUCK_AFTER: Review = 100;

/// Counts the reviews.
type Review = u32;

/// What a get found.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The key's write.
    pub rank: Rank,
    /// Whether that is an intent, which may come to mean another version.
    pub is_intent: bool,
    /// The stamp of the key's version.
    pub stamp: Stamp,
    /// Whether that version has a value which has not expired.
    pub is_live: bool,
    /// About how many bytes the get has read.
    pub bytes: usize,
}

/// A top that one member has listed, and that the stream has not given.
struct Mention {
    member: usize,
    top: Fingerprint,
    since: Review,
    /// When the member first listed the key since the last get began, and before the get that is under way.
    unread: Option<Review>,
    in_get: Option<Review>,
}

#[derive(Default)]
struct Mentioned {
    mentions: SmallVec<[Mention; 1]>,
    given: Option<Reading>,
    /// Whether a get is due or under way.
    is_busy: bool,
    /// If that is on the word of f members or fewer, the one that pays for it.
    asker: Option<usize>,
    /// Whether it may hold an intent that no list shows.
    is_suspect: bool,
    gets: u32,
    retry: Review,
}

impl Mentioned {
    /// Says whether a get has become due.
    fn stir(&mut self, faults: Faults) -> bool {
        let unread = self.mentions.iter().filter(|it| it.unread.is_some()).map(|it| it.member);
        let is_due = !self.is_busy && faults.include_honest(unread);
        self.is_busy |= is_due;
        is_due
    }

    /// Whether an honest member has a mention of it.
    fn is_attested(&self, faults: Faults) -> bool {
        faults.include_honest(self.mentions.iter().map(|it| it.member))
    }
}

/// What a member said as its list reached the end.
#[derive(Clone, Copy)]
struct Claim {
    watermark: Ballot,
    made: Review,
}

#[derive(Clone, Default)]
struct Member {
    mentions: usize,
    /// The claim that is being checked, and the latest.
    claim: Option<Claim>,
    latest: Option<Claim>,
    vouched: Option<Ballot>,
    has_caught_up: bool,
    /// Whether it may have dropped a write that is not below the cursor.
    has_dropped: bool,
    /// The bytes that have been read in vain on its word, less those that reviews have allowed.
    debt: usize,
}

/// What a review finds of one member's mentions.
#[derive(Clone)]
struct Arrears {
    limit: Ballot,
    has_unread: bool,
    is_stuck: bool,
    lone_reads: usize,
}

/// Follows one group, in one epoch.
pub struct Tracker {
    faults: Faults,
    cursor: Ballot,
    members: Vec<Member>,
    mentioned: Table<Id, Mentioned>,
    due: VecDeque<Id>,
    unread_suspects: BTreeSet<Id>,
    /// The newer readings and the older.
    given: [Table<Id, Reading>; 2],
    now: Review,
}

impl Tracker {
    /// Goes on from `cursor`. `seed` keys its hash tables.
    pub fn new(faults: Faults, cursor: Ballot, seed: u64) -> Self {
        let (members, due) = (vec![Member::default(); 3 * faults.0 + 1], VecDeque::new());
        let (mentioned, given) = (table(seed), [table(seed), table(seed)]);
        Self {
            faults,
            cursor,
            members,
            mentioned,
            due,
            unread_suspects: BTreeSet::new(),
            given,
            now: 0,
        }
    }

    fn those(&self, test: impl Fn(&Member) -> bool) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(move |member| test(&self.members[*member]))
    }

    /// What f+1 members owe. That is no sign of a lie.
    fn common_debt(&self) -> usize {
        self.faults
            .reached_by_honest(self.members.iter().map(|it| it.debt).enumerate())
            .unwrap_or(0)
    }

    /// Nothing is read on the word of a member that owes this much.
    fn most_debt(&self) -> usize {
        self.common_debt().saturating_add(LONE_BYTES)
    }

    /// Lists may leave out the tops below this.
    pub fn cursor(&self) -> Ballot {
        self.cursor
    }

    /// Whether f+1 members have vouched for the cursor, which may have begun as a guess.
    pub fn is_vouched_for(&self) -> bool {
        self.faults.include_honest(self.those(|it| it.vouched >= Some(self.cursor)))
    }

    /// Whether it has given every write that was saved before it was made, or a later one.
    pub fn has_caught_up(&self) -> bool {
        self.unread_suspects.is_empty() && self.faults.is_quorum(self.those(|it| it.has_caught_up))
    }

    /// Whether an honest member may have dropped a delete that the stream has not given.
    pub fn is_too_old(&self) -> bool {
        self.faults.include_honest(self.those(|it| it.has_dropped))
    }

    /// Whether it can take the member's next page.
    pub fn has_room(&self, member: usize) -> bool {
        self.members[member].mentions < MOST_MENTIONS
    }

    /// Takes in a top that a member has listed.
    pub fn listed(&mut self, member: usize, id: Id, top: Fingerprint) {
        let is_given = |given: Option<Reading>| given.is_some_and(|it| it.settles(top));
        let key = match self.mentioned.entry(id) {
            Entry::Occupied(key) => key.into_mut(),
            Entry::Vacant(key) => match self.given.iter().find_map(|it| it.get(&id)).copied() {
                given if is_given(given) => return,
                given => key.insert(Mentioned { given, ..Mentioned::default() }),
            },
        };
        let (since, count) = (self.now, &mut self.members[member].mentions);
        let place = key.mentions.iter().position(|it| it.member == member);
        let earlier = place.map(|place| key.mentions.swap_remove(place));
        *count -= usize::from(earlier.is_some());
        if !is_given(key.given) {
            let it = earlier.unwrap_or(Mention { member, top, since, unread: None, in_get: None });
            key.mentions.push(Mention { top, unread: it.unread.or(Some(since)), ..it });
            *count += 1;
            self.due.extend(key.stir(self.faults).then_some(id));
        }
    }

    /// Has a key read until it holds no intent.
    pub fn suspect(&mut self, id: Id) {
        let given = self.given.iter().find_map(|it| it.get(&id)).copied();
        let key = self.mentioned.entry(id).or_insert(Mentioned { given, ..Mentioned::default() });
        key.is_suspect = true;
        self.unread_suspects.insert(id);
        self.due.extend((!std::mem::replace(&mut key.is_busy, true)).then_some(id));
    }

    /// The member's list has reached its end, under this watermark and this ripe horizon.
    pub fn reached(&mut self, member: usize, watermark: Ballot, dropped: Horizon) {
        let member = &mut self.members[member];
        member.has_dropped = dropped.clock > 0 && dropped.ballot > self.cursor;
        member.latest = (!member.has_dropped).then_some(Claim { watermark, made: self.now });
        member.claim = member.claim.or(member.latest);
    }

    /// A key to get now, and whether it has been got in vain before. Give the result to [`Tracker::got`].
    pub fn next_get(&mut self) -> Option<(Id, bool)> {
        loop {
            let id = self.due.pop_front()?;
            let key = &self.mentioned[&id];
            let is_lone = key.asker.is_some() && !key.is_suspect && !key.is_attested(self.faults);
            let askers =
                key.mentions.iter().filter(|it| is_lone && it.unread.or(it.in_get).is_some());
            let asker = askers.map(|it| it.member).min_by_key(|it| self.members[*it].debt);
            let is_barred = asker.is_some_and(|it| self.members[it].debt >= self.most_debt());
            let key = self.mentioned.get_mut(&id).expect("a busy key stays");
            key.asker = asker.filter(|_| !is_barred);
            if is_barred {
                key.is_busy = false;
                continue;
            }
            key.mentions.iter_mut().for_each(|it| it.in_get = it.in_get.or(it.unread.take()));
            return Some((id, key.gets > 0));
        }
    }

    /// Whether the get of this key that is under way follows one that was in vain.
    pub fn has_tried(&self, id: &Id) -> bool {
        self.mentioned.get(id).is_some_and(|key| key.gets > 0)
    }

    /// Takes in a get's result, if it had one. Says whether that is a change, which the caller must give
    /// before it uses a later cursor.
    pub fn got(&mut self, id: Id, reading: Option<Reading>) -> bool {
        let has_caught_up = self.has_caught_up();
        let key = self.mentioned.get_mut(&id).expect("a busy key stays");
        let doublings = if reading.is_some_and(|it| it.is_intent) { 0 } else { key.gets.min(5) };
        (key.is_busy, key.gets, key.retry) = (false, key.gets + 1, self.now + (1 << doublings));
        let Some(reading) = reading else { return false };
        key.is_suspect &= reading.is_intent;
        self.unread_suspects.remove(&id);
        let is_change = (reading.rank.ballot >= self.cursor || reading.is_intent)
            && key
                .given
                .is_none_or(|it| (it.stamp, it.is_live) != (reading.stamp, reading.is_live));
        key.given = Some(reading);
        if let Some(asker) = key.asker.take().filter(|_| !is_change) {
            let is_true =
                key.mentions.iter().any(|it| it.member == asker && reading.settles(it.top));
            let bytes = reading.bytes.saturating_mul(if is_true || !has_caught_up {
                1
            } else {
                FALSE_WEIGHT
            });
            self.members[asker].debt = self.members[asker].debt.saturating_add(bytes);
        }
        key.mentions.retain(|mention| {
            let is_settled = reading.settles(mention.top);
            self.members[mention.member].mentions -= usize::from(is_settled);
            mention.in_get = None;
            !is_settled
        });
        self.due.extend(key.stir(self.faults).then_some(id));
        if key.mentions.is_empty() && !key.is_suspect {
            self.mentioned.remove(&id);
        }
        if self.given[0].len() >= REMEMBERED {
            self.given.swap(0, 1);
            self.given[0].clear();
        }
        self.given[0].insert(id, reading);
        is_change
    }

    /// Moves the cursor, and finds the keys that need another get. Returns the members whose lists must begin
    /// again. No later page of their present lists may be passed on.
    pub fn review(&mut self) -> Vec<usize> {
        let allowed = self.most_debt();
        self.members.iter_mut().for_each(|it| it.debt = it.debt.saturating_sub(allowed));
        let arrears = self.find_arrears();
        for (member, arrears) in self.members.iter_mut().zip(&arrears) {
            if arrears.is_stuck {
                (member.mentions, member.claim, member.latest) = (0, None, None);
            } else if let Some(claim) = member.claim {
                member.vouched = member.vouched.max(Some(claim.watermark.min(arrears.limit)));
                if !arrears.has_unread {
                    (member.has_caught_up, member.claim) = (true, member.latest);
                }
            }
        }
        self.mentioned.retain(|_, key| {
            key.mentions.retain(|it| !arrears[it.member].is_stuck);
            key.is_busy || key.is_suspect || !key.mentions.is_empty()
        });
        let vouched = self.members.iter().map(|it| it.vouched).enumerate();
        let vouched = self.faults.reached_by_honest(vouched).flatten();
        (self.cursor, self.now) = (self.cursor.max(vouched.unwrap_or_default()), self.now + 1);
        (0..arrears.len()).filter(|member| arrears[*member].is_stuck).collect()
    }

    fn find_arrears(&mut self) -> Vec<Arrears> {
        // Lists in different orders can fill their room before any f+1 of them meet.
        let is_jammed = self.faults.include_honest(self.those(|it| it.mentions >= MOST_MENTIONS));
        let none =
            Arrears { limit: Ballot::MAX, has_unread: false, is_stuck: false, lone_reads: 0 };
        let mut all = vec![none; self.members.len()];
        for (id, key) in &mut self.mentioned {
            let given = key.given.map_or(Ballot::ZERO, |it| it.rank.ballot);
            let is_attested = key.is_attested(self.faults);
            let has_failed = key.mentions.iter().any(|it| it.in_get.is_some());
            let mut is_due = (is_attested || has_failed || key.is_suspect) && key.retry <= self.now;
            for mention in &key.mentions {
                let (member, arrears) = (&self.members[mention.member], &mut all[mention.member]);
                if !key.is_busy && !is_due && mention.unread.is_some_and(|it| it < self.now) {
                    arrears.lone_reads += 1;
                    is_due = is_jammed || arrears.lone_reads <= LONE_READS;
                    key.asker = is_due.then_some(mention.member);
                }
                let unread = mention.in_get.or(mention.unread);
                let claim = member.claim.filter(|claim| mention.since <= claim.made);
                if let Some(claim) = claim {
                    arrears.limit = arrears.limit.min(given);
                    arrears.has_unread |= unread.is_some_and(|it| it <= claim.made);
                }
                arrears.is_stuck |= unread.is_none()
                    && mention.since + STUCK_AFTER <= self.now
                    && (member.mentions >= MOST_MENTIONS
                        || claim.is_some_and(|it| given < it.watermark));
            }
            if is_due && !std::mem::replace(&mut key.is_busy, true) {
                self.due.push_back(*id);
            }
        }
        all
    }
}

impl Reading {
    fn settles(&self, top: Fingerprint) -> bool {
        self.rank.fingerprint == top && !self.is_intent
    }
}
