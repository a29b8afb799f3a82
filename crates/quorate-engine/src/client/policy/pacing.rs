//! Keeps a busy client's batches from being small. It can't change an answer.
//!
//! A batch costs every member a packet, and a signed one also a check and an fsync, however little it
//! holds. So a busy client's batches leave by a timetable. That follows the wall clock, so that those of
//! different clients reach a member together, and share its wake-up and its commit.
//!
//! A client whose callers are all waiting gains nothing by that, and takes a break. See journal/pacing.md.

use quorate_protocol::time::{MILLISECOND, Micros, Now};

/// The gaps between batches and between signed ones, with few groups and with many.
const GAPS: [Gaps; 2] = [
    Gaps { any: 4 * MILLISECOND, signed: 12 * MILLISECOND },
    Gaps { any: 8 * MILLISECOND, signed: 16 * MILLISECOND },
];
/// Signed batches follow the others by this much. A lookup that reached the members together with another client's
/// writes would find them split.
const LAG: Micros = MILLISECOND;
const MANY_GROUPS: usize = 4;
/// A batch of so many operations leaves at once.
const FULL: usize = 256;
/// A client is busy if so many operations have joined others within about [`MEMORY`], or a crowd is under way.
/// It stays so down to half of that.
const BUSY: f32 = 64.0;
const MEMORY: Micros = 32 * MILLISECOND;
/// If no round is under way for this long beyond the queueing and the client's credit, no more callers are coming.
const LULL: Micros = 1500;
/// A call that comes this long after the last round has ended was not waiting for a result. It earns credit.
const INDEPENDENT: Micros = MILLISECOND;
const CREDIT_PER_WAIT: Micros = 4;
const MOST_CREDIT: Micros = 48 * MILLISECOND;
/// The shortest and the longest break.
const BREAKS: (Micros, Micros) = (16 * MILLISECOND, 256 * MILLISECOND);
/// Without credit, a driver looks for new operations this many times in a gap.
const LOOKS: usize = 8;
/// A driver takes in replies only this often.
const REST: Micros = 400;

struct Gaps {
    any: Micros,
    signed: Micros,
}

/// Whether a client paces its batches.
#[derive(Default)]
pub(crate) struct Pacing {
    is_busy: bool,
    is_on: bool,
    has_many_groups: bool,
    /// How many operations have lately begun beside others.
    begun: f32,
    reviewed: Micros,
    /// Since when no round has been under way.
    quiet_since: Option<Micros>,
    /// When the last call came, or the last operation began if that was later.
    stirred: Micros,
    /// When the first of the calls came that have gathered since the last poll.
    gathered: Option<Micros>,
    /// For how much quiet it may yet hold batches, since calls have been coming regardless.
    credit: Micros,
    /// When its last break ends, and how long that is.
    last_break: (Micros, Micros),
}

impl Pacing {
    /// Notes a new operation, which joins so many `others`.
    pub(crate) fn begin(&mut self, now: Micros, others: usize) {
        self.begun += f32::from(others > 0);
        self.stirred = now;
    }

    /// Notes when the first and the last came of the calls that are about to begin.
    pub(crate) fn called(&mut self, first: Micros, last: Micros) {
        if let Some(quiet) = self.quiet_since {
            let waited = last.saturating_sub(self.stirred.max(quiet + INDEPENDENT));
            self.credit += CREDIT_PER_WAIT * waited.min(MOST_CREDIT);
        }
        self.stirred = self.stirred.max(last);
        self.gathered.get_or_insert(first);
    }

    pub(crate) fn review(
        &mut self,
        now: Micros,
        (under_way, crowd): (usize, usize),
        groups: usize,
    ) {
        let elapsed = now - std::mem::replace(&mut self.reviewed, now);
        let spent = if self.quiet_since.is_some() { elapsed } else { 0 };
        self.credit = self.credit.saturating_sub(spent).min(MOST_CREDIT);
        self.begun *= MEMORY.saturating_sub(elapsed) as f32 / MEMORY as f32;
        // A burst must not slow what follows it for long.
        self.begun = self.begun.min(2.0 * BUSY);
        let parts = 1 + u8::from(self.is_busy);
        self.is_busy =
            self.begun * f32::from(parts) >= BUSY || under_way * usize::from(parts) >= crowd;
        self.is_on = self.is_busy && self.last_break.0 <= now;
        self.has_many_groups = groups >= MANY_GROUPS;
    }

