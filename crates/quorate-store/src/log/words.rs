//! The memory of one of the index's tables.
//!
//! Large tables are mapped straight from the kernel. An allocator would round their sizes up and
//! keep the ones that they outgrew, which costs several bytes a key.

use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

const MIN_MAPPED: usize = 32 << 10;
const HUGE_PAGE: usize = 2 << 20;

pub enum Words {
    Allocated(Box<[u64]>),
    /// With how many words of the mapping are in use.
    Mapped(MmapMut, u32),
}

impl Words {
    pub fn zeroed(count: usize) -> Self {
        let bytes = count * size_of::<u64>();
        if bytes < MIN_MAPPED {
            return Self::Allocated(vec![0; count].into());
        }
        // The kernel aligns a mapping of whole huge pages. Only those that will be full are asked
        // for, and the unused end is never touched.
        let huge = bytes / HUGE_PAGE * HUGE_PAGE;
        let length = if huge > 0 { bytes.next_multiple_of(HUGE_PAGE) } else { bytes };
        let mapped = MmapMut::map_anon(length).expect("out of memory for the index");
        if huge > 0 {
            _ = mapped.advise_range(Advice::HugePage, 0, huge);
            _ = mapped.advise_range(Advice::NoHugePage, huge, length - huge);
        }
        _ = mapped.advise_range(Advice::PopulateWrite, 0, bytes);
        Self::Mapped(mapped, count as u32)
    }
}

impl Default for Words {
    fn default() -> Self {
        Self::Allocated(Box::default())
    }
}

impl Deref for Words {
    type Target = [u64];

    #[inline]
    fn deref(&self) -> &[u64] {
        match self {
            Self::Allocated(words) => words,
            Self::Mapped(bytes, count) => &bytemuck::cast_slice(bytes)[..*count as usize],
        }
    }
}

impl DerefMut for Words {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u64] {
        match self {
            Self::Allocated(words) => words,
            Self::Mapped(bytes, count) => &mut bytemuck::cast_slice_mut(bytes)[..*count as usize],
        }
    }
}
