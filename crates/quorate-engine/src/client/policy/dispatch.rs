//! What waits for each group's next batch, and that batch's departure.
//!
//! A batch carries new operations and the later rounds of earlier ones together, so that each member
//! gets one packet. The [flow controller](super::flow) says when it leaves, and how many new operations
//! it may take. The others wait here unsigned, oldest first, and so can be refused as not applied.

use std::collections::VecDeque;

use super::bandwidth::{Bandwidth, LARGE};
use super::flow::{FULL_BATCH, FULL_BYTES, Flow, Signal};
use super::pacing::{Parts, Timetable};
use super::route::Route;
use crate::client::context::Context;
use crate::client::jobs::JobId;
use crate::client::ops::lookup::{Lookup, Readers, Wanted};
use crate::client::ops::task::Phase;
use crate::client::ops::writes::RowId;
use crate::client::{Cause, Cipher, Client, Host};
use quorate_protocol::map::{GroupId, NodeId};
use quorate_protocol::record::Id;
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{self, Request};

/// Once a group has had to refuse work, nothing waits longer than this until its queue has emptied.
/// A backlog then ends soon after its cause.
const LONGEST_WAIT_IN_OVERLOAD: Micros = SECOND;
/// An operation that has waited for half of its time, while newer ones queued behind it, begins only
/// with this many times its usual duration left. Under overload durations swing widely, and a write
/// that runs out of time has an unknown outcome.
const MARGIN: Micros = 3;
/// A batch stops holding the window this long after it counts as late.
const EXPIRY: Micros = 50 * MILLISECOND;
/// So few writes, or rounds of single keys, send few packets and need no window to space them.
const FEW: usize = 8;
/// A client is paced if it is spread over this many groups, so that its batches have under
/// [`SMALL_BATCH`] operations. With fewer groups, pacing delays puts by more than it saves gets.
const MANY_GROUPS: usize = 8;
const SMALL_BATCH: usize = 128;
/// One of several groups may have this many operations waiting for each place that the client has
/// left, so a group that stalls never takes the last places from the others.
const WAITING_PER_FREE_PLACE: usize = 8;

pub(crate) enum Work {
    Get {
        needs_value: bool,
    },
    /// The first of a key's updates, with its size if that is known. Later ones join it, and take no
    /// place of their own.
    Update(RowId, usize),
}

impl Work {
    /// How much it is known to add to a later batch of writes.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Update(_, size) => *size,
            Self::Get { .. } => 0,
        }
    }

    /// How long it may take once it has begun. Each later round also waits for its batch.
    fn duration(&self, Signal { round_trip, vote_trip, .. }: Signal) -> Micros {
        match self {
            Self::Get { .. } => round_trip,
            Self::Update(..) => 2 * round_trip + vote_trip,
        }
    }
}

pub(crate) struct Waiting {
    pub(crate) job: JobId,
    pub(crate) id: Id,
    pub(crate) since: Micros,
    pub(crate) deadline: Micros,
    pub(crate) work: Work,
}

/// The operations that begin with one batch.
struct Boarded {
    reads: Vec<Wanted>,
    updated: Vec<RowId>,
    /// How many places the reads took.
    admitted_reads: usize,
}

/// The writes of one class of size. Small and large ones share the [limit](Bandwidth::limit), but a
/// few small ones may pass it, so that one large value does not hold them back until it is saved.
#[derive(Default)]
struct Lane {
    waiting: VecDeque<Waiting>,
    waiting_bytes: usize,
    begun_bytes: usize,
}

/// One group's share of the client's work.
pub(crate) struct Queue {
    pub(crate) flow: Flow,
    pub(crate) bandwidth: Bandwidth,
    pub(super) route: Route,
    timetable: Timetable,
    reads: VecDeque<Waiting>,
    /// The small writes, and the large ones.
    lanes: [Lane; 2],
    /// Gets that have begun and need a lookup again. They take no new place.
    pub(crate) repeats: VecDeque<Waiting>,
    /// Later rounds, each with the era of the link that it is meant for.
    pub(crate) requests: Vec<(NodeId, u64, Request)>,
    pub(crate) is_overloaded: bool,
}

impl Default for Queue {
    fn default() -> Self {
        let (route, timetable, reads, lanes, repeats, requests, is_overloaded) = Default::default();
        let (flow, bandwidth) = (Flow::new(), Bandwidth::default());
        Self { flow, bandwidth, route, timetable, reads, lanes, repeats, requests, is_overloaded }
    }
}

