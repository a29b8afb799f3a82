//! Redis's glob-style patterns, on bytes.

use quorate_protocol::record::MAX_NAME;

use crate::Reply;

/// A pattern with `*`, `?`, classes such as `[^a-c]`, and `\` before a byte that stands for itself.
#[derive(Clone, Debug)]
pub struct Pattern(Vec<Token>);

#[derive(Clone, Debug)]
enum Token {
    Star,
    /// Which bytes it matches.
    One(Box<[bool; 256]>),
}

impl Pattern {
    /// A pattern is no longer than a key, since matching takes up to its length times the text's.
    pub fn new(mut text: &[u8]) -> Result<Self, Reply> {
        if text.len() > MAX_NAME {
            return Err(Reply::past_limit(format_args!("a pattern may have {MAX_NAME} bytes")));
        }
        let mut tokens = Vec::new();
        while let Some(&byte) = text.split_off_first() {
            let mut bytes = Box::new([byte == b'?'; 256]);
            match byte {
                b'[' => *bytes = class(&mut text),
                b'\\' => bytes[usize::from(*text.split_off_first().unwrap_or(&byte))] = true,
                _ => bytes[usize::from(byte)] = true,
            }
            tokens.push(if byte == b'*' { Token::Star } else { Token::One(bytes) });
        }
        Ok(Self(tokens))
    }

    /// Whether it matches all of `text`.
    pub fn matches(&self, text: &[u8]) -> bool {
        // Only the last star needs to be tried again, with one more byte each time.
        let (mut token, mut byte, mut retry) = (0, 0, None);
        while byte < text.len() {
            match (self.0.get(token), &mut retry) {
                (Some(Token::Star), _) => (token, retry) = (token + 1, Some((token + 1, byte))),
                (Some(Token::One(bytes)), _) if bytes[usize::from(text[byte])] => {
                    (token, byte) = (token + 1, byte + 1);
                }
                (_, Some((after_star, taken))) => {
                    *taken += 1;
                    (token, byte) = (*after_star, *taken);
                }
                (_, None) => return false,
            }
        }
        self.0[token..].iter().all(|token| matches!(token, Token::Star))
    }
}

/// Takes a class off, from after its `[`. One that is not closed ends with the pattern.
fn class(text: &mut &[u8]) -> [bool; 256] {
    let is_negated = text.strip_prefix(b"^").map(|rest| *text = rest).is_some();
    let mut bytes = [is_negated; 256];
    loop {
        let (first, last, rest) = match *text {
            [b'\\', byte, rest @ ..] => (byte, byte, rest),
            [b']', rest @ ..] | rest @ [] => {
                *text = rest;
                return bytes;
            }
            [first, b'-', last, rest @ ..] => (first.min(last), first.max(last), rest),
            [byte, rest @ ..] => (byte, byte, rest),
        };
        bytes[usize::from(*first)..=usize::from(*last)].fill(!is_negated);
        *text = rest;
    }
}
