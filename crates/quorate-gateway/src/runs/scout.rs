//! Guesses for a run that only looks for the keys and pages that a script needs. See journal/scouting-scripts.md.
//!
//! An ordinary run takes a key that it lacks for absent, and an element for empty. A script that computes with either
//! ends there, and so would need a run for each. A *scout* takes them to be like those that the script has used before.

use bytes::Bytes;
use foldhash::HashMap;
use quorate_commands::{Pages, Value};

use crate::resp::Reply;

/// How many keys it guesses for each that it knows, and among how many of the latest it chooses a model. So a script
/// that goes on for as long as keys exist asks for few that it does not need.
const GUESSES_A_KEY: usize = 16;
/// It guesses values of so many bytes, since keys that are not needed count toward a transaction's limit.
const MOST_GUESSED: usize = 4 << 20;
/// It guesses no element once so many bytes of pages are held or wanted.
const MOST_PAGES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Scout {
    /// The undeclared keys that it was given and has used, with what they held.
    known: Vec<(Bytes, Option<Value>)>,
    guessed: usize,
    guessed_bytes: usize,
    /// The last reply of each command.
    replies: HashMap<&'static str, Reply>,
}

impl Scout {
    pub(super) fn learn(&mut self, key: &Bytes, value: &Option<Value>) {
        self.known.push((key.clone(), value.clone().map(|it| Value { deadline: None, ..it })));
    }

    /// The value of the known key whose name is most like this one.
    pub(super) fn guess(&mut self, key: &[u8]) -> Option<Value> {
        self.guessed += 1;
        if self.guessed > GUESSES_A_KEY * self.known.len() || self.guessed_bytes >= MOST_GUESSED {
            return None;
        }
        let likeness = |other: &[u8]| {
            let start = key.iter().zip(other).take_while(|(a, b)| a == b);
            let end = key.iter().rev().zip(other.iter().rev()).take_while(|(a, b)| a == b);
            start.count() + end.count()
        };
        let latest = &self.known[self.known.len().saturating_sub(GUESSES_A_KEY)..];
        let (_, model) =
            latest.iter().max_by_key(|(name, value)| (value.is_some(), likeness(name)))?;
        model.clone().inspect(|it| self.guessed_bytes += it.bytes.len())
    }

    /// Replaces the `reply` of a command that has lacked a page by that command's last one.
    pub(super) fn reply(&mut self, command: &'static str, reply: Reply, pages: &Pages) -> Reply {
        if !reply.is_lack_of_pages() {
            self.replies.insert(command, reply.clone());
            return reply;
        }
        self.replies.get(command).filter(|_| pages.bytes() < MOST_PAGES).cloned().unwrap_or(reply)
    }
}
