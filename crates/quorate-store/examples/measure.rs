//! Measures the store: a load, overwrites, lookups, the feed, a drop of half the keys, and a restart.
//!
//! CPU times cover the store's own threads, and leave out the making of records.

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/conformance/author.rs"]
mod author;

use std::hint::black_box;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::task::Poll;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::{Fingerprint, Id, Key};
use quorate_protocol::storage::writes::{Change, Dead, Update, WriteStore};
use quorate_protocol::storage::{Commit, Storage};
use quorate_protocol::time::SECOND;
use quorate_store::{Opened, Options, Reader, Stats, Writer};
use rustix::fs::{Advice, fadvise};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::author::{Author, NAMESPACE, key};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What encryption adds to a name and a value.
const SEALING: usize = 44;

#[derive(Parser)]
struct Arguments {
    /// A directory to create, and to remove afterwards
    dir: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    keys: u64,
    /// Bytes of name and value
    #[arg(long, default_value_t = 300)]
    value: usize,
    /// Records under one signature
    #[arg(long, default_value_t = 64)]
    batch: usize,
    /// Records in a commit
    #[arg(long, default_value_t = 200)]
    commit: u64,
    /// Rounds of overwrites. Each writes half as many random keys as there are
    #[arg(long, default_value_t = 4)]
    rounds: u64,
    /// The exponent of the overwrites' Zipf distribution, below 1
    #[arg(long, default_value_t = 0.0)]
    zipf: f64,
    /// The most records a second. At full speed, compaction has no time to rest
    #[arg(long)]
    rate: Option<f64>,
    /// Garbage that the log may keep on a roomy disk, in percent
    #[arg(long, default_value_t = Options::default().slack_percent)]
    slack: u32,
    /// Garbage that it may keep in any case, in MiB
    #[arg(long, default_value_t = 0)]
    least_slack: u64,
    /// Memory that the index may take to grow into, in MiB
    #[arg(long, default_value_t = 0)]
    headroom: usize,
    /// Threads that sign records
    #[arg(long, default_value_t = 4)]
    signers: u64,
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is positive")
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn disk_bytes(dir: &Path) -> u64 {
    files(dir).iter().filter_map(|path| Some(path.metadata().ok()?.blocks() * 512)).sum()
}

/// A number from one of this process's files in /proc.
fn reading(file: &str, field: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let line = text.lines().find_map(|line| line.strip_prefix(field)).context("no such field")?;
    Ok(line.trim().trim_end_matches(" kB").parse()?)
}

fn empty_the_page_cache(dir: &Path) {
    for file in files(dir).iter().filter_map(|path| fs::File::open(path).ok()) {
        let _ = fadvise(file, 0, None, Advice::DontNeed);
    }
}

/// Accepts `writes`, and makes those that were `open` final.
fn accept(writes: impl Iterator<Item = Held>, open: &mut Vec<(Id, Change)>) -> Update {
    let mut keys = std::mem::take(open);
    for write in writes {
        open.push((write.key().id, Change::State(write.rank().fingerprint, State::Final)));
        keys.push((write.key().id, Change::Top(Some(write), State::Accepted)));
    }
    Update { keys, dead: None }
}

/// Times the reads of tops, and then drops the even keys.
fn drop_half(arguments: &Arguments, reader: &Reader, writer: &mut Writer) -> Result<()> {
    let keys = Vec::from_iter((0..100_000).map(|_| key(rand::random_range(0..arguments.keys))));
    let entry = time(&keys, |key| reader.entry(key).is_some())?;
    let (start, open) = (Instant::now(), reader.open_tops()?.len());
    println!("cpu ns: entry {entry}; {open} open tops in {:.1?}", start.elapsed());

    let (start, before) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
    let dead = Some(Dead { below: Ballot::first_of(Era(2)), clock: SECOND });
    let updates = vec![(NAMESPACE, Update { keys: Vec::new(), dead })];
    writer.commit(&Commit { updates, ..Commit::default() }, || Ok(()))?;
    let (left, bytes) = (arguments.keys / 2, reader.stats().disk_bytes);
    while reader.stats().keys > left {
        thread::sleep(Duration::from_millis(10));
    }
    let (wall, used) = (start.elapsed(), cpu(ClockId::ProcessCPUTime) - before);
    ensure!(
        (0..arguments.keys).all(|n| reader.entry(&key(n)).is_some() == (n % 2 == 1)),
        "a wrong drop"
    );
    thread::sleep(Duration::from_secs(5));
    let Stats { disk_bytes, index_bytes, .. } = reader.stats();
    println!(
        "drop half: {wall:.2?}, cpu {used:.2?}; 5 s later the log has {} of {} MB, and the index {} B/key",
        disk_bytes / 1_000_000,
        bytes / 1_000_000,
        index_bytes / left,
    );
    Ok(())
}

/// Commits `count` records. `pick` gives the key numbers of a commit, from its first and its size.
fn write(
    label: &str,
    (arguments, writer): (&Arguments, &mut Writer),
    count: u64,
    pick: impl Fn(u64, u64) -> Vec<u64> + Sync,
) -> Result<()> {
    let (claimed, signing) = (AtomicU64::new(0), AtomicU64::new(0));
    let (sender, commits) = mpsc::sync_channel(16);
    let sign = |sender: mpsc::SyncSender<Commit>| {
        let (author, mut open) = (Author::default(), Vec::new());
        while let first = claimed.fetch_add(arguments.commit, Relaxed)
            && first < count
        {
            let keys = pick(first, arguments.commit.min(count - first));
            let length = arguments.value + SEALING;
            let notes = vec![(b"marker".to_vec(), Some(first.to_le_bytes().to_vec()))];
            let (mut commit, batches) =
                (Commit { notes, ..Commit::default() }, keys.chunks(arguments.batch));
            let write =
                |&key: &u64| (key, author.header(first, (key % 2 == 0).then_some(1)), length);
            let writes = batches.flat_map(|keys| author.writes(keys.iter().map(write)));
            commit.updates = vec![(NAMESPACE, accept(writes, &mut open))];
            if sender.send(commit).is_err() {
                break;
            }
        }
        signing.fetch_add(cpu(ClockId::ThreadCPUTime).as_nanos() as u64, Relaxed);
    };
    let others = || cpu(ClockId::ProcessCPUTime).saturating_sub(cpu(ClockId::ThreadCPUTime));
    let (started, others_before, io) = (Instant::now(), others(), reading("io", "wchar:")?);
    let (mut committing, mut waits) = (Duration::ZERO, Vec::new());
    let (mut peak, mut sampled) = (0, started);
    thread::scope(|scope| -> Result<()> {
        for sender in vec![sender; arguments.signers as usize] {
            scope.spawn(|| sign(sender));
        }
        for commit in commits {
            let (start, before) = (Instant::now(), cpu(ClockId::ThreadCPUTime));
            writer.commit(&commit, || Ok(()))?;
            committing += cpu(ClockId::ThreadCPUTime) - before;
            waits.push(start.elapsed());
            let due = arguments
                .rate
                .map_or(0.0, |rate| waits.len() as f64 * arguments.commit as f64 / rate);
            thread::sleep(Duration::from_secs_f64(due).saturating_sub(started.elapsed()));
            if sampled.elapsed() > Duration::from_millis(250) {
                (peak, sampled) = (peak.max(disk_bytes(&arguments.dir)), Instant::now());
            }
        }
        Ok(())
    })?;
    let signing = Duration::from_nanos(signing.into_inner());
    let background = others().saturating_sub(others_before + signing);
    let micros = |time: Duration| time.as_secs_f64() * 1e6 / count as f64;
    waits.sort();
    println!(
        "{label}: {:.0}/s, cpu {:.2}+{:.2} us, commit p99 {:.1?} max {:.0?}, wrote {:.0} B, disk {} B/key",
        count as f64 / started.elapsed().as_secs_f64(),
        micros(committing),
        micros(background),
        waits[waits.len() * 99 / 100],
        waits[waits.len() - 1],
        (reading("io", "wchar:")? - io) / count as f64,
        peak.max(disk_bytes(&arguments.dir)) / arguments.keys,
    );
    Ok(())
}

/// Nanoseconds of CPU for each of `keys`, all of which must satisfy `read`.
fn time(keys: &[Key], read: impl Fn(&Key) -> bool) -> Result<u128> {
    let before = cpu(ClockId::ThreadCPUTime);
    ensure!(keys.iter().all(read), "a wrong answer");
    Ok((cpu(ClockId::ThreadCPUTime) - before).as_nanos() / keys.len() as u128)
}

/// The same, for a `read` that takes as many keys at a time as a replica does.
fn time_chunks(keys: &[Key], read: impl FnMut(&[Key]) -> bool) -> Result<u128> {
    let before = cpu(ClockId::ThreadCPUTime);
    ensure!(keys.chunks(64).all(read), "a wrong answer");
    Ok((cpu(ClockId::ThreadCPUTime) - before).as_nanos() / keys.len() as u128)
}

/// Compares the calls that answer a column of reads with the general ones, in alternating runs.
fn read_columns(reader: &Reader, random: impl Fn(usize) -> Vec<Key>) -> Result<()> {
    let mut found = Vec::new();
    for _ in 0..5 {
        let each = time_chunks(&random(200_000), |keys| {
            reader.prefetch(keys);
            keys.iter().all(|key| reader.entry(key).is_some())
        })?;
        let column = time_chunks(&random(200_000), |keys| {
            found.clear();
            reader.fingerprints(keys, &mut found);
            !found.contains(&Fingerprint::ABSENT)
        })?;
        let record = time_chunks(&random(50_000), |keys| {
            reader.prefetch(keys);
            keys.iter().all(|key| black_box(reader.try_write(key)).is_ok())
        })?;
        let value = time_chunks(&random(50_000), |keys| {
            reader.prefetch(keys);
            keys.iter().all(|key| black_box(reader.try_value(key)).is_ok())
        })?;
        println!(
            "cpu ns: prefetch and entry {each}, fingerprints {column}, try_write {record}, try_value {value}"
        );
    }
    Ok(())
}

/// Nanoseconds of CPU for each entry listed, over about `wanted` of them.
fn time_feed(reader: &Reader, mut from: u64, wanted: usize) -> Result<u128> {
    let (before, mut listed) = (cpu(ClockId::ThreadCPUTime), 0);
    while listed < wanted && from < reader.feed_end() {
        let Poll::Ready(page) =
            black_box(reader.try_entries(&[(NAMESPACE, Ballot::ZERO)].into(), from, 2048)?)
        else {
            continue;
        };
        (listed, from) = (listed + page.entries.len(), page.next);
    }
    Ok((cpu(ClockId::ThreadCPUTime) - before).as_nanos() / listed.max(1) as u128)
}

fn read(arguments: &Arguments, reader: &Reader) -> Result<()> {
    let random =
        |count| Vec::from_iter((0..count).map(|_| key(rand::random_range(0..arguments.keys))));
    let present = |key: &Key| reader.write(key).is_ok_and(|record| record.is_some());
    let tail = time_feed(reader, reader.feed_end().saturating_sub(5000), 5000)?;
    let entry = time(&random(100_000), |key| reader.entry(key).is_some())?;
    let sample = random(50_000);
    let warm = time(&sample, present).and_then(|_| time(&sample, present))?;
    let old = time_feed(reader, 0, 200_000)?;
    read_columns(reader, random)?;
    empty_the_page_cache(&arguments.dir);
    let cold = time(&random(5000), present)?;
    println!(
        "cpu ns: entry {entry}, record {warm} (uncached {cold}), feed entry {tail} (old {old})"
    );
    Ok(())
}

/// One of so many `keys`. The popular ones are spread among the others.
fn zipf(keys: u64, exponent: f64) -> u64 {
    let power = 1.0 - exponent;
    let rank =
        (rand::random::<f64>() * ((keys as f64 + 1.0).powf(power) - 1.0) + 1.0).powf(1.0 / power);
    (rank as u64 - 1) * 1_000_000_007 % keys
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (dir, keys) = (&arguments.dir, arguments.keys);
    ensure!((1..=keys / 2).contains(&arguments.commit), "--commit must be 1 to half of --keys");
    fs::create_dir(dir).with_context(|| format!("can't create {dir:?}"))?;
    let open = || {
        quorate_store::open(
            dir,
            Options {
                slack_percent: arguments.slack,
                least_slack_bytes: arguments.least_slack << 20,
                index_headroom_bytes: arguments.headroom << 20,
                ..Options::default()
            },
        )
    };
    let memory = |reader: &Reader| -> Result<String> {
        let process = reading("status", "RssAnon:")? * 1024.0 / keys as f64;
        let index = reader.stats().index_bytes as f64 / keys as f64;
        Ok(format!("RAM B/key: index {index:.1}, process {process:.1}"))
    };

    let Opened { reader, mut writer, .. } = open()?;
    write("load", (&arguments, &mut writer), keys, |first, size| (first..first + size).collect())?;
    println!("{}", memory(&reader)?);
    for _ in 0..arguments.rounds {
        write("overwrite", (&arguments, &mut writer), keys / 2, |_, size| {
            let mut picked = std::collections::HashSet::new();
            let draws = std::iter::repeat_with(|| zipf(keys, arguments.zipf));
            draws.filter(|number| picked.insert(*number)).take(size as usize).collect()
        })?;
    }
    read(&arguments, &reader)?;
    drop_half(&arguments, &reader, &mut writer)?;

    drop((reader, writer));
    let (all, mut two) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).take(2).for_each(|core| two.set(core));
    for cores in [all, two] {
        sched_setaffinity(None, &cores)?;
        empty_the_page_cache(dir);
        let (start, before) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
        let store = open()?;
        let (wall, used) = (start.elapsed(), cpu(ClockId::ProcessCPUTime) - before);
        ensure!(!store.damaged && store.reader.write(&key(1))?.is_some(), "data was lost");
        println!(
            "cold restart on {} cores: {wall:.2?}, cpu {used:.2?}, {}",
            cores.count(),
            memory(&store.reader)?
        );
    }
    Ok(fs::remove_dir_all(dir)?)
}