impl Queue {
    pub(crate) fn push(&mut self, waiting: Waiting) {
        if matches!(waiting.work, Work::Get { .. }) {
            return self.reads.push_back(waiting);
        }
        let lane = self.lane(self.bandwidth.load(waiting.work.bytes()));
        lane.waiting_bytes += waiting.work.bytes();
        lane.waiting.push_back(waiting);
    }

    fn lane(&mut self, load: usize) -> &mut Lane {
        &mut self.lanes[usize::from(load >= LARGE)]
    }

    /// Notes the end of a write that counted for `load`.
    pub(crate) fn unload(&mut self, load: usize) {
        self.lane(load).begun_bytes -= load;
    }

    /// How many operations have yet to begin.
    fn waiting(&self) -> usize {
        self.reads.len() + self.lanes.iter().map(|lane| lane.waiting.len()).sum::<usize>()
    }

    fn begun_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.begun_bytes).sum()
    }

    /// How many more bytes each lane may begin.
    fn spare_bytes(&self) -> [usize; 2] {
        let shared = self.bandwidth.limit.saturating_sub(self.begun_bytes());
        [shared.max(LARGE.saturating_sub(self.lanes[0].begun_bytes)), shared]
    }

    /// The waiting writes of each lane that has bytes to spare, with the lane's place.
    fn open_lanes(&self) -> impl Iterator<Item = (usize, &VecDeque<Waiting>)> {
        let (spare, lanes) = (self.spare_bytes(), self.lanes.iter().enumerate());
        lanes.filter(move |(at, _)| spare[*at] > 0).map(|(at, lane)| (at, &lane.waiting))
    }

    /// How many operations the next batch could take.
    fn ready(&self) -> usize {
        let (room, write_room) = self.flow.room();
        let writes: usize = self.open_lanes().map(|(_, waiting)| waiting.len()).sum();
        self.repeats.len() + room.min(self.reads.len() + writes.min(write_room))
    }

    /// Whether the writes that could begin, with so many `bytes` of signed writes, fill a batch.
    fn fills_bytes(&self, mut bytes: usize) -> bool {
        let writes = self.open_lanes().flat_map(|(_, waiting)| waiting);
        bytes >= FULL_BYTES
            || writes.take(self.flow.room().1).any(|waiting| {
                bytes += waiting.work.bytes();
                bytes >= FULL_BYTES
            })
    }

    /// Begins the oldest operation that the limits allow.
    fn admit(&mut self) -> Option<Waiting> {
        let (room, write_room) = self.flow.room();
        let read = self.reads.front().filter(|_| room > 0);
        let fronts = self.open_lanes().filter_map(|(at, waiting)| Some((waiting.front()?.job, at)));
        let write = fronts.min().filter(|_| write_room > 0);
        if read.is_some_and(|read| write.is_none_or(|(job, _)| read.job < job)) {
            self.flow.begin_read();
            return self.reads.pop_front();
        }
        let lane = &mut self.lanes[write?.1];
        self.flow.begin_write();
        lane.waiting.pop_front().inspect(|begun| lane.waiting_bytes -= begun.work.bytes())
    }

    /// Takes out an operation that the limits hold back, and that would have too little time left.
    fn shed(&mut self, now: Micros, signal: Signal) -> Option<Waiting> {
        let longest = if self.is_overloaded { LONGEST_WAIT_IN_OVERLOAD } else { Micros::MAX };
        let (room, write_room) = self.flow.room();
        let (spare, update_bytes) = (self.spare_bytes(), self.bandwidth.update_bytes);
        let mut is_any_held = false;
        let mut take = |queue: &mut VecDeque<Waiting>, room: usize| {
            let is_held = queue.len() > room;
            is_any_held |= is_held;
            let newest = queue.back().map_or(0, |last| last.since);
            queue.pop_front_if(|first| {
                let (waited, needed) = (now - first.since, first.work.duration(signal));
                let has_rival = newest > first.since + needed;
                let wanted = if has_rival { (MARGIN * needed).min(waited) } else { needed };
                let is_late = waited > needed && first.deadline < now + wanted;
                is_held && (waited > longest || is_late)
            })
        };
        let shed = take(&mut self.reads, room).or_else(|| {
            self.lanes.iter_mut().zip(spare).find_map(|(lane, spare)| {
                let count = lane.waiting.len();
                let fit = count * spare / lane.waiting_bytes.max(count * update_bytes).max(1);
                let room = if spare > 0 { write_room.min(fit.max(1)) } else { 0 };
                take(&mut lane.waiting, room).inspect(|it| lane.waiting_bytes -= it.work.bytes())
            })
        });
        self.is_overloaded = shed.is_some() || self.is_overloaded && is_any_held;
        shed
    }

    /// Empties it, for a new map to sort again. Says of each operation whether it has begun.
    pub(crate) fn drain(&mut self) -> impl Iterator<Item = (Waiting, bool)> {
        let writes = self.lanes.iter_mut().flat_map(|lane| {
            lane.waiting_bytes = 0;
            lane.waiting.drain(..)
        });
        let begun = self.repeats.drain(..).map(|waiting| (waiting, true));
        begun.chain(self.reads.drain(..).chain(writes).map(|new| (new, false)))
    }
}

