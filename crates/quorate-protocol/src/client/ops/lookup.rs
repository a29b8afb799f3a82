//! The first round of a batch of gets, or of updates.
//!
//! The best 2f+1 members are each asked for every fingerprint and a share of the values. The others
//! are asked for the fingerprints too, unless the lookup is [narrow](crate::client::policy::fanout). A
//! key on which the members agree is settled here. Any other *leaves* the batch with the answers so
//! far, and goes on alone as a [`Read`](super::read::Read) or a
//! [`Prepare`](super::prepare::Prepare).

use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;

use super::prepare::Prepared;
use super::proposer::Attempt;
use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::policy::fanout::is_too_split;
use crate::client::policy::ranking::source_of;
use crate::client::policy::retention::weight_of_cell;
use crate::client::{Cipher, Progress};
use crate::record::{Fingerprint, Id, Stamp};
use crate::rules::columns::{self, Tally};
use crate::rules::proposer::Base;
use crate::time::Micros;
use crate::wire::{self, Answer, Cell, Found, Prepares, Reply, Request};

/// The gets of one key.
pub(crate) type Readers = SmallVec<[JobId; 2]>;

/// A key that has left its batch.
pub(crate) struct Leaver {
    pub(crate) key: LeavingKey,
    /// The members' places and answers, as the replies that they would have given it alone.
    pub(crate) replies: Vec<(usize, Reply)>,
}

pub(crate) enum LeavingKey {
    /// The id, who reads it, and the member that was asked for its value.
    Read(Id, Readers, Option<usize>),
    Prepare(Attempt),
}

struct Column {
    found: Found,
    /// Whether the member had closed the old generation when it answered, or none is being closed.
    is_frozen: bool,
}

/// What a pass over the open keys needs to know of the members.
struct View<'a> {
    columns: SmallVec<[(usize, &'a [Fingerprint]); 10]>,
    /// The members that are still worth waiting for.
    awaited: SmallVec<[usize; 10]>,
    awaits_deferred: bool,
}

impl View<'_> {
    fn places(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().map(|(place, _)| *place)
    }
}

enum Verdict {
    Wait,
    Settled,
    /// The members disagree, or the record is one that a rotation has to carry.
    Leave,
    /// They agree, and nobody has shown the value.
    LeaveForValue,
}

pub(crate) struct Lookup {
    asked: Arc<wire::Lookup>,
    /// For each read. It is empty once the key has been settled or has left.
    readers: Vec<Readers>,
    /// The numbers of the keys that may still be open, and how many are. They are in the order in which
    /// their operations began, so that ending them walks the jobs, and the caller's memory, in order.
    open: Vec<u16>,
    open_count: usize,
    /// For each member, the reads whose values it is to give.
    shares: SmallVec<[(u16, u16); 10]>,
    columns: SmallVec<[Option<Column>; 10]>,
    /// In a large lookup, the best 2f+1 members, until their columns have been compared.
    best: SmallVec<[usize; 10]>,
    /// Whether only those have been asked.
    is_narrow: bool,
    sent: Micros,
    /// When to do without the last members. Set once a quorum has answered.
    give_up_at: Option<Micros>,
    /// Whether only follow-ups have come since the last pass, and which keys they were for.
    follow_ups: Option<Vec<u16>>,
}

impl Lookup {
    pub(crate) fn new(
        cx: &mut Context<impl Cipher>,
        round: &Round,
        reads: Vec<(Id, Readers)>,
        prepares: Option<Prepares>,
    ) -> Self {
        let (now, quorum, large_lookup) = (cx.now.steady, cx.quorum(), cx.tuning.large_lookup);
        let ranking = &cx.group(round.group).ranking;
        let (patience, size) = (ranking.signal.patience() as u32, round.members.len());
        let sources = &ranking.places[..quorum.min(ranking.places.len())];
        // A counting sort makes each member's share one run of the column.
        let owners: Vec<_> = reads.iter().map(|(id, _)| source_of(id, sources)).collect();
        let mut shares: SmallVec<[(u16, u16); 10]> = smallvec::smallvec![(0, 0); size];
        owners.iter().flatten().for_each(|&place| shares[place].1 += 1);
        shares
            .iter_mut()
            .fold(0, |start, share| start + std::mem::replace(share, (start, start)).1);
        let (mut ids, mut readers) =
            (vec![Id([0; 16]); reads.len()], vec![Readers::new(); reads.len()]);
        let mut open = Vec::with_capacity(reads.len());
        for (index, (read, owner)) in reads.into_iter().zip(owners).enumerate() {
            let number = owner.map_or(index, |place| {
                shares[place].1 += 1;
                usize::from(shares[place].1 - 1)
            });
            (ids[number], readers[number]) = read;
            open.push(number as u16);
        }
        let is_large = prepares.is_none() && sources.len() == quorum && ids.len() >= large_lookup;
        let best = if is_large { sources.into() } else { SmallVec::new() };
        let is_narrow = is_large && cx.group(round.group).fanout.next_is_narrow(now);
        let asked = wire::Lookup { reads: ids, patience, prepares };
        Self {
            open,
            open_count: asked.len(),
            asked: Arc::new(asked),
            readers,
            shares,
            columns: (0..size).map(|_| None).collect(),
            best,
            is_narrow,
            sent: now,
            give_up_at: None,
            follow_ups: None,
        }
    }

