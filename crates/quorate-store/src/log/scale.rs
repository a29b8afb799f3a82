//! Measures the opening of a store that is too large to write: its segments have only summaries.
//!
//! ```sh
//! DIR=new-directory KEYS=250000000 OVERWRITES=250000000 cargo test --release -p quorate-store --lib scale -- --ignored --nocapture
//! ```

use std::borrow::Cow;
use std::fs::{self, File};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;
use std::time::Instant;

use quorate_protocol::crypto::{PublicKey, Signature};
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::write::Header;
use quorate_protocol::merkle::Path;
use quorate_protocol::record::{Fingerprint, Id, Key, Namespace, Proof};
use quorate_protocol::storage::RecordRef;
use quorate_protocol::storage::writes::WriteStore;
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};

use super::appender::Appender;
use super::recovery;
use super::room::Claim;
use super::summary::Summary;
use crate::Options;
use crate::directory::Directory;

const SEGMENT: u64 = 1 << 18;
/// What a record of 300 B takes in its block.
const STORED: u64 = 480;

fn key(number: u64) -> Key {
    let id = u128::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    Key { namespace: Namespace([(number / 64 % 2) as u8; 8]), id: Id(id.to_be_bytes()) }
}

/// The space of the segments' frames is left as holes in their files.
fn write(dir: &str, keys: u64, overwrites: u64) {
    let (state, _) = recovery::recover(
        &Arc::new(Directory::open(dir.as_ref(), None, None).unwrap()),
        usize::MAX,
    )
    .unwrap();
    let state = Arc::new(state);
    let mut appender = Appender::new(state.clone(), Vec::new(), &Options::default()).unwrap();
    let (signer, signature) = (PublicKey([0; 32]), Signature([0; 64]));
    let header = Header { ballot: Ballot::first_of(Era::FIRST), ..Header::default() };
    let proof = Proof { signer, signature, path: Path::default() };
    for first in (0..keys + overwrites).step_by(SEGMENT as usize) {
        let segment = state.segments.read().order.last().unwrap().clone();
        let (mut summary, mut length) = (Summary::default(), segment.length());
        for number in first..(keys + overwrites).min(first + SEGMENT) {
            let number = if number < keys { number } else { rand::random_range(0..keys) };
            let (header, fingerprint) = (Cow::Borrowed(&header), Fingerprint([1; 24]));
            let record = RecordRef::with_proof(key(number), header, fingerprint, &[0; 344], &proof);
            summary.push(&record, length as u32);
            summary.totals.blocks += STORED;
            length += STORED;
        }
        segment.extend(&summary, length);
        state.index.count(keys.saturating_sub(first).min(SEGMENT));
        state.end.store(segment.end(), Release);
        appender.seal(Claim::Ordinary).unwrap();
        segment.summarize(|| segment.end()).unwrap();
        segment.forget_recent();
        fadvise(&segment.file, 0, None, Advice::DontNeed).unwrap();
    }
}

#[test]
#[ignore = "a measurement, which takes 88 B of disk a record and 50 B of memory a key"]
fn open_from_summaries() {
    let variable = |name| std::env::var(name).expect(name);
    let (dir, keys): (_, u64) = (variable("DIR"), variable("KEYS").parse().unwrap());
    fs::create_dir(&dir).unwrap();
    write(&dir, keys, std::env::var("OVERWRITES").map_or(0, |it| it.parse().unwrap()));
    for file in fs::read_dir(&dir).unwrap() {
        fadvise(File::open(file.unwrap().path()).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }

    let cpu = || clock_gettime(ClockId::ProcessCPUTime).tv_sec;
    let (start, before) = (Instant::now(), cpu());
    let store = crate::open(&dir, Options { scrub_bytes_per_second: 0, ..Options::default() });
    let (store, wall, cpu) = (store.unwrap(), start.elapsed(), cpu() - before);
    let stats = store.reader.stats();
    assert!(!store.damaged && stats.keys == keys);
    assert!((0..keys).step_by(1009).all(|n| store.reader.entry(&key(n)).is_some()));
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    let index = stats.index_bytes as f64 / keys as f64;
    println!("{keys} keys: {wall:.1?}, CPU {cpu} s, index {index:.1} B a key, {peak}");
    drop(store);
    fs::remove_dir_all(dir).unwrap();
}
