//! Torn writes and killed processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use quorate_protocol::storage::{Commit, Storage};
use quorate_store::Options;

use crate::author::Author;
use crate::harness::{Image, Model, as_child, child_dir, open, options, puts};

/// Tears one commit at every offset. `tear` gets the old bytes, the new bytes and the offset.
fn tear_everywhere(tear: impl Fn(&[u8], &[u8], usize) -> Vec<u8>) {
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let (mut store, mut model) = (open(dir.path()), Model::default());
    model.commit(&mut store, &puts(&mut author, 0..3, 20));
    let before = Image::of(dir.path());
    store.writer.commit(&puts(&mut author, 2..4, 20), || Ok(())).unwrap();
    let after = Image::of(dir.path());
    let (name, new) = after.data_files().find(|(name, new)| before.0[*name] != **new).unwrap();
    let mut old = before.0[name].clone();
    old.resize(new.len(), 0);
    let changed: Vec<usize> = (0..new.len()).filter(|&at| old[at] != new[at]).collect();
    let next = puts(&mut author, 1..3, 5);

    for cut in changed[0] + 1..=changed[changed.len() - 1] {
        let mut image = after.clone();
        image.0.insert(name.clone(), tear(&old, new, cut));
        let (dir, mut model) = (image.restore(), model.clone());
        let mut store = open(dir.path());
        assert!(!store.damaged, "cut at {cut}");
        model.check(&store.reader);
        model.commit(&mut store, &next);
        drop(store);
        let store = open(dir.path());
        assert!(!store.damaged, "cut at {cut}");
        model.check(&store.reader);
    }
}

#[test]
fn a_torn_commit_is_dropped_whole() {
    tear_everywhere(|_, new, cut| new[..cut].to_vec());
}

#[test]
fn the_log_drops_a_commit_whose_end_is_still_zeros() {
    tear_everywhere(|old, new, cut| [&new[..cut], &old[cut..]].concat());
}

#[test]
fn the_log_drops_a_commit_whose_start_is_still_zeros() {
    tear_everywhere(|old, new, cut| [&old[..cut], &new[cut..]].concat());
}

const BATCH: u64 = 8;

/// The next in a fixed series of commits, which overwrite keys unevenly.
fn next_commit(author: &mut Author) -> Commit {
    let start = author.counter.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
    puts(author, (0..BATCH).map(|n| start + 3 * n), 200)
}

fn saved_counter(store: &impl Storage) -> u64 {
    let notes = store.notes().unwrap();
    notes.first().map_or(0, |(_, value)| u64::from_le_bytes(value[..].try_into().unwrap()))
}

fn commit_for_ever(dir: &Path) {
    let mut store = quorate_store::open(dir, options()).unwrap();
    let mut author = Author::default();
    author.counter = saved_counter(&store.reader);
    loop {
        store.writer.commit(&next_commit(&mut author), || Ok(())).unwrap();
        println!("saved {}", author.counter);
    }
}

/// Each child starts with a backlog of garbage, and is killed while it commits and compacts.
#[test]
fn nothing_saved_is_lost_to_kill_9() {
    if let Some(dir) = child_dir() {
        return commit_for_ever(&dir);
    }
    let (dir, mut author) = (tempfile::tempdir().unwrap(), Author::default());
    let mut model = Model::default();
    for _ in 0..30 {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut child = as_child(&mut command, dir.path()).stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut saved = lines.filter_map(|line| line.strip_prefix("saved ")?.parse::<u64>().ok());
        let first = saved.next().unwrap();
        std::thread::sleep(Duration::from_millis(rand::random_range(0..130)));
        child.kill().unwrap();
        child.wait().unwrap();
        let acknowledged = saved.last().unwrap_or(first);

        let checking = Options { scrub_bytes_per_second: 1 << 40, ..options() };
        let store = quorate_store::open(&dir, checking).unwrap();
        assert!(!store.damaged);
        let found = saved_counter(&store.reader);
        assert!((acknowledged..=acknowledged + BATCH).contains(&found));
        while author.counter < found {
            model.apply(&next_commit(&mut author));
        }
        model.check(&store.reader);
    }
}
