//! Overlaps trips to memory.

use std::sync::Arc;

use prefetch_index::prefetch_index;

/// A loop prefetches what its items point to so many items ahead, and those items twice as far.
pub const AHEAD: usize = 4;

const CACHE_LINE: usize = 64;
/// The processor prefetches the rest of a longer string by itself.
pub const PREFETCHED_BYTES: usize = 1024;

/// A hint that all of `value` is about to be used.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// The same for a shared value and its counts, which lie just before it.
#[inline]
pub fn prefetch_shared<T>(value: &Arc<T>) {
    const COUNTS: usize = 2 * size_of::<usize>();
    prefetch_range(Arc::as_ptr(value).addr() - COUNTS, COUNTS + size_of::<T>());
}

/// The same for bytes that will be read in order.
#[inline]
pub fn prefetch_start(bytes: &[u8]) {
    prefetch(&bytes[..bytes.len().min(PREFETCHED_BYTES)]);
}

/// The same for any addresses, even ones that are not in use.
#[inline]
pub fn prefetch_range(address: usize, length: usize) {
    // The library counts from the start of a slice, and never reads that.
    let origin: &[u8] = &[];
    let start = address.wrapping_sub(origin.as_ptr().addr());
    for offset in (0..length).step_by(CACHE_LINE) {
        prefetch_index(origin, start.wrapping_add(offset));
    }
    prefetch_index(origin, start.wrapping_add(length.saturating_sub(1)));
}
