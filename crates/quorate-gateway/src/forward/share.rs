//! Which of the writes that fall to it a gateway takes as their home. No answer rests on this.
//!
//! It tells its origins, and routes its own writes by the same word, so all agree within a round trip. What it leaves
//! goes to the next gateways. It takes nothing while it stops, or works off what has queued while it was paused, and fewer
//! followers while its client's thread is nearly full. It keeps all hot keys then, since two homes would take turns at them.
//! If it fails writes while that thread mostly waits for a core, it *stands aside* for a gateway that has room.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Id;
use tokio::time::Instant;

/// After a pause it rests for as long again and this much more, up to a limit.
const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(10));
/// For how long it stands aside. Only a load shows whether its cores are still crowded, and that may fail writes again.
const ASIDE: Duration = Duration::from_secs(60);
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// It leaves followers while its client's thread is awake for more of the time than this, and takes them back below that.
/// A thread that has to wait for its core never shows so much CPU time.
const BUSY: (f32, f32) = (0.75, 0.5);
/// The least that a review gives back.
const REGAINED: u8 = 8;
/// A review gives back as much as could bring its load to this. Two homes cost far more than one under a light load.
const AIM: f32 = 0.7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Share {
    /// Of 255 followers. With 0 it takes no hot key either.
    pub(super) part: u8,
    /// The wire has this field, which is no longer used.
    pub(super) kept: Option<Id>,
}

impl Default for Share {
    fn default() -> Self {
        Self::ALL
    }
}

impl Share {
    pub(super) const ALL: Self = Self { part: u8::MAX, kept: None };
    pub(super) const NONE: Self = Self { part: 0, kept: None };

    /// Each gateway, by its `nonce`, leaves other followers first.
    pub(super) fn takes(&self, key: Id, nonce: u64) -> bool {
        // The first bytes are the slot.
        let bits = u64::from_le_bytes(*key.0.last_chunk().expect("an id has 16 bytes"));
        let lot = (bits ^ nonce).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        lot % u64::from(u8::MAX) < self.part.into()
    }
}

/// For how long a client's thread has been awake, and for how much of that it has had a core.
#[derive(Clone, Copy)]
pub(super) struct Times {
    pub(super) awake: Duration,
    pub(super) cpu: Duration,
}

/// Works out a gateway's own share.
#[derive(Default)]
pub(super) struct Sharer {
    share: Share,
    /// A gap between two beats that is longer than this is a pause.
    longest_gap: Duration,
    beat: Option<Instant>,
    rests_until: Option<Instant>,
    aside_until: Option<Instant>,
    is_stopping: bool,
    /// When it last looked at its client's times, and what those were.
    reviewed: Option<(Instant, Times)>,
    /// Whether it has since run a follower for another gateway, and whether it has lacked the time for a hot key's write.
    pub(super) has_followers: bool,
    pub(super) has_failed: bool,
}

impl Sharer {
    pub(super) fn new(longest_gap: Duration) -> Self {
        Self { longest_gap, ..Self::default() }
    }

    /// A pause counts before the next beat has shown it, since the commands that have waited come at once.
    pub(super) fn share(&self, now: Instant) -> Share {
        let is_paused = self.beat.is_some_and(|at| now > at + self.longest_gap);
        let rests =
            self.is_stopping || is_paused || Some(now) < self.rests_until.max(self.aside_until);
        if rests { Share::NONE } else { self.share }
    }

    pub(super) fn stop(&mut self) {
        self.is_stopping = true;
    }

    pub(super) fn beat(&mut self, now: Instant) {
        if let Some(pause) = self.beat.replace(now).map(|at| now - at)
            && pause > self.longest_gap
        {
            self.rests_until = self.rests_until.max(Some(now + (pause + REST.0).min(REST.1)));
        }
    }

    pub(super) fn is_review_due(&self, now: Instant) -> bool {
        self.reviewed.is_none_or(|(at, _)| at + REVIEW_EVERY <= now)
    }

