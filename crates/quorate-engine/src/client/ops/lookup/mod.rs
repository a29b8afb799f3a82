//! The first round of a batch of gets, or of writes.
//!
//! The best 2f+1 members are each asked for every fingerprint, and the nearest share the values. The others
//! are asked for the fingerprints too, unless the lookup is [narrow](crate::client::policy::fanout). A
//! key on which the members agree is settled here. A busy client gives any other get a second look in its
//! next lookup, since the write that split the members has most likely ended by then. Otherwise the key *leaves*
//! the batch with the answers so far, and goes on alone.

mod checks;
mod verdicts;

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;

use super::round::Round;
use crate::client::context::Context;
use crate::client::jobs::{JobId, News};
use crate::client::links::ShownBounds;
use crate::client::policy::fanout::{is_dissenter, is_too_split, patience};
use crate::client::policy::inflow::{Inflow, LARGE_VALUE};
use crate::client::policy::ranking::source_of;
use crate::client::policy::retention::weight_of_cell;
use crate::client::{Cipher, Progress};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::bounds::{Bounds, State};
use quorate_protocol::formats::messages::{Body, Prepare, Shown};
use quorate_protocol::formats::write::Write;
use quorate_protocol::offence::Offence;
use quorate_protocol::record::{Fingerprint, Id, Key};
use quorate_protocol::rules::columns;
use quorate_protocol::time::{Micros, Now};
use quorate_protocol::wire::{self, Cell, Found, Request};
use verdicts::Verdict;

/// The gets of one key, or the call of its write.
pub(crate) type Readers = SmallVec<[JobId; 2]>;

/// A key to look up.
pub(crate) struct Wanted {
    pub(crate) id: Id,
    pub(crate) readers: Readers,
    /// If not, a write needs the value only of an intent, and a get needs none.
    pub(crate) needs_value: bool,
}

/// What a key takes with it when it leaves its batch.
pub(crate) struct Leaver {
    pub(crate) began: Now,
    /// The members' places and answers, as they would have shown it alone.
    pub(crate) answers: Vec<(usize, Bounds, Box<Shown>)>,
    /// The members that have been asked, and have not refused.
    pub(crate) asked: SmallVec<[usize; 10]>,
    /// The member that was asked for its value.
    pub(crate) source: Option<usize>,
    /// Whether it has had two looks and its value is small, so that spare copies are worth the round that they save.
    pub(crate) wants_spares: bool,
}

struct Column {
    found: Found,
    bounds: ShownBounds,
    /// A value that follows its column may be of a later write.
    has_follow_ups: bool,
}

pub(crate) struct Lookup {
    asked: Arc<wire::Lookup>,
    /// For each read. It is empty once the key has been settled or has left.
    readers: Vec<Readers>,
    /// The numbers of the keys that may still be open, and how many are. They are in the order in which
    /// their operations began, so that ending them walks the jobs, and the caller's memory, in order.
    open: Vec<u16>,
    open_count: usize,
    /// The keys with lower numbers need their values.
    valued: usize,
    /// For each member, the reads whose values it is to give.
    shares: SmallVec<[(u16, u16); 10]>,
    columns: SmallVec<[Option<Column>; 10]>,
    /// In a lookup that may be narrow, the best 2f+1 members, until their columns have been compared.
    best: SmallVec<[usize; 10]>,
    /// Whether only those have been asked.
    is_narrow: bool,
    /// Whether it has had to ask the others after all. It then waits even for those that are not trusted.
    is_widened: bool,
    sent: Now,
    /// When to do without the last members. Set once a quorum has answered.
    give_up_at: Option<Micros>,
    /// Whether only follow-ups have come since the last pass, and which keys they were for.
    follow_ups: Option<Vec<u16>>,
    /// The keys whose deferred values were refused, or found no room.
    refused: BTreeSet<usize>,
    inflow: Inflow,
    /// Present if it only compares fingerprints.
    checks: Option<checks::Checks>,
}

