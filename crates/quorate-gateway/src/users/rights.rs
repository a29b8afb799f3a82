//! What one user may do.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use quorate_commands::{Pattern, Reply};

use super::catalog::{Access, ENTRIES, R, RW, W, place_of};

/// How the error of every refusal begins.
pub(crate) const NOPERM: &str = "NOPERM ";

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Rights {
    pub(super) user: String,
    /// A command runs if any one of these allows all of it.
    selectors: Vec<Selector>,
    is_unlimited: bool,
}

/// Some commands, and the keys that those may use.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Selector {
    /// By place in [`ENTRIES`].
    pub(super) commands: Vec<bool>,
    pub(super) keys: Vec<(Glob, Access)>,
}

/// A pattern of keys.
#[derive(Clone)]
pub(super) struct Glob {
    text: Vec<u8>,
    /// How many of its first bytes stand for themselves. Those rule out most keys.
    literal: usize,
    /// What follows them. It is absent if that is nothing or a star, as it usually is.
    rest: Option<Pattern>,
}

impl Rights {
    pub(super) fn new(user: String, selectors: Vec<Selector>) -> Self {
        let is_unlimited =
            selectors.iter().any(|it| !it.commands.contains(&false) && it.has_all(RW));
        Self { user, selectors, is_unlimited }
    }

    pub(super) fn is_unlimited(&self) -> bool {
        self.is_unlimited
    }

    /// The error is the text of the reply. It names no key, since errors get logged.
    pub(crate) fn check(&self, name: &[u8], arguments: &[Bytes]) -> Result<(), String> {
        if self.is_unlimited {
            return Ok(());
        }
        let place = place_of(name, arguments);
        let entry = &ENTRIES[place];
        let (keys, needs) = (entry.keys(arguments), entry.needs(arguments));
        let has_keys = |selector: &Selector| {
            keys.iter().enumerate().all(|(at, key)| selector.has(key, needs[at.min(1)]))
                && (!entry.is_flush() || selector.has_all(W))
        };
        if self.allowing(place).any(has_keys) {
            Ok(())
        } else if self.allowing(place).next().is_some() {
            Err(format!("{NOPERM}No permissions to access a key"))
        } else {
            let (user, name) = (&self.user, entry.name);
            Err(format!("{NOPERM}User {user} has no permissions to run the '{name}' command"))
        }
    }

    /// Whether the listing that has this `command` may show or count a key.
    pub(crate) fn may_list(&self, command: &str, key: &[u8]) -> bool {
        self.is_unlimited
            || self.allowing(place_of(command.as_bytes(), &[])).any(|it| it.has(key, R))
    }

    fn allowing(&self, place: usize) -> impl Iterator<Item = &Selector> {
        self.selectors.iter().filter(move |it| it.commands.get(place) == Some(&true))
    }
}

impl Default for Selector {
    fn default() -> Self {
        Self { commands: vec![false; ENTRIES.len()], keys: Vec::new() }
    }
}

impl Selector {
    /// Rights on one pattern add up. Those on two patterns that match one key do not.
    pub(super) fn grant(&mut self, glob: Glob, more: Access) {
        match self.keys.iter_mut().find(|(known, _)| *known == glob) {
            Some((_, it)) => {
                (it.reads, it.writes) = (it.reads | more.reads, it.writes | more.writes)
            }
            // The cheap ones are tried first.
            None if glob.rest.is_none() => self.keys.insert(0, (glob, more)),
            None => self.keys.push((glob, more)),
        }
    }

    fn has(&self, key: &[u8], need: Access) -> bool {
        self.keys.iter().any(|(glob, access)| access.covers(need) && glob.matches(key))
    }

    fn has_all(&self, need: Access) -> bool {
        self.keys.iter().any(|(glob, access)| access.covers(need) && glob.text == b"*")
    }
}

impl Glob {
    pub(super) fn new(text: Vec<u8>) -> Result<Self, Reply> {
        let literal = text.iter().take_while(|byte| !b"*?[\\".contains(byte)).count();
        let rest = Some(&text[literal..]).filter(|rest| !matches!(rest, [] | [b'*']));
        Ok(Self { rest: rest.map(Pattern::new).transpose()?, literal, text })
    }

    fn matches(&self, key: &[u8]) -> bool {
        let (literal, rest) = self.text.split_at(self.literal);
        // Prefixes often begin alike, and one byte is quicker to compare than all.
        let may_match = literal.last().is_none_or(|last| key.get(self.literal - 1) == Some(last));
        let Some(key) = may_match.then(|| key.strip_prefix(literal)).flatten() else {
            return false;
        };
        self.rest.as_ref().map_or(key.is_empty() || !rest.is_empty(), |it| it.matches(key))
    }
}

impl PartialEq for Glob {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl BorshSerialize for Glob {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.text.serialize(writer)
    }
}

impl BorshDeserialize for Glob {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(Vec::deserialize_reader(reader)?).map_err(|_| io::ErrorKind::InvalidData.into())
    }
}

#[test]
fn rights_are_pinned_and_those_of_an_earlier_release_allow_no_later_command() {
    let keys = vec![(Glob::new(b"*".into()).unwrap(), R)];
    // That release knew only the first command, and its user may run any.
    let rights = Rights::new("u".into(), vec![Selector { commands: vec![true; 2], keys }]);
    let bytes = borsh::to_vec(&rights).unwrap();
    assert_eq!(hex::encode(&bytes), "01000000750100000002000000010101000000010000002a010000");
    let rights: Rights = borsh::from_slice(&bytes).unwrap();
    let allows = |name: &str| rights.check(name.as_bytes(), &["k".into()]).is_ok();
    assert!(allows("exists") && !allows("touch"));
}
