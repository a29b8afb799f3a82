//! Keeps a list from reading another's pages after some groups have been restored.
//!
//! An anchor says which names its series have used, and a restore can make it forget some. So a series ends with
//! the era of a restore. Until that era begins a name may still be used again, and its later page is refused.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_protocol::crypto::encode;
use quorate_protocol::formats::ballot::Era;
use quorate_protocol::record::MAX_VALUE;
use quorate_protocol::time::Micros;

/// The layout byte of a page that has its edition before its elements.
const DATED: u8 = 3;

/// Names one spill of a series. A later spill has a higher one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Edition {
    /// The era that the last restore or salvage began, or zero.
    pub recovered: Era,
    /// The writer's wall clock.
    pub time: Micros,
}

impl Edition {
    /// This, unless a slow clock has put it at or below `last`.
    pub(super) fn after(self, last: Self) -> Self {
        self.max(Self { time: last.time.saturating_add(1), ..last })
    }

    /// The stored form of a page that extends an earlier spill's series, if it fits a record.
    pub(super) fn date(self, elements: &[u8]) -> Option<Bytes> {
        let stored = [&encode(&(DATED, self)), elements].concat();
        (stored.len() <= MAX_VALUE).then(|| stored.into())
    }

    /// A page's edition and elements. The first pages of a series have the lowest, since their names are random.
    pub(super) fn split(stored: Bytes) -> Option<(Self, Bytes)> {
        let Some(mut rest) = stored.strip_prefix(&[DATED]) else {
            return Some((Self::default(), stored));
        };
        Some((Self::deserialize(&mut rest).ok()?, stored.slice_ref(rest)))
    }
}
