//! The shape of one run. Each seed turns on its own few kinds of trouble, so that no kind hides
//! another.

use quorate_engine::client;
use quorate_member::{acceptor, pass};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

use super::bounds;
use super::capacity::Capacity;
use super::env::Env;
use super::nemesis::Fault;
use super::network::Weather;

#[derive(Clone, Debug)]
pub struct Plan {
    /// f.
    pub faults: u8,
    pub groups: usize,
    /// In each group.
    pub liars: usize,
    pub keys: usize,
    pub users: usize,
    /// Whether the disks start with the records of an earlier release.
    pub is_upgraded: bool,
    /// How many times the owner revokes or rotates, against a thief.
    pub deeds: usize,
    /// How many times a whole group is restored.
    pub restores: usize,
    /// How long faults go on.
    pub storm: Micros,
    /// Whether they begin before the cluster has first come up.
    pub rough_start: bool,
    /// About how many operations begin meanwhile.
    pub operations: usize,
    /// They begin in this many bursts.
    pub bursts: usize,
    /// The weights of gets, puts and updates.
    pub mix: [usize; 3],
    /// The share of operations with a short deadline.
    pub hasty: f64,
    /// How many times a client dies with its updates half done.
    pub abandonments: usize,
    pub weather: Weather,
    pub capacity: Option<Capacity>,
    /// The usual time of an fsync.
    pub fsync: Micros,
    /// The kinds of fault that strike.
    pub menu: Vec<Fault>,
    /// How many strike at random times.
    pub strikes: usize,
    /// The chance that a request sets a trap: see [`super::nemesis`].
    pub traps: f64,
    /// The chance that a new follower sets one.
    pub feed_traps: f64,
    /// The chance of a crash at each step of a commit.
    pub commit_crashes: f64,
    /// Whether more than f disks of a group may be harmed at once, which may stop it for good.
    pub reckless: bool,
    pub map_changes: usize,
    /// Whether the operator overrides waits that would have ended by themselves.
    pub impatient: bool,
    /// Whether it does so even while a change is switching.
    pub overrides_switches: bool,
    /// Whether the operator lists removed servers again.
    pub careless: bool,
    /// A store's segment has two to this power of tops, which share one bound on their ballots.
    pub segment_bits: u32,
    /// Whether a disk's thread is often preempted before it reports a commit that clients can see.
    pub late_reports: bool,
    /// Wall clocks tick this coarsely, so that counters and ballots tie.
    pub clock_grain: Micros,
    /// Whether proposers' turns are cut short in the storm, so that they duel.
    pub short_turns: bool,
    /// How many times the network is rewired: see [`super::world::World::rewire`].
    pub rewirings: usize,
    /// Whether liars always vote for what they don't keep, and hide what they do.
    pub amnesiac_liars: bool,
    /// Whether a schedule, and not the operator, takes the steps of a change.
    pub directed: bool,
    /// Whether voters' passes are held up, so that only merges spread writes.
    pub holds_passes: bool,
    pub client: client::Tuning,
    pub replica: quorate_member::Tuning,
    /// Whether half of the puts are deletes.
    pub deletes: bool,
}

/// The same settings, for passes that rest only this long.
fn brisk(settings: pass::Settings, period: Micros) -> pass::Settings {
    let period = period.max(20 * MILLISECOND);
    let (patience, lateness, longest_pause) = (period / 2, 4 * period, 64 * period);
    pass::Settings { period, patience, lateness, longest_pause, ..settings }
}

/// In most runs, watermarks and horizons move within the storm.
fn draw_passes(env: &mut Env, latency: Micros, storm: Micros) -> pass::Settings {
    let usual = pass::Settings::default();
    let quick = [5, 20].map(|latencies| brisk(usual, latencies * latency));
    let settings = env.one_of([usual, quick[0], quick[1], quick[1]]);
    let acceptor = acceptor::Settings {
        minimum_lag: env.one_of([60 * latency, 60 * latency, 200 * latency, 40 * settings.period]),
        memory: env.one_of([20 * latency, storm / 2, 10 * SECOND, 10 * SECOND]),
        shortest_turn: env.one_of([latency, usual.acceptor.shortest_turn]),
        ..usual.acceptor
    };
    pass::Settings {
        acceptor,
        grace: env.one_of([8 * settings.period, 8 * settings.period, usual.grace]),
        comparison_pause: 40 * settings.period,
        page: env.one_of([1, 2, 3, usual.page, usual.page]),
        ..settings
    }
}

