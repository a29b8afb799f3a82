//! Bulk jobs that are cut off, and run again after their files or their keys have been meddled with.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::ensure;
use quorate_client::Client;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{HOME, Operator};
use crate::chaos::disks::files_under;

const KEYS: usize = 3000;

type Contents = BTreeMap<String, String>;

impl Operator<'_> {
    /// Imports into a new namespace, backs that up, and restores it into another.
    pub(super) fn repeat_jobs(&mut self) -> anyhow::Result<()> {
        let [(source, from), (target, to)] = [self.new_namespace()?, self.new_namespace()?];
        let pair = |key| (format!("key {key}"), format!("value {key} of {source}"));
        let contents: Contents = (0..KEYS).map(pair).collect();
        let line = |(key, value)| format!("{}\n", serde_json::json!({"key": key, "value": value}));
        let lines = Vec::from_iter(contents.iter().map(line));
        let file = self.dir.join(format!("{source}.jsonl"));

        // A bad line stops an import at a known place, with a checkpoint.
        let import = format!("--config {source}.toml import {source}.jsonl");
        let (before, after) = lines.split_at(self.rng.random_range(1..KEYS));
        fs::write(&file, [before.concat(), "oops\n".into(), after.concat()].concat())?;
        self.shell.run(&import)?.expect_refusal("line")?;
        fs::write(&file, lines.concat())?;
        // It brings no deleted key back unless its checkpoint is deleted too.
        let checkpoint = file.with_added_extension("checkpoint");
        self.delete_some(&from, &contents)?;
        from.delete("key 0").wait()?;
        self.shell.run(&import)?.expect_refusal("--keep-changes")?;
        ensure!(from.get("key 0").wait()?.is_none(), "a refused import wrote");
        fs::remove_file(&checkpoint)?;
        self.kill_once(&import, || is_begun(&from, &contents))?;
        self.delete_some(&from, &contents)?;
        if checkpoint.exists() {
            from.delete("key 0").wait()?;
            self.shell.run(&import)?.expect_refusal("--keep-changes")?;
            fs::remove_file(&checkpoint)?;
        }
        self.shell.run(&import)?.expect_success()?;
        expect_contents(&from, &contents, "import")?;

        self.shell.run(&format!("backup-key {source}.age"))?.expect_success()?;
        let backup =
            format!("--config {source}.toml backup {source}.backup --recipient {source}.age.pub");
        let dir = self.dir.join(format!("{source}.backup"));
        self.kill_once(&backup, || Ok(files_under(&dir).is_ok_and(|files| files.len() > 1)))?;
        let check =
            format!("--config {source}.toml check-backup {source}.backup --identity {source}.age");
        if self.shell.run(&check)?.expect_success().is_ok() {
            self.shell.run(&backup)?.expect_refusal("")?;
        } else {
            self.spoil_a_part(&dir)?;
            self.shell.run(&backup)?.expect_success()?;
        }

        let restore =
            format!("--config {target}.toml restore {source}.backup --identity {source}.age");
        self.shell.run(&restore)?.expect_refusal("--signer")?;
        let restore = format!("{restore} --signer {source}.credential");
        self.kill_once(&restore, || is_begun(&to, &contents))?;
        self.delete_some(&to, &contents)?;
        self.shell.run(&restore)?.expect_success()?;
        expect_contents(&to, &contents, "restore")?;

        // A key that has changed since is not the restore's to replace.
        to.put("key 0", "live").wait()?;
        self.shell.run(&restore)?.expect_refusal("--overwrite")?;
        ensure!(to.get("key 0").wait()? == Some(b"live".into()), "a refused restore wrote");
        Ok(())
    }

    fn new_namespace(&mut self) -> anyhow::Result<(String, Client)> {
        let name = self.unique("namespace");
        self.shell.run(&format!("namespace create {name}.owner --dir {HOME}"))?.expect_success()?;
        let client = self.issue(&name)?;
        Ok((name, client))
    }

    /// Runs a command, and kills it once `is_due` holds, unless it has ended by then.
    fn kill_once(
        &mut self,
        line: &str,
        is_due: impl Fn() -> anyhow::Result<bool>,
    ) -> anyhow::Result<()> {
        let mut job = self.shell.start(line)?;
        self.wait("see a job begin", |_| Ok(job.has_ended()? || is_due()?))?;
        self.note(&format!("{line}: ended by itself {}", job.has_ended()?))
    }

    fn delete_some(&mut self, client: &Client, contents: &Contents) -> anyhow::Result<()> {
        let keys = contents.keys().filter(|_| self.rng.random_bool(0.1));
        let deletes = Vec::from_iter(keys.map(|key| client.delete(key)));
        Ok(deletes.into_iter().try_for_each(|delete| delete.wait().map(drop))?)
    }

    fn spoil_a_part(&mut self, dir: &Path) -> anyhow::Result<()> {
        let mut files = files_under(dir)?;
        files.retain(|file| file.to_string_lossy().contains("/part-"));
        let Some(part) = files.choose(&mut self.rng) else { return Ok(()) };
        let bytes = fs::read(part)?;
        Ok(fs::write(part, &bytes[..bytes.len() / 2])?)
    }
}

fn is_begun(client: &Client, contents: &Contents) -> anyhow::Result<bool> {
    let sample = Vec::from_iter(contents.keys().step_by(KEYS / 16));
    let gets = Vec::from_iter(sample.iter().map(|key| client.get(key)));
    let found = gets.into_iter().map(|get| get.wait()).collect::<Result<Vec<_>, _>>()?;
    Ok(found.iter().any(Option::is_some))
}

fn expect_contents(client: &Client, contents: &Contents, job: &str) -> anyhow::Result<()> {
    let gets = Vec::from_iter(contents.keys().map(|key| client.get(key)));
    for (get, (key, value)) in gets.into_iter().zip(contents) {
        let found = get.wait()?;
        let is_right = found.as_deref() == Some(value.as_bytes());
        ensure!(is_right, "{job} exited with 0, but {key:?} reads as {found:?}");
    }
    Ok(())
}
