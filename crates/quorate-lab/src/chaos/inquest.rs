//! What is checked in the files that a run leaves, once every process has ended.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use memchr::memmem::find;
use quorate::dev::operator_home;
use quorate_client::{Certificate, read_certificate_log};
use quorate_protocol::map::Map;
use rayon::prelude::*;

use super::disks::files_under;
use super::door::{NAME_PREFIX, VALUE_PIECE};

/// Verifies the certificates in the clients' logs, and returns how many there were. Each must fail
/// with one of its 2f+1 voters repeated in place of another.
pub(super) fn verify_certificates(clients: &Path, cluster: &Path) -> anyhow::Result<usize> {
    let newest = operator_home(cluster).newest_map()?;
    let mut logs: Vec<PathBuf> = files_under(clients)?;
    logs.retain(|file| file.extension().is_some_and(|extension| extension == "certificates"));
    let mut count = 0;
    for path in logs {
        let (logged, mut maps) = (read_certificate_log(&path)?, Vec::new());
        for signed in logged.maps {
            let map = Map::verify(signed)?;
            if map.digest() != newest.digest() {
                map.advance(newest.signed().clone()).context("a map is not the operator's")?;
            }
            maps.push(map);
        }
        let verify = |certificate: &Certificate| {
            let map = maps.iter().find(|map| map.epoch() == certificate.epoch);
            let map = map.context("a certificate has no map")?;
            certificate.verify(map)?;
            let voters = BTreeSet::from_iter(certificate.all_votes().map(|vote| vote.node));
            let first_omitted = voters.into_iter().nth(2 * map.faults());
            let mut short = certificate.clone();
            for set in &mut short.votes {
                let kept = set.votes.iter().filter(|vote| Some(vote.node) < first_omitted);
                set.votes = kept.clone().chain(kept).cloned().collect();
            }
            ensure!(short.verify(map).is_err(), "2f voters pass as a certificate");
            Ok(())
        };
        let verified = logged.certificates.par_iter().try_for_each(verify);
        verified.with_context(|| path.display().to_string())?;
        count += logged.certificates.len();
    }
    Ok(count)
}

/// Fails if a file under `dirs` holds a piece of a name or a value, and returns the bytes searched.
/// To show that the search sees stored records, some file must hold `id`.
pub(super) fn search_for_plaintext(dirs: &[PathBuf], id: &[u8]) -> anyhow::Result<usize> {
    let mut files = Vec::new();
    for dir in dirs.iter().filter(|dir| dir.exists()) {
        files.append(&mut files_under(dir)?);
    }
    // An image's files are searched where it is mounted.
    files.retain(|file| file.extension().is_none_or(|extension| extension != "ext4"));
    let search = |file: &PathBuf| {
        let bytes = fs::read(file)?;
        for (what, piece) in [("name", NAME_PREFIX), ("value", VALUE_PIECE)] {
            ensure!(find(&bytes, piece.as_bytes()).is_none(), "a {what} is in {}", file.display());
        }
        Ok((bytes.len(), find(&bytes, id).is_some()))
    };
    let searched = files.par_iter().map(search).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(searched.iter().any(|(_, has_id)| *has_id), "no file holds a written key's id");
    Ok(searched.iter().map(|(bytes, _)| bytes).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_finds_a_name_or_a_value_and_needs_the_id() {
        let dir = tempfile::tempdir().unwrap();
        let search = |text: &str| {
            fs::write(dir.path().join("file"), text).unwrap();
            search_for_plaintext(&[dir.path().into()], b"the id").ok()
        };
        assert_eq!(search("only the id"), Some(11));
        for text in ["", &format!("the id {NAME_PREFIX}7"), &format!("the id {VALUE_PIECE}")] {
            assert_eq!(search(text), None, "{text}");
        }
    }
}