impl Plan {
    /// Over half of all runs are aimed at one part of the protocol.
    pub fn draw(env: &mut Env, faults: Option<u8>) -> Self {
        let plan = Self::any(env, faults);
        let plan = match env.below(4) {
            0 => plan.for_recovery(env),
            1 => plan.for_duels(env),
            2 if env.chance(0.25) => plan.for_newcomers(env),
            3 if env.chance(0.4) => plan.for_drops(env),
            3 if plan.hasty > 0.0 => plan.for_puts(env),
            _ => plan,
        };
        let capacity = env.chance(0.15).then(|| Capacity::draw(env, plan.weather.latency));
        let plan = Self { capacity, late_reports: env.chance(0.3), ..plan };
        if env.chance(0.3) { plan.within_small_bounds(env) } else { plan }
    }

    /// Adds eras, and makes the storm long enough for several.
    pub fn draw_with_eras(env: &mut Env, faults: Option<u8>) -> Self {
        loop {
            let plan = Self::draw(env, faults);
            // Some of a replica's pauses don't shrink with the latency.
            if plan.weather.latency >= 2 * MILLISECOND {
                return plan.for_eras(env);
            }
        }
    }

    fn for_eras(self, env: &mut Env) -> Self {
        let (deeds, restores) =
            env.one_of([(1, 0), (1, 0), (3, 0), (0, 1), (0, 2), (1, 1), (2, 2)]);
        let (latency, own) = (self.weather.latency, self.replica.passes);
        let passes = pass::Settings {
            hurried_wait: env.one_of([0, 40 * latency]),
            ..brisk(own, 8 * latency)
        };
        Self {
            deeds,
            restores,
            storm: 1500 * latency,
            bursts: 16,
            operations: 32,
            strikes: env.one_of([self.strikes, self.strikes.min(2)]),
            holds_passes: false,
            replica: quorate_member::Tuning { passes, ..self.replica },
            ..self
        }
    }

    /// Whether the grace ends within the run, so that replicas drop dead keys.
    pub fn drops(&self) -> bool {
        self.replica.passes.grace < pass::Settings::default().grace
    }

    /// Whether replicas may forget the headers that tell a preempted call its outcome, within this time.
    pub fn forgets_headers_within(&self, duration: Micros) -> bool {
        let (own, usual) = (self.replica.passes.acceptor, acceptor::Settings::default());
        own.memory <= duration || own.headers < usual.headers || own.batch_bytes < usual.batch_bytes
    }

    /// A coarse clock adds its grain to a ballot's lead each time that a client learns that.
    pub fn keeps_ballots_near_clocks(&self) -> bool {
        self.clock_grain == 1
    }

    /// The run reaches the bounds, and clients leave open writes behind to fill them.
    fn within_small_bounds(mut self, env: &mut Env) -> Self {
        let limits = bounds::shrink_limits(env);
        self.replica.passes = bounds::shrink_passes(env, self.replica.passes);
        (self.client.limits, self.replica.limits) = (limits, limits);
        Self { abandonments: env.one_of([0, 2, 6, 12]), ..self }
    }

    /// Writes reach bare quorums, liars are no help, and disks are lost before repair comes round.
    fn for_recovery(self, env: &mut Env) -> Self {
        use Fault::*;
        let (latency, storm) = (2 * MILLISECOND, SECOND);
        Self {
            liars: self.faults.into(),
            amnesiac_liars: true,
            keys: env.one_of([2, 6]),
            storm,
            bursts: 12,
            mix: env.one_of([[0, 1, 0], [1, 3, 1], [0, 1, 2]]),
            weather: Weather { latency, stragglers: env.one_of([0.0, 0.02]), worst: storm / 20 },
            fsync: latency,
            menu: vec![
                Wipe,
                Rollback,
                Rollback,
                BadBlock,
                env.one_of([Reboot, Kill, Blackout, Damage, Unmount]),
            ],
            strikes: env.one_of([3, 6]) * usize::from(self.faults),
            rewirings: env.one_of([3, 6, 12]),
            map_changes: env.one_of([0, 0, 1, 2]),
            holds_passes: env.chance(0.6),
            replica: quorate_member::Tuning {
                passes: draw_passes(env, latency, storm),
                ..self.replica
            },
            ..self
        }
    }

