//! Measures the memory that the process has allocated and that is resident, so that the budget misses nothing.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicIsize, AtomicUsize};

/// A thread reports once it has allocated or freed so much, so that threads seldom touch the total.
const UNREPORTED: usize = 256 << 10;

/// The resident memory past which a gateway's allocator should keep nothing that has been freed.
pub const PURGE_MARK: u64 = 2 << 30;
/// What is resident counts as in use, but for this much. Freed blocks can't be given back while they share a page
/// with a live one. So the budget is used up at 3.5 GiB, even if little of that is allocated.
const UNCOUNTED: usize = 1536 << 20;

static TOTAL: AtomicIsize = AtomicIsize::new(0);
static RESIDENT: AtomicUsize = AtomicUsize::new(0);

/// What a thread has yet to add to the total.
struct Unreported(Cell<isize>);

impl Drop for Unreported {
    fn drop(&mut self) {
        TOTAL.fetch_add(self.0.get(), Relaxed);
    }
}

thread_local! {
    static OWN: Unreported = const { Unreported(Cell::new(0)) };
}

/// The bytes that are allocated.
pub(crate) fn in_use() -> usize {
    TOTAL.load(Relaxed).max(0) as usize
}

/// Tells the gateway's budget how many bytes of the process are resident.
pub fn report_resident(bytes: u64) {
    RESIDENT.store(bytes as usize, Relaxed);
}

/// The bytes that count against the budget.
pub(crate) fn counted_bytes() -> usize {
    in_use().max(RESIDENT.load(Relaxed).saturating_sub(UNCOUNTED))
}

#[inline]
fn count(bytes: isize) {
    let due = OWN.try_with(|Unreported(own)| {
        own.set(own.get() + bytes);
        if own.get().unsigned_abs() < UNREPORTED { 0 } else { own.take() }
    });
    match due.unwrap_or(bytes) {
        0 => {}
        due => _ = TOTAL.fetch_add(due, Relaxed),
    }
}

/// An allocator that counts what another gives out. A program that [runs a gateway](crate::run) must have it as
/// its global one.
pub struct Metered<A>(pub A);

// SAFETY: Each method passes its arguments to the same method of `A`, and returns the result unchanged.
#[expect(unsafe_code, reason = "the libraries that do this share one counter among all threads")]
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        counted(unsafe { self.0.alloc(layout) }, layout.size() as isize)
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        counted(unsafe { self.0.alloc_zeroed(layout) }, layout.size() as isize)
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let growth = size as isize - layout.size() as isize;
        counted(unsafe { self.0.realloc(block, layout, size) }, growth)
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { self.0.dealloc(block, layout) }
    }
}

#[inline]
fn counted(block: *mut u8, bytes: isize) -> *mut u8 {
    if !block.is_null() {
        count(bytes);
    }
    block
}
