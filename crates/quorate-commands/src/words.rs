//! The words of a request.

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
