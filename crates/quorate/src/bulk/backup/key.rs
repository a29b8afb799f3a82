//! `quorate backup-key`, and the files that it makes.

use std::path::{Path, PathBuf};

use age::secrecy::ExposeSecret;
use anyhow::{Result, anyhow, ensure};
use zeroize::Zeroizing;

use crate::output::{note, say};

/// The one key in a file of age's, which may have comments too.
fn read_key_line(path: &Path) -> Result<String> {
    let is_key = path.to_string_lossy().starts_with("age1") && !path.exists();
    ensure!(!is_key, "give the path of a file that holds the key, not the key");
    let text = quorate_files::read_text(path)?;
    let lines = text.lines().map(str::trim);
    let keys: Vec<&str> = lines.filter(|line| !line.is_empty() && !line.starts_with('#')).collect();
    ensure!(keys.len() == 1, "{path:?} must hold exactly one age key");
    Ok(keys[0].to_owned())
}

pub(super) fn read_recipient(path: &Path) -> Result<age::pq::Recipient> {
    let parsed = read_key_line(path)?.parse();
    parsed.map_err(|_| anyhow!("{path:?} is not an age public key that starts with `age1pq1`"))
}

pub(super) fn read_identity(path: &Path) -> Result<age::pq::Identity> {
    let identity = read_key_line(path)?
        .parse()
        .map_err(|_| anyhow!("{path:?} is not an age key that starts with `AGE-SECRET-KEY-PQ-`"))?;
    quorate_files::ensure_private(path)?;
    Ok(identity)
}

/// Make an age key for backups: FILE restores them, and FILE.pub makes them
#[derive(Debug, clap::Args)]
pub(crate) struct BackupKey {
    /// The secret file to create, or - for standard output
    file: PathBuf,
    /// Make nothing, and print the public half of the key in FILE
    #[arg(long)]
    show: bool,
}

impl BackupKey {
    pub(crate) fn run(self) -> Result<()> {
        if self.show {
            return Ok(say(read_identity(&self.file)?.to_public())?);
        }
        let identity = age::pq::Identity::generate();
        let line = Zeroizing::new([identity.to_string().expose_secret(), "\n"].concat());
        if quorate_files::is_standard_stream(&self.file) {
            quorate_files::create_private(&self.file, line.as_bytes())?;
            note(
                "`quorate backup-key --show -` prints the public half, which `quorate backup` needs.",
            );
            return Ok(());
        }
        let public = self.file.with_added_extension("pub");
        ensure!(!public.exists(), "{public:?} exists, and a key is never overwritten");
        quorate_files::create_private(&self.file, line.as_bytes())?;
        quorate_files::replace(&public, format!("{}\n", identity.to_public()).as_bytes())?;
        note(format_args!("Keep {:?} offline. Give {public:?} to `quorate backup`.", self.file));
        Ok(())
    }
}
