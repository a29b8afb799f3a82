//! The file that an export writes, until it is whole.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use quorate_client::Client;
use quorate_protocol::record::Id;
use rustix::fs::{Mode, OFlags};
use sha2::{Digest, Sha256};

use super::checkpoint::fingerprint;

/// The durable start of a partial file.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    length: u64,
    /// Absent until the first sync.
    fingerprint: Option<Id>,
}

/// A locked file that only this user can read.
pub(super) struct Partial {
    path: PathBuf,
    output: BufWriter<File>,
    hash: Sha256,
}

pub(super) fn is_same_file(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

impl Partial {
    /// Creates it, or opens the one that an earlier run left.
    pub(super) fn open(path: &Path) -> Result<Self> {
        let foreign = || format!("{path:?} is not the file that this export made; delete it");
        let flags = OFlags::RDWR | OFlags::CLOEXEC | OFlags::NOFOLLOW;
        let create = flags | OFlags::CREATE | OFlags::EXCL;
        let file = match rustix::fs::open(path, create, Mode::RUSR | Mode::WUSR) {
            Err(rustix::io::Errno::EXIST) => {
                let file = rustix::fs::open(path, flags, Mode::empty()).with_context(foreign)?;
                let file = File::from(file);
                let found = file.metadata()?;
                let is_own = found.uid() == rustix::process::geteuid().as_raw();
                let is_private = found.mode() & 0o077 == 0 && found.nlink() == 1;
                ensure!(found.is_file() && is_own && is_private, foreign());
                file
            }
            created => File::from(created.with_context(|| format!("can't create {path:?}"))?),
        };
        let busy = || format!("another export is writing {path:?}");
        file.try_lock().with_context(busy)?;
        let partial = Self { path: path.into(), output: BufWriter::new(file), hash: Sha256::new() };
        // The lock's last holder may have just given the file its final name.
        ensure!(partial.has_its_name(), busy());
        Ok(partial)
    }

    fn has_its_name(&self) -> bool {
        let both = self.path.symlink_metadata().ok().zip(self.output.get_ref().metadata().ok());
        both.is_some_and(|(named, open)| is_same_file(&named, &open))
    }

    /// Drops what follows `extent`. If the file does not start with that, it drops everything, and
    /// returns false.
    pub(super) fn go_back_to(&mut self, client: &Client, extent: &Extent) -> io::Result<bool> {
        let mut file = self.output.get_ref();
        let mut input = BufReader::with_capacity(1 << 20, file.take(extent.length));
        while let bytes @ [_, ..] = input.fill_buf()? {
            self.hash.update(bytes);
            let length = bytes.len();
            input.consume(length);
        }
        let is_intact = extent.fingerprint.is_none_or(|f| f == fingerprint(client, &self.hash));
        if !is_intact {
            self.hash = Sha256::new();
        }
        file.set_len(if is_intact { extent.length } else { 0 })?;
        file.seek(SeekFrom::End(0))?;
        Ok(is_intact)
    }

    pub(super) fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hash.update(bytes);
        self.output.write_all(bytes)
    }

    pub(super) fn sync(&mut self, client: &Client) -> io::Result<Extent> {
        self.output.flush()?;
        self.output.get_ref().sync_data()?;
        let fingerprint = Some(fingerprint(client, &self.hash));
        Ok(Extent { length: self.output.stream_position()?, fingerprint })
    }

    /// Makes it durable under its final name, which must be free.
    pub(super) fn finish(&mut self, name: &Path) -> Result<()> {
        self.output.flush()?;
        self.output.get_ref().sync_data()?;
        ensure!(self.has_its_name(), "{:?} was removed or replaced meanwhile", self.path);
        Ok(quorate_files::rename_new(&self.path, name)?)
    }
}
