//! How long one end of a link waits for the other's answer, in [ticks](super::Settings::ticks). A fixed time would
//! be too long on quiet machines, or too short on busy ones.

/// It never waits longer.
const MOST_TICKS: u32 = 8;
/// What each tick leaves of the longest time that the peer has lately taken.
const FORGETTING: f32 = 0.99;

pub(super) struct Patience {
    least: u32,
    longest: f32,
}

impl Patience {
    /// That of an origin, which has to move its writes to another home afterwards.
    pub(super) const FOR_HOME: Self = Self { least: 3, longest: 0.0 };
    /// That of a home, whose other origins wait meanwhile.
    pub(super) const FOR_ORIGIN: Self = Self { least: 2, longest: 0.0 };

    /// The longest silence that it always allows.
    pub(super) fn least(&self) -> u32 {
        self.least + 1
    }

    /// Notes an answer that took so many whole `ticks`. One that came after any patience says nothing of the next.
    pub(super) fn answered(&mut self, ticks: f32) {
        if ticks <= MOST_TICKS as f32 {
            self.longest = self.longest.max(ticks);
        }
    }

    pub(super) fn tick(&mut self) {
        self.longest *= FORGETTING;
    }

    /// Whether it has ended, once so many `ticks` have come with no answer.
    pub(super) fn has_ended(&self, ticks: u32) -> bool {
        ticks > MOST_TICKS.min(self.least + (2.0 * self.longest) as u32)
    }
}
