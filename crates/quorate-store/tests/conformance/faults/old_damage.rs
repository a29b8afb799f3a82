//! The upgrade of a store of the format `log-1` that has bad blocks, but no bad current record.

use super::inject;
use crate::harness::{Image, child_dir, listing, open};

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

/// Each bad byte either costs nothing, or costs a current record and raises the flag.
#[test]
fn rot_in_superseded_records_is_no_damage() {
    let image = Image::fixture("log-1-gaps-own");
    let whole = listing(&open(image.restore().path()).reader);
    let sealed = image.data_files().count() - 1;
    let mut harmless = 0;
    for (name, bytes) in image.data_files().take(sealed) {
        for at in (0..bytes.len()).step_by(499) {
            let mut image = image.clone();
            image.0.get_mut(name).unwrap()[at] ^= 1;
            let dir = image.restore();
            let store = open(dir.path());
            let is_whole = listing(&store.reader) == whole;
            assert_eq!(store.damaged, !is_whole, "at {at} in {name:?}");
            harmless += usize::from(is_whole);
        }
    }
    assert!(harmless > 0);
}
