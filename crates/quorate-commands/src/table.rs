//! The table of commands. The module of each family has its rows.

use std::sync::LazyLock;

use bytes::Bytes;
use foldhash::HashMap;

use crate::command::{Cells, Handler, Outcome};
use crate::words::counted_keys;
use crate::{Action, Cell, Gather, Invocation, Keys, Reply, Spec};
use crate::{bits, hashes, keys, lists, sets, sorted_sets, strings};

pub(crate) const READ: u16 = 0;
/// The keys of `LMPOP` and `ZMPOP`.
pub(crate) const COUNTED: Keys =
    Keys::Movable(|_, arguments| counted_keys(arguments)?.ok_or_else(Reply::syntax_error));
/// Those of `BLMPOP` and `BZMPOP`, which have a timeout first.
pub(crate) const TIMED_AND_COUNTED: Keys =
    Keys::Movable(|_, arguments| counted_keys(&arguments[1..])?.ok_or_else(Reply::syntax_error));
const LONGEST_NAME: usize = 32;

pub(crate) const fn action(
    name: &'static str,
    arity: i64,
    flags: u16,
    parse: fn(&[Bytes]) -> Result<Action, Reply>,
) -> Spec {
    Spec { name, arity, keys: Keys::One, flags, handler: Handler::Action(parse) }
}

pub(crate) const fn one(
    name: &'static str,
    arity: i64,
    flags: u16,
    function: fn(&mut Cell, &Invocation) -> Outcome,
) -> Spec {
    Spec { name, arity, keys: Keys::One, flags, handler: Handler::One(function) }
}

pub(crate) const fn each(
    name: &'static str,
    flags: u16,
    action: fn() -> Action,
    gather: Gather,
) -> Spec {
    Spec { name, arity: -2, keys: Keys::All, flags, handler: Handler::Each(action, gather) }
}

pub(crate) const fn joint(
    name: &'static str,
    arity: i64,
    flags: u16,
    keys: Keys,
    function: fn(&mut Cells, &Invocation) -> Outcome,
) -> Spec {
    Spec { name, arity, keys, flags, handler: Handler::Joint(function) }
}

/// Every command that is a function of its keys' contents.
pub static SPECS: LazyLock<Vec<&Spec>> = LazyLock::new(|| {
    let strings = [keys::SPECS, strings::SPECS, bits::SPECS];
    let collections = [hashes::SPECS, lists::SPECS, sets::SPECS, sorted_sets::SPECS];
    strings.into_iter().chain(collections).flatten().collect()
});

/// Finds commands by their names, in any case.
pub struct Index(HashMap<&'static [u8], usize>);

impl Index {
    /// The names are in lower case.
    pub fn new(names: impl IntoIterator<Item = &'static str>) -> Self {
        Self(names.into_iter().map(str::as_bytes).zip(0..).collect())
    }

    /// The name's place among the names.
    pub fn find(&self, name: &[u8]) -> Option<usize> {
        let mut buffer = [0; LONGEST_NAME];
        let lower = buffer.get_mut(..name.len())?;
        lower.copy_from_slice(name);
        lower.make_ascii_lowercase();
        self.0.get(&*lower).copied()
    }
}

/// The command with this name, in any case.
pub fn find(name: &[u8]) -> Option<&'static Spec> {
    static INDEX: LazyLock<Index> = LazyLock::new(|| Index::new(SPECS.iter().map(|it| it.name)));
    INDEX.find(name).map(|place| SPECS[place])
}

impl crate::Effect {
    /// Whether it may replace the whole of the key at this position, whatever that held.
    pub fn replaces(&self, position: usize) -> bool {
        match self {
            Self::Each(action, _) => matches!(action, Action::Write { .. }),
            Self::Joint(invocation) => match invocation.spec.name {
                "mset" | "msetnx" | "msetex" => true,
                "rename" | "renamenx" | "copy" => position == 1,
                name => position == 0 && (name == "bitop" || name.ends_with("store")),
            },
        }
    }
}
