//! The words of a request.

use bytes::Bytes;

use crate::Reply;

/// Whether a word is this keyword, in any case.
pub fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}

/// A user's bytes, shortened and escaped for an error message.
pub fn quote(bytes: &[u8]) -> String {
    format!("'{}'", bytes[..bytes.len().min(128)].escape_ascii())
}

/// Parses an integer as Redis does: only its one canonical decimal spelling.
pub fn integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] => Some(0),
        [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if text.len() <= 20 => {
            std::str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
}

/// An argument that must be an integer.
pub(crate) fn number(word: &[u8]) -> Result<i64, Reply> {
    integer(word).ok_or_else(Reply::not_an_integer)
}

/// An integer that can be negated.
pub(crate) fn symmetric(word: &[u8]) -> Result<i64, Reply> {
    const MAX: i64 = i64::MAX;
    let error =
        || Reply::error(format_args!("value is out of range, value must between -{MAX} and {MAX}"));
    Some(number(word)?).filter(|number| *number >= -MAX).ok_or_else(error)
}

/// An integer of at least `least`. Anything else gets this error.
pub(crate) fn at_least(least: usize, word: &[u8], error: &str) -> Result<usize, Reply> {
    let number = integer(word).and_then(|number| usize::try_from(number).ok());
    number.filter(|number| *number >= least).ok_or_else(|| Reply::error(error))
}

/// How many entries to pop.
pub(crate) fn count(word: &[u8]) -> Result<usize, Reply> {
    at_least(0, word, "value is out of range, must be positive")
}

/// The keys that follow their number, if there are so many.
pub(crate) fn counted_keys(arguments: &[Bytes]) -> Result<Option<Vec<Bytes>>, Reply> {
    let count = at_least(1, &arguments[0], "numkeys should be greater than 0")?;
    Ok(arguments.get(1..=count).map(Vec::from))
}

#[cfg(test)]
mod tests {
    use super::integer;

    #[test]
    fn integers_have_one_spelling() {
        for number in [0, 7, -7, i64::MAX, i64::MIN] {
            assert_eq!(integer(number.to_string().as_bytes()), Some(number));
        }
        for text in ["", "-", "-0", "+1", "01", " 1", "1 ", "1.0", "1\0", "9223372036854775808"] {
            assert_eq!(integer(text.as_bytes()), None, "{text:?}");
        }
    }
}
