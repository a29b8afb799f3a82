//! Damage never brings a key back, or makes a top final, unless the store owns up to it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use quorate_protocol::formats::ballot::Ballot;
use quorate_protocol::formats::bounds::State;
use quorate_protocol::storage::writes::WriteStore;
use quorate_protocol::storage::{Commit, Damaged};
use quorate_store::{OpenError, Options};

use super::model::{Tops, list, read};
use super::{dead_at, deleted, dropping, erasing, reopen, segments, storing, tombstones, values};
use crate::author::{NAMESPACE, key};
use crate::faults::inject;
use crate::harness::{Image, child_dir, eventually, open, options};

/// A closed store with a bitmap, later erasures and open tops.
fn marked() -> (Image, Tops, PathBuf) {
    let (image, mut model, _) = deleted();
    let dir = image.restore();
    let mut store = open(dir.path());
    model.commit(&mut store, &erasing(0..100));
    // Closing the store waits for a bitmap that has been begun.
    eventually(|| dir.path().join("bitmap.0").exists());
    let mut store = reopen(store, dir.path(), &model);
    model.commit(&mut store, &storing(values(500..503, 1), State::Accepted));
    model.commit(&mut store, &erasing(100..103));
    drop(reopen(store, dir.path(), &model));
    (Image::of(dir.path()), model, "bitmap.0".into())
}

/// Says whether the store owned up to damage. If it did, it must be sound again after a commit.
fn owns_up(image: &Image, model: &Tops) -> bool {
    let dir = image.restore();
    let mut store = open(dir.path());
    if !store.damaged {
        let is_readable = model.tops.keys().all(|key| read(&store.reader, key).is_ok());
        assert_eq!(list(&store.reader, NAMESPACE, Ballot::ZERO).0.len(), model.tops.len());
        if is_readable {
            model.check(&store.reader);
        }
        return false;
    }
    drop(store);
    store = open(dir.path());
    assert!(store.damaged, "the damage was forgotten before a commit recorded it");
    store.writer.commit(&erasing(0..103), || Ok(())).unwrap();
    drop(store);
    let store = open(dir.path());
    assert!(!store.damaged);
    assert!((0..103).all(|number| store.reader.entry(&key(number)).is_none()));
    true
}

#[test]
fn a_missing_short_or_wrong_bitmap_is_damage() {
    let (image, model, bitmap) = marked();
    assert!(!owns_up(&image, &model));
    let bytes = &image.0[&bitmap];
    let flipped = (0..bytes.len()).step_by(13).map(|at| {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1;
        Some(bytes)
    });
    for wrong in flipped.chain([None, Some(Vec::new()), Some(bytes[..bytes.len() - 1].into())]) {
        let mut image = image.clone();
        image.0.remove(&bitmap);
        image.0.extend(wrong.map(|bytes| (bitmap.clone(), bytes)));
        assert!(owns_up(&image, &model));
    }
}

/// Or else damage could gather on several members until they restart together.
#[test]
fn the_scrub_has_a_damaged_bitmap_replaced() {
    let (image, model, bitmap) = marked();
    let dir = image.restore();
    let scrubbing = Options { scrub_bytes_per_second: 1 << 30, ..options() };
    let mut store = quorate_store::open(&dir, scrubbing).unwrap();
    let bitmap = dir.path().join(bitmap);
    File::options().write(true).open(&bitmap).unwrap().write_all_at(b"rot", 0).unwrap();
    eventually(|| {
        store.writer.commit(&Commit::default(), || Ok(())).unwrap();
        !bitmap.exists()
    });
    drop(store);
    assert!(!owns_up(&Image::of(dir.path()), &model));
}

