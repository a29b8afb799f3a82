//! Matches Lua's patterns. Lua's own matcher can't be interrupted, and recurses until the process crashes.
//!
//! As there, a malformed part of a pattern is an error only once a match has reached it.

use std::ops::Range;

use mlua::{Error, Result};

use crate::meter::{Meter, Stop};

const MAX_CAPTURES: usize = 32;
/// The most repetitions and captures that a match may pass. Each takes room on the thread's stack.
const MAX_DEPTH: usize = 1000;
/// How many bytes it goes through between two ticks of the meter.
const STEPS_PER_TICK: usize = 4096;

#[derive(Clone)]
pub(super) enum Capture {
    Open(usize),
    Text(Range<usize>),
    Position(usize),
}

pub(super) struct Matcher<'a> {
    pub(super) text: &'a [u8],
    pattern: &'a [u8],
    is_anchored: bool,
    /// Those of the last match.
    pub(super) captures: Vec<Capture>,
    pub(super) meter: &'a Meter,
    steps: usize,
}

fn malformed(cause: &str) -> Error {
    Error::runtime(format_args!("malformed pattern ({cause})"))
}

/// Whether `%` and this letter match a byte.
fn is_in_class(byte: u8, class: u8) -> bool {
    let is_member = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => byte.is_ascii_whitespace() || byte == 0x0b,
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return byte == class,
    };
    is_member == class.is_ascii_lowercase()
}

/// Whether an item of one byte, such as `a`, `%d` or `[^a-z]`, matches this byte.
fn is_in_item(byte: u8, item: &[u8]) -> bool {
    let (mut members, is_negated) = match item {
        [b'[', b'^', members @ ..] => (members, true),
        [b'[', members @ ..] => (members, false),
        [b'%', class] => return is_in_class(byte, *class),
        _ => return item == b"." || item == [byte],
    };
    // They end with the closing bracket, which a `%` just after a range takes for its class.
    loop {
        let (is_member, rest) = match members {
            [] | [_] => return is_negated,
            [b'%', class, rest @ ..] => (is_in_class(byte, *class), rest),
            [low, b'-', high, _, ..] => ((*low..=*high).contains(&byte), &members[3..]),
            [member, rest @ ..] => (*member == byte, rest),
        };
        if is_member {
            return !is_negated;
        }
        members = rest;
    }
}

/// Splits the item of one byte off the front of a pattern.
fn split_item(pattern: &[u8]) -> Result<(&[u8], &[u8])> {
    let mut end = match pattern {
        [b'%'] => return Err(malformed("ends with '%'")),
        [b'%', ..] => return Ok(pattern.split_at(2)),
        [b'[', b'^', ..] => 2,
        [b'[', ..] => 1,
        _ => return Ok(pattern.split_at(1)),
    };
    // The first member may be a bracket.
    loop {
        end += 1 + usize::from(*pattern.get(end).ok_or_else(|| malformed("missing ']'"))? == b'%');
        if pattern.get(end) == Some(&b']') {
            return Ok(pattern.split_at(end + 1));
        }
    }
}

impl<'a> Matcher<'a> {
    /// A pattern ends at a zero byte. A `^` at its start stands for itself unless it `may_anchor`.
    pub(super) fn new(
        text: &'a [u8],
        pattern: &'a [u8],
        may_anchor: bool,
        meter: &'a Meter,
    ) -> Self {
        let is_anchored = may_anchor && pattern.starts_with(b"^");
        let pattern =
            &pattern[is_anchored.into()..memchr::memchr(0, pattern).unwrap_or(pattern.len())];
        Self { text, pattern, is_anchored, captures: Vec::new(), meter, steps: 0 }
    }

    pub(super) fn is_anchored(&self) -> bool {
        self.is_anchored
    }

    /// The first match that begins at `from` or later.
    pub(super) fn search(&mut self, from: usize) -> Result<Option<Range<usize>>> {
        self.captures.clear();
        for start in (from..=self.text.len()).take(if self.is_anchored { 1 } else { usize::MAX }) {
            if let Some(end) = self.end_of(start, self.pattern, 0)? {
                return Ok(Some(start..end));
            }
        }
        Ok(None)
    }

    fn spend(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps >= STEPS_PER_TICK {
            self.steps = 0;
            self.meter.tick()?;
        }
        Ok(())
    }