    /// New servers list a key at a time from peers that are rolled back, and the operator
    /// overrides their waits.
    fn for_newcomers(self, env: &mut Env) -> Self {
        let plan = self.for_recovery(env);
        Self {
            liars: env.one_of([0, 0, plan.liars]),
            keys: 6,
            operations: 28,
            menu: vec![Fault::Death, Fault::Stall, Fault::Damage],
            map_changes: 3,
            impatient: true,
            overrides_switches: false,
            feed_traps: env.one_of([0.0, 1.0]),
            replica: quorate_member::Tuning {
                passes: pass::Settings { page: 1, ..plan.replica.passes },
                ..plan.replica
            },
            ..plan
        }
    }

    /// Keys are deleted, dropped and written again many times within the storm, while disks go back.
    fn for_drops(self, env: &mut Env) -> Self {
        use Fault::*;
        let (latency, storm) = (2 * MILLISECOND, 3 * SECOND);
        let mut passes = brisk(draw_passes(env, latency, storm), 0);
        (passes.grace, passes.acceptor.minimum_lag) = (4 * passes.period, 30 * latency);
        Self {
            deletes: true,
            amnesiac_liars: false,
            storm,
            operations: 28,
            bursts: 12,
            mix: [2, 3, 2],
            weather: Weather { latency, worst: storm / 4, stragglers: env.one_of([0.0, 0.01]) },
            fsync: latency,
            menu: vec![Rollback, Pause, Break, env.one_of([Wipe, Blackout, Damage, ClientCrash])],
            replica: quorate_member::Tuning { passes, ..self.replica },
            ..self
        }
    }

    /// Proposers overtake each other on one key, while acceptors restart and forget.
    fn for_duels(self, env: &mut Env) -> Self {
        use Fault::*;
        Self {
            groups: 1,
            keys: 1,
            users: 4,
            bursts: env.one_of([3, 6]),
            mix: env.one_of([[0, 0, 1], [0, 1, 6]]),
            weather: Weather { stragglers: env.one_of([0.05, 0.2]), ..self.weather },
            menu: vec![
                Kill,
                Break,
                ClientCrash,
                env.one_of([Reboot, Wipe, Stall, Twin, ClockJump]),
            ],
            strikes: env.one_of([1, 4, 8]),
            map_changes: env.one_of([0, 0, 0, 0, 0, 1]),
            short_turns: true,
            ..self
        }
    }

    /// Puts queue for two keys, and many are given up while their writes are on their way.
    fn for_puts(self, env: &mut Env) -> Self {
        let latency = self.weather.latency;
        Self {
            groups: 1,
            keys: 2,
            users: 4,
            storm: 300 * latency,
            operations: 64,
            bursts: env.one_of([6, 12]),
            mix: [2, 6, 1],
            hasty: 0.5,
            weather: Weather { latency, stragglers: env.one_of([0.05, 0.2]), worst: 16 * latency },
            fsync: latency * env.one_of([3, 12]),
            strikes: 1,
            map_changes: 0,
            client: client::Tuning { batch_items: 64, ..self.client },
            ..self
        }
    }

