//! The table of commands.

use std::sync::LazyLock;

use bytes::Bytes;
use foldhash::HashMap;

use crate::command::{Cells, Handler, Outcome, VALUE, WRITE};
use crate::expiry::{self, Unit};
use crate::strings::{self, delete, delete_if, store};
use crate::words::number;
use crate::{Action, Answer, Condition, Gather, Invocation, Keys, Reply, Spec};

const READ: u8 = 0;
const LONGEST_NAME: usize = 32;

const fn action(
    name: &'static str,
    arity: i64,
    flags: u8,
    parse: fn(&[Bytes]) -> Result<Action, Reply>,
) -> Spec {
    Spec { name, arity, keys: Keys::One, flags, handler: Handler::Action(parse) }
}

const fn each(name: &'static str, flags: u8, action: Action, gather: Gather) -> Spec {
    Spec { name, arity: -2, keys: Keys::All, flags, handler: Handler::Each(action, gather) }
}

const fn joint(
    name: &'static str,
    arity: i64,
    flags: u8,
    keys: Keys,
    function: fn(&mut Cells, &Invocation) -> Outcome,
) -> Spec {
    Spec { name, arity, keys, flags, handler: Handler::Joint(function) }
}

/// Every command that is a function of its keys' contents.
pub static SPECS: LazyLock<Vec<&Spec>> =
    LazyLock::new(|| [&KEYS[..], &STRINGS].into_iter().flatten().collect());

#[rustfmt::skip]
static KEYS: [Spec; 13] = [
    each("exists", READ, Action::Exists, Gather::Count),
    each("del", WRITE, delete(Answer::Count), Gather::Deleted),
    each("unlink", WRITE, delete(Answer::Count), Gather::Deleted),
    action("type", 2, READ, |_| Ok(Action::Type)),
    action("expire", -3, WRITE, |rest| expiry::expire(rest, Unit::Seconds, "expire")),
    action("pexpire", -3, WRITE, |rest| expiry::expire(rest, Unit::Millis, "pexpire")),
    action("expireat", -3, WRITE, |rest| expiry::expire(rest, Unit::UnixSeconds, "expireat")),
    action("pexpireat", -3, WRITE, |rest| expiry::expire(rest, Unit::UnixMillis, "pexpireat")),
    action("persist", 2, WRITE, |_| Ok(expiry::PERSIST)),
    action("ttl", 2, READ, |_| Ok(Action::Deadline { is_relative: true, unit: 1000 })),
    action("pttl", 2, READ, |_| Ok(Action::Deadline { is_relative: true, unit: 1 })),
    action("expiretime", 2, READ, |_| Ok(Action::Deadline { is_relative: false, unit: 1000 })),
    action("pexpiretime", 2, READ, |_| Ok(Action::Deadline { is_relative: false, unit: 1 })),
];

#[rustfmt::skip]
static STRINGS: [Spec; 18] = [
    action("get", 2, VALUE, |_| Ok(Action::Get)),
    each("mget", VALUE, Action::Get, Gather::List),
    action("strlen", 2, READ, |_| Ok(Action::Length)),
    action("set", -3, WRITE | VALUE, strings::set),
    action("setnx", 3, WRITE, |rest| Ok(store(&rest[0], Condition::Absent, Answer::Count))),
    action("setex", 4, WRITE, |rest| strings::setex(rest, Unit::Seconds, "setex")),
    action("psetex", 4, WRITE, |rest| strings::setex(rest, Unit::Millis, "psetex")),
    action("getset", 3, WRITE | VALUE, |rest| Ok(store(&rest[0], Condition::Always, Answer::Previous))),
    action("getdel", 2, WRITE | VALUE, |_| Ok(delete(Answer::Previous))),
    action("getex", -2, WRITE | VALUE, expiry::getex),
    action("delifeq", 3, WRITE, |rest| Ok(delete_if(Condition::Equals(rest[0].clone()), Answer::Count))),
    action("append", 3, WRITE, |rest| Ok(Action::Append(rest[0].clone()))),
    action("incr", 2, WRITE, |_| Ok(Action::Add(1))),
    action("decr", 2, WRITE, |_| Ok(Action::Add(-1))),
    action("incrby", 3, WRITE, |rest| number(&rest[0]).map(Action::Add)),
    action("decrby", 3, WRITE, strings::decrby),
    joint("mset", -3, WRITE, Keys::Pairs, strings::mset),
    joint("msetnx", -3, WRITE, Keys::Pairs, strings::msetnx),
];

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
