//! The upgrade of a store of the format `log-1` that has bad blocks, but no bad current record.

use std::ops::Range;

use borsh::BorshDeserialize;

use super::inject;
use crate::harness::{Image, child_dir, listing, open};
use crate::strays::released_store;

/// The length of a frame's header.
const HEADER: usize = 28;

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn the_upgrade_of_a_salvaged_store_may_be_killed_in_any_write() {
    if let Some(dir) = child_dir() {
        return drop(open(&dir));
    }
    let image = Image::fixture("log-1-salvaged");
    let keys = open(image.restore().path()).reader.stats().keys;
    for (file, _) in image.data_files() {
        for nth in 1.. {
            let (dir, fault) = (image.restore(), format!("pwrite64:signal=KILL:when={nth}"));
            let (has_finished, _) = inject(dir.path(), [dir.path().join(file)], &fault);
            let store = open(dir.path());
            assert!(!store.damaged, "{fault} in {file:?}");
            assert_eq!(store.reader.stats().keys, keys);
            if has_finished {
                break;
            }
        }
    }
}

/// Where each frame of a segment lies.
fn frames(bytes: &[u8]) -> Vec<Range<usize>> {
    let frame = |start: usize| {
        let header = bytes.get(start..start + HEADER).filter(|header| header[..8] == bytes[..8])?;
        let length = u32::from_le_bytes(*header[16..].first_chunk()?);
        Some(start..start + HEADER + length as usize)
    };
    std::iter::successors(frame(0), |last| frame(last.end)).collect()
}

/// Appends to the newest segment of [`released_store`] a commit of the records of `frame`, which has
/// one block.
fn write_again(newest: &mut Vec<u8>, frame: &[u8]) {
    type Meta = (Option<()>, Option<u64>, Vec<(Vec<u8>, Option<Vec<u8>>)>);
    const POSITION: u64 = 96;
    let mut block = &frame[HEADER..];
    Meta::deserialize(&mut block).unwrap();
    let (salt, start) =
        (u64::from_le_bytes(*newest.first_chunk().unwrap()), frames(newest).last().unwrap().end);
    let checksum = |offset: usize, bytes: &[u8]| {
        let mut hasher =
            crc32fast::Hasher::new_with_initial(salt.wrapping_add(offset as u64) as u32);
        hasher.update(bytes);
        hasher.finalize()
    };
    let mut body = borsh::to_vec(&Meta::default()).unwrap();
    body.extend(checksum(start + HEADER + body.len(), &block[4..]).to_le_bytes());
    body.extend(&block[4..]);
    let header =
        borsh::to_vec(&(salt, POSITION, body.len() as u32, checksum(start, &body))).unwrap();
    newest.truncate(start);
    newest.extend([&header[..], &checksum(start, &header).to_le_bytes(), &body].concat());
}

#[test]
fn rot_in_superseded_records_is_no_damage() {
    let mut image = released_store().0;
    let names = Vec::from_iter(image.data_files().map(|(name, _)| name.clone()));
    let (oldest, newest) = (&names[0], names.last().unwrap());
    let first_commit = frames(&image.0[oldest])[1].clone();
    let frame = image.0[oldest][first_commit.clone()].to_vec();
    write_again(image.0.get_mut(newest).unwrap(), &frame);
    let whole = listing(&open(image.restore().path()).reader);

    image.0.get_mut(oldest).unwrap()[first_commit.end - 50] ^= 1;
    let dir = image.restore();
    for _ in 0..2 {
        let store = open(dir.path());
        assert!(!store.damaged);
        assert_eq!(listing(&store.reader), whole);
    }
}
