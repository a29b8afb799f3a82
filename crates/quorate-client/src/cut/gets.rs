//! Brings the copies of a round's unconfirmed ids up to new gets.
//!
//! Each group has a window of its own, and the ids that come next are got from all of their groups at once. So a short
//! round takes one round trip, however many groups there are.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pollster::block_on;
use quorate_engine::client::{Source, Success};
use quorate_engine::composite::{Decisions, MAX_BYTES, Window};
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::map::GroupId;
use quorate_protocol::record::{Fingerprint, Id, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, Micros, Now};

use super::increment::Base;
use super::stretches::Stretches;
use super::suspects::Suspects;
use super::table::{Review, Writer};
use super::undecided::Undecided;
use super::views::{Copy, Row};
use super::{Patience, Settings, failed, share_before};
use crate::Client;
use crate::error::{Error, Reason};
use crate::lanes::{Lanes, RUN};
use crate::spool::Spool;

/// How long its reads may wait in queues, at first and at most.
const DELAY: Micros = 3 * MILLISECOND;
const LONGEST_DELAY: Micros = 192 * MILLISECOND;
/// It takes a larger share of a busy cluster if it reads less than this many times as fast as others write.
const LEAD: u32 = 3;
/// How many rows may wait for their gets, or for an earlier one's.
const AHEAD: usize = 1 << 17;
/// A get that fails for a cause that can pass is tried at least this often.
const TRIES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(20);

/// Some ids of one group that are got together.
struct Batch {
    group: GroupId,
    /// Those whose gets have not succeeded, each with the number of its row.
    left: Vec<(u64, Id)>,
    tries: u32,
    /// Present once a get has failed.
    give_up: Option<Instant>,
}

/// Says when a round reads too slowly for the rounds to get shorter soon.
struct Schedule {
    allowed: Duration,
    next_look: Duration,
}

impl Schedule {
    /// For the changes that were made in `span`.
    fn new(span: Duration) -> Self {
        Self { allowed: span / LEAD, next_look: span / LEAD / 8 }
    }

    /// Takes how long the round has read, and what share of its ids. The windows get time to grow between two looks.
    fn is_behind(&mut self, elapsed: Duration, share: f64) -> bool {
        let is_due = elapsed >= self.next_look;
        if is_due {
            self.next_look = elapsed + self.allowed / 8;
        }
        is_due && elapsed > self.allowed.mul_f64(share)
    }
}

/// The gets of one group.
struct Queue {
    window: Window,
    waiting: VecDeque<(u64, Id)>,
    in_flight: usize,
}

impl Queue {
    fn new(window: Window) -> Self {
        Self { window, waiting: VecDeque::new(), in_flight: 0 }
    }

    /// How many gets of records this large may be in flight.
    fn size(&self, largest: usize) -> usize {
        (self.window.bytes() / largest.max(1)).clamp(1, self.window.size())
    }
}

pub(super) struct Gets {
    pub(super) spool: Spool,
    pub(super) stretches: Stretches,
    pub(super) decisions: Decisions,
    pub(super) undecided: Undecided,
    /// Whose lists have caused gets in vain since this was last taken.
    pub(super) suspects: Suspects,
    /// Present if only the changes are copied.
    pub(super) base: Option<Base>,
    /// The least time that a batch has taken.
    pub(super) fastest: Micros,
    /// Why the last unreadable record was so.
    pub(super) unreadable: Reason,
    lanes: Lanes,
    room: usize,
    patience: Patience,
    delay: Micros,
    queues: BTreeMap<GroupId, Queue>,
    /// The length of the longest record lately. It bounds the windows.
    largest: usize,
}

impl Gets {
    pub(super) fn new(
        client: &Client,
        settings: &Settings,
        base: Option<Base>,
        patience: Patience,
    ) -> io::Result<Self> {
        Ok(Self {
            spool: Spool::new(&settings.temp_dir)?,
            stretches: Stretches::default(),
            decisions: Decisions::default(),
            undecided: Undecided::new(settings.max_ids / 8),
            suspects: Suspects::default(),
            base,
            fastest: Micros::MAX,
            unreadable: Reason::Malformed,
            lanes: Lanes::to_all_groups(client),
            room: client.room().count(0),
            patience,
            delay: DELAY,
            queues: BTreeMap::new(),
            largest: MAX_VALUE,
        })
    }

    /// Goes back to its first share.
    pub(super) fn relax(&mut self) {
        self.allow_delay(DELAY);
    }

    fn allow_delay(&mut self, delay: Micros) {
        let adjust =
            |(group, it): (_, Queue)| (group, Queue { window: it.window.with_delay(delay), ..it });
        self.queues = std::mem::take(&mut self.queues).into_iter().map(adjust).collect();
        self.delay = delay;
    }

    /// How many gets may be in flight, over all groups.
    pub(super) fn at_once(&self) -> usize {
        let each = self.queues.values().map(|it| it.size(self.largest));
        each.sum::<usize>().min(MAX_BYTES / self.largest.max(1)).clamp(1, self.room)
    }

