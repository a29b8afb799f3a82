//! What the columns so far come to for each key.

use std::sync::Arc;

use smallvec::SmallVec;

use super::Lookup;
use crate::client::context::Context;
use crate::client::jobs::News;
use crate::client::ops::round::Round;
use crate::client::ops::writes::STRIDE;
use crate::client::policy::inflow::LARGE_VALUE;
use crate::client::{Cipher, Times};
use quorate_protocol::formats::ballot::{Ballot, Rank};
use quorate_protocol::formats::write::{Flags, HashedWrite, Write};
use quorate_protocol::prefetch::{prefetch, prefetch_start};
use quorate_protocol::record::Fingerprint;
use quorate_protocol::register::{Context as _, Read, Witnesses};
use quorate_protocol::rules::columns::{self, Tally};
use quorate_protocol::rules::tally;
use quorate_protocol::wire::Cell;

/// What a pass over the open keys needs to know of the members.
struct View<'a> {
    columns: SmallVec<[(usize, &'a [Fingerprint]); 10]>,
    witnesses: Witnesses,
    /// The members that are still worth waiting for.
    awaited: SmallVec<[usize; 10]>,
    awaits_deferred: bool,
    /// The members that are still sending large values.
    senders: SmallVec<[usize; 10]>,
    /// f+1 of any 2f+1 of those that have answered have reached this watermark.
    watermark: Ballot,
    times: Option<Times>,
    /// The last absent key's holders and result, if they would give any other key the same.
    absent: Option<(SmallVec<[usize; 10]>, Option<Read>)>,
}

impl View<'_> {
    fn places(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().map(|(place, _)| *place)
    }
}

pub(super) enum Verdict {
    Wait,
    Settled,
    /// The members disagree.
    Leave,
    /// They agree, and nobody has shown the value.
    LeaveForValue,
    /// They agree, and its source had no room for the value among the others.
    AskAgain,
}

impl Lookup {
    fn settle_read(
        &self,
        cx: &mut Context<impl Cipher>,
        view: &mut View,
        (number, tally, of_source): (usize, Tally, Option<HashedWrite>),
    ) -> Verdict {
        let key = cx.key_of(self.asked.reads[number]);
        let agreed = match tally {
            Tally::Agreed(fingerprint) => fingerprint,
            Tally::Short(by) if by <= view.awaited.len() => return Verdict::Wait,
            Tally::Short(_) => return Verdict::Leave,
        };
        let read = if agreed == Fingerprint::ABSENT {
            match self.absent(cx, view, number) {
                Some(read) => read,
                None if view.awaited.is_empty() => return Verdict::Leave,
                None => return Verdict::Wait,
            }
        } else if number >= self.valued
            && !(self.is_of_prepares() && Flags::of(agreed, cx).is_intent)
        {
            Read { write: None, watermark: view.watermark, missing_under: None }
        } else {
            if number >= self.valued {
                cx.group(cx.group_of(&key.id)).fanout.met_flag();
            }
            let source = self.source(number);
            let shown = |place| match self.cell(place, number)? {
                Cell::Value(write) => columns::matches(key, write, agreed),
                Cell::Deferred => None,
            };
            let mut others = view.places().filter(|&it| Some(it) != source);
            match source.zip(of_source).or_else(|| others.find_map(|it| Some((it, shown(it)?)))) {
                Some((place, write)) => {
                    if write.ciphertext().len() > LARGE_VALUE {
                        let now = cx.now.steady;
                        let link = cx.link(cx.group_of(&key.id), place);
                        link.gave_large_at = Some(now);
                        link.large_values.sample(now, now - self.sent.steady);
                    }
                    Read { write: Some(write), watermark: view.watermark, missing_under: None }
                }
                None => return self.await_value(cx, view, number),
            }
        };
        if self.is_of_prepares() {
            let Read { write, watermark, missing_under } = read;
            let read = Read { write: write.map(Arc::new), watermark, missing_under };
            cx.jobs.tell(self.readers[number][0], News::Agreed(agreed, read, view.witnesses));
        } else {
            cx.counters.count_read(1 + usize::from(cx.jobs.has_looked(&self.readers[number])));
            let unread =
                read.write.is_none().then_some(Rank { fingerprint: agreed, ..Rank::ABSENT });
            cx.end_read(&self.readers[number], key.id, (&read, unread), view.times);
        }
        Verdict::Settled
    }

