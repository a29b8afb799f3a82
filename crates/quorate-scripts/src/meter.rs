//! What a run may use, and whether it has been stopped.

use std::cell::Cell;
use std::time::{Duration, Instant};

use mlua::{Lua, LuaString};
use rustix::time::{ClockId, clock_gettime};

/// How often a run reads its thread's CPU time, which takes a system call.
const CPU_INTERVAL: Duration = Duration::from_micros(100);
/// What one run may use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// When it must have ended.
    pub deadline: Instant,
    /// Its thread's CPU time, so that a busy machine makes no script slow.
    pub cpu: Duration,
    /// The bytes of its heap, garbage included, and of anything that it encodes or sends at once.
    pub memory: usize,
}

/// Why a run was cut short. A script can't catch it, and nothing that the run did may count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It passed [`Limits::deadline`] or [`Limits::cpu`].
    Time,
    /// It passed [`Limits::memory`].
    Memory,
    /// It used something that only Redis has, such as `loadstring`, or nested too deeply. There
    /// it may have gone on, so its calls so far may be half of its work.
    Unsupported,
    /// Its [`Host`](crate::Host) stopped it, and knows why.
    Host,
}

/// Watches one run after another.
pub(crate) struct Meter {
    limits: Cell<Limits>,
    stop: Cell<Option<Stop>>,
    next_check: Cell<Instant>,
    /// The thread's CPU time at the first check. A quick run has none.
    first_cpu: Cell<Option<Duration>>,
    /// The bytes outside the heap of the steps that wait for a function of the script's.
    suspended: Cell<usize>,
}

impl Meter {
    pub(crate) fn new(limits: Limits) -> Self {
        let (stop, first_cpu, suspended) = Default::default();
        Self {
            limits: limits.into(),
            stop,
            next_check: Instant::now().into(),
            first_cpu,
            suspended,
        }
    }

    pub(crate) fn begin(&self, limits: Limits) {
        self.limits.set(limits);
        self.stop.set(None);
        self.next_check.set(Instant::now() + CPU_INTERVAL);
        self.first_cpu.set(None);
    }

    pub(crate) fn stopped(&self) -> Option<Stop> {
        self.stop.get()
    }

    /// Stops the run. The error unwinds it, and every later [`tick`](Self::tick) raises it again.
    pub(crate) fn stop(&self, cause: Stop) -> mlua::Error {
        self.stop.set(self.stop.get().or(Some(cause)));
        mlua::Error::external("the script was stopped")
    }

    /// Stops the run for an error that is not the script's own. That is a lack of heap or of stack.
    pub(crate) fn stop_for(&self, error: &mlua::Error) -> mlua::Error {
        let is_deep = error.to_string().contains("stack overflow");
        self.stop(if is_deep { Stop::Unsupported } else { Stop::Memory })
    }

    /// Call between any two steps of a run.
    pub(crate) fn tick(&self) -> mlua::Result<()> {
        if let Some(cause) = self.stop.get() {
            return Err(self.stop(cause));
        }
        let now = Instant::now();
        if now < self.next_check.get() {
            return Ok(());
        }
        self.next_check.set(now + CPU_INTERVAL);
        let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (first, limits) = (self.first_cpu.get().unwrap_or(cpu), self.limits.get());
        self.first_cpu.set(Some(first));
        if now < limits.deadline && cpu - first < limits.cpu {
            Ok(())
        } else {
            Err(self.stop(Stop::Time))
        }
    }

    /// Makes values that are no larger than what the caller holds, and checks the heap afterwards. Under a limit,
    /// `mlua` makes each value in a protected call, which costs more than the value.
    pub(crate) fn make<T>(
        &self,
        lua: &Lua,
        make: impl FnOnce() -> mlua::Result<T>,
    ) -> mlua::Result<T> {
        let limit = lua.set_memory_limit(0)?;
        let made = make();
        lua.set_memory_limit(limit)?;
        if (1..lua.used_memory()).contains(&limit) { Err(self.stop(Stop::Memory)) } else { made }
    }

    pub(crate) fn string(&self, lua: &Lua, bytes: &[u8]) -> mlua::Result<LuaString> {
        self.make(lua, || lua.create_string(bytes))
    }

    /// A tick of a step that has built `bytes` outside the heap. Tables can share their parts, so
    /// a small one can stand for any amount.
    pub(crate) fn hold(&self, bytes: usize) -> mlua::Result<()> {
        self.fit(bytes).and_then(|()| self.tick())
    }

    /// Lets a step that has built `bytes` outside the heap `call` the script, whose own steps must fit beside those.
    pub(crate) fn suspend<T>(&self, bytes: usize, call: impl FnOnce() -> T) -> T {
        let outer = self.suspended.replace(self.suspended.get() + bytes);
        let result = call();
        self.suspended.set(outer);
        result
    }

    /// Like [`hold`](Self::hold), with no look at the clock, for a step whose time is bounded by those bytes.
    pub(crate) fn fit(&self, bytes: usize) -> mlua::Result<()> {
        let bytes = bytes.saturating_add(self.suspended.get());
        match self.stop.get().or((bytes > self.limits.get().memory).then_some(Stop::Memory)) {
            Some(cause) => Err(self.stop(cause)),
            None => Ok(()),
        }
    }
}