#[test]
fn a_flipped_bit_in_the_log_is_harmless_or_reported() {
    let (image, model, _) = marked();
    let mut reported = 0;
    for (name, bytes) in image.data_files() {
        // The middle of a long segment is one value.
        for at in (0..bytes.len()).filter(|at| !(3000..58_000).contains(at)).step_by(173) {
            // The store mends most single bits.
            for run in [1, 400] {
                let mut image = image.clone();
                let bytes = image.0.get_mut(name).unwrap().iter_mut();
                bytes.skip(at).take(run).for_each(|byte| *byte ^= 0x10);
                reported += usize::from(owns_up(&image, &model));
            }
        }
    }
    assert!(reported > 5);
}

#[test]
fn the_loss_of_a_drop_at_the_logs_end_is_noticed_after_a_crash() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    model.commit(&mut store, &storing(tombstones(0..2, 10), State::Final));
    model.commit(&mut store, &dropping(dead_at(20)));
    model.settle(&store.reader);
    // A commit takes its turn after the drop's frame has been dealt with.
    store.writer.commit(&Commit::default(), || Ok(())).unwrap();
    let mut image = Image::of(dir.path());
    let (name, bytes) = image.data_files().next().unwrap();
    let (name, erasure) = (name.clone(), memchr::memmem::rfind(bytes, &key(1).id.0).unwrap());
    image.0.get_mut(&name).unwrap().truncate(erasure);
    assert!(open(image.restore().path()).damaged);
}

/// Flips a bit of a top's ciphertext in an open store.
fn rot(dir: &Path, number: u64) {
    let image = Image::of(dir);
    let (name, bytes) = image.data_files().next().unwrap();
    let at = memchr::memmem::find(bytes, &key(number).id.0).unwrap() + 100;
    let file = File::options().write(true).open(dir.join(name)).unwrap();
    file.write_all_at(&[!bytes[at]], at as u64).unwrap();
}

#[test]
fn an_unreadable_top_keeps_its_entry_until_it_is_replaced_erased_or_dropped() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    let writes = [values(0..2, 1), tombstones([2], 1), values(3..60, 1)].concat();
    model.commit(&mut store, &storing(writes.clone(), State::Final));
    let damaged = dir.path().join(&segments(dir.path())[0]);
    for number in 0..3 {
        rot(dir.path(), number);
    }
    for key in [0, 1, 2].map(key) {
        assert_eq!(read(&store.reader, &key), Err(Damaged::Record(key)));
        let (entry, rank) = (store.reader.entry(&key).unwrap(), model.tops[&key].rank);
        assert!(entry.fingerprint == rank.fingerprint && entry.bound >= rank.ballot);
        assert_eq!(
            list(&store.reader, NAMESPACE, Ballot::ZERO).0[&key].fingerprint,
            rank.fingerprint
        );
        assert!(store.reader.unreadable_tops().contains(&key));
    }
    for commit in [storing(writes[..1].into(), State::Final), erasing([1]), dropping(dead_at(20))] {
        model.commit(&mut store, &commit);
    }
    model.settle(&store.reader);
    assert_eq!(store.reader.unreadable_tops(), []);
    // Until it has a summary or is gone, a start would read its bad frame.
    eventually(|| !damaged.exists());
    reopen(store, dir.path(), &model);
}

#[test]
fn a_flipped_bit_in_an_open_top_costs_only_its_value() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    model.commit(&mut store, &storing(values(0..3, 1), State::Accepted));
    let expected = store.reader.open_tops().unwrap();
    drop(store);
    let image = Image::of(dir.path());
    let (name, bytes) = image.data_files().last().unwrap();
    let [start, end] = [1, 2].map(|it| memchr::memmem::find(bytes, &key(it).id.0).unwrap() - 8);
    for at in start..end {
        let mut image = image.clone();
        image.0.get_mut(name).unwrap()[at] ^= 1 << (at % 8);
        let dir = image.restore();
        let store = open(dir.path());
        assert_eq!(store.reader.open_tops().as_ref(), Ok(&expected), "byte {at}");
        assert_eq!(read(&store.reader, &key(1)), Err(Damaged::Record(key(1))), "byte {at}");
        assert!(!store.damaged && store.reader.damage().is_none(), "byte {at}");
    }
}