    /// Ends a poll. Returns when it will have paced in vain, unless something moves.
    pub(crate) fn lull(&mut self, now: Micros, is_quiet: bool, queueing: Micros) -> Micros {
        self.gathered = None;
        self.quiet_since = is_quiet.then(|| self.quiet_since.unwrap_or(now));
        let Some(quiet) = self.quiet_since.filter(|_| self.is_on) else { return Micros::MAX };
        (quiet.max(self.stirred) + LULL + queueing).max(now + self.credit)
    }

    /// Stops pacing after a lull. The break doubles if the last one has only just ended.
    pub(crate) fn take_break(&mut self, now: Micros) {
        let (end, length) = self.last_break;
        let length = if now < end + BREAKS.0 { 2 * length } else { 0 }.clamp(BREAKS.0, BREAKS.1);
        (self.last_break, self.is_on) = ((now + length, length), false);
    }

    pub(crate) fn is_on(&self) -> bool {
        self.is_on
    }

    fn gaps(&self) -> &Gaps {
        &GAPS[usize::from(self.has_many_groups)]
    }

    /// Until when new operations may gather unseen, and how many, without putting off a batch by much.
    pub(crate) fn slack(&self, now: Now) -> Option<(Micros, usize)> {
        let gap = self.gaps().any;
        let look = if self.credit >= gap { gap } else { gap / LOOKS as Micros };
        self.is_on.then(|| (now.steady + look - now.wall % look, FULL / 2))
    }

    /// When operations must next begin, if their prepares and signed writes are to leave together.
    pub(crate) fn next_boarding(&self, now: Now) -> Option<Micros> {
        let gap = self.gaps().signed;
        self.is_on.then(|| now.steady + gap - now.wall % gap)
    }

    /// How long replies may do so.
    pub(crate) fn rest(&self) -> Micros {
        if self.is_on { REST } else { 0 }
    }
}

/// The departures of one kind of batch for one group.
#[derive(Default)]
struct Line {
    /// Present while some of it waits.
    due: Option<Micros>,
    last: Option<Micros>,
}

impl Line {
    /// When the next may leave. The first after a pause does so at once.
    ///
    /// What waits has done so for `unseen`, unless it was there when this was last called.
    fn due(&mut self, (now, unseen): (Now, Micros), gap: Micros, waiting: usize) -> Micros {
        if waiting >= FULL
            || self.last.is_none_or(|last| last + MEMORY < now.steady) && self.due.is_none()
        {
            return now.steady;
        }
        let next = now.steady + gap - now.wall.saturating_sub(unseen) % gap;
        let due = self.due.unwrap_or(next.saturating_sub(unseen));
        self.due = (waiting > 0).then_some(due);
        due
    }
}

/// One group's departures.
#[derive(Default)]
pub(crate) struct Timetable {
    any: Line,
    signed: Line,
}

/// When a group's next lookups and later rounds may leave, and its next signed writes.
pub(crate) struct Openings {
    pub(crate) any: Micros,
    pub(crate) signed: Micros,
}

/// What a batch takes: signed writes, everything else, or both.
#[derive(Clone, Copy)]
pub(crate) struct Parts {
    pub(crate) others: bool,
    pub(crate) writes: bool,
}

impl Timetable {
    /// Takes how many writes wait for a signature, and how many `others` wait.
    pub(crate) fn openings(
        &mut self,
        now: Now,
        pacing: &Pacing,
        (others, writes): (usize, usize),
    ) -> Openings {
        if !pacing.is_on {
            *self = Self::default();
            return Openings { any: now.steady, signed: now.steady };
        }
        let unseen = pacing.gathered.map_or(0, |first| now.steady.saturating_sub(first));
        let signed = self.signed.due(
            (Now { wall: now.wall.saturating_sub(LAG), ..now }, 0),
            pacing.gaps().signed,
            writes,
        );
        let any = self.any.due((now, unseen), pacing.gaps().any, others);
        // Lookups that have not been taking each departure need no packet of their own.
        let is_rare = |last| last + pacing.gaps().any < signed;
        let go_along = writes > 0 && self.any.last.is_some_and(is_rare);
        Openings { any: if go_along { any.min(signed) } else { any }, signed }
    }

