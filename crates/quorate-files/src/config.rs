//! TOML files.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::{Cause, Error, disk};

/// Reads a TOML file. A mistake is reported with its line, and the line's text is never quoted.
///
/// An unknown key is always an error. Give `T` `#[serde(deny_unknown_fields)]` so that the error
/// also has the line and the keys that are allowed.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = disk::read_text(path)?;
    if text.trim_start().starts_with("quorate-") && !text.contains('=') {
        return Err(Cause::Toml("this is a key or map file, but TOML is needed".into()).at(path));
    }
    let mut unknown = None;
    let value = toml::Deserializer::parse(&text)
        .and_then(|table| serde_ignored::deserialize(table, |key| unknown = Some(key.to_string())))
        .map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start));
            Error {
                line: before.map(|before| before.matches('\n').count() + 1),
                ..Cause::Toml(error.message().to_owned()).at(path)
            }
        })?;
    match unknown {
        Some(key) => Err(Cause::Toml(format!("unknown key {key:?}")).at(path)),
        None => Ok(value),
    }
}

/// Resolves `path`, which the file `config` names, against that file's directory.
pub fn relative_to(config: &Path, path: &Path) -> PathBuf {
    config.parent().unwrap_or(Path::new("")).join(path)
}