impl<C: Cipher> Context<C> {
    /// Has a write of `size` count against its group's bytes until it ends.
    pub(crate) fn hold_load(&mut self, job: JobId, group: GroupId, size: usize) {
        let queue = self.queue(group);
        let load = queue.bandwidth.load(size);
        queue.lane(load).begun_bytes += load;
        self.jobs.hold_load(job, group, load as u32);
    }
}

impl<C: Cipher> Client<C> {
    /// Whether an operation on `id`, which has just been opened, must be refused for lack of room.
    pub(crate) fn is_crowded(&mut self, id: &Id) -> bool {
        let free = self.cx.tuning.max_in_flight.checked_sub(self.cx.jobs.operations());
        if free.is_some_and(|free| free > self.cx.jobs.operations()) {
            return false;
        }
        let is_shared = self.map().layout.groups.len() > 1;
        let queue = self.cx.queue(self.cx.group_of(id));
        let waiting = if is_shared { queue.waiting() } else { 0 };
        let is_crowded = free.is_none_or(|free| waiting > WAITING_PER_FREE_PLACE * free);
        queue.is_overloaded |= is_crowded;
        is_crowded
    }

    /// Sends every batch that may leave, and works out when the next could.
    pub(crate) fn dispatch(&mut self, host: &mut dyn Host) {
        let now = self.cx.now.steady;
        let mut next = Some(GroupId::MIN);
        self.next_departure = Micros::MAX;
        self.cx.review_gate();
        self.cx.pacing.review(
            now,
            (self.cx.jobs.operations(), self.cx.tuning.large_lookup),
            self.cx.queues.len(),
        );
        let mut queueing = 0;
        while let Some((&group, queue)) = next.and_then(|from| self.cx.queues.range(from..).next())
        {
            (next, queueing) = (group.checked_add(1), queueing.max(queue.flow.queueing()));
            self.dispatch_to(group, host);
        }
        let lull = self.cx.pacing.lull(now, self.tasks.is_empty(), queueing);
        self.next_departure =
            self.next_departure.min(lull).min(self.cx.gate.next_wake().unwrap_or(Micros::MAX));
        if lull <= now {
            // The next poll comes at once, and sends what was held.
            self.cx.pacing.take_break(now);
        }
    }

