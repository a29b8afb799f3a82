//! Tops: writes with headers and states, which may be lowered, erased and dropped.

mod damage;
mod drops;
mod formats;
mod model;
mod power;
mod random;
mod reads;

use std::ops::Range;
use std::path::Path;

use quorate_protocol::formats::ballot::{Ballot, Era};
use quorate_protocol::formats::batch::Held;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::record::Key;
use quorate_protocol::storage::Commit;
use quorate_protocol::storage::writes::{Change, Dead, Update};
use quorate_protocol::time::SECOND;
use quorate_store::Opened;

use self::model::Tops;
use crate::author::{Author, NAMESPACE, key};
use crate::harness::{Image, eventually, open};

/// A commit of these changes, in order.
fn commit_of(changes: impl IntoIterator<Item = (Key, Change)>) -> Commit {
    let update = |(key, change): (Key, Change)| {
        (key.namespace, Update { keys: vec![(key.id, change)], dead: None })
    };
    Commit { updates: changes.into_iter().map(update).collect(), ..Commit::default() }
}

pub fn storing(writes: Vec<Held>, state: State) -> Commit {
    commit_of(writes.into_iter().map(|write| (*write.key(), Change::Top(Some(write), state))))
}

pub fn erasing(keys: impl IntoIterator<Item = u64>) -> Commit {
    commit_of(keys.into_iter().map(|number| (key(number), Change::Top(None, State::Final))))
}

/// Writes of 200 B at this second, which have no discard time.
pub fn values(keys: impl IntoIterator<Item = u64>, second: u64) -> Vec<Held> {
    let author = Author::default();
    author.writes(keys.into_iter().map(|n| (n, author.header(second * SECOND, None), 200)))
}

/// Writes that may be dropped from their own second on.
fn tombstones(keys: impl IntoIterator<Item = u64>, second: u32) -> Vec<Held> {
    let author = Author::default();
    let header = author.header(u64::from(second) * SECOND, Some(second));
    author.writes(keys.into_iter().map(|number| (number, header.clone(), 60)))
}

/// What a horizon at this second makes dead.
fn dead_at(second: u64) -> Dead {
    Dead { below: Ballot::at(Era::FIRST, second * SECOND), clock: second * SECOND }
}

/// Like a replica's, the commit notes the horizon that it drops by.
fn dropping(dead: Dead) -> Commit {
    let updates = vec![(NAMESPACE, Update { keys: Vec::new(), dead: Some(dead) })];
    let notes = vec![(b"horizon".to_vec(), Some(dead.clock.to_le_bytes().to_vec()))];
    Commit { updates, notes, is_essential: true, ..Commit::default() }
}

fn reopen(store: Opened, dir: &Path, model: &Tops) -> Opened {
    drop(store);
    let store = open(dir);
    assert!(!store.damaged);
    model.check(&store.reader);
    store
}

fn segments(dir: &Path) -> Vec<String> {
    let names = std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name());
    let mut names = Vec::from_iter(names.map(|name| name.into_string().unwrap()));
    names.retain(|name| name.ends_with(".log"));
    names.sort();
    names
}

/// Overwrites a few other keys until none of these `segments` is left.
fn churn_away(store: &mut Opened, model: &mut Tops, dir: &Path, segments: &[String]) {
    eventually(|| {
        model.commit(store, &storing(values(9000..9020, 1), State::Final));
        segments.iter().all(|name| !dir.join(name).exists())
    });
}

/// The keys that [`deleted`] deletes.
const DELETED: Range<u64> = 0..120;

/// A store in which keys were written and then deleted. Their values lie among so many others that compaction
/// leaves them, and their tombstones lie in later segments. Also returns the segments that have the values.
fn deleted() -> (Image, Tops, Vec<String>) {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    let author = Author::default();
    for keys in Vec::from_iter(DELETED).chunks(30) {
        let header = author.header(SECOND, None);
        let lasting = [(1000 + keys[0], header.clone(), 60_000)];
        let writes = keys.iter().map(|&number| (number, header.clone(), 20)).chain(lasting);
        model.commit(&mut store, &storing(author.writes(writes), State::Final));
    }
    let older = segments(dir.path());
    // A summary that is written before a value is superseded goes on listing it.
    model.commit(&mut store, &Commit::default());
    let mut store = reopen(store, dir.path(), &model);
    for keys in Vec::from_iter(DELETED).chunks(30) {
        model.commit(&mut store, &storing(tombstones(keys.iter().copied(), 10), State::Final));
    }
    drop(reopen(store, dir.path(), &model));
    (Image::of(dir.path()), model, older)
}
