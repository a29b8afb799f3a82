//! Files from another store, or from another time in this store's history.

use std::ops::Range;
use std::path::{Path, PathBuf};

use quorate_store::{OpenError, Options};

use crate::author::Author;
use crate::harness::{Image, Model, eventually, open, options, puts};

fn owned_by(server: u8) -> Options {
    Options { owner: Some(server.into()), ..options() }
}

/// Adds to a store the commits that write `keys`, under a note that tells `server` from others.
fn extend(image: &Image, model: &mut Model, server: u8, keys: Range<u64>) -> Image {
    extend_by(image, model, server, keys, (6, 200))
}

/// Each commit writes `count` values of `length`, and begins five keys after the last.
fn extend_by(
    image: &Image,
    model: &mut Model,
    server: u8,
    keys: Range<u64>,
    (count, length): (u64, usize),
) -> Image {
    let (dir, mut author) = (image.restore(), Author::default());
    author.counter = model.records.values().map(|r| r.header().ballot.counter).max().unwrap_or(0);
    let mut store = quorate_store::open(&dir, owned_by(server)).unwrap();
    for start in keys.step_by(5) {
        let mut commit = puts(&mut author, start..start + count, length);
        commit.notes.push((b"server".to_vec(), Some(vec![server])));
        model.commit(&mut store, &commit);
    }
    drop(store);
    // Opening writes whatever summaries are due.
    drop(open(dir.path()));
    Image::of(dir.path())
}

/// Two servers' stores have the same records, in segments of the same lengths.
fn store_of(server: u8) -> (Image, Model) {
    let mut model = Model::default();
    (extend(&Image::default(), &mut model, server, 0..80), model)
}

/// The fixtures `log-1-own` and `log-1-peer` are what the released build made of [`store_of`].
pub fn released_store() -> (Image, Model) {
    (Image::fixture("log-1-own"), store_of(1).1)
}

fn with(image: &Image, (name, bytes): (&PathBuf, &Vec<u8>)) -> Image {
    let mut image = image.clone();
    image.0.insert(name.clone(), bytes.clone());
    image
}

fn without(image: &Image, name: &Path) -> Image {
    let mut image = image.clone();
    image.0.remove(name).unwrap();
    image
}

/// Every open refuses the store, and names `stray`. Returns what is then left.
#[track_caller]
fn check_refused(image: &Image, stray: &Path) -> Image {
    let dir = image.restore();
    for _ in 0..2 {
        let error = quorate_store::open(&dir, options()).err().expect("the store opened");
        assert!(matches!(error, OpenError::Foreign(_) | OpenError::Mismatched(_)), "{error}");
        assert!(error.to_string().contains(stray.to_str().unwrap()), "{error}");
    }
    Image::of(dir.path())
}

#[track_caller]
fn check_damaged(image: &Image) {
    let dir = image.restore();
    assert!(open(dir.path()).damaged && open(dir.path()).damaged);
}

#[track_caller]
fn check_whole(image: &Image, model: &Model) {
    let dir = image.restore();
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
}

fn check_peers_segments((own, model): (Image, Model), peer: Image) {
    assert!(own.data_files().count() > 3);
    for ((name, _), stray) in own.data_files().zip(peer.data_files()) {
        let left = check_refused(&with(&own, stray), stray.0);
        check_whole(&without(&left, stray.0), &model);

        let left = check_refused(&with(&without(&own, name), stray), stray.0);
        check_whole(&with(&without(&left, stray.0), (name, &own.0[name])), &model);

        check_damaged(&with(&own, (name, stray.1)));
    }
}

#[test]
fn a_peers_segment_is_refused_beside_its_namesake_or_in_its_place() {
    check_peers_segments(store_of(1), store_of(2).0);
}

#[test]
fn a_peers_segment_is_refused_in_a_released_store() {
    check_peers_segments(released_store(), Image::fixture("log-1-peer"));
}

/// In the fixtures `log-1-gaps-own` and `log-1-gaps-peer`, two servers wrote the same records, and
/// the released build retired the segments on both sides of the oldest that is left.
#[test]
fn a_peers_released_segment_is_refused_though_its_neighbours_are_gone() {
    let (own, peer) = (Image::fixture("log-1-gaps-own"), Image::fixture("log-1-gaps-peer"));
    let upgraded_peer = extend(&peer, &mut Model::default(), 2, 0..0);
    let (name, bytes) = own.data_files().next().unwrap();
    assert_eq!(bytes.len(), peer.data_files().next().unwrap().1.len());
    for peer in [peer, upgraded_peer] {
        let stray = peer.data_files().next().unwrap();
        let left = check_refused(&with(&without(&own, name), stray), stray.0);
        let dir = with(&without(&left, stray.0), (name, bytes)).restore();
        let store = open(dir.path());
        assert!(!store.damaged);
        assert_eq!(store.reader.stats().keys, 90);
    }
}

#[test]
fn a_peers_released_segment_is_refused_in_an_upgraded_store() {
    let (own, model) = released_store();
    let upgrade = |image: Image| extend(&image, &mut Model::default(), 0, 0..0);
    check_peers_segments((upgrade(own), model), upgrade(Image::fixture("log-1-peer")));
}