    fn dispatch_to(&mut self, group: GroupId, host: &mut dyn Host) {
        let now = self.cx.now.steady;
        if let Some(until) = self.review_route(group) {
            self.next_departure = self.next_departure.min(until);
            return;
        }
        let members = 3 * self.cx.faults() + 1;
        let (on_wire, queue) = (self.cx.outbox.on_wire(group), self.cx.queue(group));
        queue.flow.expire(now);
        queue.bandwidth.review(now, queue.begun_bytes(), on_wire);
        // Work that has begun waits for its last key. What its full batches leave over shares their packets.
        let mut is_left_over = false;
        loop {
            self.cx.release_places();
            self.shed(group, host);
            let limit = self.cx.queue(group).bandwidth.window();
            let stores = self.cx.outbox.ready((group, limit), &self.cx.tuning);
            let store_bytes = if stores > 0 { self.cx.outbox.bytes(group) } else { 0 };
            let Context { now: clock, pacing, queues, .. } = &mut self.cx;
            let queue = queues.get_mut(&group).expect("it has work");
            let ready = queue.ready();
            // A later round is a request to each member.
            let others = ready + queue.requests.len().div_ceil(members);
            let paced = queue.timetable.openings(*clock, pacing, (others, stores));
            let is_full = is_left_over || ready >= FULL_BATCH || queue.fills_bytes(store_bytes);
            is_left_over = queue.repeats.len() > FULL_BATCH;
            let parts = Parts {
                others: paced.any <= now || is_full,
                writes: paced.signed <= now || is_full,
            };
            let (has_others, has_stores) = (others > 0, stores > 0);
            let size = if parts.others { ready } else { 0 } + if parts.writes { stores } else { 0 };
            let (opening, is_due) =
                (queue.flow.opening(), parts.others && has_others || parts.writes && has_stores);
            if is_full || size >= FULL_BATCH || opening <= now && is_due {
                queue
                    .timetable
                    .departed(now, Parts { writes: parts.writes && has_stores, ..parts });
                self.depart(group, parts, size < SMALL_BATCH && store_bytes < FULL_BYTES / 2, host);
                continue;
            }
            // A pipeline runs at the pace of its slowest key, so later rounds don't wait for a queue to drain.
            if !queue.requests.is_empty() && queue.flow.is_pacing(now) && parts.others {
                queue.timetable.departed(now, Parts { others: true, writes: false });
                self.cx.send_queued(group);
                continue;
            }
            let dues = [has_others.then_some(paced.any), has_stores.then_some(paced.signed)];
            let wake = match dues.into_iter().flatten().min() {
                Some(due) => due.max(opening),
                None if queue.waiting() > 0 && opening > now => opening,
                None if queue.waiting() > 0 => now + EXPIRY,
                None => Micros::MAX,
            };
            self.next_departure = self.next_departure.min(wake);
            return;
        }
    }

    fn shed(&mut self, group: GroupId, host: &mut dyn Host) {
        let (now, queue) = (self.cx.now.steady, self.cx.queue(group));
        if queue.waiting() == 0 {
            queue.is_overloaded = false;
            return;
        }
        let signal = self.cx.group(group).ranking.signal;
        while let Some(Waiting { job, work, .. }) = self.cx.queue(group).shed(now, signal) {
            let cause = self.cx.blockage(group, |_| None).unwrap_or(Cause::Overloaded);
            let Work::Update(row, _) = work else {
                self.cx.jobs.fail(job, cause);
                continue;
            };
            if let Some(writes) = self.rows.get_mut(row).filter(|it| it.is_waiting()) {
                writes.refuse_queued(&mut self.cx, &cause);
            }
        }
        self.run_writes(host);
    }

    fn sign(&mut self, group: GroupId, host: &mut dyn Host) {
        for row in self.cx.outbox.take_due(group) {
            self.rows.get_mut(row).into_iter().for_each(|writes| writes.fall_due(&mut self.cx));
        }
        self.run_writes(host);
        let limit = self.cx.queue(group).bandwidth.window();
        while let Some(items) = self.cx.outbox.take((group, limit), &self.cx.tuning) {
            self.start_batch(group, items);
        }
        self.run_writes(host);
    }

    fn depart(&mut self, group: GroupId, parts: Parts, is_small: bool, host: &mut dyn Host) {
        if !parts.others {
            self.sign(group, host);
            return self.cx.send_queued(group);
        }
        let Boarded { mut reads, updated, admitted_reads } = self.board(group);
        // A key's last call may have left its turn, which must not hold up the next.
        self.cx.send_queued(group);
        let prepares = self.prepare_in_column(group, updated);
        self.run_writes(host);
        if parts.writes {
            self.sign(group, host);
        }
        let now = self.cx.now.steady;
        if !self.cx.is_busy(group, reads.len()) {
            let contended = reads.extract_if(.., |it| self.contended.contains(now, &it.id));
            for Wanted { id, readers, .. } in Vec::from_iter(contended) {
                self.start_get(id, readers, None);
            }
        }
        self.cx.send_queued(group);

        let request = if !reads.is_empty() {
            self.start(group, |cx, round| {
                Phase::Lookup(Box::new(Lookup::new(cx, round, reads, None)))
            })
        } else if let Some(request) = prepares.filter(|_| self.cx.pacing.is_on()) {
            request
        } else if admitted_reads > 0 && self.tasks.len() > FEW
            || self.cx.queue(group).flow.writes_begun() > FEW
            || self.cx.queue(group).flow.is_at_limit()
        {
            // An empty lookup is answered at once, so the window never waits for a disk or a key's line.
            self.last_request += 1;
            let patience = self.cx.group(group).ranking.signal.patience() as u32;
            let (request, lookup) =
                (self.last_request, wire::Lookup { patience, ..Default::default() });
            let empty = Request::Lookup { request, lookup: lookup.into(), values: (0, 0) };
            self.cx.send_to_all(group, &empty);
            request
        } else {
            return self.cx.queue(group).flow.end_reads(admitted_reads);
        };
        let (quorum, ranking) = (self.cx.quorum(), &self.cx.group(group).ranking);
        let (signal, expiry) = (ranking.signal, now + ranking.hedge() + EXPIRY);
        let is_spread = self.cx.queues.len().min(self.cx.jobs.operations()) >= MANY_GROUPS;
        let flow = &mut self.cx.queue(group).flow;
        flow.sent((request, admitted_reads), (now, expiry), quorum, signal);
        if is_small && is_spread {
            flow.pace(now, signal);
        }
    }

