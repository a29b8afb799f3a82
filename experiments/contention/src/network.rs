//! The size of a group, and the delays of its links and disks.

use crate::agenda::{MILLISECOND, Time};
use crate::rng::Rng;

pub const FAULTS: usize = 3;
pub const MEMBERS: usize = 3 * FAULTS + 1;
pub const QUORUM: usize = 2 * FAULTS + 1;
pub const FSYNC: Time = MILLISECOND;
pub const NETWORKS: [Network; 2] =
    [Network { round_trip: 3 * MILLISECOND }, Network { round_trip: 20 * MILLISECOND }];

const SITES: usize = 4;
const ROUND_TRIP_IN_SITE: Time = 200;

/// Members and clients are dealt out to the sites by their numbers.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    /// Between two sites, without jitter.
    pub round_trip: Time,
}

impl Network {
    /// The jitter is exponential, and adds a tenth on average.
    pub fn one_way(self, from: usize, to: usize, rng: &mut Rng) -> Time {
        let least =
            if from % SITES == to % SITES { ROUND_TRIP_IN_SITE } else { self.round_trip } / 2;
        least + rng.exponential(least / 10)
    }

    pub fn there_and_back(self, from: usize, to: usize, rng: &mut Rng) -> Time {
        self.one_way(from, to, rng) + self.one_way(to, from, rng)
    }

    /// The time until every honest member has answered.
    pub fn round(self, client: usize, rng: &mut Rng) -> Time {
        (0..QUORUM).map(|member| self.there_and_back(client, member, rng)).fold(0, Time::max)
    }

    pub fn milliseconds(self) -> Time {
        self.round_trip / MILLISECOND
    }
}
