//! mimalloc, behind a cache of the blocks that each thread has lately freed.
//!
//! mimalloc hands out every free block of a page before it reuses one, so a short-lived allocation always gets memory
//! that has left the processor's cache. Here the last block freed is the first to be used again. See journal/allocator.md.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, null_mut};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc};
use mimalloc::MiMalloc;
use quorate_protocol::prefetch::{PREFETCHED_BYTES, prefetch, prefetch_range};

/// The longest block that is cached, and the alignment that mimalloc gives a block of any class. Lua and hash tables
/// ask for that much.
const LONGEST: usize = 32 << 10;
const ALIGNMENT: usize = 16;
/// A thread keeps this many bytes of each class, and so 1.3 MB at most.
const CLASS_BYTES: usize = LONGEST;
const CLASSES: usize = Class::of_size(LONGEST).number + 1;

/// The lengths that share blocks. As in mimalloc, they go by 16 bytes at first, and then four to each doubling.
#[derive(Clone, Copy, PartialEq)]
struct Class {
    number: usize,
    bytes: usize,
}

impl Class {
    #[inline]
    const fn of_size(size: usize) -> Self {
        let step = ((size - 1) | 64).ilog2() as usize - 2;
        let steps = (size - 1) >> step;
        Self { number: 4 * (step - 4) + steps, bytes: (steps + 1) << step }
    }

    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let is_cached = (1..=LONGEST).contains(&layout.size()) && layout.align() <= ALIGNMENT;
        is_cached.then(|| Self::of_size(layout.size()))
    }
}

/// A stack of free blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more bytes it may take. It has no room before its thread's [`Release`] exists, or afterwards.
    room: Cell<usize>,
    /// The address of the last block that came from mimalloc.
    last_fresh: Cell<usize>,
}

impl Stack {
    const fn new() -> Self {
        Self { top: Cell::new(null_mut()), room: Cell::new(0), last_fresh: Cell::new(0) }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|top| !top.is_null())?;
        // SAFETY: `push` wrote this address, and nobody else has the block.
        let next = unsafe { block.cast::<*mut u8>().read() };
        self.top.set(next);
        // A batch frees its blocks together, long before the next batch takes them.
        // SAFETY: It is null, or a free block that begins with an address.
        unsafe { next.as_ref() }.into_iter().for_each(prefetch);
        Some(block)
    }

    /// Frees its blocks, and leaves it this much room.
    fn empty(&self, room: usize) {
        self.room.set(room);
        // SAFETY: Each came from mimalloc, and is free.
        std::iter::from_fn(|| self.pop()).for_each(|block| unsafe { mi_free(block.cast()) });
    }

    /// # Safety
    ///
    /// `block` must be of its class, and free.
    #[inline]
    unsafe fn push(&self, block: *mut u8) {
        // SAFETY: Every class is long and aligned enough for an address.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) }
    }
}

/// Frees a thread's blocks when it ends.
struct Release;

impl Drop for Release {
    fn drop(&mut self) {
        STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.empty(0)));
    }
}

/// Counts the calls of [`ask_threads_to_tidy`].
static ROUND: AtomicU32 = AtomicU32::new(0);

/// Has each thread, when it next frees a block, give up its cached blocks and its empty pages. No other thread can.
pub(super) fn ask_threads_to_tidy() {
    ROUND.fetch_add(1, Relaxed);
}

#[cold]
fn tidy() {
    TIDIED.set(ROUND.load(Relaxed));
    STACKS.with(|stacks| {
        for stack in stacks.iter().filter(|stack| !stack.top.get().is_null()) {
            stack.empty(CLASS_BYTES);
        }
    });
    // SAFETY: It releases only free pages.
    unsafe { mi_collect(true) }
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack::new() }; CLASSES] };
    static HAS_BEGUN: Cell<bool> = const { Cell::new(false) };
    /// The [`ROUND`] that the thread has last answered.
    static TIDIED: Cell<u32> = const { Cell::new(0) };
    static RELEASE: Release = const { Release };
}