impl Lookup {
    pub(crate) fn new(
        cx: &mut Context<impl Cipher>,
        round: &Round,
        mut reads: Vec<Wanted>,
        prepare: Option<Prepare>,
    ) -> Self {
        let (now, quorum) = (cx.now.steady, cx.quorum());
        // A member takes back its warning of a shortage only when it is sent a prepare.
        let may_narrow = cx.may_narrow(round.group, reads.len())
            && (prepare.is_none() || cx.shortage(round.group, 0).is_none());
        let are_overwrites = prepare.is_some() && reads.iter().all(|read| !read.needs_value);
        let asks_all = are_overwrites && cx.group(round.group).fanout.expects_flags(reads.len());
        let ranking = &cx.group(round.group).ranking;
        let (patience, size) = (ranking.signal.patience() as u32, round.members.len());
        let (best, sources) =
            (&ranking.places[..quorum.min(ranking.places.len())], ranking.sources());
        reads.sort_by_key(|read| !read.needs_value);
        let valued = reads.partition_point(|read| read.needs_value);
        // A counting sort makes each member's share one run of the column.
        let owner =
            |it: &Wanted| (asks_all || it.needs_value).then(|| source_of(&it.id, sources))?;
        let owners: Vec<_> = reads.iter().map(owner).collect();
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
            (ids[number], readers[number]) = (read.id, read.readers);
            open.push(number as u16);
        }
        let is_large = may_narrow && best.len() == quorum && !ranking.needs_straggler;
        let best = if is_large { best.into() } else { SmallVec::new() };
        let is_narrow = is_large && cx.group(round.group).fanout.next_is_narrow(now);
        let blind = if asks_all { 0 } else { (ids.len() - valued) as u16 };
        let asked = wire::Lookup { reads: ids, patience, prepare, blind };
        Self {
            open,
            open_count: asked.len(),
            asked: Arc::new(asked),
            readers,
            shares,
            columns: (0..size).map(|_| None).collect(),
            best,
            is_narrow,
            is_widened: false,
            sent: cx.now,
            valued,
            give_up_at: None,
            follow_ups: None,
            refused: BTreeSet::new(),
            inflow: Inflow::default(),
            checks: None,
        }
    }

    /// The jobs of the keys that are open, in the order of the columns.
    pub(crate) fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.readers.iter().flatten().copied()
    }

    pub(crate) fn is_of_prepares(&self) -> bool {
        self.asked.prepare.is_some()
    }

    /// The keys that are still open.
    pub(crate) fn into_keys(self) -> impl Iterator<Item = (Id, Readers)> {
        self.asked.reads.clone().into_iter().zip(self.readers).filter(|(_, it)| !it.is_empty())
    }

    /// Takes a member's answer for one key out of its column, so that only the key's call counts it.
    pub(crate) fn take_answer(
        &mut self,
        place: usize,
        number: usize,
    ) -> Option<(Bounds, Box<Shown>)> {
        let answer = self.shown(place, number);
        self.columns[place].as_mut()?.found.fingerprints[number] = Fingerprint::NO_ANSWER;
        answer
    }

    pub(crate) fn forget(&mut self, place: usize) {
        (self.columns[place], self.follow_ups) = (None, None);
    }

    /// Takes in a member's columns. Returns false if they can't be an honest member's.
    pub(crate) fn answer(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        place: usize,
        found: Found,
    ) -> bool {
        self.follow_ups = None;
        let Some((bounds, found)) = cx.screen_column((round.group, place), &self.asked, found)
        else {
            return false;
        };
        self.columns[place].get_or_insert(Column { found, bounds, has_follow_ups: false });
        true
    }

    /// Takes in a value that the member had deferred, or its refusal to give it. Returns whether it was
    /// awaited.
    pub(crate) fn follow_up(
        &mut self,
        cx: &mut Context<impl Cipher>,
        round: &mut Round,
        (place, number): (usize, usize),
        write: Option<Write>,
    ) -> bool {
        let is_open = self.readers.get(number).is_some_and(|readers| !readers.is_empty());
        let Some(Column { found, has_follow_ups, .. }) =
            self.columns[place].as_mut().filter(|_| is_open)
        else {
            return false;
        };
        let Some(at) = found.position(number).filter(|&at| found.cells[at].1 == Cell::Deferred)
        else {
            return false;
        };
        let now = cx.now.steady;
        cx.link(round.group, place).deferrals.sample(now, now - self.sent.steady);
        let cell = write.map(Cell::Value).filter(Cell::is_well_formed);
        // One lookup may have a thousand large values. Those that find no room are asked for again.
        let kept = round.members[place].bytes as usize;
        let room = cx.tuning.limits.retained_reply_bytes / 2;
        match cell.filter(|cell| kept == 0 || kept + weight_of_cell(cell) <= room) {
            Some(cell) => {
                round.members[place].bytes += weight_of_cell(&cell) as u32;
                (found.cells[at].1, *has_follow_ups) = (cell, true);
            }
            None => {
                found.cells.remove(at);
                self.refused.insert(number);
            }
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
                self.shares[place] = (0, self.asked.len() as u16 - self.asked.blind);
            }
            let (lookup, values) = (self.asked.clone(), self.shares[place]);
            round.ask(cx, place, Request::Lookup { request: round.request, lookup, values });
        }
    }

    /// On how many keys each of the best members differs from the next. It is known once they have all answered.
    fn disagreements(&self) -> Option<SmallVec<[usize; 10]>> {
        let of = |place: &usize| Some(&self.columns[*place].as_ref()?.found.fingerprints[..]);
        let columns: SmallVec<[_; 10]> = self.best.iter().map(of).collect::<Option<_>>()?;
        let count = |(own, next): (&&[Fingerprint], &&[Fingerprint])| match own == next {
            true => 0,
            false => own.iter().zip(*next).filter(|(own, next)| own != next).count(),
        };
        Some(columns.iter().zip(columns.iter().cycle().skip(1)).map(count).collect())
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
            let (Some(counts), keys) = (self.disagreements(), self.asked.len()) else { return };
            let is_split = counts.iter().any(|count| is_too_split(*count, keys));
            let group = cx.group(round.group);
            group.fanout.compared(is_split, now, group.ranking.hedge());
            if !is_split {
                return self.best.clear();
            }
            // One that differs from both of its neighbours gives way to another.
            for (at, before) in
                counts.iter().enumerate().map(|(at, it)| ((at + 1) % counts.len(), it))
            {
                if is_dissenter(counts[at].min(*before), keys) {
                    group.links[self.best[at]].score.failed_values(1, 1, group.ranking.slack);
                    group.fanout.fell_short(now, group.ranking.hedge());
                }
            }
        }
        others.retain(|place| !self.best.contains(place));
        let group = cx.group(round.group);
        if !failed.is_empty() {
            group.fanout.fell_short(now, group.ranking.hedge());
        }
        for (&place, other) in failed.iter().zip(others) {
            self.shares.swap(place, other);
            group.links[place].score.failed_values(1, 1, group.ranking.slack);
        }
        if std::mem::take(&mut self.is_narrow) {
            self.is_widened = true;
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

    /// Whether a member's column holds a value that does not hash to the fingerprint beside it.
    fn has_false_value(&self, key: Key, place: usize, number: usize) -> bool {
        let column = self.columns[place].as_ref().filter(|it| !it.has_follow_ups);
        let own = column.map(|it| it.found.fingerprints[number]);
        matches!((own, self.cell(place, number)), (Some(own), Some(Cell::Value(write)))
            if own != Fingerprint::NO_ANSWER && columns::matches(key, write, own).is_none())
    }

    /// What a member has said of one key.
    fn shown(&self, place: usize, number: usize) -> Option<(Bounds, Box<Shown>)> {
        let Column { found, bounds, .. } = self.columns[place].as_ref()?;
        let fingerprint =
            Some(found.fingerprints[number]).filter(|it| *it != Fingerprint::NO_ANSWER)?;
        // A column gives no ballot for a final top. A promise at least shows that it is below the prepare's.
        let bound = self.asked.prepare.map_or(Ballot::MAX, |prepare| prepare.ballot.previous());
        let open = found.open_top(number);
        let (ballot, state) =
            open.map_or((bound, State::Final), |it| (it.ballot.min(bound), it.state));
        let top = if fingerprint == Fingerprint::ABSENT {
            Rank::ABSENT
        } else {
            Rank { ballot, fingerprint }
        };
        let body = match self.cell(place, number) {
            Some(Cell::Value(write)) => Some(Body::Value(write.clone())),
            _ => None,
        };
        Some((
            *bounds.of(&self.asked.reads[number])?,
            Box::new(Shown { top, state, body, proof: None }),
        ))
    }

    /// Closes a key, and frees its value. Returns what waited for it.
    fn close(&mut self, round: &mut Round, number: usize) -> Readers {
        self.open_count -= 1;
        if let Some(place) = self.source(number)
            && let Some(Column { found, .. }) = &mut self.columns[place]
            && let Some(at) = found.position(number)
        {
            let value = std::mem::replace(&mut found.cells[at].1, Cell::Deferred);
            round.members[place].bytes -= weight_of_cell(&value) as u32;
        }
        std::mem::take(&mut self.readers[number])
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
        let (slack, due) = (ranking.slack, now.max(self.sent.steady + ranking.latency));
        let patience = self.patience();
        let give_up_at = *self.give_up_at.get_or_insert(due + slack) + patience.unwrap_or(0);
        let deferred_until = give_up_at + 2 * ranking.deferral;
        let is_awaited = |place: &usize| now < give_up_at && round.members[*place].outstanding > 0;
        let awaits_all = self.is_widened || patience.is_some();
        let awaited: SmallVec<_> = if awaits_all { &ranking.places } else { ranking.trusted() }
            .iter()
            .copied()
            .filter(is_awaited)
            .collect();
        round.wake = if now < give_up_at { give_up_at } else { deferred_until };
        if self.checks.is_some() {
            return self.compare(cx, awaited.len());
        }
        let faults = cx.faults();
        let senders = self.inflow.senders((self.sent.steady, now), cx.group(round.group), faults);
        if round.wake <= now && !senders.is_empty() {
            round.wake = now + cx.tuning.min_hedge;
        }

        let follow_ups = self.follow_ups.replace(Vec::new()).filter(|_| !late);
        let numbers = follow_ups.as_deref().unwrap_or(&self.open);
        let mut failed: SmallVec<[usize; 10]> = smallvec::smallvec![0; self.shares.len()];
        let mut has_deferred: SmallVec<[bool; 10]> = smallvec::smallvec![false; self.shares.len()];
        for (number, verdict) in
            self.judge(cx, round, numbers, [awaited, senders], now < deferred_until)
        {
            match verdict {
                Verdict::Wait => continue,
                Verdict::Settled => {
                    self.close(round, number);
                    continue;
                }
                Verdict::AskAgain => {
                    let id = self.asked.reads[number];
                    self.close(round, number).into_iter().for_each(|job| cx.repeat_get(job, id));
                    continue;
                }
                Verdict::Leave => {}
                Verdict::LeaveForValue => {
                    if let Some(place) = self.source(number) {
                        failed[place] += 1;
                        has_deferred[place] |= self.cell(place, number) == Some(&Cell::Deferred);
                        if self.has_false_value(cx.key_of(self.asked.reads[number]), place, number)
                        {
                            cx.link(round.group, place).score.lied(Offence::ForgedRecord);
                        }
                    }
                }
            }
            let is_busy = cx.is_busy(round.group, self.asked.len());
            if is_busy && !self.is_of_prepares() && !cx.jobs.has_looked(&self.readers[number]) {
                for job in self.close(round, number) {
                    cx.jobs.note_look(job);
                    cx.repeat_get(job, self.asked.reads[number]);
                }
                continue;
            }
            let shown = |place| self.shown(place, number).map(|(bounds, it)| (place, bounds, it));
            let answers = (0..self.columns.len()).filter_map(shown).collect();
            let source = self.source(number);
            let is_small = |cell: &Cell| (1..=LARGE_VALUE).contains(&weight_of_cell(cell));
            let wants_spares =
                is_busy && source.and_then(|place| self.cell(place, number)).is_some_and(is_small);
            let asked = (0..round.members.len()).filter(|it| round.members[*it].asked).collect();
            let leaver = Leaver { began: self.sent, answers, asked, source, wants_spares };
            let readers = self.close(round, number);
            match self.is_of_prepares() {
                true => cx.jobs.tell(readers[0], News::Left(leaver.into())),
                false => cx.leavers.push((self.asked.reads[number], readers, leaver)),
            }
        }
        for (place, &count) in failed.iter().enumerate().filter(|(_, count)| **count > 0) {
            let (link, (start, end)) = (cx.link(round.group, place), self.shares[place]);
            let delay = slack + now.saturating_sub(deferred_until);
            link.score.failed_values(count, (end - start).into(), delay);
            if now >= deferred_until && has_deferred[place] {
                link.deferrals.sample(now, now - self.sent.steady);
            }
        }
        if follow_ups.is_none() {
            self.open.retain(|&number| !self.readers[usize::from(number)].is_empty());
        }
        if self.open_count == 0 {
            return Progress::Finished;
        }
        // Other members soon take over from those that keep doing this, and so show whether the queue is real.
        if now >= deferred_until && self.inflow.take_doubt(now) {
            let open = self.open.iter().map(|it| usize::from(*it));
            let sources = open.filter(|it| !self.readers[*it].is_empty()).map(|it| self.source(it));
            for place in BTreeSet::from_iter(sources.flatten()) {
                cx.link(round.group, place).score.failed_values(1, 1, slack);
            }
        }
        if self.patience() < patience {
            self.follow_ups = None;
            return self.advance(cx, round, false);
        }
        Progress::Waiting
    }

    fn patience(&self) -> Option<Micros> {
        patience(self.open_count, self.asked.len()).filter(|_| self.is_of_prepares())
    }
}
