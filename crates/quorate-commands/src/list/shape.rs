//! Lets a list be checked for damage without its elements.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_engine::envelope::Kind;

use super::{Edition, List, PageId, Part};
use crate::collection::Collection;

/// What a page has, or what a head needs of it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shape {
    pub(super) edition: Edition,
    pub(super) elements: usize,
}

impl Shape {
    /// That of a stored page, unless it is damaged.
    pub fn of(stored: Bytes) -> Option<Self> {
        let (edition, elements) = Edition::split(stored)?;
        Some(Self { edition, elements: Collection::open(Kind::List, elements)?.len() })
    }

    /// A page of a later edition is another list's.
    pub(super) fn serves(self, need: Self) -> bool {
        self.edition <= need.edition && need.elements <= self.elements
    }
}

impl List {
    /// The list of those of its elements that are in pages.
    #[must_use]
    pub fn paged_only(mut self) -> Self {
        self.parts.retain(|part| matches!(part, Part::Run(_)));
        self
    }

    /// Whether all of it can be read from pages of these shapes.
    pub fn is_whole(&self, shape_of: impl Fn(PageId) -> Option<Shape>) -> bool {
        let mut needs = self.pieces(0..self.len()).filter_map(|piece| piece.need());
        needs.all(|(page, need)| shape_of(page).is_some_and(|it| it.serves(need)))
    }
}
