//! The flow controller of one group: when a batch may leave, and how many operations may begin. It
//! can't change an answer.
//!
//! A *window* bounds the unanswered batches, and so the packets. Two *limits* bound the operations
//! that have begun, and so the queues. All follow one [`Signal`], which f liars can't raise.

use std::collections::VecDeque;

use quorate_protocol::time::{MILLISECOND, Micros, SECOND};
use quorate_protocol::wire::{MAX_LOOKUP, RequestId};

/// No delay counts for more than this. A member without a session is taken to have it.
pub(crate) const LONGEST_DELAY: Micros = SECOND;
/// A batch of this many operations gains nothing by waiting for more.
pub(crate) const FULL_BATCH: usize = MAX_LOOKUP;
/// Nor does one with this many bytes of writes. Larger ones leave the client and the replicas idle in turn.
pub(crate) const FULL_BYTES: usize = 64 << 10;
const MAX_WINDOW: u64 = 32;
/// Batches that are not full are never spaced more closely than this.
const LEAST_GAP: Micros = 2 * MILLISECOND;
/// Under overload, the limits hold the queueing delay near this. Packets alone can queue for over
/// 50 ms, and smaller batches only make that worse. Longer queues let the slowest members fall so far
/// behind that the group stalls whenever it needs them.
const TARGET_QUEUEING: Micros = 100 * MILLISECOND;
/// A paced batch follows the last by this many times the queueing delay beyond [`FREE_QUEUEING`].
const QUEUES_A_PACE: Micros = 8;
const FREE_QUEUEING: Micros = 5 * MILLISECOND;
const LONGEST_PACE: Micros = 300 * MILLISECOND;
/// An update waits in a queue six times, so a short timeout needs a target this many times shorter.
const QUEUES_A_TIMEOUT: Micros = 16;
/// A least delay may rise by one part in this many of the time that passes, so that a slightly longer
/// [route](super::route) is learned.
const DRIFT: Micros = 1000;
/// A reply counts as arriving for this long after its last bytes.
const LONGEST_LULL: Micros = 500 * MILLISECOND;
/// How long it takes a member to live down one late reply.
const WORST_FADES: Micros = 2 * SECOND;
/// A delay that has had no sample for this long counts for half.
const HALF_LIFE: Micros = 10 * SECOND;
/// How many unanswered requests are timed for one member.
const MAX_OWED: usize = 256;

/// How long one member takes to give one kind of reply.
#[derive(Default)]
pub(crate) struct Delay {
    least: Micros,
    smoothed: Micros,
    /// The longest of late, as of the last reply.
    worst: Micros,
    heard: Option<Micros>,
    /// When the first and the last bytes came of a reply that is unfinished.
    arriving: Option<(Micros, Micros)>,
    /// The requests that it has yet to answer, oldest first, and when each was sent.
    owed: VecDeque<(RequestId, Micros)>,
}

impl Delay {
    pub(crate) fn asked(&mut self, now: Micros, request: RequestId) {
        if self.owed.len() < MAX_OWED && self.owed.back().is_none_or(|last| last.0 < request) {
            self.owed.push_back((request, now));
        }
    }

    /// Returns whether the reply was owed. One that passes over earlier requests is as late as they.
    pub(crate) fn replied(&mut self, now: Micros, request: RequestId) -> bool {
        let Some(&(_, sent)) = self.owed.front().filter(|oldest| oldest.0 <= request) else {
            return false;
        };
        self.owed.drain(..self.owed.partition_point(|owed| owed.0 <= request));
        self.sample(now, now - sent);
        true
    }

    /// Notes that part of a reply has come.
    pub(crate) fn receiving(&mut self, now: Micros) {
        self.arriving = Some((self.arriving.map_or(now, |(first, _)| first), now));
    }

    /// Notes that a whole reply has come.
    pub(crate) fn received(&mut self) {
        self.arriving = None;
    }

    /// For how long a reply has been arriving, if one is.
    pub(crate) fn arriving_for(&self, now: Micros) -> Option<Micros> {
        self.arriving.filter(|(_, last)| now < last + LONGEST_LULL).map(|(first, _)| now - first)
    }

    /// A refusal says nothing of how long an answer takes.
    pub(crate) fn refused(&mut self, request: RequestId) {
        self.owed.retain(|owed| owed.0 != request);
    }

    pub(crate) fn sample(&mut self, now: Micros, delay: Micros) {
        let delay = delay.min(LONGEST_DELAY);
        let faded = self.heard.map_or(0, |then| WORST_FADES.min(now - then));
        self.worst = delay.max(self.worst - (self.worst * faded).div_ceil(WORST_FADES));
        (self.least, self.smoothed) = match self.heard.replace(now) {
            None => (delay, delay),
            // The end of an outage shows at once.
            Some(_) if delay < self.smoothed / 8 => (self.least.min(delay), 2 * delay),
            Some(then) => (
                delay.min(self.least + (now - then).div_ceil(DRIFT)),
                (3 * self.smoothed + delay) / 4,
            ),
        };
    }

