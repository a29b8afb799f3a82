//! What can go wrong with a file.

use std::io;
use std::path::{Path, PathBuf};

use quorate_protocol::map::MapError;

use crate::holds_secret;

/// A file that could not be read or written, and why. It never quotes a secret.
#[derive(Debug, thiserror::Error)]
#[error("{}{}: {cause}", path.display(), line.map(|n| format!(":{n}")).unwrap_or_default())]
pub struct Error {
    /// The file.
    pub path: PathBuf,
    /// The line at fault, from 1.
    pub line: Option<usize>,
    /// What is wrong.
    pub cause: Cause,
}

impl Error {
    /// Whether the file does not exist.
    pub fn is_not_found(&self) -> bool {
        matches!(&self.cause, Cause::Io(error) if error.kind() == io::ErrorKind::NotFound)
    }
}

/// What is wrong with a file.
#[derive(Debug, thiserror::Error)]
pub enum Cause {
    /// The operating system refused.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A secret file is in the way.
    #[error("the file exists, and a secret is never overwritten; choose another path")]
    Exists,
    /// A secret file's mode lets every user at it.
    #[error(
        "every user of this machine can read or change this secret; run `chmod o-rw` on it. If no \
         other user can reach it, as in a container, you may set {}=1 instead",
        crate::disk::ALLOW_EXPOSED
    )]
    Exposed,
    /// The mode of a file of settings lets every user change them.
    #[error(
        "every user of this machine can change this file; run `chmod o-w` on it. If no other user \
         can reach it, as in a container, you may set {}=1 instead",
        crate::disk::ALLOW_EXPOSED
    )]
    Changeable,
    /// A secret's text stands where its path belongs.
    #[error("this is a secret's text; give the path of the file that holds the key, not the key")]
    SecretAsPath,
    /// Something that a rename would destroy is in the way.
    #[error("this is a link or otherwise not a regular file, so it is not replaced")]
    NotRegular,
    /// There is nowhere to write the file.
    #[error("the directory {} does not exist", .0.display())]
    NoDirectory(PathBuf),
    /// Too long to be one of ours.
    #[error("the file is larger than {} MiB", crate::disk::MAX_FILE >> 20)]
    TooLarge,
    /// Binary, or another encoding.
    #[error("the file is not UTF-8 text")]
    NotText,
    /// Bad TOML, or TOML of the wrong shape.
    #[error("{0}")]
    Toml(String),
    /// Not a one-line Quorate file.
    #[error("expected a Quorate {0} file, which is one line that starts with `quorate-`")]
    Unrecognised(String),
    /// One of ours, of another kind.
    #[error("this file's kind is `{found}`, but `{expected}` is needed")]
    WrongKind {
        /// What it is.
        found: String,
        /// What was asked for.
        expected: String,
    },
    /// From a later release.
    #[error("the file has format version {0}, which this release can't read; upgrade quorate")]
    Version(String),
    /// Cut short or altered.
    #[error("the file is damaged or incomplete; copy it again from its source")]
    Damaged,
    /// A map that doesn't verify.
    #[error(transparent)]
    Map(MapError),
}

impl Cause {
    pub(crate) fn at(self, path: &Path) -> Error {
        if holds_secret(&path.to_string_lossy()) && path.symlink_metadata().is_err() {
            return Error { path: "(not shown)".into(), line: None, cause: Self::SecretAsPath };
        }
        Error { path: path.to_owned(), line: None, cause: self }
    }
}