    fn any(env: &mut Env, faults: Option<u8>) -> Self {
        let drawn = match env.below(50) {
            0 => 3,
            1..4 => 2,
            _ => 1,
        };
        let faults = faults.unwrap_or(drawn);
        let f = usize::from(faults);
        let latency = env.one_of([100, 500, 2 * MILLISECOND, 10 * MILLISECOND]);
        let storm = latency * env.one_of([100, 300, 1000]);
        let share = env.one_of([0.15, 0.3, 0.7]);
        let mut menu: Vec<Fault> = Fault::ALL.into_iter().filter(|_| env.chance(share)).collect();
        menu.push(env.one_of(Fault::ALL));
        let some_liars = env.below(f + 1);
        Self {
            faults,
            groups: env.one_of([1, 1, 1, 1, 1, 1, 1, 2]),
            liars: env.one_of([0, some_liars, f, f]),
            keys: env.one_of([1, 1, 2, 3, 6]),
            users: env.one_of([2, 2, 3, 4]),
            is_upgraded: env.chance(0.2),
            deeds: 0,
            restores: 0,
            storm,
            rough_start: env.chance(0.05),
            operations: env.one_of([10, 16, 28]),
            bursts: env.one_of([1, 3, 6, 12]),
            mix: env.one_of([[2, 2, 2], [1, 0, 4], [1, 1, 4], [3, 2, 0], [4, 1, 1]]),
            hasty: env.one_of([0.0, 0.0, 0.1, 0.4]),
            abandonments: 0,
            capacity: None,
            weather: Weather {
                latency,
                stragglers: env.one_of([0.0, 0.01, 0.05, 0.2]),
                worst: storm / env.one_of([2, 8, 20]),
            },
            fsync: latency * env.one_of([1, 4, 12]) / 4,
            menu,
            strikes: env.one_of([1, 4, 8, 16]) * f,
            traps: env.one_of([0.0, 0.02, 0.1, 0.3]),
            feed_traps: 0.0,
            commit_crashes: env.one_of([0.0, 0.0, 0.0, 0.01, 0.03]),
            reckless: env.chance(0.15),
            map_changes: env.one_of([0, 0, 0, 0, 0, 0, 1, 1, 2, 3]),
            impatient: env.chance(0.2),
            overrides_switches: true,
            careless: env.chance(0.5),
            segment_bits: env.one_of([0, 2, 16]),
            late_reports: false,
            clock_grain: env.one_of([1, 1, 1, storm / 4]),
            short_turns: env.chance(0.5),
            rewirings: env.one_of([0, 0, 0, 6]),
            amnesiac_liars: env.chance(0.3),
            deletes: env.chance(0.3),
            directed: false,
            holds_passes: false,
            client: client::Tuning {
                min_hedge: env.one_of([latency, 2 * MILLISECOND, 8 * latency]),
                batch_items: env.one_of([1, 2, 64, 256]),
                large_lookup: env.one_of([1, 256]),
                ..Default::default()
            },
            replica: quorate_member::Tuning {
                commit_interval: env.one_of([0, latency, MILLISECOND]),
                page_records: env.one_of([1, 1, 2, 3, 2048]),
                passes: draw_passes(env, latency, storm),
                max_staged_bytes: env.one_of([2 << 10, 16 << 10, 1 << 27, 1 << 27]),
                value_cache_bytes: env.one_of([0, 0, 2 << 10]),
                ..Default::default()
            },
        }
    }

    /// No trouble but what a directed schedule brings about.
    pub fn quiet(env: &mut Env, faults: u8) -> Self {
        let latency = 100;
        let mut passes = brisk(pass::Settings::default(), 20 * MILLISECOND);
        passes.acceptor.shortest_turn = 0;
        Self {
            groups: 1,
            liars: 0,
            keys: 2,
            users: 4,
            storm: SECOND,
            rough_start: false,
            operations: 0,
            hasty: 0.0,
            weather: Weather { latency, stragglers: 0.0, worst: 4 * latency },
            fsync: latency,
            strikes: 0,
            traps: 0.0,
            commit_crashes: 0.0,
            reckless: false,
            map_changes: 0,
            impatient: false,
            careless: false,
            deletes: false,
            directed: true,
            holds_passes: true,
            is_upgraded: false,
            clock_grain: 1,
            short_turns: true,
            client: client::Tuning::default(),
            replica: quorate_member::Tuning { passes, ..Default::default() },
            ..Self::any(env, Some(faults))
        }
    }
}