    /// Takes in a route that has grown by so much.
    pub(crate) fn lengthen(&mut self, longer: Micros) {
        self.least = LONGEST_DELAY.min(self.least + longer);
        self.smoothed = self.smoothed.max(self.least);
    }

    /// Whether it owes no reply, and none is arriving.
    pub(crate) fn is_idle(&self, now: Micros) -> bool {
        self.owed.is_empty() && self.arriving_for(now).is_none()
    }

    pub(crate) fn least(&self) -> Micros {
        self.least
    }

    pub(crate) fn smoothed(&self) -> Micros {
        self.smoothed
    }

    /// The same, for a kind of reply that may not come again for a long time.
    pub(crate) fn fading(&self, now: Micros) -> Micros {
        self.heard.map_or(0, |then| self.smoothed >> ((now - then) / HALF_LIFE).min(63))
    }

    /// The longest of late, as of the last reply.
    pub(crate) fn worst(&self) -> Micros {
        self.worst
    }

    /// How long it is likely to take now. A stall shows here before any reply does.
    pub(crate) fn current(&self, now: Micros) -> Micros {
        let waited = self.owed.front().map_or(0, |(_, sent)| now - sent);
        self.smoothed.max(waited.min(LONGEST_DELAY))
    }

    /// The most that it has lately queued. A member that stalls now and then is quick in between.
    pub(crate) fn worst_queueing(&self, now: Micros) -> Micros {
        self.worst.max(self.current(now)).saturating_sub(self.least)
    }

    /// The part of that which is not distance.
    pub(crate) fn queueing(&self, now: Micros) -> Micros {
        self.current(now).saturating_sub(self.least)
    }
}

/// A group's delays. Each is the (f+1)th largest of its members', so an honest member's is as large,
/// and a quorum's are no larger.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Signal {
    pub(crate) round_trip: Micros,
    pub(crate) queueing: Micros,
    /// The same two for votes, which also wait for the disk.
    pub(crate) vote_trip: Micros,
    pub(crate) vote_queueing: Micros,
}

impl Signal {
    /// How long a member may hold a lookup for the writes ahead of it. It is half of the queueing, so
    /// that the waiting can't keep itself going. From afar, a short wait spares a second round.
    pub(crate) fn patience(&self) -> Micros {
        let distance = self.round_trip.saturating_sub(self.queueing);
        let of = |delay: Micros, parts: Micros| if delay > LEAST_GAP { delay / parts } else { 0 };
        of(self.queueing, 2).max(of(distance, 8))
    }
}

/// Bounds the operations that have begun and not ended.
struct Limit {
    begun: usize,
    most: usize,
    /// What that was when the queues were last short enough.
    when_calm: usize,
    /// The most that have been under way together since the last adjustment.
    peak: usize,
}

impl Limit {
    fn new() -> Self {
        Self { begun: 0, most: FULL_BATCH, when_calm: FULL_BATCH, peak: 0 }
    }

    fn room(&self) -> usize {
        self.most.saturating_sub(self.begun)
    }

    fn begin(&mut self) {
        self.begun += 1;
        self.peak = self.peak.max(self.begun);
    }

    fn was_reached(&self) -> bool {
        self.peak >= self.most
    }

    /// The added root keeps the limit above zero, and evens out the clients' shares.
    fn adjust(&mut self, queueing: Micros, target: Micros) {
        if self.was_reached() {
            let factor = (target as f64 / queueing.max(1) as f64).clamp(0.5, 1.25);
            self.most = (self.most as f64 * factor) as usize + self.most.isqrt();
        }
        if queueing <= target {
            self.when_calm = self.most;
        }
        self.peak = self.begun;
    }
}

/// A batch that no quorum has answered yet.
struct Unanswered {
    request: RequestId,
    sent: Micros,
    /// When it stops counting, so that lost replies can't keep the window shut.
    expiry: Micros,
    reads: usize,
    replies_needed: usize,
}

pub(crate) struct Flow {
    operations: Limit,
    /// Writes count against this limit too, so that a slow disk holds back only writes.
    writes: Limit,
    target: Micros,
    /// The queueing delay when a batch was last answered.
    queueing: Micros,
    window: u64,
    unanswered: VecDeque<Unanswered>,
    /// When the next batch may follow one that is unanswered.
    next_slot: Micros,
    adjusted: Micros,
    /// How far apart paced batches are, smoothed.
    pace: Micros,
    /// When the next batch may leave, if the last was paced.
    paced_until: Micros,
}

