//! Commands typed as one line of words, with Redis's quoting rules.

use bytes::Bytes;

/// Appends the line's words, or returns `None` if its quotes are unbalanced.
pub(super) fn split(mut line: &[u8], words: &mut Vec<Bytes>) -> Option<()> {
    loop {
        line = &line[line.iter().take_while(|byte| is_blank(byte)).count()..];
        if line.is_empty() {
            return Some(());
        }
        let mut word = Vec::new();
        line = take_word(line, &mut word)?;
        words.push(word.into());
    }
}

fn take_word<'a>(mut line: &'a [u8], word: &mut Vec<u8>) -> Option<&'a [u8]> {
    let mut quote = None;
    loop {
        let (byte, rest) = match (quote, line) {
            (None, [] | [b' ' | b'\t' | b'\r' | b'\n', ..]) => return Some(line),
            (None, [opening @ (b'"' | b'\''), rest @ ..]) => {
                (quote, line) = (Some(*opening), rest);
                continue;
            }
            (Some(_), []) => return None,
            (Some(opening), [closing, rest @ ..]) if *closing == opening => {
                return rest.first().is_none_or(is_blank).then_some(rest);
            }
            (Some(b'"'), [b'\\', b'x', high, low, rest @ ..])
                if let Some(byte) = hex(*high, *low) =>
            {
                (byte, rest)
            }
            (Some(b'"'), [b'\\', escaped, rest @ ..]) => (unescape(*escaped), rest),
            (Some(b'\''), [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [byte, rest @ ..]) => (*byte, rest),
        };
        word.push(byte);
        line = rest;
    }
}

/// C's `isspace`. Redis skips these between words, but a form feed or vertical tab ends none.
fn is_blank(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

fn hex(high: u8, low: u8) -> Option<u8> {
    Some((char::from(high).to_digit(16)? * 16 + char::from(low).to_digit(16)?) as u8)
}

fn unescape(byte: u8) -> u8 {
    match byte {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::split;

    #[test]
    fn a_form_feed_does_not_make_one_key_two() {
        let mut words = Vec::new();
        split(b"\x0b\x0cdel a\x0cb 'c'\x0b\r\n", &mut words).unwrap();
        assert_eq!(words, ["del", "a\x0cb", "c"]);
    }

    #[test]
    fn quoting_follows_redis() {
        let mut words = Vec::new();
        split(br#" set  "a b\x41\n\"\xZ" 'it\'s \n' x"y z" "" "#, &mut words).unwrap();
        assert_eq!(words, ["set", "a bA\n\"xZ", "it's \\n", "xy z", ""]);
        for unbalanced in [r#"get "a"#, r#"get "a"b"#, "get 'a", r#"get "a\"#] {
            assert_eq!(split(unbalanced.as_bytes(), &mut words), None, "{unbalanced}");
        }
    }
}
