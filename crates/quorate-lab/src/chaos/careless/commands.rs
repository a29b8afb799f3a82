//! Commands that don't fit, and commands that race. One that exits with 0 must have told the truth.

use std::fs;
use std::slice::from_ref;

use anyhow::ensure;
use quorate_client::{Client, ClientConfig};

use super::shell::Ran;
use super::{HOME, Operator};
use crate::chaos::{RECOVERY_LIMIT, disks};

pub(super) const OWNER: &str = "cluster/client/dev.owner";

impl Operator<'_> {
    pub(super) fn run_misfit_commands(&mut self) -> anyhow::Result<()> {
        let [name, other, ..] = &self.honest()?[..] else { unreachable!("f is at least 1") };
        let declare = format!("declare --faulty {other}");
        for remedy in ["vouch --only-copy", &declare, "salvage --accept-loss"] {
            self.override_for(name, remedy)?.expect_refusal("is not waiting")?;
        }
        self.format(name)?.expect_refusal("in use")?;

        // A lost disk waits for a witness, and no remedy but `declare` fits that.
        let cast = self.save_on_bare_quorum(false)?;
        self.format(&cast.witnesses[0])?.expect_refusal("is not empty")?;
        self.override_for(&cast.victim, "vouch --only-copy")?.expect_refusal("can't reach")?;
        disks::mirror(&cast.old_store, &cast.store)?;
        self.read_without_witnesses(&cast)?;
        let too_many = [&cast.witnesses[..], from_ref(&cast.absent[0])].concat().join(",");
        for (remedy, cause) in [
            ("vouch", "--only-copy"),
            ("vouch --only-copy", "refused"),
            ("salvage", "--accept-loss"),
            ("salvage --accept-loss", "does not wait because of lost disks"),
            (&format!("declare --faulty {too_many}"), "but f is"),
        ] {
            self.override_for(&cast.victim, remedy)?.expect_refusal(cause)?;
        }
        self.probes.expect_no_wrong_answer()
    }

    /// Each copy keeps the clients' credential, and one that the other drops.
    pub(super) fn race_rotate(&mut self) -> anyhow::Result<()> {
        let (mut lines, mut clients) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let name = self.unique("rival");
            fs::copy(self.dir.join(OWNER), self.dir.join(format!("{name}.owner")))?;
            clients.push(self.issue(&name)?);
            lines.push(format!(
                "namespace rotate --owner {name}.owner --map {HOME}/cluster.map \
                 --keep {name}.credential cluster/client/dev.credential"
            ));
        }
        let running = [self.shell.start(&lines[0])?, self.shell.start(&lines[1])?];
        let [first, second] = running.map(|rotation| rotation.finish());
        let mut ran = [first?, second?];
        if let Some(loser) = ran.iter().position(|ran| !ran.succeeded) {
            ensure!(ran[1 - loser].succeeded, "both failed: {}{}", ran[0].said, ran[1].said);
            expect_only(&clients, 1 - loser)?;
            ran[loser] = self.shell.run(&lines[loser])?;
            ensure!(ran[loser].succeeded, "a later rotation failed: {}", ran[loser].said);
        }
        // Both have succeeded by now, so one came after the other.
        let [first, second] = ran.map(|ran| last_generation(&ran.said));
        ensure!(first != second, "two lists were both kept in generation {first:?}");
        expect_only(&clients, usize::from(first < second))
    }

    /// Issues `NAME.credential` from `NAME.owner`, writes `NAME.toml`, and returns a client of it.
    pub(super) fn issue(&mut self, name: &str) -> anyhow::Result<Client> {
        let line = format!("namespace issue {name}.credential --owner {name}.owner --role writer");
        self.shell.run(&line)?.expect_success()?;
        let credential = self.dir.join(format!("{name}.credential"));
        let config = ClientConfig::new(self.home().map_file(), credential);
        fs::write(self.dir.join(format!("{name}.toml")), toml::to_string(&config)?)?;
        Ok(Client::from_config(&config)?.with_timeout(RECOVERY_LIMIT))
    }

    pub(super) fn format(&mut self, name: &str) -> anyhow::Result<Ran> {
        self.shell.run(&format!("format --config cluster/nodes/{name}/replica.toml"))
    }

    pub(super) fn override_for(&mut self, name: &str, remedy: &str) -> anyhow::Result<Ran> {
        self.shell.run(&format!("{remedy} --dir {HOME} {name}"))
    }
}

fn expect_only(clients: &[Client], kept: usize) -> anyhow::Result<()> {
    for (index, client) in clients.iter().enumerate() {
        let put = client.put("rival", "value").wait().map(drop);
        ensure!(put.is_ok() == (index == kept), "credential {kept} was kept, but {index}: {put:?}");
    }
    Ok(())
}

fn last_generation(said: &str) -> Option<u32> {
    said.rsplit_once("rotated to generation ")?.1.split(';').next()?.parse().ok()
}
