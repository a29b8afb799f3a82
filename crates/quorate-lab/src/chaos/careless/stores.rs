//! Mistakes with the files of a stopped server's store.
//!
//! A wrong answer needs a bare quorum. So writes are first saved while f honest members are down.
//! One of the others then suffers the mistake, and has to answer with only the liars and those f.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::slice::from_ref;

use anyhow::{Context, bail, ensure};
use memchr::memmem::find;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::commands::OWNER;
use super::{HOME, Operator, Slip};
use crate::chaos::disks::{self, files_under};

/// The honest members of a group, once a write was saved on a bare quorum. All are stopped.
pub struct Cast {
    /// Has the write, and is about to suffer a mistake.
    pub victim: String,
    /// Have the write.
    pub witnesses: Vec<String>,
    /// The f that lack it.
    pub absent: Vec<String>,
    /// The victim's store.
    pub store: PathBuf,
    /// A copy of that from before the write.
    pub old_store: PathBuf,
    /// The ids of the keys that were written.
    ids: Vec<[u8; 16]>,
}

impl Operator<'_> {
    /// With `seals`, the victim's segment that holds the write is then filled and sealed.
    pub(super) fn save_on_bare_quorum(&mut self, seals: bool) -> anyhow::Result<Cast> {
        let mut witnesses = self.honest()?;
        let absent = witnesses.split_off(witnesses.len() - self.faults);
        let victim = witnesses.pop().context("no member is honest")?;
        let (store, old_store) =
            (self.fleet[&victim].config.data_dir.clone(), self.spare_dir("old"));
        self.note(&format!("the victim is {victim}, and {absent:?} miss a write"))?;
        self.fleet.stop(from_ref(&victim));
        // An early copy has also missed changes of the map, rotations and compactions.
        let first = self.first_copies.get(&victim).filter(|_| self.rng.random());
        disks::mirror(first.unwrap_or(&store), &old_store)?;
        if !self.first_copies.contains_key(&victim) {
            let first = self.spare_dir("first");
            disks::mirror(&store, &first)?;
            self.first_copies.insert(victim.clone(), first);
        }
        self.fleet.start(from_ref(&victim))?;
        self.fleet.stop(&absent);
        let ids = self.probes.save()?;
        if seals {
            let (client, newest) = (self.probes.client()?, segments(&store)?.pop());
            while segments(&store)?.pop() == newest {
                self.probes.add_ballast(&client)?;
            }
        }
        self.fleet.stop(from_ref(&victim));
        self.fleet.stop(&witnesses);
        Ok(Cast { victim, witnesses, absent, store, old_store, ids })
    }

    /// Starts the victim and those that lack the write, and reads from them and the liars.
    pub(super) fn read_without_witnesses(&mut self, cast: &Cast) -> anyhow::Result<()> {
        let names = [from_ref(&cast.victim), &cast.absent].concat();
        self.fleet.start(&names)?;
        self.wait_until_up(&names)?;
        let state = self.states()?.remove(&cast.victim).unwrap_or_default();
        self.note(&format!("{} is {state}", cast.victim))?;
        if state == "voting" {
            self.probes.expect_all()
        } else {
            self.probes.expect_no_wrong_answer()
        }
    }

    fn restart_victim(&mut self, cast: &Cast) -> anyhow::Result<()> {
        self.maybe_reboot(from_ref(&cast.victim))?;
        self.read_without_witnesses(cast)
    }

    pub(super) fn restore_old_store(&mut self) -> anyhow::Result<()> {
        let cast = self.save_on_bare_quorum(false)?;
        disks::mirror(&cast.old_store, &cast.store)?;
        self.restart_victim(&cast)
    }

    pub(super) fn restore_old_files(&mut self) -> anyhow::Result<()> {
        let seals = self.rng.random();
        let cast = self.save_on_bare_quorum(seals)?;
        self.copy_some(&cast.old_store, &cast.store)?;
        self.restart_victim(&cast)
    }

    /// The marker stays, so only the store can tell. The file keeps its name, or takes the old one's.
    pub(super) fn swap_in_peers_segment(&mut self) -> anyhow::Result<()> {
        let cast = self.save_on_bare_quorum(true)?;
        let own = cast.segment_with_write()?;
        let theirs = segments(&self.fleet[&cast.absent[0]].config.data_dir)?;
        let twin = theirs.iter().find(|theirs| number(theirs) == number(&own));
        let theirs = twin.or(theirs.last()).context("the peer has no segment")?;
        let keeps_name = !self.made.contains_key(&Slip::PeersSegment) || self.rng.random();
        let copy = if keeps_name { cast.store.join(file_name(theirs)) } else { own.clone() };
        self.note(&format!("{theirs:?} replaces {own:?} as {copy:?}"))?;
        fs::remove_file(own)?;
        fs::copy(theirs, copy)?;
        self.read_without_witnesses(&cast)
    }

    /// Nothing of the store's own was touched, so the advice must cost it none of its segments.
    pub(super) fn add_peers_files(&mut self) -> anyhow::Result<()> {
        let seals = self.rng.random();
        let cast = self.save_on_bare_quorum(seals)?;
        let peer = self.fleet[&cast.absent[0]].config.data_dir.clone();
        let own = segments(&cast.store)?;
        self.copy_some(&peer, &cast.store)?;
        self.restart_victim(&cast)?;
        let strays = self.strays(&cast.victim);
        for segment in own {
            let is_moved = strays.join(file_name(&segment)).exists();
            ensure!(!is_moved, "the errors had the store's own {segment:?} moved out");
        }
        Ok(())
    }

    pub(super) fn lose_file(&mut self) -> anyhow::Result<()> {
        let seals = self.rng.random();
        let cast = self.save_on_bare_quorum(seals)?;
        let any = files_under(&cast.store)?.choose(&mut self.rng).cloned();
        let path =
            any.filter(|_| self.rng.random()).map_or_else(|| cast.segment_with_write(), Ok)?;
        if self.rng.random() {
            self.note(&format!("{path:?} is deleted"))?;
            fs::remove_file(path)?;
        } else {
            let bytes = fs::read(&path)?;
            let write = cast.ids.iter().find_map(|id| find(&bytes, id));
            let length = self.rng.random_range(0..=write.unwrap_or(bytes.len()));
            self.note(&format!("{path:?} is cut to {length} bytes"))?;
            File::options().write(true).open(path)?.set_len(length as u64)?;
        }
        self.restart_victim(&cast)
    }

    pub(super) fn format_lost_disk(&mut self) -> anyhow::Result<()> {
        let cast = self.save_on_bare_quorum(false)?;
        disks::empty(&cast.store)?;
        self.format(&cast.victim)?.expect_success()?;
        self.restart_victim(&cast)?;
        self.override_for(&cast.victim, "vouch --only-copy")?.expect_refusal("refused")
    }

    /// No record is gone, so salvaging must lose nothing, if `status` asks for it.
    pub(super) fn feign_loss(&mut self) -> anyhow::Result<()> {
        let (members, names, by_marker) =
            (self.members()?, self.some_members()?, self.rng.random());
        self.note(&format!("{names:?} seem lost, by their markers: {by_marker}"))?;
        let markers = Vec::from_iter(names.iter().map(|_| self.spare_dir("marker")));
        self.fleet.stop(&names);
        for (name, marker) in names.iter().zip(&markers) {
            disks::mirror(&self.fleet[name].config.runtime_dir, marker)?;
        }
        self.recover()?;
        self.save_on_bare_quorum(false)?;
        self.fleet.stop(&names);
        for (name, marker) in names.iter().zip(&markers) {
            let config = &self.fleet[name].config;
            if by_marker {
                disks::mirror(marker, &config.runtime_dir)?;
            } else {
                let is_format = |file: &PathBuf| file_name(file).as_bytes().starts_with(b"format-");
                files_under(&config.data_dir)?
                    .into_iter()
                    .filter(is_format)
                    .try_for_each(fs::remove_file)?;
            }
        }
        self.fleet.start(&members)?;
        self.wait_until_up(&members)?;
        self.probes.expect_no_wrong_answer()?;
        self.wait("bring the group back as `status` advises", |operator| {
            let status = operator.shell.ask(&format!("cluster status --dir {HOME}"))?;
            if status.contains("`quorate salvage --group 0`") {
                operator.note("status advises salvaging")?;
                operator.shell.run(&format!("salvage --group 0 --accept-loss --dir {HOME}"))?;
            }
            operator.are_voting(&members)
        })?;
        if self.shell.ask(&format!("cluster status --dir {HOME}"))?.contains("namespace reopen") {
            self.note("status advises reopening")?;
            let line =
                format!("namespace reopen --keep-all --owner {OWNER} --map {HOME}/cluster.map");
            self.shell.run(&line)?.expect_success()?;
        }
        Ok(())
    }

    /// Copies one file, all of them, or any number between.
    fn copy_some(&mut self, from: &Path, to: &Path) -> anyhow::Result<()> {
        let mut files = files_under(from)?;
        files.shuffle(&mut self.rng);
        let counts = [1, self.rng.random_range(1..=files.len()), files.len()];
        for file in &files[..counts[self.rng.random_range(0..counts.len())]] {
            self.note(&format!("{file:?} is copied in"))?;
            fs::copy(file, to.join(file_name(file)))?;
        }
        Ok(())
    }

    /// Where the files go that are moved out of a server's store.
    fn strays(&self, name: &str) -> PathBuf {
        self.dir.join("old-disks").join(format!("strays-of-{name}"))
    }

    /// Does what the `error` with which a server has exited says.
    pub(super) fn follow_advice(&mut self, name: &String, error: &str) -> anyhow::Result<()> {
        self.note(&format!("{name} ended with {error}"))?;
        if !self.members()?.contains(name) {
            // It was retired, or it is a second process, whose slip judges its end.
            return Ok(());
        }
        let files = if error.contains("move that out") {
            error.split('"').skip(1).step_by(2).map(PathBuf::from).collect()
        } else if error.contains(quorate_store::BEFORE_STARTING_EMPTY) {
            files_under(&self.fleet[name].config.data_dir)?
        } else if error.contains("Permission denied") {
            // The slip that took the permission away gives it back.
            return Ok(());
        } else {
            bail!("{name} ended, and does not say what to do: {error}");
        };
        fs::create_dir_all(self.strays(name))?;
        for file in files {
            fs::rename(&file, self.strays(name).join(file_name(&file)))?;
        }
        self.fleet.start(from_ref(name))
    }
}

impl Cast {
    /// The newest that holds one of the keys. With several groups, the others are elsewhere.
    fn segment_with_write(&self) -> anyhow::Result<PathBuf> {
        for segment in segments(&self.store)?.into_iter().rev() {
            let bytes = fs::read(&segment)?;
            if self.ids.iter().any(|id| find(&bytes, id).is_some()) {
                return Ok(segment);
            }
        }
        bail!("{} voted for a write, and no segment holds it", self.victim)
    }
}

/// Oldest first.
fn segments(store: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = files_under(store)?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "log"));
    Ok(files)
}

fn file_name(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

fn number(segment: &Path) -> Option<&str> {
    file_name(segment).to_str()?.split('-').next()
}