    /// Gets each id of `review`, and says whether any was not what its copy is. If a get finds the
    /// write that one before the round found, nothing newer was saved when the round began. If the ids are
    /// changes, `span` is the time in which they were made.
    pub(super) fn run(
        &mut self,
        (review, span): (&mut Review, Option<Duration>),
        output: &mut Writer,
        progress: &mut impl FnMut(u64, f64),
    ) -> Result<bool, Error> {
        // The rows after the first `count`, each with whether it has been got.
        let (mut rows, mut count) = (VecDeque::<(Id, Row, bool)>::new(), 0);
        let (mut running, mut in_flight, mut has_changed) = (FuturesUnordered::new(), 0, false);
        let (start, mut schedule) = (Instant::now(), span.map(Schedule::new));
        loop {
            // It reads on between batches, so that the first begin soon.
            for _ in
                0..(AHEAD - rows.len()).min(self.at_once() + 4 * RUN * self.queues.len().max(1))
            {
                let Some((id, row)) = review.next().map_err(failed)? else { break };
                let new = || Queue::new(Window::new(Now::read().steady, self.delay));
                let queue = self.queues.entry(output.group_of(&id)).or_insert_with(new);
                queue.waiting.push_back((count + rows.len() as u64, id));
                rows.push_back((id, row, false));
            }
            for batch in self.next_batches(&mut in_flight) {
                running.push(self.start(batch));
            }
            let Some((mut batch, began, reads)) = block_on(running.next()) else {
                return Ok(has_changed);
            };
            let reads = reads
                .unwrap_or_else(|error| batch.left.iter().map(|_| Err(error.clone())).collect());
            let now = Now::read().steady;
            for ((number, id), read) in std::mem::take(&mut batch.left).into_iter().zip(reads) {
                match read {
                    Err(error) if !error.reason().is_unreadable_record() => {
                        let give_up =
                            *batch.give_up.get_or_insert_with(|| self.patience.for_a_fault());
                        let is_over = batch.tries >= TRIES && Instant::now() >= give_up;
                        if is_over || !error.is_retryable() {
                            return Err(error);
                        }
                        batch.left.push((number, id));
                    }
                    read => {
                        let found = read.as_ref().ok().and_then(|read| read.found.as_ref());
                        let queue = self.queues.get_mut(&batch.group).expect("it has had a get");
                        queue.window.ended(began, now, found.map_or(0, Vec::len));
                        (queue.in_flight, in_flight) = (queue.in_flight - 1, in_flight - 1);
                        self.fastest = self.fastest.min(now - began);
                        let (id, row, is_got) = &mut rows[(number - count) as usize];
                        if let Ok(Success { source: Some(source), .. }) = &read {
                            self.undecided.note(*id, source, &mut self.spool).map_err(failed)?;
                        }
                        let dispute = read.as_ref().ok().filter(|_| row.is_disputed());
                        let dispute = dispute.map(|it| (self.listed(id, it), it.bytes_read()));
                        if self.keep((id, row), read).map_err(failed)? {
                            has_changed = true;
                        } else if let Some((record, bytes)) = dispute {
                            let finished = review.lists[&batch.group].finished;
                            let members = row.dissenters(record) & finished;
                            self.suspects.note(batch.group, members, bytes);
                        }
                        *is_got = true;
                    }
                }
            }
            if !batch.left.is_empty() {
                std::thread::sleep(PAUSE);
                running.push(self.start(batch));
                continue;
            }
            let mut last = None;
            while let Some((id, row, _)) = rows.pop_front_if(|it| it.2) {
                output.push(id, &row).map_err(failed)?;
                (last, count) = (Some(id), count + 1);
            }
            let Some(share) = last.map(share_before) else { continue };
            progress(count, share);
            if schedule.as_mut().is_some_and(|it| it.is_behind(start.elapsed(), share)) {
                self.allow_delay(LONGEST_DELAY.min(4 * self.delay));
            }
        }
    }

    /// Takes the gets that the windows have room for, and adds them to `in_flight`. The lowest ids come first.
    fn next_batches(&mut self, in_flight: &mut usize) -> Vec<Batch> {
        let (most, mut batches) = (self.at_once(), Vec::new());
        let mut queues =
            Vec::from_iter(self.queues.iter_mut().filter(|it| !it.1.waiting.is_empty()));
        queues.sort_unstable_by_key(|it| it.1.waiting[0].0);
        for (&group, queue) in queues {
            let window = queue.size(self.largest).min(most);
            while let run @ 1.. = window.div_ceil(2).min(RUN).min(queue.waiting.len())
                && queue.in_flight + run <= window
                && *in_flight + run <= most
            {
                (queue.in_flight, *in_flight) = (queue.in_flight + run, *in_flight + run);
                let left = queue.waiting.drain(..run).collect();
                batches.push(Batch { group, left, tries: 0, give_up: None });
            }
        }
        batches
    }