    fn has_item(&mut self, at: usize, item: &[u8]) -> Result<bool> {
        self.spend(item.len())?;
        Ok(self.text.get(at).is_some_and(|byte| is_in_item(*byte, item)))
    }

    /// Where a match of `pattern` ends that begins `at`. If there is none, it leaves the captures as they were.
    fn end_of(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Result<Option<usize>> {
        if depth == MAX_DEPTH {
            return Err(self.meter.stop(Stop::Unsupported));
        }
        loop {
            self.spend(1)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', rest @ ..] => {
                    return self.open(Capture::Position(at), (at, rest), depth);
                }
                [b'(', rest @ ..] => return self.open(Capture::Open(at), (at, rest), depth),
                [b')', rest @ ..] => return self.close((at, rest), depth),
                [b'%', b'b', open, close, rest @ ..] => (self.after_pair(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err(Error::runtime("unbalanced pattern")),
                [b'%', b'f', b'[', ..] => {
                    let (set, rest) = split_item(&pattern[2..])?;
                    let has = |at: usize| is_in_item(self.text.get(at).copied().unwrap_or(0), set);
                    let is_frontier = !has(at.wrapping_sub(1)) && has(at);
                    (self.spend(set.len()).map(|()| is_frontier.then_some(at))?, rest)
                }
                [b'%', b'f', ..] => {
                    return Err(Error::runtime("missing '[' after '%f' in pattern"));
                }
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.after_copy(at, *digit)?, rest),
                _ => match split_item(pattern)? {
                    (item, [count @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.repeat((item, *count), (at, rest), depth);
                    }
                    (item, rest) => (self.has_item(at, item)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn repeat(
        &mut self,
        (item, count): (&[u8], u8),
        (at, rest): (usize, &[u8]),
        depth: usize,
    ) -> Result<Option<usize>> {
        let mut last = at;
        if count == b'-' {
            loop {
                match self.end_of(last, rest, depth + 1)? {
                    None if self.has_item(last, item)? => last += 1,
                    end => return Ok(end),
                }
            }
        }
        while (count != b'?' || last == at) && self.has_item(last, item)? {
            last += 1;
        }
        for next in (at + usize::from(count == b'+')..=last).rev() {
            if let end @ Some(_) = self.end_of(next, rest, depth + 1)? {
                return Ok(end);
            }
        }
        Ok(None)
    }

    fn open(
        &mut self,
        capture: Capture,
        (at, rest): (usize, &[u8]),
        depth: usize,
    ) -> Result<Option<usize>> {
        if self.captures.len() == MAX_CAPTURES {
            return Err(Error::runtime("too many captures"));
        }
        self.captures.push(capture);
        let end = self.end_of(at, rest, depth + 1)?;
        self.captures.pop_if(|_| end.is_none());
        Ok(end)
    }

    fn close(&mut self, (at, rest): (usize, &[u8]), depth: usize) -> Result<Option<usize>> {
        let start_of = |(place, it): (_, &_)| {
            if let &Capture::Open(start) = it { Some((place, start)) } else { None }
        };
        let open = self.captures.iter().enumerate().rev().find_map(start_of);
        let (place, start) = open.ok_or_else(|| Error::runtime("invalid pattern capture"))?;
        self.captures[place] = Capture::Text(start..at);
        let end = self.end_of(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[place] = Capture::Open(start);
        }
        Ok(end)
    }

    /// `%b`.
    fn after_pair(&mut self, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        if self.text.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut depth = 1;
        let inner = self.text[at + 1..].iter().position(|&byte| {
            depth += if byte == close { -1 } else { isize::from(byte == open) };
            depth == 0
        });
        self.spend(inner.unwrap_or(self.text.len() - at))?;
        Ok(inner.map(|inner| at + inner + 2))
    }

    /// `%1` and the like.
    fn after_copy(&mut self, at: usize, digit: u8) -> Result<Option<usize>> {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))).cloned() {
            None | Some(Capture::Open(_)) => Err(Error::runtime("invalid capture index")),
            Some(Capture::Position(_)) => Ok(None),
            Some(Capture::Text(range)) => {
                let after = at + range.len();
                self.spend(range.len())?;
                Ok(self.text[at..].starts_with(&self.text[range]).then_some(after))
            }
        }
    }
}
