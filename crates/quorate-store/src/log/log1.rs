//! Reads the format `log-1`.
//!
//! Its frames and blocks stay as they are until compaction moves their records.
//! Its summaries hold only half of each fingerprint, so the first open hashes every record again and
//! writes a new summary over the old. Its segments don't name their store, so that open also checks
//! that one server wrote them all, and that they fit together.

use std::borrow::Cow;
use std::io;

use borsh::BorshDeserialize;
use quorate_member::IdentityNote;
use quorate_protocol::crypto::PublicKey;
use quorate_protocol::formats::write::Header;
use quorate_protocol::record::{Fingerprint, Height, Id, Key, Namespace, Version};
use quorate_protocol::storage::{Position, RecordRef};
use smallvec::SmallVec;

use super::block::{Reader, take};
use super::checksum;
use super::frame::{self, Checkpoint, Meta, Scan, Seal};
use super::ledger::Ledger;
use super::segment::Segment;
use super::state::{NoteChange, Notes};
use super::summary::{self, CHUNK, Entry};

const ENTRY: usize = 44;
const TRAILER: u64 = 220;
/// The name of the note in which every replica kept its identity, which starts with its public key.
const IDENTITY_NOTE: &[u8] = &[0];

/// The key count, and the number and length of each older segment.
type OldCheckpoint = (u64, Vec<(u64, u64)>);

/// Reads what a frame holds besides records.
pub fn meta(body: &mut &[u8]) -> io::Result<Meta<'static>> {
    let (checkpoint, retired, notes) =
        <(Option<OldCheckpoint>, Option<u64>, Vec<NoteChange>)>::deserialize(body)?;
    let seal = |(number, length)| Seal { number, length, ..Seal::default() };
    let checkpoint = checkpoint.map(|(keys, sealed)| {
        let sealed = sealed.into_iter().map(seal).collect();
        Checkpoint { keys, sealed, ..Checkpoint::default() }
    });
    Ok(Meta { checkpoint, retired, notes: Cow::Owned(notes), ..Meta::default() })
}

/// The length and records of the block that `bytes` start with, unless it is damaged. One checksum
/// covers it all. The records' fingerprints are left for the caller to fill in.
pub fn block(bytes: &[u8], seed: u64) -> Option<(usize, Vec<RecordRef<'_>>)> {
    let (sum, length) = <(u32, u32)>::deserialize(&mut &*bytes).ok()?;
    let mut rest = bytes.get(8..length as usize)?;
    (checksum(seed, &bytes[4..length as usize]) == sum).then_some(())?;
    let (namespace, signer) = (Namespace(*take(&mut rest)?), take(&mut rest)?);
    let (signature, mut records) = (take(&mut rest)?, Vec::<RecordRef>::new());
    while records.is_empty() || !rest.is_empty() {
        let (id, version, sides, fresh, inherited, ciphertext) =
            <(Id, Version, u16, u8, u8, u32)>::deserialize(&mut rest).ok()?;
        let mut siblings = (0..fresh).map(|_| take(&mut rest)).collect::<Option<SmallVec<_>>>()?;
        // The top of a path is that of the path before it.
        let previous = records.last().map_or(&[][..], |record| &record.siblings);
        siblings.extend_from_slice(&previous[previous.len().checked_sub(inherited.into())?..]);
        records.push(RecordRef {
            key: Key { namespace, id },
            header: Cow::Owned(Header::of_record(version)),
            fingerprint: Fingerprint::ABSENT,
            ciphertext: rest.split_off(..ciphertext as usize)?,
            signer,
            signature,
            sides,
            siblings,
        });
    }
    Some((length as usize, records))
}

#[derive(BorshDeserialize)]
pub struct Trailer {
    /// Where the frames end and the summary starts.
    pub length: u64,
    entries: u64,
    pub feed_end: Position,
    _bounds: [Height; 16],
}

#[derive(BorshDeserialize)]
struct OldEntry {
    key: Key,
    _fingerprint: [u8; 12],
    offset: u32,
    /// Zero for a hole.
    weight: u32,
}

/// The segment's trailer, if it has a sound one of this format.
pub fn trailer(segment: &Segment) -> io::Result<Option<Trailer>> {
    let tail = segment.tail(TRAILER)?.filter(|_| segment.name.is_log1());
    Ok(tail.and_then(|(bytes, seed)| borsh::from_slice(summary::unseal(&bytes, seed)?).ok()))
}

