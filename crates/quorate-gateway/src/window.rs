//! How many operations a connection may have in flight. It slows a pipeline in place of failing it.
//!
//! Two things are bounded, and the busy connections share each equally.
//!
//! - **Bytes.** The budget counts a value only once it has been read. A window bounds what is on its
//!   way, by expecting values as large as the connection's recent ones.
//! - **Load.** All connections together start no more than the cluster ends well within the timeout.
//!   That limit may have been learned in better times, so a long pipeline also has a width of its own.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use quorate_client::MAX_VALUE;

use crate::action::Method;

/// The least that an operation counts for, in bytes.
pub(crate) const LEAST_BYTES: usize = 4 << 10;
/// What one connection may have in flight: 4,096 small values, or 16 of the largest.
const CONNECTION_BYTES: usize = 16 << 20;
/// What all connections may have in flight, beyond their first operations. It is well within a
/// client's own limits, which refuse whoever comes next.
const SHARED_BYTES: usize = 64 << 20;
/// What a connection may have in flight however busy the others are.
const ASSURED_BYTES: usize = 64 << 10;

/// A renewal reads its value twice, and writes it three times, once into a status record that others share.
const RENEWAL_COPIES: usize = 16;

/// How many operations a long pipeline has in flight at first, and at most.
const WIDTHS: (usize, usize) = (16, CONNECTION_BYTES / LEAST_BYTES);
const LEAST_LOAD: usize = 32 * load(Method::Update);
/// The first limit, if pipelines are unordered and if they are ordered. An ordered connection's commands use up their time
/// while they wait for its wave, so it can't spare the rounds that would widen a narrow one.
const FIRST_LOADS: (usize, usize) = (512 * load(Method::Update), 4096 * load(Method::Update));
const MOST_LOAD: usize = 8192 * load(Method::Update);

/// Roughly what an operation costs the cluster.
const fn load(method: Method) -> usize {
    match method {
        Method::Get | Method::Clock => 8,
        Method::Overwrite | Method::Update | Method::Settle => 64,
        Method::Call => 512,
    }
}

/// What each command costs in a wave that only reads, and in any other.
const WAVE_LOADS: (usize, usize) = (2 * load(Method::Get), load(Method::Update));
/// How many commands a wave may have however busy the cluster is.
const ASSURED_MEMBERS: usize = 8;
/// How many commands a wave that writes may have however small its connection's width is, and how many bytes.
const FIRST_WAVE: (usize, usize) = (768, 256 << 10);
/// How many of each it may have for each operation of that width.
const WAVE_A_WIDTH: (usize, usize) = (2, 1 << 10);

/// What a reply counts for besides its value.
const REPLY_BYTES: usize = 64;

/// How large a wave may be.
pub(crate) struct Room {
    /// In commands, if it only reads.
    pub(crate) to_read: usize,
    /// In commands, if it may write.
    pub(crate) to_write: usize,
    /// In the values that it is sure to return.
    pub(crate) values: usize,
    /// In keys, by the sizes that the connection has seen.
    pub(crate) keys: usize,
}

/// How large a wave is. A lone call has no commands.
#[derive(Clone, Copy, Default)]
pub(crate) struct Size {
    pub(crate) commands: usize,
    pub(crate) values: usize,
    pub(crate) keys: usize,
    pub(crate) may_write: bool,
}

impl Size {
    pub(crate) fn fits(self, room: &Room) -> bool {
        let most = if self.may_write { room.to_write } else { room.to_read };
        self.commands <= most && self.values <= room.values && self.keys <= room.keys
    }

    fn load(self) -> usize {
        self.commands * if self.may_write { WAVE_LOADS.1 } else { WAVE_LOADS.0 }
    }
}

/// What all connections have in flight.
pub(crate) struct InFlight {
    bytes: Pool,
    load: Pool,
    load_limit: AtomicUsize,
}

impl InFlight {
    pub(crate) fn new(is_ordered: bool) -> Self {
        let first = if is_ordered { FIRST_LOADS.1 } else { FIRST_LOADS.0 };
        Self { bytes: Pool::default(), load: Pool::default(), load_limit: first.into() }
    }
}

#[derive(Default)]
struct Pool {
    total: AtomicUsize,
    /// How many connections have a part in `total`.
    sharers: AtomicUsize,
}

