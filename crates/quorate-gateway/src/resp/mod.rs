//! RESP, the Redis serialization protocol: requests in, replies out.

mod inline;
mod reply;
mod request;

pub(crate) use reply::{Protocol, Reply, quote};
pub use request::check_parser;
pub(crate) use request::{MAX_REQUEST, Parsed, Parser};

/// Parses an integer as Redis does: only its one canonical decimal spelling.
pub(crate) fn integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] => Some(0),
        [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if text.len() <= 20 => {
            std::str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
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
