//! Reads many records at once, for a peer that asks for them in about the order of the feed.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use quorate_protocol::record::{Fingerprint, Key, Record};
use quorate_protocol::storage::{Damaged, Storage};

use super::block::{self, Reader};
use super::index::Location;
use super::segment::{self, Segment};
use super::state::State;

/// A call ends with the read that brings its ciphertexts to this much.
const ENOUGH: usize = 256 << 10;
/// The most reads that a call starts in the background. Once the disk's queue is full, even starting
/// one blocks.
const MAX_LOADS: usize = 128;

/// A key, and where its record is, unless it is absent or unreadable.
type Wanted<'a> = (&'a Key, Option<(Arc<Segment>, Location)>);

/// The segment and the bytes that hold a run's records.
fn extent<'a>(run: &'a [Wanted]) -> Option<(&'a Segment, Range<u64>)> {
    let ((segment, first), (_, last)) = (run.first()?.1.as_ref()?, run.last()?.1.as_ref()?);
    Some((segment, first.offset().into()..segment.extent(*last).end))
}

fn is_near((_, one): &Wanted, (_, next): &Wanted) -> bool {
    one.as_ref().zip(next.as_ref()).is_some_and(|((_, one), (_, next))| {
        one.place() == next.place() && segment::is_near(one.offset(), one.size(), next.offset())
    })
}

impl State {
    /// See [`Storage::try_records`].
    pub fn fetch(&self, keys: &[Key], out: &mut Vec<Option<Record>>) -> Result<(), Damaged> {
        self.index.prefetch(keys);
        let segments = self.segments.read();
        let wanted = Vec::from_iter(keys.iter().map(|key| {
            let found =
                self.find_in(&segments, key).filter(|found| found.0 != Fingerprint::NO_ANSWER);
            (key, found.map(|(_, location)| (segments.at(location).clone(), location)))
        }));
        drop(segments);

        let (mut runs, mut size, start) = (wanted.chunk_by(is_near), 0, out.len());
        while size < ENOUGH
            && let Some(run) = runs.next()
        {
            let mut bytes = None;
            if let Some((segment, range)) = extent(run) {
                match segment.try_read(range.clone()) {
                    Ok(Poll::Ready(read)) => bytes = Some((segment.name, range.start as u32, read)),
                    Ok(Poll::Pending) => {
                        let ahead = runs.filter_map(extent).take(MAX_LOADS);
                        ahead.for_each(|(segment, range)| segment.load(range));
                        break;
                    }
                    Err(_) => {}
                }
            }
            let mut reader =
                bytes.as_ref().map(|(name, base, read)| Reader::new(*name, *base, read));
            for (key, found) in run {
                let read =
                    reader.as_mut().zip(found.as_ref()).and_then(|(reader, (_, location))| {
                        let record = reader.record(key, location.offset())?;
                        Some(block::to_record(&record, Bytes::copy_from_slice(record.ciphertext)))
                    });
                // A read of the key alone tells absence from damage, and marks that.
                let record = match read.map_or_else(|| self.try_record(key), |r| Ok(Some(r).into()))
                {
                    Ok(Poll::Ready(record)) => record,
                    Err(Damaged::Record(_)) if out.len() > start => return Ok(()),
                    stopped => return stopped.map(drop),
                };
                size += record.as_ref().map_or(0, |record| record.ciphertext.len());
                out.push(record);
            }
        }
        Ok(())
    }
}
