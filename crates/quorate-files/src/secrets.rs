//! Keeps secrets and values out of error messages.

/// How the text of each kind of secret file starts: Quorate's, age's and PEM's.
const MARKERS: [&str; 3] = ["quorate-secret:", "AGE-SECRET-KEY-", "PRIVATE KEY-----"];
/// The digits of the shortest secret file. A public key or a SHA-256 hash has 64.
const SECRET_DIGITS: usize = 72;

/// Whether `text` holds the contents of a secret file, as when those are pasted in place of its
/// path. The digits alone count too, unless they are a part of a longer path.
pub fn holds_secret(text: &str) -> bool {
    let mut words = text.split(|c: char| !c.is_ascii_alphanumeric() && !matches!(c, '/' | '.'));
    has_marker(text)
        || words.any(|w| w.len() >= SECRET_DIGITS && w.bytes().all(|b| b.is_ascii_hexdigit()))
}

pub(crate) fn has_marker(text: &str) -> bool {
    MARKERS.iter().any(|marker| text.contains(marker))
}

/// Whether `text` reads like the name of a setting, so that an error may repeat it.
pub fn is_word(text: &str) -> bool {
    text.len() <= 32 && text.bytes().all(|b| b.is_ascii_alphabetic() || matches!(b, b'_' | b'-'))
}

/// A message of serde's, without the data that it quotes. A misspelt field's name stays.
pub fn without_data(message: &str) -> String {
    let (found, expected) = match message.rsplit_once(", expected ") {
        Some((found, expected)) => (found, format!(", expected {expected}")),
        None => (message, String::new()),
    };
    let field = found.strip_prefix("unknown field `").and_then(|rest| rest.strip_suffix('`'));
    let quotes_data = ["invalid type: ", "invalid value: ", "unknown variant ", "unknown field "];
    if field.is_some_and(is_word) || !quotes_data.iter().any(|start| found.starts_with(start)) {
        return message.to_owned();
    }
    format!("{}{expected}", found.split(['`', '"']).next().unwrap_or_default().trim_end())
}
