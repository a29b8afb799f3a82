//! Reads ahead for a peer, which asks for records in about the order of the feed.

use std::ops::Range;
use std::sync::Arc;

use quorate_protocol::record::{Fingerprint, Key};

use super::index::Location;
use super::segment::{self, Segment};
use super::state::State;

/// The most reads that a call starts in the background. Once the disk's queue is full, even starting
/// one blocks.
const MAX_LOADS: usize = 128;

type Place = (Arc<Segment>, Location);

/// The segment and the bytes that hold a run's records.
fn extent(run: &[Place]) -> Option<(&Segment, Range<u64>)> {
    let ((segment, first), (_, last)) = (run.first()?, run.last()?);
    Some((segment, first.offset().into()..segment.extent(*last).end))
}

fn is_near((_, one): &Place, (_, next): &Place) -> bool {
    one.place() == next.place() && segment::is_near(one.offset(), one.size(), next.offset())
}

impl State {
    /// Has the kernel fetch the records of the first many `keys` in the background.
    pub fn load(&self, keys: &[Key]) {
        self.index.prefetch(keys);
        let segments = self.segments.read();
        let found = keys.iter().filter_map(|key| self.find_in(&segments, key));
        let readable = found.filter(|(fingerprint, _)| *fingerprint != Fingerprint::NO_ANSWER);
        let places = Vec::from_iter(readable.map(|(_, at)| (segments.at(at).clone(), at)));
        drop(segments);
        let runs = places.chunk_by(is_near).filter_map(extent);
        runs.take(MAX_LOADS).for_each(|(segment, range)| segment.load(range));
    }
}
