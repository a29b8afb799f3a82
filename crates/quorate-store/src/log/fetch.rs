//! Reads ahead for a peer, which asks for records in about the order of the feed.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::record::{Fingerprint, Key};

use super::block::{self, Reader};
use super::index::Location;
use super::segment::{self, Segment};
use super::state::State;

/// The most reads that a call starts in the background. Once the disk's queue is full, even starting
/// one blocks.
const MAX_LOADS: usize = 128;

/// Where a record is, and its key's index among those asked for.
type Place = (Arc<Segment>, Location, usize);

/// The segment and the bytes that hold a run's records.
fn extent(run: &[Place]) -> Option<(&Segment, Range<u64>)> {
    let ((segment, first, _), (_, last, _)) = (run.first()?, run.last()?);
    Some((segment, first.offset().into()..segment.extent(*last).end))
}

/// A record that is asked for again begins a new run, so a run's copies are no larger than its read.
fn is_near((_, one, _): &Place, (_, next, _): &Place) -> bool {
    one.place() == next.place()
        && one.offset() != next.offset()
        && segment::is_near(one.offset(), one.size(), next.offset())
}

impl State {
    /// Reads the records of neighbouring `keys` that are in memory, in reads of so many `bytes` in all. It has the
    /// kernel fetch the first many others in the background.
    pub fn load(&self, keys: &[Key], bytes: u64) -> Vec<Option<SignedWrite>> {
        self.index.prefetch(keys);
        let segments = self.segments.read();
        let places = Vec::from_iter(keys.iter().enumerate().filter_map(|(index, key)| {
            let (_, at) =
                self.find_in(&segments, key).filter(|it| it.0 != Fingerprint::NO_ANSWER)?;
            Some((segments.at(at).clone(), at, index))
        }));
        drop(segments);
        let (mut writes, mut room) = (vec![None; keys.len()], bytes);
        for run in places.chunk_by(is_near).take(MAX_LOADS) {
            let Some((segment, range)) = extent(run) else { continue };
            let Some(left) = room.checked_sub(range.end - range.start).filter(|_| run.len() > 1)
            else {
                segment.load(range);
                continue;
            };
            room = left;
            let Ok(Poll::Ready(bytes)) = segment.try_read(range) else { continue };
            let mut reader = Reader::new(segment.name, run[0].1.offset(), &bytes);
            for &(_, at, index) in run {
                writes[index] = reader.record(&keys[index], at.offset()).map(|record| {
                    let ciphertext = Bytes::copy_from_slice(record.ciphertext);
                    block::to_write(record, ciphertext)
                });
            }
        }
        writes
    }
}