impl Pool {
    /// Changes a connection's `part`. Returns what the others have, and how many share with them if
    /// this one does.
    fn update(&self, part: &mut usize, new: usize) -> (usize, usize) {
        if *part != new {
            // Atomic addition wraps, so these subtract too.
            self.total.fetch_add(new.wrapping_sub(*part), Relaxed);
            self.sharers.fetch_add(new.min(1).wrapping_sub((*part).min(1)), Relaxed);
            *part = new;
        }
        (self.total.load(Relaxed) - new, self.sharers.load(Relaxed) + usize::from(new == 0))
    }
}

pub(crate) struct Window {
    shared: Arc<InFlight>,
    timeout: Duration,
    running: usize,
    load: usize,
    /// The connection's parts of the pools of bytes and of load, and its limits in them.
    parts: (usize, usize),
    limits: (usize, usize),
    /// Whether it last refused an operation for lack of room in the pool of load.
    wants_load: bool,
    /// The same, for a wave that left commands behind.
    pub(crate) is_cramped: bool,
    /// How many values its running calls are sure to read.
    values: usize,
    /// What it has yet to add to the shared limit on load.
    growth: isize,
    /// The largest recent value. It fades by an eighth with each operation that reads a key.
    recent: usize,
    /// What a new connection assumes in place of `recent`. It fades alike.
    assumed: usize,
    /// It bounds a long pipeline, and any wave. Each quick operation adds one, and each slow one takes one away.
    width: usize,
}

