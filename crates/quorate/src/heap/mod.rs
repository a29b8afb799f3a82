//! The allocator, and when it gives freed memory back to the kernel.
//!
//! By default mimalloc does so every second, in pieces that break up huge pages, and a busy process then faults
//! the same pages in again. Keeping them takes no more than the process once had in use. See journal/allocator.md.

mod cache;

use std::ffi::c_long;
use std::thread;
use std::time::Duration;

use libmimalloc_sys::{
    mi_collect, mi_option_get, mi_option_set, mi_option_set_default, mi_option_t,
};
use rustix::time::{ClockId, clock_gettime};

pub use cache::Allocator;

/// The numbers of mimalloc 3's options `purge_delay`, in milliseconds, and `minimal_purge_size`, in KiB.
const PURGE_DELAY: mi_option_t = 15;
const MINIMAL_PURGE_SIZE: mi_option_t = 44;
/// A busy process gives back what is free this often.
const BUSY_PERIOD: Duration = Duration::from_secs(60);
const HUGE_PAGE_KIB: c_long = 2048;
/// A process is idle if it has used no more than [`IDLE_CPU`] in this time.
const IDLE_PERIOD: Duration = Duration::from_secs(2);
const IDLE_CPU: Duration = Duration::from_millis(100);
/// After so many such periods in a row it also gives back the free parts of huge pages, in pieces of this size.
const LONG_IDLE: u32 = 5;
const SLICE_KIB: c_long = 64;

/// Has mimalloc keep freed memory while the process is busy, and give it back once it is idle. Call it first in `main`.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
pub fn keep_freed_memory() {
    // SAFETY: No other thread runs yet, and these options only decide when free pages are released.
    unsafe {
        mi_option_set_default(PURGE_DELAY, BUSY_PERIOD.as_millis() as c_long);
        mi_option_set_default(MINIMAL_PURGE_SIZE, HUGE_PAGE_KIB);
    }
    let release_when_idle = || {
        let mut idle_periods = 0_u32;
        loop {
            let before = cpu_time();
            thread::sleep(IDLE_PERIOD);
            let is_idle = cpu_time() - before <= IDLE_CPU;
            idle_periods = if is_idle { idle_periods.saturating_add(1) } else { 0 };
            if is_idle {
                // SAFETY: It releases only free pages, and any thread may call it. No other thread sets the option,
                // which is one word, and a purge is sound with either value.
                unsafe {
                    let usual = mi_option_get(MINIMAL_PURGE_SIZE);
                    if idle_periods >= LONG_IDLE {
                        mi_option_set(MINIMAL_PURGE_SIZE, SLICE_KIB);
                    }
                    mi_collect(true);
                    mi_option_set(MINIMAL_PURGE_SIZE, usual);
                }
            }
        }
    };
    // Without the thread, memory is still given back each minute.
    _ = thread::Builder::new().name("heap".into()).spawn(release_when_idle);
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
