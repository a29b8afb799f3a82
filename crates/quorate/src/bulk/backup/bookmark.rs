//! Keeps the point of a restore that has begun to write, also after it was killed.
//!
//! A *bookmark* is an empty file in the backup's directory, whose name says all. While it is there, its point is not
//! pruned, and the same command refuses to take any other.

use std::fmt;

use anyhow::Result;
use quorate_client::Id;
use quorate_protocol::time::Micros;

use super::folder::Folder;

const PREFIX: &str = ".restoring-";

/// What a restore was asked to do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Request {
    /// Stands for the namespace and the keys of it.
    scope: u128,
    at: Micros,
}

impl Request {
    pub(super) fn new(scope: Id, at: Micros) -> Self {
        Self { scope: u128::from_be_bytes(scope.0), at }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Bookmark {
    pub(super) step: u64,
    pub(super) request: Request,
}

/// Its file's name.
impl fmt::Display for Bookmark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { step, request: Request { scope, at } } = self;
        write!(formatter, "{PREFIX}{step:010}-{scope:032x}-{at:x}")
    }
}

impl Bookmark {
    fn parse(name: &str) -> Option<Self> {
        let mut words = name.strip_prefix(PREFIX)?.split('-');
        let step = words.next()?.parse().ok()?;
        let scope = u128::from_str_radix(words.next()?, 16).ok()?;
        let at = u64::from_str_radix(words.next()?, 16).ok()?;
        Some(Self { step, request: Request { scope, at } }).filter(|it| it.to_string() == name)
    }

    pub(super) fn all(folder: &Folder) -> Result<Vec<Self>> {
        Ok(folder.names()?.iter().filter_map(|name| Self::parse(name)).collect())
    }

    /// Whether the folder has one for the same keys and point, whichever time was asked for.
    pub(super) fn is_begun(self, folder: &Folder) -> Result<bool> {
        let is_same = |it: &Self| (it.step, it.request.scope) == (self.step, self.request.scope);
        Ok(Self::all(folder)?.iter().any(is_same))
    }

    /// Removes it, and those of earlier restores of the same keys, which its own has made pointless.
    pub(super) fn remove(self, folder: &Folder) -> Result<()> {
        let mut own =
            Self::all(folder)?.into_iter().filter(|it| it.request.scope == self.request.scope);
        own.try_for_each(|it| folder.remove(it).and_then(|()| folder.sync()))
    }
}