    /// Notes that these parts of a batch have left.
    pub(crate) fn departed(&mut self, now: Micros, Parts { others, writes }: Parts) {
        for (line, _) in
            [(&mut self.any, others), (&mut self.signed, writes)].into_iter().filter(|it| it.1)
        {
            *line = Line { due: None, last: Some(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorate_protocol::time::SECOND;

    /// The wall times at which signed batches leave in one second, if a write begins every so often.
    fn departures(every: Micros, groups: usize, boot: Micros) -> Vec<Micros> {
        let (mut pacing, mut timetable) = (Pacing::default(), Timetable::default());
        let (mut times, mut writes) = (Vec::new(), 0);
        for steady in (0..2 * SECOND).step_by(every as usize) {
            let now = Now { steady, wall: boot + steady };
            pacing.begin(steady, 1);
            pacing.review(steady, (1, FULL), groups);
            writes += 1;
            if timetable.openings(now, &pacing, (0, writes)).signed <= steady {
                timetable.departed(steady, Parts { others: false, writes: true });
                times.extend((steady >= SECOND).then_some(now.wall));
                writes = 0;
            }
        }
        times
    }

    #[test]
    fn only_a_busy_client_is_paced_and_more_so_with_many_groups() {
        for (every, groups, count) in
            [(MILLISECOND, 1, 1000), (200, 1, 83), (200, 12, 62), (10, 1, 416)]
        {
            let found = departures(every, groups, 0).len();
            assert!(found.abs_diff(count) <= count / 50, "{every} {groups}: {found}");
        }
    }

    /// How many packets leave in 1.2 s, if a write begins in each millisecond, and a lookup when it `is_looking`.
    fn packets(is_looking: impl Fn(Now, &Pacing) -> bool) -> usize {
        let (mut pacing, mut timetable) = (Pacing::default(), Timetable::default());
        let (mut packets, mut lookups, mut writes) = (0, 0, 0);
        for steady in (1..2400 * MILLISECOND).step_by(500) {
            let now = Now { steady, wall: steady };
            pacing.review(steady, (FULL, FULL), 1);
            (lookups, writes) = (lookups + usize::from(is_looking(now, &pacing)), writes + 1);
            let Openings { any, signed } = timetable.openings(now, &pacing, (lookups, writes));
            let parts = Parts { others: any <= steady && lookups > 0, writes: signed <= steady };
            timetable.departed(steady, parts);
            packets += usize::from((parts.others || parts.writes) && steady > 1200 * MILLISECOND);
            (lookups, writes) = (lookups * usize::from(!parts.others), usize::from(!parts.writes));
        }
        packets
    }

    #[test]
    fn prepares_that_board_share_the_signed_packet_and_steady_gets_do_not() {
        let has_boarded = |now: Now, pacing: &Pacing| {
            pacing.next_boarding(now).is_some_and(|next| next > now.steady + 11_500)
        };
        assert_eq!((packets(has_boarded), packets(|_, _| true)), (100, 400));
    }

    /// Whether it is still paced after a second in which each call comes so long after the last round.
    fn stays_paced(delay: Micros) -> bool {
        let (mut pacing, mut now, mut lull) = (Pacing::default(), 0, Micros::MAX);
        for slot in (4 * MILLISECOND..SECOND).step_by(4 * MILLISECOND as usize) {
            let called = now + delay;
            if lull < called {
                return false;
            }
            pacing.called(called, called);
            (0..20).for_each(|_| pacing.begin(called, 1));
            pacing.review(called, (20, FULL), 1);
            if pacing.lull(called, true, 0) < slot {
                return false;
            }
            pacing.review(slot, (20, FULL), 1);
            pacing.lull(slot, false, 0);
            now = slot + 500;
            pacing.review(now, (0, FULL), 1);
            lull = pacing.lull(now, true, 0);
        }
        true
    }

    #[test]
    fn callers_that_only_wait_for_their_results_end_the_pacing() {
        assert!(!stays_paced(100) && !stays_paced(1200) && stays_paced(2500));
    }

    #[test]
    fn the_batches_of_different_clients_leave_together() {
        let (first, second) = (departures(200, 1, 0), departures(100, 1, 5000));
        assert!(second[1..50].iter().all(|time| first.contains(time)));
    }
}