/// Takes a block from mimalloc. A thread's first call gives its stacks their room.
#[inline(never)]
fn fresh(class: Class) -> *mut u8 {
    if !HAS_BEGUN.replace(true) && RELEASE.try_with(|_| ()).is_ok() {
        STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.room.set(CLASS_BYTES)));
    }
    // SAFETY: It takes any length.
    let block = unsafe { mi_malloc(class.bytes) }.cast::<u8>();
    // A batch frees its blocks in the order in which it took them, so mimalloc's next ones mostly go on by this step.
    let last = STACKS.with(|stacks| stacks[class.number].last_fresh.replace(block.addr()));
    let step = block.addr().wrapping_sub(last);
    if step.cast_signed().unsigned_abs() == class.bytes && class.bytes <= PREFETCHED_BYTES {
        prefetch_range(block.addr().wrapping_add(step.wrapping_mul(2)), class.bytes);
    }
    block
}

/// The global allocator of the project's programs.
pub struct Allocator;

// SAFETY: A layout that has a class always gets a whole block of that class from mimalloc, and any other goes to
// `MiMalloc` unchanged. A block is freed with the layout that it was given for, so it returns to its own class. Any
// thread may free or use a block of mimalloc.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        let cached = STACKS.with(|stacks| {
            let stack = &stacks[class.number];
            stack.pop().inspect(|_| stack.room.update(|room| room + class.bytes))
        });
        cached.unwrap_or_else(|| fresh(class))
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let is_kept = |class: Class| {
            STACKS.with(|stacks| {
                let stack = &stacks[class.number];
                let room = stack.room.get().checked_sub(class.bytes);
                room.inspect(|_| unsafe { stack.push(block) }).map(|room| stack.room.set(room))
            })
        };
        if Class::of(layout).and_then(is_kept).is_none() {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
        if TIDIED.get() != ROUND.load(Relaxed) {
            tidy();
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if Class::of(layout).is_none() {
            return unsafe { MiMalloc.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) }
        }
        block
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (Class::of(layout), Class::of(wanted)) {
            (None, None) => unsafe { MiMalloc.realloc(block, layout, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(wanted);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_class_has_one_length_which_fits_all_its_sizes_and_wastes_no_more_than_mimalloc() {
        let mut lengths = [None; CLASSES];
        for size in 1..=LONGEST {
            let Class { number, bytes } = Class::of_size(size);
            assert_eq!(*lengths[number].get_or_insert(bytes), bytes);
            // SAFETY: It takes any length.
            let good = unsafe { libmimalloc_sys::mi_good_size(size) };
            assert!((size..=good.max(16)).contains(&bytes), "{size}: {bytes}, {good}");
        }
    }

    #[test]
    fn blocks_keep_their_bytes_through_resizes_and_frees_on_another_thread() {
        let length = || 1 + (rand::random_range(0..4 * LONGEST) >> rand::random_range(0..14));
        let (sender, blocks) = mpsc::sync_channel::<(usize, Layout, u8)>(100);
        let holds = |block: *mut u8, length, byte| {
            // SAFETY: The block is that long, and has been filled.
            unsafe { std::slice::from_raw_parts(block, length) }.iter().all(|it| *it == byte)
        };
        // SAFETY: Each block is used within its layout, and freed once.
        std::thread::scope(|scope| unsafe {
            scope.spawn(move || {
                for byte in (0..=255).cycle().take(20_000) {
                    let old = Layout::from_size_align(length(), 1 << (byte % 7)).unwrap();
                    let (block, size) = (Allocator.alloc_zeroed(old), length());
                    assert!(holds(block, old.size(), 0));
                    block.write_bytes(byte, old.size());
                    let block = Allocator.realloc(block, old, size);
                    assert!(
                        holds(block, old.size().min(size), byte) && block.addr() % old.align() == 0
                    );
                    block.write_bytes(byte, size);
                    let new = Layout::from_size_align(size, old.align()).unwrap();
                    sender.send((block.expose_provenance(), new, byte)).unwrap();
                }
            });
            for (address, layout, byte) in blocks {
                let block = ptr::with_exposed_provenance_mut(address);
                assert!(holds(block, layout.size(), byte));
                Allocator.dealloc(block, layout);
                Allocator.dealloc(Allocator.alloc_zeroed(layout), layout);
            }
        });
        STACKS.with(|stacks| assert!(stacks.iter().all(|stack| stack.room.get() <= CLASS_BYTES)));
    }
}
