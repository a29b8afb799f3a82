//! Reads many records at once, for a peer that asks for them in about the order of the feed.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use quorate_protocol::formats::batch::SignedWrite;
use quorate_protocol::record::{Fingerprint, Key};
use quorate_protocol::storage::Damaged;
use quorate_protocol::storage::writes::WriteStore;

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

fn load<'a>(runs: impl Iterator<Item = &'a [Wanted<'a>]>) {
    runs.filter_map(extent).take(MAX_LOADS).for_each(|(segment, range)| segment.load(range));
}

impl State {
    fn locate<'a>(&self, keys: &'a [Key]) -> Vec<Wanted<'a>> {
        self.index.prefetch(keys);
        let segments = self.segments.read();
        Vec::from_iter(keys.iter().map(|key| {
            let found =
                self.find_in(&segments, key).filter(|found| found.0 != Fingerprint::NO_ANSWER);
            (key, found.map(|(_, location)| (segments.at(location).clone(), location)))
        }))
    }

    /// Has the kernel fetch the records of the first many `keys` in the background.
    pub fn load(&self, keys: &[Key]) {
        load(self.locate(keys).chunk_by(is_near));
    }

    /// Calls `visit` with the first few keys and their records, and perhaps none. It stops before one that
    /// would wait for the disk, and fails with [`Damaged::Record`] only for the first.
    pub fn fetch(
        &self,
        keys: &[Key],
        mut visit: impl FnMut(&Key, Option<SignedWrite>),
    ) -> Result<(), Damaged> {
        let wanted = self.locate(keys);
        let (mut runs, mut size, mut has_any) = (wanted.chunk_by(is_near), 0, false);
        while size < ENOUGH
            && let Some(run) = runs.next()
        {
            let mut bytes = None;
            if let Some((segment, range)) = extent(run) {
                match segment.try_read(range.clone()) {
                    Ok(Poll::Ready(read)) => bytes = Some((segment.name, range.start as u32, read)),
                    Ok(Poll::Pending) => {
                        load(runs);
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
                        let ciphertext = Bytes::copy_from_slice(record.ciphertext);
                        Some(block::to_write(record, ciphertext))
                    });
                // A read of the key alone tells absence from damage, and marks that.
                let record = match read.map_or_else(|| self.try_write(key), |r| Ok(Some(r).into()))
                {
                    Ok(Poll::Ready(record)) => record,
                    Err(Damaged::Record(_)) if has_any => return Ok(()),
                    stopped => return stopped.map(drop),
                };
                size += record.as_ref().map_or(0, |record| record.write.ciphertext.len());
                visit(key, record);
                has_any = true;
            }
        }
        Ok(())
    }
}