impl Window {
    pub(crate) fn new(shared: Arc<InFlight>, timeout: Duration) -> Self {
        let (running, load, parts, limits, wants_load, growth, recent) = Default::default();
        let (assumed, width) = (MAX_VALUE, WIDTHS.0);
        Self {
            shared,
            timeout,
            running,
            load,
            parts,
            limits,
            wants_load,
            is_cramped: false,
            values: 0,
            growth,
            recent,
            assumed,
            width,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.running == 0
    }

    /// Whether one more operation may start, if it reads so many `values` besides its own, and its reply and those of the
    /// running ones have `room` bytes. A connection's first operation is never crowded out.
    pub(crate) fn admits(
        &mut self,
        (method, values): (Method, usize),
        may_renew: bool,
        room: usize,
        is_long: bool,
    ) -> bool {
        let copies = if may_renew { RENEWAL_COPIES } else { 1 };
        let (count, size) = (self.running + self.values + values.max(1), self.size());
        let overruns = count * size.max(copies * self.recent).max(LEAST_BYTES) > self.limits.0;
        self.wants_load = self.running > 0 && self.load + load(method) > self.limits.1;
        count * size <= room
            && !(overruns && self.running > 0)
            && !self.wants_load
            && (!is_long || self.running < self.width)
    }

    /// How large it expects a value to be.
    pub(crate) fn size(&self) -> usize {
        self.recent.max(self.assumed)
    }

    /// How many bytes it may have in flight, and what a value counts as.
    pub(crate) fn bytes_and_size(&mut self) -> (usize, usize) {
        self.synchronize(false);
        (self.limits.0, self.size().max(LEAST_BYTES))
    }

    pub(crate) fn saw(&mut self, size: usize) {
        self.recent = self.recent.max(size);
    }

    /// Notes an operation, whose largest argument has so many `bytes`.
    pub(crate) fn started(&mut self, (method, size): (Method, Size), bytes: usize) {
        (self.running, self.values) = (self.running + 1, self.values + size.values);
        self.load += load(method) + size.load();
        self.saw(bytes);
    }

    /// How large a wave may be, if its replies have `room` bytes. It aims at half of those, since it fails whole if they
    /// don't fit. It also keeps them within what a `home` can give, since even reads go there if their keys keep changing.
    pub(crate) fn room_for_wave(&mut self, (room, home): (usize, usize), is_long: bool) -> Room {
        let (bytes, size) = self.bytes_and_size();
        let values = (bytes / size).min(room / 2 / self.size().max(1)).saturating_sub(self.values);
        let width = if is_long { self.width } else { usize::MAX };
        // A few commands cost about as much together as apart, but thousands of connections must go one by one.
        let InFlight { load, load_limit, .. } = &*self.shared;
        let limit = load_limit.load(Relaxed);
        let is_swamped = load.total.load(Relaxed) > 2 * limit;
        // A small wave takes nearly as long as a large one, so it does not wait for the others to give its share back.
        let share = limit / (load.sharers.load(Relaxed) + usize::from(self.parts.1 == 0));
        let (least, share) = if is_swamped { (1, 0) } else { (ASSURED_MEMBERS, share) };
        let free = self.limits.1.max(share).saturating_sub(self.load);
        let [to_read, to_write] =
            [WAVE_LOADS.0, WAVE_LOADS.1].map(|load| (free / load).clamp(least, width));
        let to_write = to_write.min((self.width * WAVE_A_WIDTH.0).max(FIRST_WAVE.0));
        let values = values.min((home / (self.recent + self.recent / 4 + REPLY_BYTES)).max(1));
        Room { to_read, to_write, values, keys: bytes / self.recent.max(1) }
    }

    /// How many bytes of arguments a wave may have. Each is sent to every server up to three times, so it takes more
    /// than the least only as far as recent operations were quick.
    pub(crate) fn wave_payload(&self) -> usize {
        (self.width * WAVE_A_WIDTH.1).clamp(FIRST_WAVE.1, MAX_VALUE)
    }

    /// An operation that was given up has no `duration`.
    pub(crate) fn ended(&mut self, (method, size): (Method, Size), duration: Option<Duration>) {
        let load = load(method) + size.load();
        (self.running, self.values) = (self.running - 1, self.values - size.values);
        self.load -= load;
        self.adapt(1 + size.commands, load, duration);
        self.fade(size.values.max(size.keys) + usize::from(method != Method::Clock));
    }

    /// While the limit on load holds work back, it doubles with each round of quick operations, and creeps up with
    /// slower ones. It halves with each round that takes over three eighths of the timeout.
    fn adapt(&mut self, operations: usize, load: usize, duration: Option<Duration>) {
        let (load, eighth) = (load as isize, self.timeout.as_nanos() as u64 / 8);
        let took = duration.map_or(u64::MAX, |duration| duration.as_nanos() as u64);
        let change = isize::from(took <= 2 * eighth) - isize::from(took > 3 * eighth);
        let change = change * operations as isize;
        self.width = self.width.saturating_add_signed(change).clamp(WIDTHS.0, WIDTHS.1);
        self.growth += match took {
            took if took > 3 * eighth => -load / 2,
            _ if !self.wants_load && !self.is_cramped => 0,
            took if took > 2 * eighth => load / 8,
            _ => load,
        };
    }

    fn fade(&mut self, reads: usize) {
        for _ in 0..reads.min(128) {
            [self.recent, self.assumed] = [self.recent, self.assumed].map(|size| size * 7 / 8);
        }
    }

    /// Tells the other connections what this one has in flight, and works out its limits. One whose command `is_lone`
    /// has none, and leaves the shared counters alone.
    pub(crate) fn synchronize(&mut self, is_lone: bool) {
        if is_lone && (self.parts, self.growth, self.values) == ((0, 0), 0, 0) && self.running <= 1
        {
            return;
        }
        let InFlight { bytes, load, load_limit } = &*self.shared;
        let size = self.size().max(LEAST_BYTES);
        let part = ((self.running.saturating_sub(1) + self.values) * size).min(CONNECTION_BYTES);
        let (others, sharers) = bytes.update(&mut self.parts.0, part);
        // What the others leave, or else an equal share. They then shrink as their operations end.
        let share = SHARED_BYTES.saturating_sub(others).max(SHARED_BYTES / sharers);
        self.limits.0 = share.clamp(ASSURED_BYTES, CONNECTION_BYTES);

        let growth = std::mem::take(&mut self.growth);
        if growth != 0 {
            let grow =
                |limit: usize| limit.saturating_add_signed(growth).clamp(LEAST_LOAD, MOST_LOAD);
            load_limit.update(Relaxed, Relaxed, grow);
        }
        let pipelines = self.running > 1 || self.load > self::load(Method::Call) || self.wants_load;
        let part = if pipelines || self.is_cramped { self.load } else { 0 };
        let ((others, sharers), limit) =
            (load.update(&mut self.parts.1, part), load_limit.load(Relaxed));
        // An equal share of what is free. Only the first half goes to those who want more than that.
        let share = (limit / sharers).min(limit.saturating_sub(others));
        self.limits.1 = share.max((limit / 2).saturating_sub(others));
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        (self.running, self.load, self.values) = (0, 0, 0);
        self.synchronize(false);
    }
}
