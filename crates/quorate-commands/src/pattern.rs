//! Redis's glob-style patterns, on bytes.

use quorate_protocol::record::MAX_NAME;

use crate::Reply;

/// A pattern with `*`, `?`, classes such as `[^a-c]`, and `\` before a byte that stands for itself.
///
/// It is matched by the shift-and algorithm, which never goes back in the text. State `n` says that `n` tokens
/// other than stars have matched.
#[derive(Clone, Debug)]
pub struct Pattern {
    words: Vec<Word>,
    last_state: usize,
}

/// The transitions of [`STATES`] states, with a bit for each.
#[derive(Clone, Debug)]
struct Word {
    /// Those that each byte leads on from.
    advance: [u64; 256],
    /// Those that have a star.
    stay: u64,
}

const STATES: usize = u64::BITS as usize;

impl Pattern {
    /// A pattern is no longer than a key, since each 64 of its bytes cost a step for each byte of the text.
    pub fn new(mut text: &[u8]) -> Result<Self, Reply> {
        if text.len() > MAX_NAME {
            return Err(Reply::past_limit(format_args!("a pattern may have {MAX_NAME} bytes")));
        }
        let mut words = vec![Word { advance: [0; 256], stay: 0 }; text.len() / STATES + 1];
        let mut state = 0;
        while let Some(&byte) = text.split_off_first() {
            let (word, mut bytes) = (&mut words[state / STATES], [byte == b'?'; 256]);
            match byte {
                b'*' => {
                    word.stay |= 1 << (state % STATES);
                    continue;
                }
                b'[' => bytes = class(&mut text),
                b'\\' => bytes[usize::from(*text.split_off_first().unwrap_or(&byte))] = true,
                _ => bytes[usize::from(byte)] = true,
            }
            for (states, is_match) in word.advance.iter_mut().zip(bytes) {
                *states |= u64::from(is_match) << (state % STATES);
            }
            state += 1;
        }
        Ok(Self { words, last_state: state })
    }

    /// Whether it matches all of `text`.
    pub fn matches(&self, text: &[u8]) -> bool {
        let mut active = [0; MAX_NAME / STATES + 1];
        active[0] = 1;
        for &byte in text {
            let mut carry = 0;
            for (states, word) in active.iter_mut().zip(&self.words) {
                let advanced = *states & word.advance[usize::from(byte)];
                *states = advanced << 1 | carry | *states & word.stay;
                carry = advanced >> (STATES - 1);
            }
        }
        active[self.last_state / STATES] >> (self.last_state % STATES) & 1 == 1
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

#[test]
fn a_pattern_matches_across_the_words_of_its_states() {
    for length in [0, 1, 62, 63, 64, 65, 127, 128, 1000] {
        let run = "a".repeat(length);
        let matches = |pattern: String, text: String| {
            Pattern::new(pattern.as_bytes()).unwrap().matches(text.as_bytes())
        };
        assert!(matches(run.clone(), run.clone()) && !matches(run.clone(), format!("{run}a")));
        assert!(matches(format!("*{run}**[b-d]?"), format!("ab{run}aacx")));
        assert!(!matches(format!("*a{run}b"), format!("{run}b{run}b")));
    }
}
