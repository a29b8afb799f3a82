//! Brings the copies of a round's unconfirmed ids up to new gets.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use pollster::block_on;
use quorate_engine::client::{Source, Success};
use quorate_engine::composite::{Decisions, Window};
use quorate_protocol::formats::ballot::Rank;
use quorate_protocol::record::{Id, MAX_VALUE};
use quorate_protocol::time::{MILLISECOND, Micros, Now};

use super::increment::Base;
use super::stretches::Stretches;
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
/// How many batches may end before an earlier one.
const AHEAD: usize = 512;
/// A get that fails for a cause that can pass is tried at least this often.
const TRIES: u32 = 3;
const PAUSE: Duration = Duration::from_millis(20);

/// Some ids that are got together.
struct Batch {
    number: usize,
    rows: Vec<(Id, Row)>,
    /// The places in `rows` of those whose gets have not succeeded.
    left: Vec<usize>,
    tries: u32,
    /// Present once a get has failed.
    give_up: Option<Instant>,
}

pub(super) struct Gets {
    pub(super) spool: Spool,
    pub(super) stretches: Stretches,
    pub(super) decisions: Decisions,
    pub(super) undecided: Undecided,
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
    window: Window,
    /// The length of the longest record lately. It bounds the window.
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
            base,
            fastest: Micros::MAX,
            unreadable: Reason::Malformed,
            lanes: Lanes::to_one_group(client, 1),
            room: client.room().count(0),
            patience,
            delay: DELAY,
            window: Window::new(Now::read().steady, DELAY),
            largest: MAX_VALUE,
        })
    }

    /// Takes a larger share of a busy cluster, so as to read faster than others write. Says whether it could.
    pub(super) fn hurry(&mut self) -> bool {
        let can_hurry = self.delay < LONGEST_DELAY;
        if can_hurry {
            self.delay *= 4;
            self.window = Window::new(Now::read().steady, self.delay);
        }
        can_hurry
    }

    /// How many gets may be in flight.
    pub(super) fn at_once(&self) -> usize {
        (self.window.bytes() / self.largest.max(1)).clamp(1, self.window.size().min(self.room))
    }

    /// Gets each id of `review`, and says whether any was not what its copy is. If a get finds the
    /// write that one before the round found, nothing newer was saved when the round began.
    pub(super) fn run(
        &mut self,
        review: &mut Review,
        output: &mut Writer,
        progress: &mut impl FnMut(u64, f64),
    ) -> Result<bool, Error> {
        let (mut running, mut ended) = (FuturesUnordered::new(), BTreeMap::new());
        let (mut begun, mut written, mut in_flight, mut count) = (0, 0, 0, 0);
        let mut has_changed = false;
        loop {
            let window = self.at_once();
            let run = window.div_ceil(2).min(RUN);
            while in_flight + run <= window && ended.len() < AHEAD {
                let rows = std::iter::from_fn(|| review.next().transpose()).take(run);
                let rows = rows.collect::<io::Result<Vec<_>>>().map_err(failed)?;
                if rows.is_empty() {
                    break;
                }
                let left = Vec::from_iter(0..rows.len());
                in_flight += rows.len();
                running.push(self.start(Batch {
                    number: begun,
                    rows,
                    left,
                    tries: 0,
                    give_up: None,
                }));
                begun += 1;
            }
            let Some((mut batch, began, reads)) = block_on(running.next()) else {
                return Ok(has_changed);
            };
            let reads = reads
                .unwrap_or_else(|error| batch.left.iter().map(|_| Err(error.clone())).collect());
            let now = Now::read().steady;
            for (place, read) in std::mem::take(&mut batch.left).into_iter().zip(reads) {
                match read {
                    Err(error) if !error.reason().is_unreadable_record() => {
                        let give_up =
                            *batch.give_up.get_or_insert_with(|| self.patience.for_a_fault());
                        let is_over = batch.tries >= TRIES && Instant::now() >= give_up;
                        if is_over || !error.is_retryable() {
                            return Err(error);
                        }
                        batch.left.push(place);
                    }
                    read => {
                        let found = read.as_ref().ok().and_then(|read| read.found.as_ref());
                        self.window.ended(began, now, found.map_or(0, Vec::len));
                        self.fastest = self.fastest.min(now - began);
                        let (id, row) = &mut batch.rows[place];
                        if let Ok(Success { source: Some(source), .. }) = &read {
                            self.undecided.note(*id, source, &mut self.spool).map_err(failed)?;
                        }
                        has_changed |= self.keep((id, row), read).map_err(failed)?;
                        in_flight -= 1;
                    }
                }
            }
            if !batch.left.is_empty() {
                std::thread::sleep(PAUSE);
                running.push(self.start(batch));
                continue;
            }
            ended.insert(batch.number, batch.rows);
            while let Some(rows) = ended.remove(&written) {
                rows.iter().try_for_each(|(id, row)| output.push(*id, row)).map_err(failed)?;
                (written, count) = (written + 1, count + rows.len() as u64);
                progress(count, share_before(rows[0].0));
            }
        }
    }

    /// Gives the batch back with its start, and the results of its gets.
    #[allow(clippy::type_complexity)]
    fn start(
        &mut self,
        mut batch: Batch,
    ) -> impl Future<Output = (Batch, Micros, Result<Vec<Result<Success, Error>>, Error>)> + use<>
    {
        let ids = Vec::from_iter(batch.left.iter().map(|&place| batch.rows[place].0));
        let counts = (ids.len(), self.at_once());
        let (lane, now) = (self.lanes.next(counts, || ids[0]), Now::read().steady);
        batch.tries += 1;
        let reads = lane.spawner().read_records(now + lane.timeout_micros(), ids);
        reads.map(move |reads| (batch, now, reads))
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
        let is_old = source
            .zip(self.base.as_ref())
            .is_some_and(|(it, base)| it.rank.ballot < base.floor.of(id));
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
