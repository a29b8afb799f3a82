//! Among hundreds of connections, none is still in the cache at its next turn. Asking for all of its memory at once costs
//! about one miss, in place of one for each line.

use prefetch_index::prefetch_index;

const LINE: usize = 64;

pub(crate) fn prefetch<T>(value: &T) {
    prefetch_bytes(std::slice::from_ref(value), size_of::<T>());
}

/// The memory from the start of a slice on, even if that is empty.
pub(crate) fn prefetch_bytes<T>(slice: &[T], bytes: usize) {
    // The library counts from the start of a slice, and never reads that.
    let origin: &[u8] = &[];
    let start = slice.as_ptr().addr().wrapping_sub(origin.as_ptr().addr());
    (0..bytes + LINE - 1)
        .step_by(LINE)
        .for_each(|at| prefetch_index(origin, start.wrapping_add(at)));
}
