//! The standard output of a stream of changes, which keeps its lines whole.

use std::fs::{File, FileType};
use std::io::{self, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{ioctl_fionread, retry_on_intr};
use serde::de::IgnoredAny;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// How long a signal waits for a reader to take the rest of a line.
const PATIENCE: Duration = Duration::from_secs(5);
/// Begins every line of a stream.
const START: &[u8] = br#"{"key"#;

#[derive(Clone)]
pub(super) struct Output {
    writer: Arc<Mutex<BufWriter<File>>>,
    kind: FileType,
}

impl Output {
    /// Goes on after the last whole line of a file. From now on, a signal ends the process between lines.
    pub(super) fn open() -> Result<Self> {
        let mut stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let found = stdout.metadata()?;
        if found.is_file() && found.len() > 0 {
            let is_at_start = match cut_torn_line(&stdout, found.len()) {
                // It may only append, so it ends any line that is open.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => false,
                cut => cut.context("can't check the last line of the output")?,
            };
            stdout.seek(SeekFrom::End(0))?;
            if !is_at_start {
                writeln!(stdout)?;
            }
        }
        let writer = Arc::new(Mutex::new(BufWriter::with_capacity(1 << 16, stdout)));
        let output = Self { writer, kind: found.file_type() };
        let (mut signals, own) = (Signals::new([SIGINT, SIGTERM])?, output.clone());
        thread::spawn(move || signals.forever().next().map(|signal| own.stop(signal)));
        Ok(output)
    }

    /// No signal ends the process while this is held, unless that takes long.
    pub(super) fn lock(&self) -> MutexGuard<'_, BufWriter<File>> {
        self.writer.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn stop(&self, signal: i32) -> ! {
        thread::spawn(move || {
            thread::sleep(PATIENCE);
            die(signal)
        });
        let mut writer = self.lock();
        _ = writer.flush();
        die(signal)
    }

    pub(super) fn flush(&self) -> io::Result<()> {
        self.lock().flush()
    }

    /// Flushes it. It makes a file durable, and waits until a pipe's reader has taken every line.
    pub(super) fn sync(&self) -> io::Result<()> {
        self.flush()?;
        match self.kind {
            kind if kind.is_file() => self.lock().get_ref().sync_data(),
            kind if kind.is_fifo() => wait_until_empty(io::stdout()),
            _ => Ok(()),
        }
    }
}

/// Fails if the pipe's readers have gone, and left bytes in it.
fn wait_until_empty(pipe: impl AsFd) -> io::Result<()> {
    let (pause, mut is_closed) = (Timespec { tv_sec: 0, tv_nsec: 5_000_000 }, false);
    while ioctl_fionread(&pipe)? > 0 {
        if is_closed {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let mut watched = [PollFd::new(&pipe, PollFlags::ERR)];
        is_closed = retry_on_intr(|| poll(&mut watched, Some(&pause)))? > 0;
    }
    Ok(())
}

/// A container's first process can't be ended by a signal's default action.
fn die(signal: i32) -> ! {
    if !rustix::process::getpid().is_init() {
        _ = signal_hook::low_level::emulate_default_handler(signal);
    }
    std::process::exit(128 + signal)
}

/// Cuts off an unfinished line of a stream, which no cursor has passed. Returns false if the file ends in
/// other text with no newline.
fn cut_torn_line(output: &File, length: u64) -> io::Result<bool> {
    // The output itself is open only for writing.
    let mut file = File::open(format!("/proc/self/fd/{}", output.as_raw_fd()))?;
    let (start, mut first) = (last_line(&file, length)?, Vec::new());
    if start == length {
        return Ok(true);
    }
    file.seek(SeekFrom::Start(start))?;
    (&file).take(START.len() as u64).read_to_end(&mut first)?;
    // A power cut can leave zeros in place of any bytes.
    let is_torn = first.iter().zip(START).all(|(found, own)| [0, *own].contains(found))
        && serde_json::from_reader::<_, IgnoredAny>(first.chain(BufReader::new(file))).is_err();
    if is_torn {
        output.set_len(start)?;
    }
    Ok(is_torn)
}

/// The offset after the last newline before `end`.
fn last_line(file: &File, mut end: u64) -> io::Result<u64> {
    while end > 0 {
        let start = end.saturating_sub(1 << 16);
        let mut block = vec![0; (end - start) as usize];
        file.read_exact_at(&mut block, start)?;
        if let Some(newline) = block.iter().rposition(|byte| *byte == b'\n') {
            return Ok(start + newline as u64 + 1);
        }
        end = start;
    }
    Ok(0)
}
