//! The memory of one of the index's tables.
//!
//! Large tables are mapped straight from the kernel. An allocator would round their sizes up and
//! keep the ones that they outgrew, which costs several bytes a key.

use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::{MmapMut, MmapOptions};

const MIN_MAPPED: usize = 32 << 10;

pub enum Cells<T> {
    Allocated(Box<[T]>),
    Mapped(MmapMut),
}

impl<T: Pod> Cells<T> {
    pub fn filled(value: T, count: usize) -> Self {
        let bytes = count * size_of::<T>();
        if bytes < MIN_MAPPED {
            return Self::Allocated(vec![value; count].into());
        }
        let mapped = MmapOptions::new().len(bytes).populate().map_anon();
        let mut cells = Self::Mapped(mapped.expect("out of memory for the index"));
        cells.fill(value);
        cells
    }
}

impl<T> Default for Cells<T> {
    fn default() -> Self {
        Self::Allocated(Box::default())
    }
}

impl<T: Pod> Deref for Cells<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::Allocated(cells) => cells,
            Self::Mapped(bytes) => bytemuck::cast_slice(bytes),
        }
    }
}

impl<T: Pod> DerefMut for Cells<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Allocated(cells) => cells,
            Self::Mapped(bytes) => bytemuck::cast_slice_mut(bytes),
        }
    }
}