    /// The result for a key that 2f+1 members call absent, once their horizon is backed.
    fn absent(
        &self,
        cx: &mut Context<impl Cipher>,
        view: &mut View,
        number: usize,
    ) -> Option<Read> {
        let holders =
            view.columns.iter().filter(|(_, column)| column[number] == Fingerprint::ABSENT);
        let holders: SmallVec<[usize; 10]> = holders.map(|(place, _)| *place).collect();
        if let Some((_, read)) = view.absent.as_ref().filter(|(last, _)| *last == holders) {
            return read.clone();
        }
        let mut tally = tally::Tally::new(cx.threshold());
        for &member in &holders {
            let (bounds, shown) = self.shown(member, number)?;
            tally.add(tally::Answer { member, top: shown.top, state: shown.state, bounds });
        }
        let read = Read {
            write: None,
            watermark: tally.watermark_of(Fingerprint::ABSENT),
            missing_under: tally.missing_under(Rank::ABSENT),
        };
        let key = cx.key_of(self.asked.reads[number]);
        let is_backed = |horizon| cx.evidence(cx.group_of(&key.id)).is_backed(&key, horizon);
        let read = read.missing_under.is_some_and(is_backed).then_some(read);
        let is_uniform = self.columns.iter().flatten().all(|column| column.bounds.0.len() <= 1);
        view.absent = is_uniform.then(|| (holders, read.clone()));
        read
    }

    /// The verdict on a key whose agreed value nobody has shown yet.
    fn await_value(&self, cx: &Context<impl Cipher>, view: &View, number: usize) -> Verdict {
        let Some(source) = self.source(number) else { return Verdict::LeaveForValue };
        let is_deferred = self.cell(source, number) == Some(&Cell::Deferred);
        if view.awaited.contains(&source) || view.awaits_deferred && is_deferred {
            return Verdict::Wait;
        }
        let is_queued = view.senders.contains(&source)
            && self.readers[number].iter().all(|job| cx.jobs.can_wait(*job, cx.now.steady));
        match is_queued {
            true if is_deferred || self.columns[source].is_none() => Verdict::Wait,
            true if self.refused.contains(&number) => Verdict::AskAgain,
            _ => Verdict::LeaveForValue,
        }
    }

    /// The value of a key's source, if the members have agreed on a fingerprint for it to match.
    fn offered(&self, number: usize, tally: Tally) -> Option<(&Write, Fingerprint)> {
        let Tally::Agreed(agreed) = tally else { return None };
        let Cell::Value(write) = self.cell(self.source(number)?, number)? else { return None };
        Some((write, agreed))
    }

    /// A hint that a key is about to be judged. The keys' order is not that of the columns.
    fn prefetch(&self, view: &View, number: u16) {
        let number = usize::from(number);
        prefetch(&self.readers[number]);
        prefetch(&self.asked.reads[number]);
        view.columns.iter().for_each(|(_, column)| prefetch(&column[number]));
        let column = self.source(number).and_then(|place| self.columns[place].as_ref());
        column
            .and_then(|it| it.found.cells.get(it.found.likely_position(number)?))
            .into_iter()
            .for_each(prefetch);
    }

    /// Gives a verdict on each of the keys with these numbers that is still open.
    pub(super) fn judge(
        &self,
        cx: &mut Context<impl Cipher>,
        round: &Round,
        numbers: &[u16],
        [awaited, senders]: [SmallVec<[usize; 10]>; 2],
        awaits_deferred: bool,
    ) -> Vec<(usize, Verdict)> {
        let answered = self.columns.iter().enumerate();
        let columns: SmallVec<_> = answered
            .filter_map(|(place, column)| Some((place, &column.as_ref()?.found.fingerprints[..])))
            .collect();
        let watermarks =
            self.columns.iter().flatten().map(|column| column.bounds.lowest_watermark());
        let mut watermarks: SmallVec<[Ballot; 10]> = watermarks.collect();
        let watermark = *watermarks.select_nth_unstable(cx.faults()).1;
        let times = cx.read_times(round.group, self.sent);
        let witnesses = columns.iter().map(|(place, _)| *place).collect();
        let mut view = View {
            columns,
            witnesses,
            awaited,
            awaits_deferred,
            senders,
            watermark,
            times,
            absent: None,
        };
        let mut verdicts = Vec::with_capacity(self.open_count.min(numbers.len()));
        let mut strides = numbers.chunks(STRIDE).peekable();
        while let Some(stride) = strides.next() {
            strides.peek().into_iter().copied().flatten().for_each(|it| self.prefetch(&view, *it));
            let open = stride.iter().map(|&number| usize::from(number));
            let open = open.filter(|&number| !self.readers[number].is_empty());
            let tally = |number| (number, columns::tally(cx.threshold(), &view.columns, number));
            let stride = SmallVec::<[_; STRIDE]>::from_iter(open.map(tally));
            if stride.is_empty() {
                continue;
            }
            let (mut places, mut values) =
                (SmallVec::<[_; STRIDE]>::new(), SmallVec::<[_; STRIDE]>::new());
            for &(number, tally) in &stride {
                cx.jobs.prefetch(self.readers[number][0]);
                let Some((write, agreed)) = self.offered(number, tally) else { continue };
                prefetch_start(&write.ciphertext);
                places.push(number);
                values.push((cx.key_of(self.asked.reads[number]), write, agreed));
            }
            let mut matched = columns::match_all(values.iter().copied());
            let mut places = places.into_iter().peekable();
            for (number, tally) in stride {
                let of_source = places.next_if_eq(&number).and_then(|_| matched.next()?);
                verdicts
                    .push((number, self.settle_read(cx, &mut view, (number, tally, of_source))));
            }
        }
        verdicts
    }
}
