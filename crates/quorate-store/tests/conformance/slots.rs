//! Listings of a few slots, which read the segments' id lists.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use quorate_protocol::map::{SLOTS, SlotSet, slot};
use quorate_protocol::record::{Fingerprint, Key};
use quorate_store::{Opened, Options};
use rustix::fs::{Advice, fadvise};

use crate::author::{Author, NAMESPACE, OTHER, finals};
use crate::harness::{Image, Model, eventually, keys_in, options, puts, trailer_of};

const KEYS: u64 = 100_000;
const PAGE: usize = 2048;
/// What a listing of one slot may take. The feed has 49 pages.
const FEW_PAGES: u64 = 4;

fn open(dir: &Path) -> Opened {
    quorate_store::open(dir, Options { min_segment_bytes: 2 << 20, ..options() }).unwrap()
}

/// Every segment has records of another namespace too.
fn fill(dir: &Path) -> (Model, Author) {
    let (mut store, mut model) = (open(dir), Model::default());
    let (mut author, mut other) = (Author::default(), Author::new(OTHER));
    for first in (0..KEYS).step_by(1000) {
        let mut commit = puts(&mut author, first..first + 1000, 0);
        commit.updates.extend(finals(other.batch((first..first + 30).map(|it| (it, 0)))));
        model.commit(&mut store, &commit);
    }
    (model, author)
}

fn expected(model: &Model, slots: &SlotSet) -> BTreeMap<Key, Fingerprint> {
    let own = model.records.iter().filter(|(key, _)| key.namespace == NAMESPACE);
    let own = own.filter(|(key, _)| slots.contains(slot(&key.id)));
    own.map(|(key, record)| (*key, record.rank().fingerprint)).collect()
}

#[test]
fn a_slot_takes_a_few_pages_and_any_range_is_whole() {
    let dir = tempfile::tempdir().unwrap();
    let ((mut model, mut author), mut store) = (fill(dir.path()), open(dir.path()));
    model.commit(&mut store, &puts(&mut author, (0..KEYS).step_by(41), 5));
    for first in (0..SLOTS).step_by(315) {
        let slots = SlotSet::from_fn(|slot| slot == first);
        let (keys, pages) = keys_in(&store.reader, &slots, PAGE);
        assert!(keys == expected(&model, &slots) && pages <= FEW_PAGES, "{first}: {pages}");
    }
    for (name, _) in Image::of(dir.path()).data_files() {
        fadvise(File::open(dir.path().join(name)).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }
    for (range, limit) in [(0..7, 3), (100..400, 100), (4000..SLOTS, PAGE), (1..3000, PAGE)] {
        let slots = SlotSet::from_fn(|slot| range.contains(&slot) && slot % 5 != 2);
        assert!(keys_in(&store.reader, &slots, limit).0 == expected(&model, &slots), "{range:?}");
    }
}

#[test]
fn no_key_escapes_a_listing_while_it_is_overwritten_or_moved() {
    let (dir, is_done) = (tempfile::tempdir().unwrap(), AtomicBool::new(false));
    let ((model, mut author), mut store) = (fill(dir.path()), open(dir.path()));
    let (slots, oldest) = (SlotSet::from_fn(|slot| slot < 200), first_segment(dir.path()));
    let (expected, Opened { reader, writer, .. }) = (expected(&model, &slots), &mut store);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // A tenth of the keys move only by compaction.
            let mut keys = (0..KEYS).filter(|it| it % 10 != 0).cycle();
            while oldest.exists() {
                writer.commit(&puts(&mut author, keys.by_ref().take(500), 0), || Ok(())).unwrap();
            }
            is_done.store(true, Relaxed);
        });
        while !is_done.load(Relaxed) {
            assert!(keys_in(reader, &slots, 300).0.keys().eq(expected.keys()));
        }
    });
}

fn first_segment(dir: &Path) -> std::path::PathBuf {
    dir.join(Image::of(dir).data_files().next().unwrap().0)
}

/// Earlier releases wrote no fences, and damaged ones count as none.
#[test]
fn a_segment_with_no_fences_is_listed_from_the_feed_until_it_has_been_compacted() {
    let dir = tempfile::tempdir().unwrap();
    let (mut model, mut author) = fill(dir.path());
    drop(open(dir.path()));
    let image = Image::of(dir.path());
    for (name, bytes) in image.data_files().take(image.data_files().count() - 1) {
        let file = File::options().write(true).open(dir.path().join(name)).unwrap();
        file.write_all_at(b"none", trailer_of(bytes) as u64 - 4).unwrap();
    }
    let (mut store, slots) = (open(dir.path()), SlotSet::from_fn(|slot| slot == 9));
    let (keys, pages) = keys_in(&store.reader, &slots, PAGE);
    assert!(!store.damaged && keys == expected(&model, &slots) && pages > 40, "{pages}");

    model.commit(&mut store, &puts(&mut author, [0], 5));
    eventually(|| keys_in(&store.reader, &slots, PAGE).1 <= FEW_PAGES);
    model.check(&store.reader);
}
