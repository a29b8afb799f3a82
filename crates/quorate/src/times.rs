//! Lengths of time on the command line.

use std::time::Duration;

/// Such as `90s` or `1h30m`.
pub(crate) fn duration(text: &str) -> Result<Duration, String> {
    // The parser takes `M` for months, though it refuses every other capital.
    if text.split(|c: char| !c.is_alphabetic()).any(|unit| unit == "M") {
        return Err("`M` reads in two ways; write `min` or `months`".into());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}

/// How long a key or a credential is to last.
pub(crate) fn lifetime(text: &str) -> Result<Duration, String> {
    let lifetime = Some(duration(text)?).filter(|lifetime| !lifetime.is_zero());
    lifetime.ok_or_else(|| "0 does not mean never, and would end it at once".into())
}
