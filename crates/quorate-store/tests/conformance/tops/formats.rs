//! Earlier formats read as tops, and the fixture of `log-3`.

use std::path::Path;

use quorate_protocol::formats::bounds::State;
use quorate_protocol::formats::write::Header;
use quorate_protocol::map::{SlotSet, slot};
use quorate_protocol::storage::Commit;
use quorate_protocol::storage::writes::WriteStore;

use super::model::Tops;
use super::{dead_at, dropping, erasing, reopen, segments, storing, tombstones, values};
use crate::author::{Author, key};
use crate::format::{history, rules};
use crate::harness::{Image, Model, RESERVE, eventually, open, puts};

#[test]
fn records_of_earlier_formats_are_tops_and_mix_with_writes() {
    for (fixture, rules) in [("log-1", None), ("log-2", Some(rules()))] {
        let (image, mut records) = (Image::fixture(fixture), Model::default());
        history().iter().chain(&rules).for_each(|commit| records.apply(commit));
        let (dir, mut model) = (image.restore(), Tops::from(records));
        let mut store = open(dir.path());
        assert!(!store.damaged);
        model.check(&store.reader);
        assert!(Image::of(dir.path()).format_file().to_string_lossy().starts_with("format-log-4"));

        // A record has no discard time, so only a write of its key frees it.
        let old = segments(dir.path());
        model.commit(&mut store, &storing(values(0..10, 1), State::Accepted));
        model.commit(&mut store, &storing(tombstones(10..20, 1), State::Final));
        model.commit(&mut store, &dropping(dead_at(20)));
        model.settle(&store.reader);
        let mut store = reopen(store, dir.path(), &model);
        // A segment is compacted once a rule drops some of it.
        let dropped = [21, 22].map(|number| slot(&key(number).id));
        let keep_only = Some(SlotSet::from_fn(|slot| !dropped.contains(&slot)));
        model.commit(&mut store, &Commit { keep_only, ..Commit::default() });
        eventually(|| !dir.path().join(&old[0]).exists());
        let store = reopen(store, dir.path(), &model);
        assert!(store.reader.entry(&key(20)).is_some());
    }
}

#[test]
fn no_later_write_keeps_a_segment_of_an_earlier_release() {
    let dir = Image::fixture("log-2").restore();
    let (old, mut store) = (segments(dir.path()), open(dir.path()));
    let mut records = Model::default();
    history().iter().chain([&rules()]).for_each(|commit| records.apply(commit));
    let mut model = Tops::from(records);
    model.commit(&mut store, &storing(values(1000..1100, 1), State::Final));
    model.commit(&mut store, &storing(values(0..29, 1), State::Final));
    model.commit(&mut store, &storing(values(30..100, 1), State::Final));
    eventually(|| old.iter().all(|segment| !dir.path().join(segment).exists()));
    model.check(&store.reader);
}

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/log-3");

/// Leaves a sealed segment with both forms, a bitmap, and then an erasure and open tops.
fn updates() -> [Vec<Commit>; 2] {
    let mut author = Author::default();
    let inherited_origin = Some(author.header(1, None).ballot);
    let identity =
        author.writes([(200, Header { inherited_origin, ..author.header(2, Some(3)) }, 5)]);
    let first = vec![
        puts(&mut author, 300..303, 20),
        storing(identity, State::Copied),
        storing(values(0..100, 1), State::Final),
        erasing(0..16),
    ];
    [first, vec![erasing([16]), storing(tombstones(17..20, 10), State::Accepted)]]
}

#[test]
fn version_3_still_opens() {
    let (image, mut model) = (Image::of(Path::new(FIXTURE)), Tops::default());
    updates().concat().iter().for_each(|commit| model.apply(commit));
    let dir = image.restore();
    let store = open(dir.path());
    assert!(!store.damaged);
    model.check(&store.reader);
    let (name, sealed) = image.data_files().next().unwrap();
    assert!(Image::of(dir.path()).0[name] == *sealed, "the summary had to be rebuilt");
    // The releases that wrote `log-3` refuse any other format file.
    let renamed = image.format_file().to_string_lossy().replace("log-3", "log-4");
    assert_eq!(Image::of(dir.path()).format_file(), Path::new(&renamed));
    assert!(!dir.path().join(image.format_file()).exists());
}

#[test]
#[ignore = "writes the fixture for a new version"]
fn write_fixture() {
    let (dir, mut model) = (Path::new(FIXTURE), Tops::default());
    assert!(!dir.exists());
    for commits in updates() {
        let mut store = open(dir);
        commits.iter().for_each(|commit| model.commit(&mut store, commit));
        eventually(|| dir.join("bitmap.0").exists());
    }
    drop(open(dir));
    for leftover in [RESERVE, "segment.spare"] {
        _ = std::fs::remove_file(dir.join(leftover));
    }
}