impl Flow {
    pub(crate) fn new() -> Self {
        Self {
            operations: Limit::new(),
            writes: Limit::new(),
            target: TARGET_QUEUEING,
            queueing: 0,
            window: 1,
            unanswered: VecDeque::new(),
            next_slot: 0,
            adjusted: 0,
            pace: 0,
            paced_until: 0,
        }
    }

    /// Aims for a queueing delay that leaves operations with this timeout time to end.
    pub(crate) fn allow_for(&mut self, timeout: Micros) {
        self.target = (timeout / QUEUES_A_TIMEOUT).clamp(TARGET_QUEUEING / 2, TARGET_QUEUEING);
    }

    /// How many more operations may begin, and how many of them may be writes.
    ///
    /// One read may always be under way. Only the answer to a batch raises a limit, so writes that
    /// wait for stalled disks could otherwise fill it, and keep it full.
    pub(crate) fn room(&self) -> (usize, usize) {
        let (room, has_no_read) =
            (self.operations.room(), self.operations.begun == self.writes.begun);
        (room.max(has_no_read.into()), self.writes.room().min(room))
    }

    pub(crate) fn begin_read(&mut self) {
        self.operations.begin();
    }

    pub(crate) fn end_reads(&mut self, count: usize) {
        self.operations.begun -= count;
    }

    pub(crate) fn begin_write(&mut self) {
        self.operations.begin();
        self.writes.begin();
    }

    pub(crate) fn end_write(&mut self) {
        self.operations.begun -= 1;
        self.writes.begun -= 1;
    }

    pub(crate) fn queueing(&self) -> Micros {
        self.queueing
    }

    /// Undoes the cuts that it has made for a queue which has proved to be distance.
    pub(crate) fn restore(&mut self) {
        for limit in [&mut self.operations, &mut self.writes] {
            limit.most = limit.most.max(limit.when_calm);
        }
    }

    pub(crate) fn writes_begun(&self) -> usize {
        self.writes.begun
    }

    /// Whether a limit has been reached since it was last adjusted. Only an answered batch raises it.
    pub(crate) fn is_at_limit(&self) -> bool {
        self.operations.was_reached() || self.writes.was_reached()
    }

    /// When a batch that is not full may leave, unless an answer lets it leave sooner.
    pub(crate) fn opening(&self) -> Micros {
        let Some(expiry) = self.unanswered.iter().map(|batch| batch.expiry).min() else {
            return self.paced_until;
        };
        // The spacing sets the rate. A window that has just halved must not stop the batches meanwhile.
        if (self.unanswered.len() as u64) < 2 * self.window - 1 {
            self.next_slot.min(expiry)
        } else {
            expiry
        }
    }

    /// Notes a batch, whose `reads` have begun and end with it.
    pub(crate) fn sent(
        &mut self,
        (request, reads): (RequestId, usize),
        (sent, expiry): (Micros, Micros),
        quorum: usize,
        signal: Signal,
    ) {
        (self.next_slot, self.paced_until) = (sent + signal.round_trip / self.window, 0);
        self.unanswered.push_back(Unanswered {
            request,
            sent,
            expiry,
            reads,
            replies_needed: quorum,
        });
    }

    /// Has the next batch wait even after the last, sent `now`, has been answered.
    ///
    /// Clients that each send again as soon as they are answered keep one another's batches in the
    /// members' queues. When those batches are small, the same few packets spaced out find no queue.
    pub(crate) fn pace(&mut self, now: Micros, signal: Signal) {
        let wanted = QUEUES_A_PACE * signal.queueing.saturating_sub(FREE_QUEUEING);
        self.pace = (3 * self.pace + wanted.min(LONGEST_PACE)) / 4;
        self.paced_until = now + self.pace;
    }

    /// Lets the next batch leave as soon as the window allows.
    pub(crate) fn stop_pacing(&mut self) {
        self.paced_until = 0;
    }

    pub(crate) fn is_pacing(&self, now: Micros) -> bool {
        self.unanswered.is_empty() && now < self.paced_until
    }

    pub(crate) fn expire(&mut self, now: Micros) {
        self.unanswered.retain(|batch| {
            self.operations.begun -= if batch.expiry <= now { batch.reads } else { 0 };
            now < batch.expiry
        });
    }

