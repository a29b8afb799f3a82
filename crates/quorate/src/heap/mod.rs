//! The allocator, and when it gives freed memory back to the kernel.
//!
//! By default mimalloc does so every second, in pieces that break up huge pages, and a busy process then faults
//! the same pages in again. So it keeps them, until it is quiet or nears its limit. See journal/allocator.md.

mod cache;
mod rest;

use std::ffi::c_long;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use libmimalloc_sys::{
    mi_collect, mi_option_get, mi_option_set, mi_option_set_default, mi_option_t,
};
use rustix::thread::disable_transparent_huge_pages;
use rustix::time::{ClockId, clock_gettime};

pub use cache::Allocator;
use rest::{HUGE_PAGE_BYTES, Rest, Times};

/// The numbers of mimalloc 3's options `purge_delay`, in milliseconds, `allow_thp`, and `minimal_purge_size`, in KiB.
const PURGE_DELAY: mi_option_t = 15;
const ALLOW_THP: mi_option_t = 43;
const MINIMAL_PURGE_SIZE: mi_option_t = 44;
/// A busy process gives back what is free this often.
const BUSY_PERIOD: Duration = Duration::from_secs(60);
const HUGE_PAGE_KIB: c_long = (HUGE_PAGE_BYTES >> 10) as c_long;
const SLICE_KIB: c_long = 64;
/// Resident memory is looked at before it can have reached the mark at this rate, in bytes a second.
const FASTEST_GROWTH: f64 = 4e9;
const SHORTEST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Past the mark, threads tidy no more often than this.
const TIDY_PERIOD: Duration = Duration::from_millis(200);

/// The resident bytes past which nothing that has been freed is kept.
static MARK: AtomicU64 = AtomicU64::new(quorate_gateway::PURGE_MARK);
static KEEPER: OnceLock<Thread> = OnceLock::new();

/// Has mimalloc keep freed memory while the process is busy, and give it back once it is quiet or has grown large.
/// Call it first in `main`.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
pub fn keep_freed_memory() {
    // SAFETY: No other thread runs yet, and these options only decide when free pages are released.
    unsafe {
        mi_option_set_default(PURGE_DELAY, BUSY_PERIOD.as_millis() as c_long);
        mi_option_set_default(MINIMAL_PURGE_SIZE, HUGE_PAGE_KIB);
    }
    // Without the thread, memory is still given back each minute.
    if let Ok(keeper) = thread::Builder::new().name("heap".into()).spawn(keep) {
        _ = KEEPER.set(keeper.thread().clone());
    }
}

/// Sets the resident bytes past which freed memory is given back at once. The default suits a gateway.
pub fn purge_above(mark: u64) {
    MARK.store(mark, Relaxed);
    KEEPER.get().into_iter().for_each(Thread::unpark);
}

#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn keep() {
    // A process that runs out of descriptors must still be able to look.
    let statm = File::open("/proc/self/statm").ok();
    // SAFETY: It only reads an option.
    let has_huge_pages = unsafe { mi_option_get(ALLOW_THP) } != 0;
    let began = Instant::now();
    let times = || Times { elapsed: began.elapsed(), cpu: cpu_time() };
    let (mut rest, mut tidied) = (Rest::new(times()), began);
    // A process inherits the kernel's setting for huge pages, so the first round always sets that.
    let mut was_frugal = None;
    let read_resident = || statm.as_ref().and_then(resident_bytes).unwrap_or(0);
    loop {
        let resident = read_resident();
        quorate_gateway::report_resident(resident);
        let room = MARK.load(Relaxed).saturating_sub(resident);
        let has_rested = rest.look(times());
        let is_frugal = rest.shuns_huge_pages() || room == 0;
        if has_huge_pages && was_frugal.replace(is_frugal) != Some(is_frugal) {
            _ = disable_transparent_huge_pages(is_frugal);
        }
        if room == 0 || has_rested {
            if tidied.elapsed() >= TIDY_PERIOD {
                tidied = Instant::now();
                cache::ask_threads_to_tidy();
            }
            purge();
            rest.given_back += resident.saturating_sub(read_resident());
        }
        let pause = Duration::from_secs_f64(room as f64 / FASTEST_GROWTH);
        thread::park_timeout(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
    }
}

/// Gives back all that is free, the free parts of huge pages included.
#[expect(unsafe_code, reason = "mimalloc has no safe interface to its options")]
fn purge() {
    // SAFETY: It releases only free pages, and any thread may call it. No other thread sets the option, which is one
    // word, and a purge is sound with either value.
    unsafe {
        let usual = mi_option_get(MINIMAL_PURGE_SIZE);
        mi_option_set(MINIMAL_PURGE_SIZE, SLICE_KIB);
        mi_collect(true);
        mi_option_set(MINIMAL_PURGE_SIZE, usual);
    }
}

/// What is resident, apart from the pages of files.
fn resident_bytes(statm: &File) -> Option<u64> {
    let mut text = [0; 256];
    let length = statm.read_at(&mut text, 0).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').map(str::parse::<u64>);
    let (all, of_files) = (pages.nth(1)?.ok()?, pages.next()?.ok()?);
    Some(all.saturating_sub(of_files) * rustix::param::page_size() as u64)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
