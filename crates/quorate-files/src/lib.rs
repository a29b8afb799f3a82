//! Key, map and configuration files, and the durable writes and locks that they rest on.
//!
//! Configuration is TOML. Everything else is one versioned, checksummed line that names its kind,
//! so that it survives being pasted and a mix-up is reported as one.

mod config;
mod disk;
mod error;
mod line;
mod lock;
mod map;
mod secrets;

use std::io;
use std::path::Path;
use std::process::{Command, Stdio};

use borsh::{BorshDeserialize, BorshSerialize};
use quorate_protocol::crypto::SecretKey;
use zeroize::Zeroizing;

pub use config::{load_toml, relative_to};
pub use disk::{
    append, create_dir, create_private, ensure_private, read_text, remove, rename_new, replace,
    spare_secret, sync_directory,
};
pub use error::{Cause, Error};
use line::Secrecy;
pub use lock::Lock;
pub use map::{MAP, Pending, read_map, read_map_and_pending, write_map, write_map_and_pending};
pub use secrets::{holds_secret, is_word, without_data};

/// The kind of a server's key file.
pub const NODE_KEY: &str = "node-key";
/// The kind of the operator's key file.
pub const OPERATOR_KEY: &str = "operator-key";

/// Creates a file that only its owner can read. Fails if `path` exists.
///
/// `kind` is a lower-case label with hyphens, such as `node-key`.
pub fn write_secret(path: &Path, kind: &str, payload: &impl BorshSerialize) -> Result<(), Error> {
    disk::create_private(path, line::encode(Secrecy::Secret, kind, payload).as_bytes())
}

/// Reads what [`write_secret`] wrote, if the file is [still private](ensure_private).
pub fn read_secret<T: BorshDeserialize>(path: &Path, kind: &str) -> Result<T, Error> {
    let secret = line::decode(Secrecy::Secret, kind, &disk::read_text(path)?);
    let secret = secret.map_err(|cause| cause.at(path))?;
    ensure_private(path).map(|()| secret)
}

/// Runs a program that prints what [`write_secret`] wrote. The secret is never on a disk.
pub fn read_printed_secret<T: BorshDeserialize>(
    program: &Path,
    arguments: &[String],
    kind: &str,
) -> Result<T, Error> {
    let read = || {
        let mut command = Command::new(program);
        let mut child =
            command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
        let text = disk::text_of(child.stdout.take().expect("it is piped"));
        match (child.wait()?, text?) {
            (status, text) if status.success() => line::decode(Secrecy::Secret, kind, &text),
            (status, _) => Err(io::Error::other(format!("the program failed ({status})")).into()),
        }
    };
    read().map_err(|cause: Cause| cause.at(program))
}

/// [`write_secret`] for a signing key.
pub fn write_key(path: &Path, kind: &str, key: &SecretKey) -> Result<(), Error> {
    write_secret(path, kind, key.seed())
}

/// Reads what [`write_key`] wrote.
pub fn read_key(path: &Path, kind: &str) -> Result<SecretKey, Error> {
    let seed = Zeroizing::new(read_secret::<[u8; 32]>(path, kind)?);
    Ok(SecretKey::from_seed(*seed))
}

/// Creates or atomically replaces a file that holds no secret.
pub fn write_public(path: &Path, kind: &str, payload: &impl BorshSerialize) -> Result<(), Error> {
    replace(path, line::encode(Secrecy::Public, kind, payload).as_bytes())
}

/// Like [`write_public`], but only the file's owner can read it.
pub fn write_unshared(path: &Path, kind: &str, payload: &impl BorshSerialize) -> Result<(), Error> {
    disk::replace_with_mode(path, line::encode(Secrecy::Public, kind, payload).as_bytes(), 0o600)
}

/// Reads what [`write_public`] or [`write_unshared`] wrote.
pub fn read_public<T: BorshDeserialize>(path: &Path, kind: &str) -> Result<T, Error> {
    line::decode(Secrecy::Public, kind, &disk::read_text(path)?).map_err(|cause| cause.at(path))
}

/// The line that [`write_public`] would write, for a file that has many.
pub fn public_line(kind: &str, payload: &impl BorshSerialize) -> String {
    line::encode(Secrecy::Public, kind, payload).to_string()
}

/// Reads what [`public_line`] made.
pub fn parse_public_line<T: BorshDeserialize>(kind: &str, text: &str) -> Result<T, Cause> {
    line::decode(Secrecy::Public, kind, text)
}
