//! Compares two states of a list without reading a page.

use super::{List, Part};

impl List {
    /// How many of its first elements are surely those of `earlier` too. That is never all of them.
    pub fn common_prefix(&self, earlier: &Self) -> usize {
        let mut count = 0;
        for (own, other) in self.parts.iter().zip(&earlier.parts) {
            let same = match (own, other) {
                (Part::Inline(own), Part::Inline(other)) => {
                    own.iter().zip(other.iter()).take_while(|(a, b)| a.name == b.name).count()
                }
                // A saved page never changes.
                (Part::Run(own), Part::Run(other))
                    if (self.slot, own.series, own.per_page, own.positions.start)
                        == (earlier.slot, other.series, other.per_page, other.positions.start) =>
                {
                    own.len().min(other.len())
                }
                _ => 0,
            };
            count += same;
            if same < own.len().max(other.len()) {
                break;
            }
        }
        count.min(self.len().saturating_sub(1))
    }

    /// The list of its later elements, which shares its pages.
    #[must_use]
    pub fn without_prefix(mut self, count: usize) -> Self {
        self.remove(0..count);
        self
    }
}