#[test]
fn moving_out_what_the_errors_call_foreign_leaves_a_servers_own_files() {
    let ((new, model), old_peer) = (store_of(1), Image::fixture("log-1-peer"));
    let upgrade = |image: &Image, server| extend(image, &mut Model::default(), server, 0..0);
    let peers = [store_of(0).0, store_of(2).0, upgrade(&old_peer, 2), old_peer];
    for own in [new, upgrade(&released_store().0, 1)] {
        for peer in &peers {
            let dir = peer.0.iter().fold(own.clone(), |image, file| with(&image, file)).restore();
            let store = loop {
                match quorate_store::open(&dir, owned_by(1)) {
                    Ok(store) => break store,
                    Err(OpenError::Foreign(files)) => files.iter().for_each(|file| {
                        assert!(peer.0.keys().any(|name| file.ends_with(name)), "{file:?}");
                        std::fs::remove_file(file).unwrap();
                    }),
                    Err(error) => panic!("{error}"),
                }
            };
            assert!(!store.damaged);
            model.check(&store.reader);
        }
    }
}

#[test]
fn no_file_is_called_foreign_on_a_guess() {
    let (released, old_peer) = (released_store().0, Image::fixture("log-1-peer"));
    let (new, before_a_wipe, peer) = (store_of(1).0, store_of(1).0, store_of(2).0);
    for (own, other) in [(&new, &before_a_wipe), (&released, &old_peer), (&released, &peer)] {
        let dir = other.0.iter().fold(own.clone(), |image, file| with(&image, file)).restore();
        let error = quorate_store::open(&dir, owned_by(1)).err().unwrap();
        assert!(matches!(error, OpenError::Mismatched(_)), "{error}");
    }
}

#[test]
fn a_stray_format_file_is_refused() {
    let (own, peer, released) = (store_of(1).0, store_of(2).0, Image::fixture("log-1-own"));
    for other in [&peer, &released] {
        let stray = other.0.get_key_value(other.format_file()).unwrap();
        check_refused(&with(&own, stray), stray.0);
        let swapped = with(&without(&own, own.format_file()), stray);
        check_refused(&swapped, stray.0);
    }
}

#[test]
fn a_store_without_its_format_file_counts_as_damaged_and_keeps_its_records() {
    for (image, mut model) in [store_of(1), released_store()] {
        let image = without(&image, image.format_file());
        check_damaged(&image);
        check_whole(&extend(&image, &mut model, 1, 0..5), &model);
    }
}

#[test]
fn an_earlier_copy_of_any_segment_counts_as_damage() {
    let (mut image, mut model, mut copies) = (Image::default(), Model::default(), Vec::new());
    for start in (0..90).step_by(10) {
        copies.extend(image.data_files().last().map(|(name, bytes)| (name.clone(), bytes.clone())));
        image = extend_by(&image, &mut model, 1, start..start + 10, (6, 172));
    }
    assert_eq!(&copies.last().unwrap().0, image.data_files().last().unwrap().0);
    // This one was copied when it was full, and lacks only its summary.
    let (name, bytes) = copies.remove(4);
    check_whole(&with(&image, (&name, &bytes)), &model);
    copies.iter().for_each(|(name, bytes)| check_damaged(&with(&image, (name, bytes))));
}

#[test]
fn a_store_that_lost_every_segment_counts_as_damaged() {
    let mut image = store_of(1).0;
    image.0.retain(|name, _| name.extension().is_none());
    check_damaged(&image);
}

/// A copy of a store has its identity, and goes on writing to a segment of the same name.
#[test]
fn the_segments_of_a_copy_that_grew_apart_are_never_taken_for_its_own() {
    for (commits, replaces) in [((5, 250), false), ((6, 200), true)] {
        let mut model = Model::default();
        let origin = extend_by(&Image::default(), &mut model, 1, 0..10, commits);
        let fork = extend_by(&origin, &mut model.clone(), 2, 10..80, commits);
        let own = extend_by(&origin, &mut model, 1, 10..80, commits);
        assert!(own.data_files().count() > 3);
        for ((name, bytes), stray) in own.data_files().zip(fork.data_files()) {
            // Whether a summary lists replaced records depends on when it is written.
            assert!(replaces || bytes.len() == stray.1.len());
            if name == stray.0 {
                check_damaged(&with(&own, stray));
            } else {
                check_refused(&with(&own, stray), stray.0);
                check_refused(&with(&without(&own, name), stray), stray.0);
            }
        }
    }
}

#[test]
fn a_retired_segment_that_is_put_back_is_refused() {
    for (before, mut model) in [store_of(1), released_store()] {
        let (retired, mut image) = (before.data_files().next().unwrap(), before.clone());
        let (dir, mut author) = (image.restore(), Author::default());
        let mut store = open(dir.path());
        author.counter = 1000;
        // Every key is replaced, since moving live records could start another segment at any time.
        model.commit(&mut store, &puts(&mut author, 0..81, 200));
        eventually(|| !dir.path().join(retired.0).exists());
        drop(store);
        image = Image::of(dir.path());
        // Until the next segment starts, this is what a crash before the removal would leave.
        check_whole(&with(&image, retired), &model);

        image = extend(&image, &mut model, 1, 100..150);
        let left = check_refused(&with(&image, retired), retired.0);
        check_whole(&without(&left, retired.0), &model);
    }
}

#[test]
fn a_stray_spare_draft_or_reserve_is_never_read() {
    let ((own, model), peer) = (store_of(1), store_of(2).0);
    for name in ["segment.spare", "segment.draft", "reserve"] {
        for source in [&own, &peer] {
            let (stray, mut model) = (source.data_files().next().unwrap().1, model.clone());
            let image = extend(&with(&own, (&name.into(), stray)), &mut model, 1, 70..120);
            check_whole(&image, &model);
        }
    }
}
