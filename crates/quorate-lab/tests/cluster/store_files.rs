//! A replica that starts with a peer's file in its store, or without one of its own.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_lab::chaos::disks;
use quorate_lab::cluster::Rig;
use quorate_protocol::storage::Commit;
use quorate_store::Options;

use crate::fixture::{Fixture, PATIENCE, expect_all, name, put_all, value};

fn file(dir: &Path, prefix: &str) -> PathBuf {
    let mut files = disks::files_under(dir).unwrap().into_iter();
    files.find(|path| path.file_name().unwrap().to_string_lossy().starts_with(prefix)).unwrap()
}

fn first_segment(dir: &Path) -> PathBuf {
    file(dir, "0000000000-")
}

/// Seals the first segment of a stopped store, and gives it a summary.
fn seal(dir: &Path) {
    let options = Options { min_segment_bytes: 1, ..Options::default() };
    let mut store = quorate_store::open(dir, options).unwrap();
    store.writer.commit(&Commit::default(), || Ok(())).unwrap();
    drop(store);
    drop(quorate_store::open(dir, Options::default()).unwrap());
}

/// A write is on exactly 2f+1 replicas. One lies, and one is given the segment of the fourth, which
/// never had the write.
#[test]
fn a_peers_segment_never_helps_to_hide_a_write() {
    for replaces in [true, false] {
        let mut cluster = Fixture::with_stale_liar();
        let [victim, ignorant, witness] = cluster.honest_nodes().try_into().unwrap();
        cluster.kill(&[&witness.name]).unwrap();
        put_all(&cluster.client(), 0..8, 0);
        cluster.kill(&[&ignorant.name]).unwrap();
        cluster.revive(&witness.name).unwrap();
        put_all(&cluster.client(), 0..8, 1);
        cluster.kill(&[&victim.name, &witness.name]).unwrap();

        let [copy, aside] = ["copy", "aside"].map(|name| cluster.dir.path().join(name));
        disks::mirror(&ignorant.data_dir, &copy).unwrap();
        seal(&copy);
        seal(&victim.data_dir);
        let (own, source) = (first_segment(&victim.data_dir), first_segment(&copy));
        let stray = victim.data_dir.join(source.file_name().unwrap());
        fs::copy(source, &stray).unwrap();
        if replaces {
            fs::rename(&own, &aside).unwrap();
        }
        // It exits at once, so it may never listen.
        Rig::revive(&mut cluster, &victim.name).unwrap();
        cluster.revive(&ignorant.name).unwrap();
        let hasty = cluster.client().with_timeout(Duration::from_secs(1));
        let found = hasty.get(name(0)).wait().ok();
        assert_ne!(found, Some(Some(value(0, 0))), "the older value is back");
        let is_named = || fs::read_to_string(&victim.log).unwrap().contains(&format!("{stray:?}"));
        for _ in (0..PATIENCE.as_millis() / 20).take_while(|_| !is_named()) {
            std::thread::sleep(Duration::from_millis(20));
        }
        assert!(is_named(), "the replica did not name the stray file");

        // Nothing was lost: with its own files back, it votes at once.
        cluster.kill(&[&victim.name]).unwrap();
        fs::remove_file(stray).unwrap();
        if replaces {
            fs::rename(aside, own).unwrap();
        }
        cluster.revive(&victim.name).unwrap();
        expect_all(&cluster.client(), 0..8, Some(1));
    }
}

#[test]
fn a_replica_whose_format_file_is_gone_rebuilds() {
    let mut cluster = Fixture::honest(1);
    let [victim, other, ..] = &cluster.nodes()[..] else { unreachable!() };
    put_all(&cluster.client(), 0..8, 0);
    cluster.kill(&[&victim.name]).unwrap();
    fs::remove_file(file(&victim.data_dir, "format-")).unwrap();
    cluster.revive(&victim.name).unwrap();
    cluster.wait_until_voting(PATIENCE).unwrap();
    cluster.kill(&[&other.name]).unwrap();
    expect_all(&cluster.client(), 0..8, Some(0));
}
