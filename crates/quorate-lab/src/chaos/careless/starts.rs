//! Servers that are started twice, or on the wrong directories.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::slice::from_ref;

use anyhow::ensure;
use quorate_replica::Config;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Operator;
use crate::chaos::disks::{self, files_under};

/// Makes permissions hold for root too.
const WITHOUT_OVERRIDE: [&str; 2] = ["setpriv", "--bounding-set=-dac_override"];

impl Operator<'_> {
    /// The second process shares the port, or both directories, or one of them.
    pub(super) fn start_twice(&mut self) -> anyhow::Result<()> {
        let name = self.honest()?.swap_remove(0);
        let first = self.fleet[&name].config.clone();
        let Config { key_file, data_dir, runtime_dir, .. } = &first;
        self.expect_exit(&name, "can't listen", |second| *second = first.clone())?;
        self.expect_exit(&name, "another replica is using", |second| {
            *second = Config { listen: second.listen, ..first.clone() };
        })?;
        self.expect_exit(&name, "in use by another process", |second| {
            (second.key_file, second.data_dir) = (key_file.clone(), data_dir.clone());
        })?;
        self.expect_exit(&name, "another replica is using", |second| {
            (second.key_file, second.runtime_dir) = (key_file.clone(), runtime_dir.clone());
        })?;
        self.expect_exit(&name, "another process is running with this server's key", |second| {
            second.key_file = key_file.clone();
        })?;
        self.probes.save().map(drop)
    }

    /// The copy is older than the write. It starts before the original, or after it.
    pub(super) fn start_copy(&mut self) -> anyhow::Result<()> {
        let cast = self.save_on_bare_quorum(false)?;
        let (copy, key_file) = (self.unique("copy"), &self.fleet[&cast.victim].config.key_file);
        let paths = (key_file.clone(), cast.old_store.clone());
        self.fleet.add(&copy, |config| (config.key_file, config.data_dir) = paths)?;
        if self.rng.random() {
            self.note("the copy runs until it votes")?;
            self.fleet.start(&[&cast.witnesses[..], &cast.absent, from_ref(&copy)].concat())?;
            self.wait("have the copy vote", |operator| {
                Ok(operator.fleet.logged(&copy)?.contains("Voting"))
            })?;
            self.fleet.stop(&cast.witnesses);
        } else {
            self.fleet.start(from_ref(&cast.victim))?;
            self.fleet.start(from_ref(&copy))?;
        }
        self.fleet.start(&[from_ref(&cast.victim), &cast.absent].concat())?;
        self.wait_until_up(from_ref(&cast.victim))?;
        self.probes.expect_no_wrong_answer()?;
        self.fleet.start(&cast.witnesses)?;
        self.wait("see the copy exit", |operator| Ok(!operator.fleet.is_running(&copy)))
    }

    /// The peer is stopped and has the write, so its store must come to no harm.
    pub(super) fn start_on_peers_directory(&mut self) -> anyhow::Result<()> {
        let cast = self.save_on_bare_quorum(false)?;
        let (intruder, peer) = (&cast.absent[0], self.fleet[&cast.victim].config.clone());
        let (own, takes_marker) = (self.fleet[intruder].config.clone(), self.rng.random());
        self.expect_exit(intruder, "belongs to another server", |config| {
            let runtime_dir = if takes_marker { peer.runtime_dir } else { own.runtime_dir.clone() };
            *config = Config { data_dir: peer.data_dir, runtime_dir, ..own };
        })?;
        self.read_without_witnesses(&cast)?;
        self.probes.expect_all()
    }

    /// Their real directories return one by one.
    pub(super) fn start_unmounted(&mut self) -> anyhow::Result<()> {
        self.save_on_bare_quorum(false)?;
        let (members, names) = (self.members()?, self.some_members()?);
        let volumes = Vec::from_iter(names.iter().map(|_| self.spare_dir("volume")));
        self.note(&format!("{names:?} start on empty directories"))?;
        self.fleet.stop(&names);
        for (name, volume) in names.iter().zip(&volumes) {
            fs::rename(&self.fleet[name].config.data_dir, volume)?;
            disks::empty(&self.fleet[name].config.data_dir)?;
        }
        self.maybe_reboot(&names)?;
        self.fleet.start(&members)?;
        self.wait_until_up(&members)?;
        self.probes.expect_no_wrong_answer()?;
        for (name, volume) in names.iter().zip(&volumes) {
            self.fleet.stop(from_ref(name));
            self.note(&format!("{name} has its real directory again"))?;
            fs::remove_dir_all(&self.fleet[name].config.data_dir)?;
            fs::rename(volume, &self.fleet[name].config.data_dir)?;
            self.maybe_reboot(from_ref(name))?;
            self.fleet.start(from_ref(name))?;
            self.wait_until_up(from_ref(name))?;
        }
        self.probes.expect_no_wrong_answer()
    }

    /// A store or a runtime directory is read-only, with its files or without. A server may exit, or
    /// run until it needs a new file.
    pub(super) fn start_unwritable(&mut self) -> anyhow::Result<()> {
        let names = self.some_members()?;
        let (is_store, with_files) = (self.rng.random_bool(0.75), self.rng.random());
        self.note(&format!("{names:?} can't write: store {is_store}, files {with_files}"))?;
        self.probes.save()?;
        self.fleet.stop(&names);
        self.maybe_reboot(&names)?;
        let dirs = Vec::from_iter(names.iter().map(|name| {
            let Config { data_dir, runtime_dir, .. } = self.fleet[name].config.clone();
            if is_store { data_dir } else { runtime_dir }
        }));
        dirs.iter().try_for_each(|dir| set_writable(dir, with_files, false))?;
        let ran = self.run_unwritable(&names);
        dirs.iter().try_for_each(|dir| set_writable(dir, with_files, true))?;
        ran
    }

    fn run_unwritable(&mut self, names: &[String]) -> anyhow::Result<()> {
        let wrapper: &[_] =
            if rustix::process::geteuid().is_root() { &WITHOUT_OVERRIDE } else { &[] };
        names.iter().try_for_each(|name| self.fleet.start_under(wrapper, name))?;
        self.wait("see each server answer or exit", |operator| {
            let states = operator.states()?;
            Ok(names
                .iter()
                .all(|name| states[name] != "unreachable" || !operator.fleet.is_running(name)))
        })?;
        self.probes.attempt_ballast()?;
        self.probes.expect_no_wrong_answer()
    }

    /// The whole group half of the time, and otherwise any number of its members.
    pub(super) fn some_members(&mut self) -> anyhow::Result<Vec<String>> {
        let mut names = self.members()?;
        names.shuffle(&mut self.rng);
        if self.rng.random() {
            names.truncate(self.rng.random_range(1..names.len()));
        }
        Ok(names)
    }

    /// Starts a further process for the server `name`, which must exit with an error that has `cause`.
    fn expect_exit(
        &mut self,
        name: &str,
        cause: &str,
        adjust: impl FnOnce(&mut Config),
    ) -> anyhow::Result<()> {
        let second = self.unique(&format!("second-{name}"));
        self.fleet.add(&second, adjust)?;
        let file = self.fleet[&second].config_file();
        let line = format!("serve --config {}", file.strip_prefix(&self.dir)?.display());
        self.shell.run(&line)?.expect_refusal(cause)?;
        let exits = self.fleet.exits()?;
        ensure!(exits.is_empty(), "a second process ended the first: {exits:?}");
        Ok(())
    }
}

fn set_writable(dir: &Path, with_files: bool, is_writable: bool) -> anyhow::Result<()> {
    let write = if is_writable { 0o200 } else { 0 };
    for file in if with_files { files_under(dir)? } else { Vec::new() } {
        fs::set_permissions(file, Permissions::from_mode(0o400 | write))?;
    }
    Ok(fs::set_permissions(dir, Permissions::from_mode(0o500 | write))?)
}
