//! The versions that reads return, and that swaps compare.

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::record;
use quorate_protocol::rotation::FIRST_GENERATION;

use crate::Client;

/// Names one state of one key. Every write gives the key another, even if the value stays the same.
/// So do [`settle`](crate::Client::settle) and a rotation of the data key.
///
/// It is valid in every client of the namespace, and can be stored or sent with Borsh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Version(pub(crate) record::Version);

impl Version {
    /// Whether no put lies between `earlier` and this, but only updates and at most one rotation.
    /// It is false after two rotations, since those can hide a put. `client` has read this version.
    #[doc(hidden)]
    pub fn has_no_put_since(&self, earlier: &Self, client: &Client) -> bool {
        let rotation = client.rotation().filter(|decree| decree.generation == self.0.generation);
        let previous = rotation.map_or(self.0.generation.saturating_sub(1), |it| it.previous());
        self.has_no_put_after(earlier, previous)
    }

    /// The same, given the generation that this version's follows.
    fn has_no_put_after(&self, Self(earlier): &Self, previous: u32) -> bool {
        let Self(now) = self;
        // An absent key's generation is 0 until the first rotation.
        let generation = earlier.generation.max(FIRST_GENERATION);
        if now.generation.max(FIRST_GENERATION) == generation {
            return (now.counter, now.tag) == (earlier.counter, earlier.tag);
        }
        generation == previous && (now.counter, now.tag.max(1)) == (0, earlier.counter.max(1))
    }
}

/// What [`Client::get_versioned`](crate::Client::get_versioned) read.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Versioned {
    /// The value, or `None` for an absent key.
    pub value: Option<Vec<u8>>,
    /// An absent key has a version too.
    pub version: Version,
}

#[test]
fn two_rotations_may_hide_a_put() {
    let absent = record::Version { generation: 1, ..record::Version::ABSENT };
    let carried =
        |generation, tag| Version(record::Version { generation, counter: 0, tag, step: 1 });
    assert!(carried(2, 1).has_no_put_after(&Version(absent), 1));
    assert!(carried(900, 1).has_no_put_after(&Version(absent), 1));
    assert!(carried(900, 1).has_no_put_after(&Version(record::Version::ABSENT), 1));
    assert!(!carried(2, 77).has_no_put_after(&Version(absent), 1));
    // The second rotation keeps only the counter of the first one's record, which is 0.
    assert!(!carried(3, 1).has_no_put_after(&Version(absent), 2));
}
