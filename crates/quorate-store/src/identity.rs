//! Which store a directory holds, going by the names of its files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use quorate_protocol::storage::FORMAT;

use crate::OpenError;
use crate::name::Name;

const PREFIX: &str = "format-";
/// Every file of these formats is also one of the present format.
const COMPATIBLE_FORMATS: [&str; 3] = ["log-2", "log-3", FORMAT];
const OLD_FORMAT: &str = "log-1";

/// A new store's identity: its owner, and then random bits.
pub fn draw(owner: Option<u32>) -> u64 {
    u64::from(owner.unwrap_or_else(rand::random)) << 32 | u64::from(rand::random::<u32>())
}

pub fn is_format_file(name: &str) -> bool {
    name.starts_with(PREFIX)
}

pub fn format_file(store: u64) -> String {
    file_of(FORMAT, store)
}

fn file_of(format: &str, store: u64) -> String {
    format!("{PREFIX}{format}-{store:016x}")
}

/// The identity in a format file's name. The old format has none.
fn parse(dir: &Path, file: &str) -> Result<Option<u64>, OpenError> {
    let store = file.rsplit('-').next().and_then(|last| u64::from_str_radix(last, 16).ok());
    match (&file[PREFIX.len()..], store) {
        (OLD_FORMAT, _) => Ok(None),
        (_, Some(store)) if COMPATIBLE_FORMATS.iter().any(|it| file_of(it, store) == file) => {
            Ok(Some(store))
        }
        (found, _) => {
            Err(OpenError::Format { dir: dir.into(), found: found.into(), expected: FORMAT })
        }
    }
}

/// The files that name one store.
#[derive(Default)]
struct Candidate {
    files: Vec<PathBuf>,
    has_format_file: bool,
    has_segments: bool,
}

/// The identity that all the files agree on, if any of them has one.
pub fn find(
    dir: &Path,
    formats: &[&String],
    segments: &[Name],
    owner: Option<u32>,
) -> Result<Option<u64>, OpenError> {
    let path = |name: &Name| dir.join(name.to_string());
    let mut candidates = BTreeMap::<Option<u64>, Candidate>::new();
    for file in formats {
        let candidate = candidates.entry(parse(dir, file)?).or_default();
        candidate.files.push(dir.join(file));
        candidate.has_format_file = true;
    }
    for name in segments {
        // A segment of the old format may be any store's.
        if !name.is_log1() {
            candidates.entry(name.store).or_default().files.push(path(name));
        }
        candidates.entry(name.store).and_modify(|candidate| candidate.has_segments = true);
    }
    if candidates.len() > 1 {
        return Err(refusal(candidates, owner));
    }
    let upgrade = segments.iter().find(|name| !name.is_log1()).map_or(u64::MAX, |name| name.number);
    let late = segments.iter().filter(|name| name.is_log1() && name.number >= upgrade);
    match Vec::from_iter(late.map(path)) {
        late if late.is_empty() => Ok(candidates.into_keys().next().flatten()),
        late if formats.is_empty() => Err(OpenError::Mismatched(late)),
        late => Err(OpenError::Foreign(late)),
    }
}

/// An operator will move out whatever is called foreign, so that is never a guess.
fn refusal(mut candidates: BTreeMap<Option<u64>, Candidate>, owner: Option<u32>) -> OpenError {
    let rank = |store: &Option<u64>, candidate: &Candidate| {
        let is_ours = store.is_some_and(|store| Some((store >> 32) as u32) == owner);
        (is_ours, candidate.has_format_file && candidate.has_segments)
    };
    let best = candidates.iter().map(|(store, candidate)| rank(store, candidate)).max();
    let count = candidates.len();
    let others = candidates.extract_if(.., |store, candidate| Some(rank(store, candidate)) < best);
    let others = Vec::from_iter(others.map(|(_, candidate)| candidate.files));
    if others.len() + 1 == count {
        return OpenError::Foreign(others.concat());
    }
    OpenError::Mismatched(candidates.into_values().flat_map(|candidate| candidate.files).collect())
}
