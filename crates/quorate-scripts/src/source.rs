//! Prepares a source for Lua's compiler.
//!
//! - That refuses a `[[` inside a long string or comment, which Redis allows. So those get other brackets.
//! - It can't be interrupted, and its time grows with the square of the jumps in one statement.

/// The most words that compile to a jump in a list. So many take the compiler about 0.1 s.
const MAX_JUMPS: usize = 8192;
const JUMPS: [&[u8]; 4] = [b"and", b"or", b"elseif", b"break"];
/// With no more than these, the compiler's time is in proportion to the source's length.
pub(crate) const FEW_JUMPS: usize = 256;

/// Lines keep their numbers. Malformed source stays malformed, for the compiler to report. It also counts the jumps.
pub(crate) fn prepare(source: &[u8]) -> Result<(Vec<u8>, usize), String> {
    let (mut out, mut jumps) = (Vec::with_capacity(source.len()), 0);
    for token in tokens(source) {
        jumps += usize::from(JUMPS.contains(&token));
        match token {
            [b'[', b'[', text @ .., b']', b']']
            | [b'-', b'-', b'[', b'[', text @ .., b']', b']'] => {
                out.extend(token.iter().take_while(|byte| **byte == b'-'));
                let level = b"=".repeat(1 + memchr::memchr_iter(b'=', text).count());
                out.extend([b"[", &level[..], b"[", text, b"]", &level, b"]"].concat());
            }
            _ => out.extend_from_slice(token),
        }
    }
    match jumps {
        ..=MAX_JUMPS => Ok((out, jumps)),
        _ => Err(format!("a script may have {MAX_JUMPS} of and, or, elseif and break")),
    }
}

/// Its words, strings and comments, and each other byte.
pub(crate) fn tokens(mut source: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = match source {
            [] => return None,
            [b'-', b'-', rest @ ..] if let Some(length) = long_bracket(rest) => 2 + length,
            [b'-', b'-', ..] => run_of(source, |byte| !b"\r\n".contains(byte)),
            [b'[', ..] => long_bracket(source).unwrap_or(1),
            [quote @ (b'"' | b'\''), ..] => quoted(*quote, source),
            _ => run_of(source, |byte| byte.is_ascii_alphanumeric() || *byte == b'_').max(1),
        };
        source.split_off(..length)
    })
}

fn run_of(source: &[u8], is_part: impl Fn(&u8) -> bool) -> usize {
    source.iter().take_while(|byte| is_part(byte)).count()
}

/// The length of the `[==[ text ]==]` with which `source` begins, if it does.
fn long_bracket(source: &[u8]) -> Option<usize> {
    let level = run_of(source.strip_prefix(b"[")?, |byte| *byte == b'=');
    let text = source[1 + level..].strip_prefix(b"[")?;
    let close = [b"]", &source[1..1 + level], b"]"].concat();
    let end = memchr::memmem::find(text, &close);
    Some(end.map_or(source.len(), |end| end + 2 * close.len()))
}

/// The length of the string with which `source` begins.
fn quoted(quote: u8, source: &[u8]) -> usize {
    let mut at = 1;
    while let Some(&byte) = source.get(at).filter(|byte| **byte != quote) {
        at += 1 + usize::from(byte == b'\\');
    }
    source.len().min(at + 1)
}
