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

pub use config::{command_words, load_toml, relative_to, resolve_secret};
pub use disk::{
    append, create_dir, create_private, ensure_guarded, ensure_private, is_standard_stream,
    read_text, remove, rename_new, replace, spare_secret, sync_directory,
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

/// Creates a file that only its owner can read, or prints its line if `path` is `-`. Fails if `path` exists.
///
/// `kind` is a lower-case label with hyphens, such as `node-key`.
pub fn write_secret(path: &Path, kind: &str, payload: &impl BorshSerialize) -> Result<(), Error> {
    create_private(path, line::encode(Secrecy::Secret, kind, payload).as_bytes())
}

/// Reads what [`write_secret`] wrote, if the file is [still private](ensure_private). `-` is standard input.
pub fn read_secret<T: BorshDeserialize>(path: &Path, kind: &str) -> Result<T, Error> {
    let secret = line::decode(Secrecy::Secret, kind, &read_text(path)?);
    let secret = secret.map_err(|cause| cause.at(path))?;
    ensure_private(path).map(|()| secret)
}

/// Reads a secret that a configuration names: by a `command` that prints it, unless that is empty, or else by its `file`.
pub fn read_configured_secret<T: BorshDeserialize>(
    (file, command): (&Path, &[String]),
    kind: &str,
) -> Result<T, Error> {
    let Some((program, arguments)) = command.split_first() else { return read_secret(file, kind) };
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
    read().map_err(|cause: Cause| cause.at(Path::new(program)))
}

/// [`write_secret`] for a signing key.
pub fn write_key(path: &Path, kind: &str, key: &SecretKey) -> Result<(), Error> {
    write_secret(path, kind, key.seed())
}

/// Reads what [`write_key`] wrote.
pub fn read_key(path: &Path, kind: &str) -> Result<SecretKey, Error> {
    read_configured_key((path, &[]), kind)
}

/// [`read_configured_secret`] for a signing key.
pub fn read_configured_key(source: (&Path, &[String]), kind: &str) -> Result<SecretKey, Error> {
    let seed = Zeroizing::new(read_configured_secret::<[u8; 32]>(source, kind)?);
    Ok(SecretKey::from_seed(*seed))
}

/// Creates or atomically replaces a file that holds no secret.
pub fn write_public(path: &Path, kind: &str, payload: &impl BorshSerialize) -> Result<(), Error> {
    replace(path, line::encode(Secrecy::Public, kind, payload).as_bytes())
}

/// Edits what [`write_public`] wrote, or else the default. Processes that do this at once take turns.
pub fn update_public<T: BorshSerialize + BorshDeserialize + Default>(
    path: &Path,
    kind: &str,
    edit: impl FnOnce(&mut T),
) -> Result<(), Error> {
    let turn = std::fs::File::create(path.with_added_extension("lock"));
    let _turn = turn.and_then(|it| it.lock().map(|()| it)).map_err(|it| Cause::Io(it).at(path))?;
    let mut payload = read_public_or_default(path, kind)?;
    edit(&mut payload);
    write_public(path, kind, &payload)
}

/// [`read_public`], for a file that need not exist yet.
pub fn read_public_or_default<T: BorshDeserialize + Default>(
    path: &Path,
    kind: &str,
) -> Result<T, Error> {
    read_public(path, kind).or_else(|it| if it.is_not_found() { Ok(T::default()) } else { Err(it) })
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
