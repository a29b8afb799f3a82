//! Slots whose bounds are ahead of their set's.
//!
//! Sets that are joined take their lowest watermark and lowest horizon, since a horizon that no watermark backs
//! can stall a key for good. Slots that had more keep it as a *head start*, until the whole set has caught up.

use std::cmp::Reverse;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::ballot::Ballot;
use super::bounds::{Bounds, Horizon};
use crate::bounded;
use crate::map::{SlotSet, slot};
use crate::record::Id;

/// The most that one namespace has in one set.
pub const MAX_HEAD_STARTS: usize = 128;

/// Some slots, and their own [`Bounds`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct HeadStart {
    pub slots: SlotSet,
    pub watermark: Ballot,
    pub horizon: Horizon,
    pub ripe: Ballot,
}

impl HeadStart {
    /// Whether a horizon, with its ripe part, is at least this one's.
    pub fn is_reached_by(&self, horizon: Horizon, ripe: Ballot) -> bool {
        horizon.join(self.horizon) == horizon && self.ripe <= ripe
    }

    /// Whether its watermark has reached its horizon.
    pub fn is_backed(&self) -> bool {
        self.watermark >= self.horizon.ballot
    }

    /// The bounds of its slots, in a set with these `bounds`.
    pub fn raise(&self, bounds: Bounds) -> Bounds {
        Bounds {
            watermark: bounds.watermark.max(self.watermark),
            endorsed: bounds.endorsed.max(self.horizon.ballot),
            horizon: bounds.horizon.join(self.horizon),
            ripe: bounds.ripe.max(self.ripe),
            ..bounds
        }
    }
}

/// Those of one namespace in one set, highest horizon first. They may overlap. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeadStarts(#[borsh(deserialize_with = "read_head_starts")] Option<Arc<Vec<HeadStart>>>);

fn read_head_starts(reader: &mut impl io::Read) -> io::Result<Option<Arc<Vec<HeadStart>>>> {
    Ok(bounded::optional::<MAX_HEAD_STARTS, _>(reader)?.map(Arc::new))
}

impl FromIterator<HeadStart> for HeadStarts {
    /// Joins those with the same slots.
    fn from_iter<I: IntoIterator<Item = HeadStart>>(each: I) -> Self {
        let mut all = Vec::<HeadStart>::new();
        for new in each.into_iter().filter(|it| it.slots.count() > 0) {
            let Some(same) = all.iter_mut().find(|it| it.slots == new.slots) else {
                all.push(new);
                continue;
            };
            same.watermark = same.watermark.max(new.watermark);
            (same.horizon, same.ripe) = (same.horizon.join(new.horizon), same.ripe.max(new.ripe));
        }
        all.sort_by_key(|it| Reverse(it.horizon.ballot));
        Self((!all.is_empty()).then(|| Arc::new(all)))
    }
}

impl std::ops::Deref for HeadStarts {
    type Target = [HeadStart];

    fn deref(&self) -> &[HeadStart] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

impl HeadStarts {
    /// Those that hold a key.
    pub fn of(&self, id: Id) -> impl Iterator<Item = &HeadStart> {
        self.iter().filter(move |it| it.slots.contains(slot(&id)))
    }

    /// The bounds of a key whose set has these `bounds`.
    pub fn bounds_of(&self, id: Id, bounds: Bounds) -> Bounds {
        self.of(id).fold(bounds, |bounds, it| it.raise(bounds))
    }

    /// The bounds of each one's slots, for a reader that takes the first that holds its key.
    pub fn by_slots(&self, mut bounds: Bounds) -> Vec<(SlotSet, Bounds)> {
        let watermark = bounds.watermark;
        let mut all = Vec::from_iter(self.iter().rev().map(|it| {
            bounds = it.raise(Bounds { watermark, ..bounds });
            (it.slots.clone(), bounds)
        }));
        all.reverse();
        all
    }

    /// What each says of these slots.
    pub fn within(&self, slots: &SlotSet) -> impl Iterator<Item = HeadStart> {
        self.iter().map(|it| HeadStart { slots: it.slots.intersection(slots), ..*it })
    }
}