#[test]
fn an_unreadable_open_top_is_never_left_out() {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    model.commit(&mut store, &storing(values(0..60, 1), State::Accepted));
    model.commit(&mut store, &Commit::default());
    let store = reopen(store, dir.path(), &model);
    rot(dir.path(), 5);
    assert!(matches!(store.reader.open_tops(), Err(Damaged::Store(_))));
    drop(store);
    let store = open(dir.path());
    assert!(store.damaged);
    assert_eq!(store.reader.open_tops().unwrap().len(), 59);
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn a_bitmap_that_the_disk_cannot_read_is_no_damage_until_it_is_rescued() {
    if let Some(dir) = child_dir() {
        let opened = quorate_store::open(&dir, options());
        assert!(matches!(opened, Err(OpenError::Unread { .. })));
        if dir.join("rescue").exists() {
            rescue_for_good(&dir);
        }
        return;
    }
    let (image, model, bitmap) = marked();
    for rescues in [false, true] {
        let dir = image.restore();
        if rescues {
            File::create(dir.path().join("rescue")).unwrap();
        }
        let (has_passed, _) =
            inject(dir.path(), [dir.path().join(&bitmap)], "read,pread64:error=EIO");
        assert!(has_passed);
        assert_eq!(owns_up(&Image::of(dir.path()), &model), rescues);
    }
}

/// Rescues a store, and leaves it no way back once the errors have passed.
fn rescue_for_good(dir: &Path) {
    quorate_store::rescue(dir, options()).unwrap();
    std::fs::remove_file(dir.join("format.undo")).unwrap();
}

/// A closed store whose 600 tops are all open, and its first segment.
fn with_sealed_open_tops() -> (tempfile::TempDir, Tops, PathBuf) {
    let (dir, mut model) = (tempfile::tempdir().unwrap(), Tops::default());
    let mut store = open(dir.path());
    for first in (0..600).step_by(60) {
        model.commit(&mut store, &storing(values(first..first + 60, 1), State::Accepted));
    }
    drop(reopen(store, dir.path(), &model));
    let sealed = dir.path().join(&segments(dir.path())[0]);
    (dir, model, sealed)
}

#[test]
#[ignore = "needs strace; tests/run runs it"]
fn an_open_top_that_the_disk_cannot_read_fails_the_open_until_it_is_rescued() {
    const GOOD_READS: usize = 50;
    if let Some(dir) = child_dir() {
        // This thread uses up its good reads. Those that load the summaries have their own.
        let segment = File::open(dir.join(&segments(&dir)[0])).unwrap();
        (0..GOOD_READS).for_each(|_| segment.read_exact_at(&mut [0], 0).unwrap());
        let opened = quorate_store::open(&dir, options()).map(|store| store.reader.open_tops());
        assert!(matches!(opened, Err(OpenError::Unread { .. })), "{opened:?}");
        if dir.join("rescue").exists() {
            rescue_for_good(&dir);
        }
        return;
    }
    let (dir, model, sealed) = with_sealed_open_tops();
    let fault = format!("pread64:error=EIO:when={}+", GOOD_READS + 1);

    assert!(matches!(inject(dir.path(), [&sealed], &fault), (true, 1..)));
    drop(reopen(open(dir.path()), dir.path(), &model));

    File::create(dir.path().join("rescue")).unwrap();
    assert!(matches!(inject(dir.path(), [&sealed], &fault), (true, 1..)));
    let store = open(dir.path());
    assert!(store.damaged);
    assert!((1..600).contains(&store.reader.open_tops().unwrap().len()));
}

#[test]
fn the_zeros_that_a_rescue_leaves_under_open_tops_are_damage() {
    let (dir, _, sealed) = with_sealed_open_tops();
    File::options().write(true).open(sealed).unwrap().write_all_at(&[0; 4096], 4096).unwrap();
    assert!(matches!(open(dir.path()).reader.open_tops(), Err(Damaged::Store(_))));
    let store = open(dir.path());
    assert!(store.damaged);
    assert!((540..600).contains(&store.reader.open_tops().unwrap().len()));
}
