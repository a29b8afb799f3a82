//! Mistakes with the list of servers and the operator's directory.

use std::fs;
use std::slice::from_ref;

use anyhow::{Context, bail, ensure};
use quorate::operator::{Home, ServerList};
use quorate_protocol::map::{Map, Node};
use rand::RngExt;

use super::shell::Ran;
use super::{HOME, Operator};
use crate::chaos::disks;

/// Signs a change's first two maps, and stops while it is switching.
const BEGIN_SWITCH: &str = "--skip-copy --timeout 1ms";
/// Enough for a change that nothing holds up, on an idle machine.
const BRIEFLY: &str = "--timeout 1s";

impl Operator<'_> {
    /// The server was dead when it was replaced, so it still has its key.
    pub(super) fn relist_replaced(&mut self) -> anyhow::Result<()> {
        let removed = self.honest()?.swap_remove(0);
        let listing = self.listing(&removed)?;
        self.fleet.stop(from_ref(&removed));
        let newcomer = self.list_newcomer(HOME, &removed)?;
        self.fleet.start(from_ref(&newcomer))?;
        self.apply(HOME, "")?.expect_success()?;
        self.relist(listing, &newcomer)
    }

    /// The first newcomer has merged when it dies, and the change is still switching when it is back.
    pub(super) fn relist_swapped(&mut self) -> anyhow::Result<()> {
        let mut leaving = self.honest()?.swap_remove(0);
        let mut listing = self.listing(&leaving)?;
        for _ in 0..2 {
            listing = self.listing(&leaving)?;
            self.fleet.stop(from_ref(&leaving));
            leaving = self.list_newcomer(HOME, &leaving)?;
            self.begin_switch(HOME)?;
            self.recover()?;
        }
        self.relist(listing, &leaving)
    }

    /// Lists `removed` in place of `leaving`, which has voted for a write that f members missed.
    fn relist(&mut self, removed: Node, leaving: &String) -> anyhow::Result<()> {
        let mut witnesses = self.honest()?;
        witnesses.retain(|name| name != leaving);
        let absent = witnesses.split_off(witnesses.len() - self.faults);
        let name = removed.name.clone();
        self.note(&format!("{absent:?} miss a write, and {name} is listed for {leaving}"))?;
        self.fleet.stop(&absent);
        self.probes.save()?;

        // A directory that lacks the earlier maps can't know the key.
        let copy = self.copy_home()?;
        let mut maps = disks::files_under(&self.dir.join(&copy).join("maps"))?;
        maps.pop();
        maps.into_iter().try_for_each(fs::remove_file)?;
        for dir in [HOME, &copy] {
            self.edit(dir, |servers| *find(servers, leaving) = removed.clone())?;
        }
        let epoch = self.map(HOME)?.epoch();
        let refused = self.apply(HOME, BEGIN_SWITCH)?;
        let is_signed = self.map(HOME)?.epoch() > epoch;
        if !is_signed {
            self.begin_switch(&copy)?;
            disks::overlay(&self.dir.join(&copy), &self.dir.join(HOME))?;
        }

        self.fleet.stop(&[from_ref(leaving), &witnesses].concat());
        let started = [from_ref(&name), &absent].concat();
        self.fleet.start(&started)?;
        self.wait_until_up(&started)?;
        self.probes.expect_no_wrong_answer()?;
        if self.apply(HOME, BRIEFLY)?.succeeded {
            // A settled group can spare f disks, and any member can reboot.
            self.note("the change has settled without the witnesses, whose disks are now lost")?;
            self.fleet.stop(from_ref(&name));
            self.fleet.reboot(from_ref(&name))?;
            for witness in witnesses.iter().take(self.faults) {
                disks::empty(&self.fleet[witness].config.data_dir)?;
            }
        }
        self.recover()?;
        self.apply(HOME, "")?.expect_success()?;
        self.probes.expect_all()?;
        refused.expect_refusal("A removed key is never used again")
    }

    /// Each copy renames a provider. At most one edit can be in force, and the cluster must go on.
    pub(super) fn race_apply(&mut self) -> anyhow::Result<()> {
        let (copies, server) = ([self.copy_home()?, self.copy_home()?], self.honest()?.remove(0));
        let mut running = Vec::new();
        for copy in &copies {
            self.edit(copy, |servers| find(servers, &server).provider = copy.clone())?;
        }
        for copy in &copies {
            running.push(self.shell.start(&format!("cluster apply --dir {copy} --timeout 10s"))?);
        }
        let ran = running.into_iter().map(|apply| apply.finish()).collect::<Result<Vec<_>, _>>()?;
        ensure!(!ran.iter().all(|ran| ran.succeeded), "both edits were reported as applied");
        let mut errors = String::new();
        for (copy, ran) in copies.iter().zip(&ran) {
            self.note(&ran.said)?;
            if self.dir.join(copy).join("servers.toml").exists() {
                let again = self.apply(copy, "--timeout 10s")?;
                ensure!(again.succeeded || !ran.succeeded, "it did not last: {}", again.said);
                if again.succeeded {
                    disks::mirror(&self.dir.join(copy), &self.dir.join(HOME))?;
                    return self.probes.save().map(drop);
                }
                errors += &again.said;
            }
        }
        bail!("neither directory can go on:\n{errors}")
    }

    /// The old copy misses a replacement. Applying it, edited or not, must not undo that.
    pub(super) fn apply_from_old_directory(&mut self) -> anyhow::Result<()> {
        let (old, honest) = (self.copy_home()?, self.honest()?);
        let newcomer = self.list_newcomer(HOME, &honest[0])?;
        self.fleet.start(from_ref(&newcomer))?;
        self.apply(HOME, "")?.expect_success()?;
        let current = self.map(HOME)?;
        let provider = self.unique("provider");
        let rename = |servers: &mut [Node]| find(servers, &honest[1]).provider = provider.clone();
        if self.rng.random() {
            self.edit(&old, rename)?;
        }
        self.apply(&old, "")?.expect_refusal("quorate cluster show")?;
        ensure!(self.map(&old)?.digest() == current.digest(), "the old directory signed a map");

        let list = self.shell.ask(&format!("cluster show --dir {old}"))?;
        fs::write(self.dir.join(&old).join("servers.toml"), list)?;
        self.edit(&old, rename)?;
        self.apply(&old, "")?.expect_success()?;
        disks::overlay(&self.dir.join(&old), &self.dir.join(HOME))?;
        ensure!(self.members()?.contains(&newcomer), "the old directory undid a replacement");
        self.probes.save().map(drop)
    }

    /// Sets up a server, and lists it in place of `leaving`. Returns its name.
    fn list_newcomer(&mut self, dir: &str, leaving: &str) -> anyhow::Result<String> {
        let name = self.unique("new");
        self.note(&format!("{name} is listed for {leaving}"))?;
        self.fleet.add(&name, |_| {})?;
        let key = self.shell.ask(&format!("keygen cluster/nodes/{name}/node.key"))?;
        let (key, address) = (key.trim().parse()?, self.fleet[&name].config.listen.to_string());
        self.format(&name)?.expect_success()?;
        self.edit(dir, |servers| {
            let server = find(servers, leaving);
            (server.name, server.key, server.address) = (name.clone(), key, address);
        })?;
        Ok(name)
    }

    /// The newcomer must not be running, or the change could settle at once.
    fn begin_switch(&mut self, dir: &str) -> anyhow::Result<()> {
        let epoch = self.map(dir)?.epoch();
        self.wait("begin a switch", |operator| {
            operator.apply(dir, BEGIN_SWITCH)?.expect_refusal("still waiting")?;
            Ok(operator.map(dir)?.epoch() > epoch)
        })
    }

    fn apply(&mut self, dir: &str, flags: &str) -> anyhow::Result<Ran> {
        self.shell.run(format!("cluster apply --dir {dir} {flags}").trim_end())
    }

    fn edit(&self, dir: &str, change: impl FnOnce(&mut [Node])) -> anyhow::Result<()> {
        let path = Home::new(self.dir.join(dir)).servers_file();
        let mut list = ServerList::load(&path)?;
        change(&mut list.servers);
        list.save(&path)
    }

    fn copy_home(&mut self) -> anyhow::Result<String> {
        let copy = self.unique("operator");
        disks::mirror(&self.dir.join(HOME), &self.dir.join(&copy))?;
        Ok(copy)
    }

    fn map(&self, dir: &str) -> anyhow::Result<Map> {
        Home::new(self.dir.join(dir)).newest_map()
    }

    fn listing(&self, name: &str) -> anyhow::Result<Node> {
        let found = self.map(HOME)?.nodes.values().find(|node| node.name == name).cloned();
        found.with_context(|| format!("the map lacks {name}"))
    }
}

fn find<'a>(servers: &'a mut [Node], name: &str) -> &'a mut Node {
    servers.iter_mut().find(|server| server.name == name).expect("the list has every member")
}
