//! A handle on a process, which can't come to mean another when the id is reused.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

pub(super) struct Process {
    handle: OwnedFd,
    /// Present if it was started here. Then it ends when this is dropped.
    child: Option<Child>,
}

impl Process {
    /// A child that the cluster started, and has not yet waited for.
    pub fn adopt(id: u32) -> io::Result<Self> {
        let id = Pid::from_raw(id as i32).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Self { handle: pidfd_open(id, PidfdFlags::empty())?, child: None })
    }

    /// Starts `command`, with its output appended to `log`.
    pub fn spawn(command: &[String], log: &Path) -> io::Result<Self> {
        let (program, arguments) = command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn()?;
        let handle = pidfd_open(Pid::from_child(&child), PidfdFlags::empty())?;
        Ok(Self { handle, child: Some(child) })
    }

    /// Does nothing if it has ended.
    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Err(Errno::SRCH) => Ok(()),
            sent => Ok(sent?),
        }
    }

    pub fn has_ended(&self) -> io::Result<bool> {
        self.ends_within(Some(&Timespec::default()))
    }

    /// How it ended, if it has, and it was started here.
    pub fn status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    pub fn wait(&self) -> io::Result<()> {
        self.ends_within(None).map(drop)
    }

    fn ends_within(&self, limit: Option<&Timespec>) -> io::Result<bool> {
        Ok(retry_on_intr(|| poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], limit))? > 0)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}