    /// `heir` gives the share of the gateway that would be the home in its place, if one answers.
    pub(super) fn review(&mut self, now: Instant, times: Times, heir: impl Fn() -> Option<Share>) {
        let Some((at, before)) = self.reviewed.replace((now, times)) else { return };
        let (awake, cpu) =
            (times.awake.saturating_sub(before.awake), times.cpu.saturating_sub(before.cpu));
        let (load, old) = (awake.div_duration_f32(now - at), self.share.part);
        let is_crowded = std::mem::take(&mut self.has_failed) && load > BUSY.0 && cpu < awake / 2;
        if Some(now) < self.aside_until {
            // A slow home is far better than none.
            self.aside_until.take_if(|_| heir().is_none());
        } else if is_crowded && heir() == Some(Share::ALL) {
            tracing::warn!(
                "leaving hot keys to other gateways, since this one has to wait for its cores"
            );
            self.aside_until = Some(now + ASIDE);
        }
        self.share.part = match std::mem::take(&mut self.has_followers) {
            true if load > BUSY.0 => old.div_ceil(2),
            _ if load < BUSY.1 => {
                old.saturating_add(REGAINED).max((f32::from(old) * AIM / load) as u8)
            }
            _ => old,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(50);

    fn computing(awake: Duration) -> Times {
        Times { awake, cpu: awake }
    }

    fn key(number: u128) -> Id {
        Id(number.wrapping_mul(0x2545_f491_4f6c_dd1d_9e37_79b9_7f4a_7c15).to_le_bytes())
    }

    #[test]
    fn a_gateway_takes_no_key_from_the_start_of_a_pause_until_it_has_rested() {
        let (mut sharer, start) = (Sharer::new(4 * TICK), Instant::now());
        let mut beat = |tick: u32| {
            let before = sharer.share(start + tick * TICK);
            sharer.beat(start + tick * TICK);
            assert_eq!(sharer.share(start + tick * TICK), before);
            before
        };
        assert!([0, 1, 5].into_iter().all(|tick| beat(tick) == Share::ALL));
        assert_eq!((25..200).find(|tick| beat(*tick) == Share::ALL), Some(25 + 20 + 40));
    }

    /// With no share at all it would give up its hot keys too.
    #[test]
    fn only_a_gateway_that_is_mostly_awake_leaves_followers_and_never_all() {
        for (percent, has_followers, part) in [(100, true, 1), (100, false, 255), (60, true, 255)] {
            let (mut sharer, start) = (Sharer::new(TICK), Instant::now());
            for time in (0..20).map(|review| review * REVIEW_EVERY) {
                sharer.has_followers = has_followers;
                sharer.review(start + time, computing(time * percent / 100), || None);
            }
            assert_eq!(sharer.share(start).part, part);
        }
    }

    #[test]
    fn a_home_that_fails_writes_on_a_crowded_core_stands_aside_while_another_takes_them() {
        let (free, busy) = (Some(Share::ALL), Some(Share { part: 9, kept: None }));
        let are_aside = |(has_failed, cpu_percent), heirs: [Option<Share>; 3]| {
            let (mut sharer, start) = (Sharer::new(TICK), Instant::now());
            sharer.review(start, computing(Duration::ZERO), || None);
            let mut awake = Duration::ZERO;
            heirs.map(|heir| {
                (awake, sharer.has_failed) = (awake + REVIEW_EVERY, has_failed);
                let times = Times { awake, cpu: awake * cpu_percent / 100 };
                sharer.review(start + awake, times, || heir);
                assert_eq!(sharer.share(start + awake + ASIDE), Share::ALL);
                sharer.share(start + awake) == Share::NONE
            })
        };
        assert_eq!(are_aside((true, 25), [free, busy, None]), [true, true, false]);
        assert_eq!(are_aside((true, 25), [None, busy, free]), [false, false, true]);
        assert_eq!(are_aside((false, 25), [free; 3]), [false; 3]);
        assert_eq!(are_aside((true, 90), [free; 3]), [false; 3]);
    }

    /// The writes would fill two cores, and a fifth of them have hot keys.
    #[test]
    fn a_busy_gateway_leaves_followers_until_it_has_room_and_later_takes_them_back() {
        let (mut sharer, start, mut awake) = (Sharer::new(TICK), Instant::now(), Duration::ZERO);
        let mut review = |number: u32, demand: f32| {
            let (now, share) = (start + number * REVIEW_EVERY, sharer.share(start));
            let taken = (1..=1000).filter(|it| share.takes(key(*it), 7)).count() as f32 / 1000.0;
            let load = demand * (0.2 + 0.8 * taken);
            awake += REVIEW_EVERY.mul_f32(load.min(1.0));
            sharer.has_followers = true;
            sharer.review(now, computing(awake), || None);
            (load, share)
        };
        let busy = Vec::from_iter((0..20).map(|number| review(number, 2.0)));
        assert!(busy[8..].iter().all(|it| (BUSY.1..BUSY.0).contains(&it.0) && it.1 == busy[8].1));
        let calmer = Vec::from_iter((20..40).map(|number| review(number, 1.0)));
        assert!(calmer.iter().all(|it| it.0 < BUSY.0) && calmer[3].0 >= BUSY.1);
        assert!((40..60).map(|number| review(number, 0.4).1).skip(2).all(|it| it == Share::ALL));
    }
}
