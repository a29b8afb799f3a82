//! A bounded log of certificates, for `quorate audit`.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use quorate_protocol::certificate::{Certificate, RecordCertificate};
use quorate_protocol::map::{Epoch, Map, SignedMap};
use quorate_protocol::time::{MILLISECOND, Micros, SECOND};

/// At this size the log replaces its `.old` file, and starts again.
const MAX_BYTES: u64 = 8 << 20;
/// Past a second's burst it keeps one certificate in this time. A sample is enough to catch a liar.
const GAP: Micros = MILLISECOND;

const CERTIFICATE: &str = "logged-write-certificate";
/// What releases before 0.4.0 logged.
const RECORD_CERTIFICATE: &str = "logged-certificate";

fn old(path: &Path) -> PathBuf {
    path.with_added_extension("old")
}

/// Lines are appended whole, so processes can share one log. Each file has its certificates' maps.
pub(crate) struct CertificateLog {
    path: PathBuf,
    unwritten: String,
    /// The map of the unwritten certificates.
    map: Option<Map>,
    /// The time up to which its allowance is spent.
    spent: Micros,
    last: Option<Appended>,
    has_warned: bool,
}

/// Where the last lines went.
struct Appended {
    /// Open, so that no later file gets its inode.
    _file: File,
    metadata: Metadata,
    /// The epoch whose map that file has.
    epoch: Epoch,
}

impl Appended {
    /// Whether `file` is the same one, and has not been emptied.
    fn is_kept_in(&self, file: &Metadata) -> bool {
        let then = &self.metadata;
        (then.dev(), then.ino()) == (file.dev(), file.ino()) && then.len() <= file.len()
    }
}

impl CertificateLog {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, unwritten: String::new(), map: None, spent: 0, last: None, has_warned: false }
    }

    /// `map` must stay the same until the next flush.
    pub(crate) fn add(&mut self, now: Micros, certificate: &Certificate, map: &Map) {
        if self.spent > now + SECOND || certificate.epoch != map.epoch() {
            return;
        }
        self.map.get_or_insert_with(|| map.clone());
        self.spent = self.spent.max(now) + GAP;
        self.unwritten += &quorate_files::public_line(CERTIFICATE, certificate);
    }

    /// A log that can't be written costs no operation.
    pub(crate) fn flush(&mut self) {
        if let Some(map) = self.map.take()
            && let Err(error) = self.append(&map)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(%error, path = ?self.path, "can't write the certificate log");
        }
    }

    fn append(&mut self, map: &Map) -> io::Result<()> {
        let (mut lines, last) = (std::mem::take(&mut self.unwritten), self.last.take());
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        let (found, epoch) = (file.metadata()?, map.epoch());
        if !last.is_some_and(|last| last.epoch == epoch && last.is_kept_in(&found)) {
            quorate_files::spare_secret(&self.path).map_err(|e| io::Error::other(e.cause))?;
            // A crash may have left the last line unfinished.
            let map = quorate_files::public_line(quorate_files::MAP, map.signed());
            lines.insert_str(0, &format!("{}{map}", if found.len() > 0 { "\n" } else { "" }));
        }
        file.write_all(lines.as_bytes())?;
        let metadata = file.metadata()?;
        if metadata.len() >= MAX_BYTES {
            return fs::rename(&self.path, old(&self.path));
        }
        self.last = Some(Appended { _file: file, metadata, epoch });
        Ok(())
    }
}

/// What a certificate log holds. Nothing in it has been checked.
#[derive(Debug, Default)]
pub struct Logged {
    /// Oldest first.
    pub certificates: Vec<Certificate>,
    /// Those that a release before 0.4.0 logged, oldest first.
    pub record_certificates: Vec<RecordCertificate>,
    /// The maps of their epochs.
    pub maps: Vec<SignedMap>,
    /// Lines that are none of those, as after a crash in the middle of one.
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
        } else if let Ok(older) = quorate_files::parse_public_line(RECORD_CERTIFICATE, line) {
            logged.record_certificates.push(older);
        } else if let Ok(map) = quorate_files::parse_public_line(quorate_files::MAP, line) {
            logged.maps.push(map);
        } else {
            logged.unreadable += 1;
        }
    }
    Ok(logged)
}