    /// Gives the batch back with its start, and the results of its gets.
    #[allow(clippy::type_complexity)]
    fn start(
        &mut self,
        mut batch: Batch,
    ) -> impl Future<Output = (Batch, Micros, Result<Vec<Result<Success, Error>>, Error>)> + use<>
    {
        let ids = Vec::from_iter(batch.left.iter().map(|it| it.1));
        let counts = (ids.len(), self.at_once());
        let (lane, now) = (self.lanes.next(counts, || ids[0]), Now::read().steady);
        batch.tries += 1;
        let reads = lane.spawner().read_records(now + lane.timeout_micros(), ids);
        reads.map(move |reads| (batch, now, reads))
    }

    fn is_below_floor(&self, id: &Id, rank: Rank) -> bool {
        self.base.as_ref().is_some_and(|base| rank.ballot < base.floor.of(id))
    }

    /// What the list of a member that agrees with this get shows.
    fn listed(&self, id: &Id, read: &Success) -> Option<Fingerprint> {
        let rank = read.source.map(|it| it.rank).filter(|it| *it != Rank::ABSENT);
        rank.filter(|it| !self.is_below_floor(id, *it)).map(|it| it.fingerprint)
    }

    /// Makes a get's result the copy of its id. Says whether that changed the copy.
    fn keep(
        &mut self,
        (id, row): (&Id, &mut Row),
        read: Result<Success, Error>,
    ) -> io::Result<bool> {
        let read = read.map_err(|error| error.reason().clone());
        self.largest =
            read.as_ref().map_or(0, Success::bytes_read).max(self.largest - self.largest / 16);
        if let (Ok(Success { source: Some(source), .. }), Copy::Write { rank, .. }) =
            (&read, row.copy)
            && (source.rank == rank || row.is_disputed() && is_older(source, rank))
        {
            return Ok(false);
        }
        // A write below the floor is no change. If it counted, a liar could list another in every round.
        let source = read.as_ref().ok().and_then(|it| it.source.filter(|_| it.found.is_some()));
        let is_old = source.is_some_and(|it| self.is_below_floor(id, it.rank));
        match row.copy {
            Copy::Unchanged if is_old => Ok(false),
            Copy::Wanted if is_old => self.replace((id, row), read).map(|_| false),
            _ => self.replace((id, row), read),
        }
    }

    /// The same, even if the result is older than the copy.
    pub(super) fn replace(
        &mut self,
        (id, row): (&Id, &mut Row),
        read: Result<Success, Reason>,
    ) -> io::Result<bool> {
        let noted = read.and_then(|read| {
            let Some((plaintext, source)) = read.found.zip(read.source) else { return Ok(None) };
            let copied = (plaintext.into(), source.origin);
            let body = self.decisions.note(&copied)?;
            self.base.iter_mut().for_each(|base| base.note(&body));
            Ok(Some((source.rank, copied)))
        });
        row.copy = match (noted, row.copy) {
            (Ok(None), Copy::Unchanged | Copy::Wanted | Copy::Absent) => {
                row.copy = Copy::Absent;
                return Ok(false);
            }
            (Err(_), Copy::Unreadable) => return Ok(false),
            (Ok(None), _) => Copy::Absent,
            (Err(reason), _) => {
                self.unreadable = reason;
                Copy::Unreadable
            }
            (Ok(Some((rank, (plaintext, origin)))), _) => {
                let place = self.spool.push(plaintext.into())?;
                self.stretches.note(*id, self.spool.end());
                Copy::Write { rank, origin, place }
            }
        };
        Ok(true)
    }
}

/// Whether a get has found something older than a copy of this rank, which is then still current. Beside an
/// unfinished write the gets of a key can alternate for ever, so the copy stays.
fn is_older(found: &Source, copy: Rank) -> bool {
    let may_be_dropped =
        found.missing_under.is_some_and(|it| it.clock > 0 && it.ballot > copy.ballot);
    found.rank < copy && !may_be_dropped
}

#[test]
fn a_round_hurries_only_while_it_reads_too_slowly() {
    let hurries = |seconds_for_all: f64| {
        let mut schedule = Schedule::new(Duration::from_secs(48));
        let is_behind = |second: &u64| {
            schedule.is_behind(Duration::from_secs(*second), *second as f64 / seconds_for_all)
        };
        Vec::from_iter((0..8).filter(is_behind))
    };
    assert_eq!([hurries(15.0), hurries(17.0)], [vec![], vec![2, 4, 6]]);
}

#[test]
fn a_copy_stays_only_beside_an_older_write_or_an_absence_that_no_drop_explains() {
    use quorate_protocol::formats::ballot::{Ballot, Era};
    use quorate_protocol::formats::bounds::Horizon;

    let rank = |counter| Rank { ballot: Ballot::at(Era::FIRST, counter), ..Rank::ABSENT };
    let stays = |found, missing_under| {
        let (origin, watermark) = Default::default();
        let (ancestors, is_decided) = ([0; _], true);
        is_older(
            &Source { rank: found, origin, watermark, missing_under, ancestors, is_decided },
            rank(5),
        )
    };
    let absent =
        |counter, clock| stays(Rank::ABSENT, Some(Horizon { ballot: rank(counter).ballot, clock }));
    assert!(stays(rank(4), None) && !stays(rank(6), None));
    assert!(absent(5, 1) && absent(6, 0) && !absent(6, 1));
}
