//! Overlaps trips to memory.

use prefetch_index::prefetch_index;

const CACHE_LINE: usize = 64;

/// A hint that all of `value` is about to be used.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    // The library counts from the start of a slice, and never reads that.
    let origin: &[u8] = &[];
    let start = std::ptr::from_ref(value).addr().wrapping_sub(origin.as_ptr().addr());
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE) {
        prefetch_index(origin, start + offset);
    }
    prefetch_index(origin, start + size_of_val(value).saturating_sub(1));
}
