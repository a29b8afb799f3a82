//! How long one end of a link waits for the other's answer, in [ticks](super::Settings::ticks). A fixed time would
//! be too long on quiet machines, or too short on busy ones.

/// It waits no longer, unless the peer has a longer timeout.
const MOST_TICKS: u32 = 8;
/// What each tick leaves of the longest time that the peer has lately taken.
const FORGETTING: f32 = 0.99;

pub(super) struct Patience {
    least: u32,
    most: u32,
    longest: f32,
}

impl Patience {
    /// That of an origin, which has to move its writes to another home afterwards.
    pub(super) const FOR_HOME: Self = Self { least: 3, most: MOST_TICKS, longest: 0.0 };
    /// That of a home, whose other origins wait meanwhile.
    pub(super) const FOR_ORIGIN: Self = Self { least: 2, most: MOST_TICKS, longest: 0.0 };

    /// The longest silence that it always allows.
    pub(super) fn least(&self) -> u32 {
        self.least + 1
    }

    /// Notes a job that has so many `ticks` left. An origin with a longer timeout may be further away, and so may take the
    /// same part of that, up to half of this gateway's.
    pub(super) fn note_job(&mut self, ticks: f32) {
        self.most = self.most.max((ticks as u32 / 4).min(2 * MOST_TICKS));
    }

    /// Notes an answer that took so many whole `ticks`. One that came after any patience says nothing of the next.
    pub(super) fn answered(&mut self, ticks: f32) {
        if ticks <= self.most as f32 {
            self.longest = self.longest.max(ticks);
        }
    }

    pub(super) fn tick(&mut self) {
        self.longest *= FORGETTING;
    }

    /// Whether it has ended, once so many `ticks` have come with no answer.
    pub(super) fn has_ended(&self, ticks: u32) -> bool {
        ticks > self.most.min(self.least + (2.0 * self.longest) as u32)
    }
}

#[test]
fn a_home_learns_to_wait_for_a_distant_origin_only_if_that_has_a_longer_timeout() {
    for (left, waits) in [(32.0, false), (150.0, true)] {
        let mut patience = Patience::FOR_ORIGIN;
        patience.note_job(left);
        patience.answered(11.0);
        assert_eq!(!patience.has_ended(12), waits);
        assert!(patience.has_ended(17));
    }
}