    /// Notes one more member's reply to a batch. A quorum's adjusts everything, once a round trip.
    pub(crate) fn replied(&mut self, now: Micros, request: RequestId, signal: Signal) {
        let Some(at) = self.unanswered.iter().position(|batch| batch.request == request) else {
            return;
        };
        let batch = &mut self.unanswered[at];
        batch.replies_needed -= 1;
        let Unanswered { sent, reads, replies_needed: 0, .. } = *batch else { return };
        self.unanswered.remove(at);
        self.end_reads(reads);
        self.queueing = signal.queueing;
        if sent >= self.adjusted {
            self.adjusted = now;
            // A write costs many reads, so a limit that reads have raised must not fill with writes
            // at once. Their number may grow only as fast as its effect on the queues shows.
            if self.operations.was_reached() {
                let proven = (self.writes.peak + self.writes.peak / 4).max(FULL_BATCH);
                self.writes.most = self.writes.most.min(proven);
            }
            self.operations.adjust(signal.queueing, self.target);
            self.writes.adjust(signal.vote_queueing.saturating_sub(signal.queueing), self.target);
            // Batches are spaced by twice the queueing delay.
            let wanted = signal.round_trip / (2 * signal.queueing).max(LEAST_GAP);
            self.window = wanted.clamp(self.window / 2, 2 * self.window).clamp(1, MAX_WINDOW);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Micros = MILLISECOND;

    fn signal(round_trip: Micros, queueing: Micros, vote_queueing: Micros) -> Signal {
        Signal { round_trip, queueing, vote_trip: round_trip + vote_queueing, vote_queueing }
    }

    /// The controller after 20 round trips with this signal, and more work waiting than it allows.
    fn settled(signal: Signal) -> Flow {
        let mut flow = Flow::new();
        for trip in 0..20 {
            let now = trip * signal.round_trip;
            let (operations, writes) = flow.room();
            (0..writes).for_each(|_| flow.begin_write());
            (writes..operations).for_each(|_| flow.begin_read());
            (0..writes).for_each(|_| flow.end_write());
            flow.end_reads(operations - writes);
            flow.sent((trip, 0), (now, Micros::MAX), 1, signal);
            flow.replied(now + signal.round_trip, trip, signal);
        }
        flow
    }

    #[test]
    fn the_window_opens_with_distance_and_closes_with_queueing() {
        for (round_trip, queueing, window) in [
            (MS, 0, 1),
            (20 * MS, 0, 10),
            (65 * MS, 0, 32),
            (65 * MS, 8 * MS, 4),
            (65 * MS, 60 * MS, 1),
        ] {
            assert_eq!(settled(signal(round_trip, queueing, 0)).window, window);
        }
    }

    #[test]
    fn a_queue_shrinks_the_limits_and_a_slow_disk_only_that_of_writes() {
        let is_ample = |signal| {
            let (operations, writes) = settled(signal).room();
            assert!(writes > 0);
            (operations > FULL_BATCH, writes > FULL_BATCH)
        };
        assert_eq!(is_ample(signal(MS, 0, 0)), (true, true));
        assert_eq!(is_ample(signal(MS, 0, 600 * MS)), (true, false));
        assert_eq!(is_ample(signal(600 * MS, 600 * MS, 600 * MS)), (false, false));
    }

    #[test]
    fn a_batch_holds_the_window_and_its_places_until_a_quorum_answers_or_it_expires() {
        let ends: [fn(&mut Flow); 2] =
            [|flow| flow.replied(2 * MS, 7, Signal::default()), |flow| flow.expire(50 * MS)];
        for end in ends {
            let mut flow = Flow::new();
            flow.begin_read();
            flow.sent((7, 1), (0, 50 * MS), 2, Signal::default());
            flow.replied(MS, 7, Signal::default());
            assert_eq!((flow.opening(), flow.room().0), (50 * MS, FULL_BATCH - 1));
            end(&mut flow);
            assert_eq!((flow.opening(), flow.room().0), (0, FULL_BATCH));
        }
    }

    #[test]
    fn paced_batches_are_spaced_by_the_queue_and_not_by_the_distance() {
        for (queueing, pace) in [(2 * MS, 0), (15 * MS, 80 * MS), (900 * MS, LONGEST_PACE)] {
            let (mut flow, signal) = (Flow::new(), signal(65 * MS + queueing, queueing, 0));
            (0..100).for_each(|_| flow.pace(0, signal));
            assert!(flow.opening().abs_diff(pace) < 10, "{}", flow.opening());
            flow.stop_pacing();
            assert_eq!(flow.opening(), 0);
        }
    }

    #[test]
    fn a_member_is_as_late_as_its_oldest_unanswered_request() {
        let mut delay = Delay::default();
        delay.asked(0, 1);
        delay.asked(9 * MS, 2);
        assert_eq!(delay.current(10 * MS), 10 * MS);
        assert!(delay.replied(10 * MS, 2) && !delay.replied(10 * MS, 1));
        assert_eq!(delay.current(20 * MS), 10 * MS);
    }
}
