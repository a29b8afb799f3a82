//! How much disk the log may take.
//!
//! A record is allowed its [size](quorate_protocol::storage::size), and the log half as much again.
//! The closer it comes to that, the less compaction has to move. So on a disk with space to spare, it may
//! take some *slack* besides, which it gives back as the disk fills.

use std::time::{Duration, Instant};

use quorate_protocol::formats::ballot::Form;

use super::state::State;
use super::summary;
use crate::name::MOST_SPARES;

/// Tiny records need far less than their size, and more garbage would save little work.
const MAX_UNUSED: f64 = 1.2;
/// The rest of the half is for the unfilled part of the newest segment, the spare, and the rounding
/// of sizes.
const DUE: f64 = 1.36;
const OVERDUE: f64 = 1.38;
/// A burst frees one segment in this many, beyond those of a small store.
const BURST_SHARE: usize = 16;
const SMALL_STORE_SEGMENTS: usize = 32;
const LONGEST_BURST: usize = MOST_SPARES - 1;
/// How many bytes must stay free for each byte of slack.
const FREE_PER_SLACK: u64 = 3;
/// The least slack is at most this many times what has been committed in about this time.
const SLACK_PER_RECENT: f64 = 4.0;
const RECENT: Duration = Duration::from_secs(20);
/// On a disk that is nearly full, a segment is worth moving if at most this much of its records is.
pub const MAX_LIVE_PERCENT_WHEN_LOW: u64 = 95;

/// The garbage that a log may keep beyond its budget: a share of its records' sizes, or some bytes if that is more.
#[derive(Clone, Copy)]
pub struct Slack {
    pub percent: u32,
    pub least_bytes: u64,
    /// The bytes that had lately been committed at this time. Each counts for less as it ages.
    recent: (Instant, f64),
}

impl Slack {
    pub fn new(percent: u32, least_bytes: u64, now: Instant) -> Self {
        Self { percent, least_bytes, recent: (now, least_bytes as f64 / SLACK_PER_RECENT) }
    }

    pub fn note_commit(&mut self, bytes: usize, now: Instant) {
        self.recent = (now, self.recent_bytes(now) + bytes as f64);
    }

    fn recent_bytes(&self, now: Instant) -> f64 {
        self.recent.1 * (-(now - self.recent.0).div_duration_f64(RECENT)).exp()
    }

    /// Only a store that is written fast gains by the least slack, so a quiet one gives it back.
    fn least(&self, now: Instant) -> f64 {
        (SLACK_PER_RECENT * self.recent_bytes(now)).min(self.least_bytes as f64)
    }
}

/// How badly compaction is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    None,
    /// The log nears its budget.
    Due,
    /// The log is about to pass its budget.
    Overdue,
    /// The disk is nearly full.
    Low,
    /// Commits are being refused.
    Full,
    /// Essential commits are running out of their part of the reserve.
    Critical,
}

/// About how much compaction would free before the disk is full. Thinner garbage stays until then.
pub fn garbage_bytes(state: &State) -> u64 {
    let segments = state.segments.read();
    let each = segments.order.iter().map(|it| (it.garbage_bytes(), it.disk_bytes()));
    let thick =
        each.filter(|(garbage, all)| garbage * 100 >= all * (100 - MAX_LIVE_PERCENT_WHEN_LOW));
    thick.map(|(garbage, _)| garbage).sum()
}

/// How many further segments compaction frees, of a log that has this many, once it is due. The records that have
/// outlived their neighbours then fill segments of their own, which need not move for long.
pub fn burst(segments: usize) -> usize {
    (segments.saturating_sub(SMALL_STORE_SEGMENTS) / BURST_SHARE).min(LONGEST_BURST)
}

/// The pressure from the log's budget alone, on a disk that has `free` bytes. It lasts longer if it `was_due`.
pub fn pressure(state: &State, slack: Slack, free: u64, was_due: bool) -> Pressure {
    let segments = state.segments.read();
    let keys = state.index.keys() as usize;
    let summaries = summary::size(keys, Form::Record) + (keys * super::listing::ROW) as u64;
    let needed = (segments.live_bytes() + summaries) as f64;
    let allowed = segments.order.iter().map(|segment| segment.live_size()).sum::<u64>() as f64;
    let (allowed, used) =
        (allowed.clamp(needed, needed * MAX_UNUSED), segments.disk_bytes() as f64);
    // An earlier release's segments should go soon after a rotation.
    let is_upgrading =
        segments.order.iter().any(|it| it.form() == Form::Record && it.live_size() > 0);
    let wanted = (allowed * f64::from(slack.percent) / 100.0).max(slack.least(Instant::now()));
    let slack = if is_upgrading { 0.0 } else { wanted.min((free / FREE_PER_SLACK) as f64) };
    let count = segments.order.len();
    let burst = if was_due { used * burst(count) as f64 / count as f64 } else { 0.0 };
    match (used - slack) / allowed {
        share if share > OVERDUE => Pressure::Overdue,
        share if share + burst / allowed > DUE => Pressure::Due,
        _ => Pressure::None,
    }
}

#[test]
fn a_store_keeps_its_least_slack_only_while_it_is_written_fast() {
    let (start, least) = (Instant::now(), 128 << 20);
    let (mut slack, mut seconds) = (Slack::new(60, least, start), 0..);
    let mut after_two_minutes_of = |bytes_per_second| {
        let times = seconds.by_ref().take(120).map(|it| start + Duration::from_secs(it));
        let last = times.inspect(|now| slack.note_commit(bytes_per_second, *now)).last();
        slack.least(last.unwrap()) as u64
    };
    assert_eq!(after_two_minutes_of(2 << 20), least);
    assert!(after_two_minutes_of(1000) < 1 << 20);
    assert_eq!(after_two_minutes_of(2 << 20), least);
}