    /// Begins the operations of the next batch. Gets of one key share a read, which is sent after all of them began.
    fn board(&mut self, group: GroupId) -> Boarded {
        let mut updated = Vec::new();
        let (mut reads, mut admitted_reads) = (Vec::new(), 0);
        self.read_numbers.clear();
        let mut bytes = 0;
        for _ in 0..FULL_BATCH {
            if bytes >= FULL_BYTES {
                break;
            }
            let queue = self.cx.queue(group);
            let repeat = queue.repeats.pop_front().map(|waiting| (waiting, false));
            let Some((waiting, is_new)) = repeat.or_else(|| Some((queue.admit()?, true))) else {
                break;
            };
            let Waiting { job, id, work, .. } = waiting;
            bytes += work.bytes();
            let held = |row| Waiting { job, id, since: 0, deadline: 0, work: Work::Update(row, 0) };
            match work {
                Work::Get { needs_value } => {
                    admitted_reads += usize::from(is_new);
                    let number = *self.read_numbers.entry(id).or_insert(reads.len());
                    reads.resize_with(reads.len().max(number + 1), || Wanted {
                        id,
                        readers: Readers::new(),
                        needs_value: false,
                    });
                    reads[number].needs_value |= needs_value;
                    reads[number].readers.push(job);
                }
                Work::Update(row, _) if !is_new => {
                    updated.extend(self.cx.gate.admits(group, || held(row)).then_some(row))
                }
                Work::Update(row, _) => match self.rows.get_mut(row) {
                    Some(writes) if writes.is_waiting() => {
                        writes.admit(&mut self.cx, group);
                        updated.extend(self.cx.gate.admits(group, || held(row)).then_some(row));
                    }
                    _ => self.cx.queue(group).flow.end_write(),
                },
            }
        }
        Boarded { reads, updated, admitted_reads }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_put_with_little_time_to_spare_gives_way_to_newer_work_but_not_to_its_own_burst() {
        let trip = 200 * MILLISECOND;
        let signal = Signal { round_trip: trip, vote_trip: trip, ..Signal::default() };
        let put = |since| {
            let (deadline, work) = (since + 5 * SECOND, Work::Update(RowId::default(), 0));
            Waiting { job: since, id: Id([0; 16]), since, deadline, work }
        };
        let late = 5 * SECOND - 2 * put(0).work.duration(signal);
        let mut queue = Queue::default();
        (0..FULL_BATCH).for_each(|_| queue.flow.begin_write());
        queue.push(put(0));
        queue.push(put(1));
        assert!(queue.shed(late, signal).is_none());
        queue.push(put(2 * SECOND));
        assert!(queue.shed(2 * SECOND, signal).is_none());
        assert_eq!(queue.shed(late, signal).map(|shed| shed.since), Some(0));
    }

    #[test]
    fn a_write_is_refused_unsigned_while_earlier_ones_hold_the_bytes() {
        let mut queue = Queue::default();
        queue.lane(LARGE).begun_bytes = queue.bandwidth.limit;
        for job in 0..2 {
            let (id, work) = (Id([0; 16]), Work::Update(RowId::default(), 1 << 20));
            queue.push(Waiting { job, id, since: 0, deadline: SECOND, work });
        }
        assert!(queue.admit().is_none());
        assert_eq!(queue.shed(2 * SECOND, Signal::default()).map(|shed| shed.job), Some(0));
        queue.unload(LARGE);
        assert_eq!(queue.admit().map(|begun| begun.job), Some(1));
    }
}