fn entries(segment: &Segment, trailer: &Trailer, bytes: &[u8]) -> Option<Vec<OldEntry>> {
    let end = bytes.len().checked_sub(TRAILER as usize)?;
    let (mut entries, mut at) = (Vec::new(), trailer.length);
    for chunk in bytes.get(at as usize..end)?.chunks(CHUNK * ENTRY + size_of::<u32>()) {
        for entry in summary::unseal(chunk, segment.name.seed(at))?.chunks(ENTRY) {
            entries.push(borsh::from_slice(entry).ok()?);
        }
        at += chunk.len() as u64;
    }
    (entries.len() as u64 == trailer.entries).then_some(entries)
}

/// Makes a scan of the segment's `bytes` agree with its old summary, if that is sound. The summary
/// says which records still count, so damage that touches none of them is no loss.
///
/// Returns the keys and positions of the damaged records that it lists, which may since have been
/// superseded.
pub fn reconcile(
    segment: &Segment,
    trailer: &Trailer,
    bytes: &[u8],
    scan: &mut Scan,
) -> Vec<(Key, Position)> {
    let Some(listed) = entries(segment, trailer, bytes) else { return Vec::new() };
    let (summary, mut damaged) = (&mut scan.summary, Vec::new());
    (scan.damaged, scan.last.end) = (false, trailer.length as usize);
    summary.entries.resize(listed.len(), Entry::hole(0));
    let pairs = (segment.name.first..).zip(summary.entries.iter_mut().zip(listed));
    for (position, (entry, OldEntry { key, offset, weight, .. })) in pairs {
        if entry.is_hole && weight > 0 {
            // Its frame is bad, but its own block may not be.
            match Reader::new(segment.name, 0, bytes).record(&key, offset) {
                Some(record) => {
                    *entry = summary.totals.count(&frame::hashed(record), offset);
                    summary.totals.blocks += entry.size.bytes();
                }
                None => damaged.push((key, position)),
            }
        }
        (entry.offset, entry.is_hole) = (offset, entry.is_hole || weight == 0);
    }
    damaged
}

/// The server that wrote a frame, if the frame says. Every checkpoint but a store's first does.
pub fn server(meta: &Meta) -> Option<PublicKey> {
    let (_, identity) = meta.notes.iter().find(|(name, _)| name == IDENTITY_NOTE)?;
    identity.as_ref()?.first_chunk().copied().map(PublicKey)
}

/// Whether `next` can follow the scanned segment in one log. If it was started right after it, its
/// checkpoint has the notes that the segment ended with, and no two replicas have the same.
pub fn can_follow(segment: &Segment, scan: &Scan, next: &Segment) -> io::Result<bool> {
    if segment.name.first + scan.summary.entries.len() as u64 > next.name.first {
        return Ok(false);
    }
    let is_adjacent = next.name.number == segment.name.number + 1;
    let Some(first) = frame::first(next)?.filter(|_| is_adjacent) else { return Ok(true) };
    let (mut ended, mut began) = (Ledger::default(), Ledger::default());
    ended.replay(&scan.metas);
    began.replay(&[(next.name.first, first)]);
    // A segment that has lost frames since then no longer shows how it ended.
    let length = began.sealed.get(&segment.name.number).map(|seal| seal.length);
    Ok(scan.damaged || length != Some(scan.last.end as u64) || ended.notes == began.notes)
}

/// Makes the replica merge before it votes, unless its `notes` show that this store wrote the scanned
/// segment. The same server may have written it in another store. A salvaged store can't show that for
/// its own older segments either, so this is no cause to refuse the store or to call it damaged.
pub fn check_lineage(notes: &mut Notes, segment: &Segment, scan: &Scan) {
    let identity = |notes: &Notes| IdentityNote::decode(notes.get(IDENTITY_NOTE)?);
    let mut ended = Ledger::default();
    ended.replay(&scan.metas);
    let end = segment.name.first + scan.summary.entries.len() as u64;
    if let Some((latest, earlier)) = identity(notes).zip(identity(&ended.notes))
        && !latest.descends_from(&earlier, end)
    {
        tracing::warn!(segment = %segment.name, "the segment may be another store's, so the replica merges");
        notes.insert(IDENTITY_NOTE.into(), latest.into_unproven());
    }
}
