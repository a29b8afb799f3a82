//! Keeps plaintexts in an unnamed file, encrypted under a key that only this process has.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{FallocateFlags, fallocate};
use zeroize::Zeroizing;

use crate::keys::random_bytes;

/// Where a plaintext is.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    offset: u64,
    length: u32,
}

impl Place {
    /// The file only grows, so no two plaintexts have one offset.
    fn nonce(offset: u64) -> Nonce {
        let mut nonce = [0; 12];
        nonce[..8].copy_from_slice(&offset.to_le_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

pub(crate) struct Spool {
    directory: PathBuf,
    file: BufWriter<File>,
    key: LessSafeKey,
    end: u64,
}

fn in_directory(directory: &Path, error: io::Error) -> io::Error {
    let text = format!("can't use a temporary file in {directory:?} (TMPDIR moves it): {error}");
    io::Error::new(error.kind(), text)
}

impl Spool {
    pub(crate) fn new(directory: &Path) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory).map_err(|why| in_directory(directory, why))?;
        let secret = Zeroizing::new(random_bytes::<32>());
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*secret).expect("it fits"));
        let file = BufWriter::with_capacity(256 << 10, file);
        Ok(Self { directory: directory.into(), file, key, end: 0 })
    }

    pub(crate) fn push(&mut self, mut bytes: Vec<u8>) -> io::Result<Place> {
        let (offset, nonce) = (self.end, Place::nonce(self.end));
        self.key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("it is short");
        self.end += bytes.len() as u64;
        self.file.write_all(&bytes).map_err(|why| in_directory(&self.directory, why))?;
        Ok(Place { offset, length: bytes.len() as u32 })
    }

    /// How much it holds.
    pub(crate) fn end(&self) -> u64 {
        self.end
    }

    /// Gives back the disk's room for what will not be read again, if the file system can.
    pub(crate) fn free(&self, Range { start, end }: Range<u64>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        _ = fallocate(self.file.get_ref(), flags, start, end - start);
    }

    /// Makes all that it has been given readable.
    pub(crate) fn flush(&mut self) -> io::Result<()> {
        self.file.flush().map_err(|why| in_directory(&self.directory, why))
    }

    pub(crate) fn read(&self, Place { offset, length }: Place) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length as usize];
        let read = self.file.get_ref().read_exact_at(&mut bytes, offset).and_then(|()| {
            let opened = self.key.open_in_place(Place::nonce(offset), Aad::empty(), &mut bytes);
            opened.map(|plaintext| plaintext.len()).map_err(|_| io::Error::other("it is damaged"))
        });
        bytes.truncate(read.map_err(|why| in_directory(&self.directory, why))?);
        Ok(bytes)
    }
}
