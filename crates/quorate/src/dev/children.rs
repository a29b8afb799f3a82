//! Child processes, which end when their owner is dropped or killed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

/// How long a process gets to end by itself after SIGTERM.
const GRACE: Duration = Duration::from_secs(4);

struct Process {
    child: Child,
    log: PathBuf,
}

pub(super) struct Children {
    /// By name.
    running: BTreeMap<String, Process>,
    /// Leads their process group, and kills it when its input closes, as it does if the owner dies.
    keeper: Child,
}

impl Children {
    pub(super) fn new() -> anyhow::Result<Self> {
        let keeper = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP; read -r line; kill -s KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .context("can't run /bin/sh")?;
        Ok(Self { running: BTreeMap::new(), keeper })
    }

    /// Starts `command` with its output appended to `log`, and returns its id.
    pub(super) fn spawn(
        &mut self,
        name: &str,
        command: &[String],
        log: &Path,
    ) -> anyhow::Result<u32> {
        let (program, arguments) = command.split_first().context("the command is empty")?;
        let output = File::options().create(true).append(true).open(log)?;
        let child = Command::new(program)
            .args(arguments)
            .process_group(self.keeper.id() as i32)
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
            .with_context(|| format!("can't run {program}"))?;
        let pid = child.id();
        self.running.insert(name.to_owned(), Process { child, log: log.to_owned() });
        Ok(pid)
    }

    pub(super) fn is_running(&self, name: &str) -> bool {
        self.running.contains_key(name)
    }

    /// Forgets the processes that have ended, and says how each did.
    pub(super) fn reap(&mut self) -> Vec<String> {
        let mut obituaries = Vec::new();
        self.running.retain(|name, Process { child, log }| {
            let Ok(Some(status)) = child.try_wait() else { return true };
            let failed = status.code().is_some_and(|code| code != 0);
            let text =
                if failed { fs::read_to_string(&log).unwrap_or_default() } else { "".into() };
            let cause = text.lines().last().map(|line| format!(": {line}")).unwrap_or_default();
            obituaries.push(format!("{name} ended ({status}; see {}){cause}", log.display()));
            false
        });
        obituaries
    }

    /// Ends the chosen processes, after giving them `notice` to end by themselves.
    pub(super) fn stop(&mut self, chosen: impl Fn(&str) -> bool, notice: Duration) {
        let taken = self.running.extract_if(.., |name, _| chosen(name));
        let mut left: Vec<Child> = taken.map(|(_, process)| process.child).collect();
        wait_for(&mut left, notice);
        for child in &left {
            // It has not been waited for, so the id is still its own. It may be paused.
            for signal in [Signal::TERM, Signal::CONT] {
                let _ = kill_process(Pid::from_child(child), signal);
            }
        }
        wait_for(&mut left, GRACE);
        for child in &mut left {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        self.stop(|_| true, Duration::ZERO);
        // Waiting closes its input.
        let _ = self.keeper.wait();
    }
}

fn wait_for(children: &mut Vec<Child>, limit: Duration) {
    let began = Instant::now();
    while !children.is_empty() && began.elapsed() < limit {
        thread::sleep(Duration::from_millis(10));
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }
}
