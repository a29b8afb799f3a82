//! A bounded log of certificates, for `quorate audit`.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use quorate_protocol::certificate::Certificate;
use quorate_protocol::map::{Epoch, Map, SignedMap};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// At this size the log replaces its `.old` file, and starts again.
const MAX_BYTES: u64 = 8 << 20;
/// Past a second's burst it keeps one certificate in this time. A sample is enough to catch a liar.
const GAP: Micros = MILLISECOND;

const CERTIFICATE: &str = "logged-certificate";

fn old(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

/// Lines are appended whole, so processes can share one log.
pub(crate) struct CertificateLog {
    path: PathBuf,
    unwritten: String,
    /// The time up to which its allowance is spent.
    spent: Micros,
    /// The epoch whose map precedes the next certificate in the file.
    epoch: Option<Epoch>,
    has_warned: bool,
}

impl CertificateLog {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, unwritten: String::new(), spent: 0, epoch: None, has_warned: false }
    }

    pub(crate) fn add(&mut self, now: Micros, certificate: &Certificate, map: &Map) {
        if self.spent > now + SECOND || certificate.epoch != map.epoch() {
            return;
        }
        self.spent = self.spent.max(now) + GAP;
        if self.epoch.replace(map.epoch()) != Some(map.epoch()) {
            self.unwritten += &quorate_files::public_line(quorate_files::MAP, map.signed());
        }
        self.unwritten += &quorate_files::public_line(CERTIFICATE, certificate);
    }

    /// A log that can't be written costs no operation.
    pub(crate) fn flush(&mut self) {
        if !self.unwritten.is_empty()
            && let Err(error) = self.append()
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(%error, path = ?self.path, "can't write the certificate log");
        }
    }

    fn append(&mut self) -> io::Result<()> {
        let (lines, epoch) = (std::mem::take(&mut self.unwritten), self.epoch.take());
        let mut file = OpenOptions::new().create(true).append(true).open(&self.path)?;
        file.write_all(lines.as_bytes())?;
        match file.metadata()?.len() {
            MAX_BYTES.. => fs::rename(&self.path, old(&self.path))?,
            // Another process has started the file again, without this one's map.
            length if length == lines.len() as u64 => {}
            _ => self.epoch = epoch,
        }
        Ok(())
    }
}

/// What a certificate log holds. Nothing in it has been checked.
#[derive(Debug, Default)]
pub struct Logged {
    /// Oldest first.
    pub certificates: Vec<Certificate>,
    /// The maps of their epochs.
    pub maps: Vec<SignedMap>,
    /// Lines that are neither, as after a crash in the middle of one.
    pub unreadable: usize,
}

/// Reads the log at `path`, and its `.old` file. It is an error if neither exists.
pub fn read_certificate_log(path: &Path) -> Result<Logged, quorate_files::Error> {
    let texts = match (quorate_files::read_text(&old(path)), quorate_files::read_text(path)) {
        (Ok(older), Ok(newer)) => vec![older, newer],
        (Ok(only), Err(error)) | (Err(error), Ok(only)) if error.is_not_found() => vec![only],
        (_, Err(error)) | (Err(error), _) => return Err(error),
    };
    let mut logged = Logged::default();
    for line in texts.iter().flat_map(|text| text.lines()).filter(|line| !line.trim().is_empty()) {
        if let Ok(certificate) = quorate_files::parse_public_line(CERTIFICATE, line) {
            logged.certificates.push(certificate);
        } else if let Ok(map) = quorate_files::parse_public_line(quorate_files::MAP, line) {
            logged.maps.push(map);
        } else {
            logged.unreadable += 1;
        }
    }
    Ok(logged)
}
