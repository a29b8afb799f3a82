//! TOML files.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

use crate::{Cause, Error, disk, holds_secret, without_data};

/// Reads a TOML file. A mistake is reported with its line, and no value is quoted.
///
/// An unknown key is always an error. Give `T` `#[serde(deny_unknown_fields)]` so that the error
/// also has the line and the keys that are allowed.
pub fn load_toml<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let text = disk::read_text(path)?;
    // Whoever can change a configuration can name a command for it to run.
    disk::ensure_guarded(path, false)?;
    if text.trim_start().starts_with("quorate-") && !text.contains('=') {
        return Err(Cause::Toml("this is a key or map file, but TOML is needed".into()).at(path));
    }
    // Any setting may end up in a message or a log, so none may be a secret.
    let is_pasted = |line: &str| !line.trim_start().starts_with('#') && holds_secret(line);
    if let Some(index) = text.lines().position(is_pasted) {
        return Err(Error { line: Some(index + 1), ..Cause::SecretAsPath.at(path) });
    }
    let mut unknown = None;
    let value = toml::Deserializer::parse(&text)
        .and_then(|table| serde_ignored::deserialize(table, |key| unknown = Some(key.to_string())))
        .map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start));
            Error {
                line: before.map(|before| before.matches('\n').count() + 1),
                ..Cause::Toml(without_data(error.message())).at(path)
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

/// Reads a setting that is a program, or a list of a program and its arguments.
pub fn command_words<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a program, or a list of a program and its arguments")]
    enum Words {
        One(String),
        Many(Vec<String>),
    }
    Ok(match Words::deserialize(deserializer)? {
        Words::One(program) => vec![program],
        Words::Many(words) => words,
    })
}

/// Checks that the file `config` has one of the settings `NAME_file` and `NAME_command`, and resolves its path.
pub fn resolve_secret(
    config: &Path,
    name: &str,
    (file, command): (&mut PathBuf, &mut [String]),
) -> Result<(), Error> {
    match (file.as_os_str().is_empty(), command.first_mut()) {
        (false, None) => *file = relative_to(config, file),
        (true, Some(program)) if program.contains('/') => {
            *program = relative_to(config, Path::new(program)).display().to_string();
        }
        (true, Some(_)) => {}
        _ => {
            let problem = format!("expected exactly one of `{name}_file` and `{name}_command`");
            return Err(Cause::Toml(problem).at(config));
        }
    }
    Ok(())
}
