//! Rewrites the things in Lua 5.1's source that mean something else to Luau.
//!
//! - `..` writes a number with 14 digits, where Luau writes up to 17. Luau has no hook for that, so
//!   each `..` gets an operand whose metamethod does the joining. The prelude defines it.
//! - `\x`, `\u` and `\z` in a string stand for those letters.
//! - A string may hold a zero byte, where Luau sees the end of the source.

const JOIN: &[u8] = b" .. __join .. ";

/// Lines keep their numbers. Malformed source stays malformed, for the compiler to report.
pub(crate) fn translate(mut source: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(source.len());
    loop {
        let length = match source {
            [] => return out,
            [b'-', b'-', rest @ ..] => 2 + long_bracket(rest).unwrap_or_else(|| line(rest)),
            [b'[', ..] => long_bracket(source).unwrap_or(1),
            [b'.', b'.', b'.', ..] => 3,
            [b'.', b'.', rest @ ..] => {
                out.extend_from_slice(JOIN);
                source = rest;
                continue;
            }
            [quote @ (b'"' | b'\''), rest @ ..] => {
                source = copy_string(*quote, rest, &mut out);
                continue;
            }
            _ => 1,
        };
        out.extend_from_slice(&source[..length]);
        source = &source[length..];
    }
}

fn line(source: &[u8]) -> usize {
    source.iter().take_while(|byte| !matches!(byte, b'\n' | b'\r')).count()
}

/// The length of the `[==[ text ]==]` with which `source` begins, if it does.
fn long_bracket(source: &[u8]) -> Option<usize> {
    let level = source.strip_prefix(b"[")?.iter().take_while(|&&byte| byte == b'=').count();
    let text = source[1 + level..].strip_prefix(b"[")?;
    let close = [b"]", &source[1..1 + level], b"]"].concat();
    let end = memchr::memmem::find(text, &close);
    Some(end.map_or(source.len(), |end| end + 2 * close.len()))
}

/// Copies the string whose opening `quote` came before `source`, and returns what follows it.
fn copy_string<'a>(quote: u8, mut source: &'a [u8], out: &mut Vec<u8>) -> &'a [u8] {
    out.push(quote);
    loop {
        let (copied, rest) = match source {
            [] => return source,
            [b'\\', b'x' | b'u' | b'z', rest @ ..] => (&source[1..2], rest),
            [0, rest @ ..] | [b'\\', 0, rest @ ..] => (&b"\\000"[..], rest),
            [b'\\', _, rest @ ..] => (&source[..2], rest),
            [_, rest @ ..] => (&source[..1], rest),
        };
        out.extend_from_slice(copied);
        if copied == [quote] {
            return rest;
        }
        source = rest;
    }
}