    pub(crate) fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.readers.iter().flatten().copied()
    }

    /// Closes a key. Returns what waited for it, if it was open.
    fn take_key(&mut self, number: usize) -> Option<LeavingKey> {
        let (id, readers) = (self.asked.reads[number], std::mem::take(&mut self.readers[number]));
        let job = *readers.first()?;
        Some(match self.asked.prepares {
            Some(prepares) => LeavingKey::Prepare(Attempt::first(job, prepares.alone(id))),
            None => LeavingKey::Read(id, readers, self.source(number)),
        })
    }

    /// The keys that are still open.
    pub(crate) fn into_keys(mut self) -> impl Iterator<Item = LeavingKey> {
        (0..self.asked.len()).filter_map(move |number| self.take_key(number))
    }

    pub(crate) fn forget(&mut self, place: usize) {
        (self.columns[place], self.follow_ups) = (None, None);
    }

    /// Takes in a member's columns. Returns false if they can't be an honest member's.
    pub(crate) fn answer(&mut self, place: usize, found: Found, is_frozen: bool) -> bool {
        let fits = found.fits(&self.asked);
        if fits {
            self.columns[place].get_or_insert(Column { found, is_frozen });
        }
        self.follow_ups = None;
        fits
    }

    /// Takes in a value that the member had deferred, or its refusal to give it. Returns whether it was
    /// awaited.
    pub(crate) fn follow_up(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        (place, number): (usize, usize),
        reply: Reply,
    ) -> bool {
        let is_open = self.readers.get(number).is_some_and(|readers| !readers.is_empty());
        let Some(Column { found, .. }) = self.columns[place].as_mut().filter(|_| is_open) else {
            return false;
        };
        let Some(at) = found.position(number).filter(|&at| found.cells[at].1 == Cell::Deferred)
        else {
            return false;
        };
        let now = cx.now.steady;
        cx.link(round.group, place).deferrals.sample(now, now - self.sent);
        let cell = match reply {
            Reply::Holds { answer: Answer::Value { version, ciphertext }, .. } => {
                Some(Cell::Value { version, ciphertext })
            }
            Reply::Holds { answer: Answer::Record(record), .. } => Some(Cell::Record(record)),
            _ => None,
        };
        // One lookup may have a thousand large values. Those that find no room are asked for again.
        let kept = round.members[place].bytes as usize;
        let room = cx.tuning.limits.retained_reply_bytes / 2;
        match cell.filter(|cell| kept == 0 || kept + weight_of_cell(cell) <= room) {
            Some(cell) => {
                round.members[place].bytes += weight_of_cell(&cell) as u32;
                found.cells[at].1 = cell;
            }
            None => drop(found.cells.remove(at)),
        }
        self.follow_ups.iter_mut().for_each(|numbers| numbers.push(number as u16));
        true
    }

    fn ask(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round) {
        let mut recruits = round.recruits(cx);
        // A narrow lookup that has lost a column since they were compared needs the others after all.
        self.is_narrow &=
            !self.best.is_empty() || self.columns.iter().flatten().count() >= cx.quorum();
        recruits.retain(|place| !self.is_narrow || self.best.contains(place));
        for place in recruits {
            // If no member had a session when the batch began, the first gives every value.
            if self.shares.iter().all(|&(_, end)| end == 0) {
                self.shares[place] = (0, self.readers.len() as u16);
            }
            let (lookup, values) = (self.asked.clone(), self.shares[place]);
            round.ask(cx, place, Request::Lookup { request: round.request, lookup, values });
        }
    }

    /// On how many keys the best members differ from the first of them, at most.
    /// It is known once they have all answered.
    fn disagreements(&self) -> Option<usize> {
        let of = |place: &usize| self.columns[*place].as_ref().map(|column| &column.found);
        let columns: SmallVec<[&Found; 10]> = self.best.iter().map(of).collect::<Option<_>>()?;
        let count = |found: &&Found| {
            let pairs = found.fingerprints.iter().zip(&columns[0].fingerprints);
            pairs.filter(|(own, first)| own != first).count()
        };
        columns.iter().map(count).max()
    }

    /// Finds out whether the best 2f+1 are enough. If not, a narrow lookup goes on to the others, who
    /// take over the shares of the members that have failed.
    fn review_fanout(&mut self, cx: &mut Context<impl Cipher>, round: &mut Round, late: bool) {
        if self.best.is_empty() {
            return;
        }
        let (now, mut others) = (cx.now.steady, round.recruits(cx));
        let has_failed = |place: &usize| {
            let is_expected = round.members[*place].outstanding > 0 || others.contains(place);
            self.is_narrow && self.columns[*place].is_none() && (late || !is_expected)
        };
        let failed: SmallVec<[usize; 10]> = self.best.iter().copied().filter(has_failed).collect();
        if failed.is_empty() {
            let Some(disagreements) = self.disagreements() else { return };
            if !is_too_split(disagreements, self.asked.len()) {
                return self.best.clear();
            }
        }
        others.retain(|place| !self.best.contains(place));
        let group = cx.group(round.group);
        group.fanout.fell_short(now, group.ranking.hedge());
        for (&place, other) in failed.iter().zip(others) {
            self.shares.swap(place, other);
            group.links[place].score.failed_values(1, 1, group.ranking.slack);
        }
        if std::mem::take(&mut self.is_narrow) {
            self.give_up_at = failed.is_empty().then_some(now + group.ranking.hedge());
        }
        self.best.clear();
    }

    fn source(&self, number: usize) -> Option<usize> {
        self.shares.iter().position(|&(start, end)| (start..end).contains(&(number as u16)))
    }

    fn cell(&self, place: usize, number: usize) -> Option<&Cell> {
        let found = &self.columns[place].as_ref()?.found;
        Some(&found.cells[found.position(number)?].1)
    }

    fn settle_read(&self, cx: &mut Context<impl Cipher>, view: &View, number: usize) -> Verdict {
        let key = cx.key_of(self.asked.reads[number]);
        let agreed = match columns::tally(cx.threshold(), &view.columns, number) {
            Tally::Agreed(fingerprint) => fingerprint,
            Tally::Short(by) if by <= view.awaited.len() => return Verdict::Wait,
            Tally::Short(_) => return Verdict::Leave,
        };
        let source = self.source(number);
        let others = view.places().filter(|&place| Some(place) != source);
        let shown = |place| match self.cell(place, number)? {
            Cell::Value { version, ciphertext } => Some((*version, ciphertext)),
            Cell::Record(record) => Some((record.version, &record.ciphertext)),
            Cell::Deferred => None,
        };
        let (stamp, ciphertext) = if agreed == Fingerprint::ABSENT {
            (Stamp::ABSENT, &Bytes::new())
        } else {
            let mut shown = source.into_iter().chain(others).filter_map(shown);
            match shown.find_map(|(version, bytes)| {
                Some((columns::matches(&key, version, bytes, agreed)?, bytes))
            }) {
                Some((stamp, _)) if cx.generations.is_old(&stamp.version) => return Verdict::Leave,
                Some(record) => record,
                None if source.is_some_and(|place| self.may_give(view, place, number)) => {
                    return Verdict::Wait;
                }
                None => return Verdict::LeaveForValue,
            }
        };
        let (result, readers) = (cx.open_stamped(&key, &stamp, ciphertext), &self.readers[number]);
        if self.asked.prepares.is_some() {
            let base = Base::agreed(stamp, ciphertext.clone(), cx.generations);
            cx.jobs.report(readers[0], Prepared::of(base, result));
            return Verdict::Settled;
        }
        cx.end_read(readers, key.id, result, &stamp);
        cx.counters.read_rounds[0] += 1;
        Verdict::Settled
    }

    /// Whether a value may still come from this member in time.
    fn may_give(&self, view: &View, place: usize, number: usize) -> bool {
        view.awaited.contains(&place)
            || view.awaits_deferred && self.cell(place, number) == Some(&Cell::Deferred)
    }

    /// What the members have said of one key. An answer from before a member closed the old
    /// generation is left out, since it does not bind whoever carries the key.
    fn replies(&self, number: usize) -> Vec<(usize, Reply)> {
        let reply = |(place, column): (usize, &Option<Column>)| {
            let Column { found, .. } = column.as_ref().filter(|column| column.is_frozen)?;
            let reply = match found.alone(0, number, self.cell(place, number).cloned())? {
                Reply::Holds { request, answer } if self.asked.prepares.is_some() => {
                    let proposals = Vec::new();
                    Reply::Promised { request, answer, proposals, forgotten: false, accepted: None }
                }
                reply => reply,
            };
            Some((place, reply))
        };
        self.columns.iter().enumerate().filter_map(reply).collect()
    }

    /// Gives a verdict on each of the keys with these numbers that is still open.
    fn judge(
        &self,
        cx: &mut Context<impl Cipher>,
        numbers: &[u16],
        awaited: SmallVec<[usize; 10]>,
        awaits_deferred: bool,
    ) -> Vec<(usize, Verdict)> {
        let answered = self.columns.iter().enumerate();
        let columns = answered
            .filter_map(|(place, column)| Some((place, &column.as_ref()?.found.fingerprints[..])))
            .collect();
        let view = View { columns, awaited, awaits_deferred };
        let open = numbers.iter().map(|&number| usize::from(number));
        let open = open.filter(|&number| !self.readers[number].is_empty());
        open.map(|number| (number, self.settle_read(cx, &view, number))).collect()
    }

    /// Closes a key, and frees its value. Returns what waited for it.
    fn close(&mut self, round: &mut Round, number: usize) -> Option<LeavingKey> {
        self.open_count -= 1;
        if let Some(place) = self.source(number)
            && let Some(Column { found, .. }) = &mut self.columns[place]
            && let Some(at) = found.position(number)
        {
            let value = std::mem::replace(&mut found.cells[at].1, Cell::Deferred);
            round.members[place].bytes -= weight_of_cell(&value) as u32;
        }
        self.take_key(number)
    }

    pub(crate) fn advance(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        late: bool,
    ) -> Progress {
        self.review_fanout(cx, round, late);
        self.ask(cx, round);
        if self.columns.iter().flatten().count() < cx.quorum() {
            return Progress::Waiting;
        }
        let now = cx.now.steady;
        let ranking = &cx.group(round.group).ranking;
        let (slack, due) = (ranking.slack, now.max(self.sent + ranking.latency));
        let give_up_at = *self.give_up_at.get_or_insert(due + slack);
        let deferred_until = give_up_at + 2 * ranking.deferral;
        let is_awaited = |place: &usize| now < give_up_at && round.members[*place].outstanding > 0;
        let awaited = ranking.trusted().iter().copied().filter(is_awaited).collect();
        round.wake = if now < give_up_at { give_up_at } else { deferred_until };

        let follow_ups = self.follow_ups.replace(Vec::new()).filter(|_| !late);
        let numbers = follow_ups.as_deref().unwrap_or(&self.open);
        let mut failed: SmallVec<[usize; 10]> = smallvec::smallvec![0; self.shares.len()];
        let mut has_deferred: SmallVec<[bool; 10]> = smallvec::smallvec![false; self.shares.len()];
        for (number, verdict) in self.judge(cx, numbers, awaited, now < deferred_until) {
            match verdict {
                Verdict::Wait => continue,
                Verdict::Settled => {
                    self.close(round, number);
                    continue;
                }
                Verdict::Leave => {}
                Verdict::LeaveForValue => {
                    if let Some(place) = self.source(number) {
                        failed[place] += 1;
                        has_deferred[place] |= self.cell(place, number) == Some(&Cell::Deferred);
                    }
                }
            }
            let replies = self.replies(number);
            let key = self.close(round, number);
            cx.leavers.extend(key.map(|key| Leaver { key, replies }));
        }
        for (place, &count) in failed.iter().enumerate().filter(|(_, count)| **count > 0) {
            let (link, (start, end)) = (cx.link(round.group, place), self.shares[place]);
            link.score.failed_values(count, (end - start).into(), slack);
            if now >= deferred_until && has_deferred[place] {
                link.deferrals.sample(now, now - self.sent);
            }
        }
        if follow_ups.is_none() {
            self.open.retain(|&number| !self.readers[usize::from(number)].is_empty());
        }
        if self.open_count == 0 { Progress::Finished } else { Progress::Waiting }
    }
}
