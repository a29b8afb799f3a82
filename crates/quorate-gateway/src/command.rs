//! The table of commands, and the syntax of those that touch keys.

use bytes::Bytes;
use quorate_protocol::record::MAX_NAME;

use crate::action::{Action, Answer, Condition};
use crate::resp::{Reply, integer, quote};
use crate::session::{self, Session};

pub(crate) struct Command {
    pub(crate) name: &'static str,
    /// Redis's convention: the number of words, or if negative the least number.
    pub(crate) arity: i64,
    pub(crate) handler: Handler,
}

pub(crate) enum Handler {
    /// Does this to the key in its first argument, given the other arguments.
    Key(fn(&[Bytes]) -> Result<Action, Reply>),
    /// Does the same to each of its arguments.
    Keys(Action, Gather),
    /// Concerns the connection alone.
    Local(fn(&mut Session, &[Bytes]) -> Reply),
}

/// How the replies for a command's keys make its own.
#[derive(Clone, Copy)]
pub(crate) enum Gather {
    Only,
    List,
    Count,
    /// A count of writes, so that failing on one key does not mean that nothing was applied.
    Deleted,
}

/// A command's action, and the keys that it applies to.
pub(crate) struct Work<'a> {
    pub(crate) keys: &'a [Bytes],
    pub(crate) action: Action,
    pub(crate) gather: Gather,
}

const DELETE: Action = delete(Answer::Count);
/// A blind delete. It can't say whether the key was present, so it can't serve as DEL or UNLINK.
const ERASE: Action =
    Action::Write { value: None, condition: Condition::Always, answer: Answer::Status };

/// The most used come first, because lookup is linear.
pub(crate) static COMMANDS: [Command; 29] = {
    use Handler::{Key, Keys, Local};
    const fn command(name: &'static str, arity: i64, handler: Handler) -> Command {
        Command { name, arity, handler }
    }
    [
        command("get", 2, Key(|_| Ok(Action::Get))),
        command("set", -3, Key(set)),
        command("mget", -2, Keys(Action::Get, Gather::List)),
        command("exists", -2, Keys(Action::Exists, Gather::Count)),
        command("del", -2, Keys(DELETE, Gather::Deleted)),
        command("incr", 2, Key(|_| Ok(Action::Add(1)))),
        command("decr", 2, Key(|_| Ok(Action::Add(-1)))),
        command("incrby", 3, Key(|rest| amount(&rest[0]).map(Action::Add))),
        command("decrby", 3, Key(decrby)),
        command("unlink", -2, Keys(DELETE, Gather::Deleted)),
        command("getdel", 2, Key(|_| Ok(delete(Answer::Previous)))),
        command("getset", 3, Key(|rest| Ok(store(&rest[0], Condition::Always, Answer::Previous)))),
        command("setnx", 3, Key(|rest| Ok(store(&rest[0], Condition::Absent, Answer::Count)))),
        command("settle", 2, Key(|_| Ok(Action::Settle))),
        command("erase", 2, Key(|_| Ok(ERASE))),
        command("ping", -1, Local(session::ping)),
        command("echo", 2, Local(|_, arguments| Reply::Bulk(arguments[0].clone()))),
        command("hello", -1, Local(Session::hello)),
        command("auth", -2, Local(Session::auth)),
        command("client", -2, Local(Session::client)),
        command("select", 2, Local(Session::select)),
        command("quit", -1, Local(Session::quit)),
        command("reset", 1, Local(Session::reset)),
        command("multi", 1, Local(Session::multi)),
        command("exec", 1, Local(Session::exec)),
        command("discard", 1, Local(Session::discard)),
        command("command", -1, Local(|_, arguments| crate::describe::command(arguments))),
        command("config", -2, Local(|_, arguments| crate::describe::config(arguments))),
        command("info", -1, Local(|_, arguments| crate::describe::info(arguments))),
    ]
};

/// Commands whose meaning the store can't keep, and why.
const UNSUPPORTED: [(&[&str], &str); 3] = [
    (&["mset", "msetnx"], "writes to several keys are not atomic here; pipeline SETs instead"),
    (&["watch", "unwatch"], "there are no transactions; use SET with IFEQ"),
    (
        &["setex", "psetex", "getex", "expire", "pexpire", "expireat", "pexpireat"],
        "keys never expire",
    ),
];

/// Whether a word is this keyword, in any case.
pub(crate) fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}

/// A command's place in [`COMMANDS`].
pub(crate) fn find(name: &[u8]) -> Option<usize> {
    COMMANDS.iter().position(|command| is(name, command.name))
}

/// The reply to a command that is not in the table.
pub(crate) fn unknown(name: &[u8]) -> Reply {
    for (names, why) in UNSUPPORTED {
        if let Some(name) = names.iter().find(|unsupported| is(name, unsupported)) {
            return Reply::error(format_args!("{} is not supported: {why}", name.to_uppercase()));
        }
    }
    // Redis also quotes the arguments. They may be values or a password, and errors get logged.
    Reply::error(format_args!("unknown command {}", quote(name)))
}

impl Command {
    pub(crate) fn accepts(&self, words: usize) -> bool {
        let words = words as i64;
        words == self.arity || (self.arity < 0 && words >= -self.arity)
    }
}

impl<'a> Work<'a> {
    /// Checks every key first, so that a bad one stops the whole command.
    pub(crate) fn new(keys: &'a [Bytes], action: Action, gather: Gather) -> Result<Self, Reply> {
        match keys.iter().map(Bytes::len).find(|length| *length > MAX_NAME) {
            None => Ok(Self { keys, action, gather }),
            Some(length) => Err(Reply::error(quorate_client::Reason::NameTooLong(length))),
        }
    }
}

const fn delete(answer: Answer) -> Action {
    Action::Write { value: None, condition: Condition::Present, answer }
}

fn store(value: &Bytes, condition: Condition, answer: Answer) -> Action {
    Action::Write { value: Some(value.clone()), condition, answer }
}

fn amount(word: &[u8]) -> Result<i64, Reply> {
    integer(word).ok_or_else(Reply::not_an_integer)
}

fn decrby(rest: &[Bytes]) -> Result<Action, Reply> {
    let negated = amount(&rest[0])?.checked_neg();
    negated.map(Action::Add).ok_or_else(|| Reply::error("decrement would overflow"))
}

fn set(rest: &[Bytes]) -> Result<Action, Reply> {
    use Condition::{Absent, Always, Equals, Present};
    let (mut condition, mut answer) = (Always, Answer::Status);
    let mut options = rest[1..].iter();
    while let Some(option) = options.next() {
        match condition {
            Always | Absent if is(option, "nx") => condition = Absent,
            Always | Present if is(option, "xx") => condition = Present,
            Always if is(option, "ifeq") => {
                condition = Equals(options.next().ok_or_else(Reply::syntax_error)?.clone());
            }
            _ if is(option, "get") => answer = Answer::Previous,
            // No key has a time to live, so keeping it takes nothing.
            _ if is(option, "keepttl") => {}
            _ if ["ex", "px", "exat", "pxat"].iter().any(|expiry| is(option, expiry)) => {
                return Err(Reply::error("SET with an expiry is not supported: keys never expire"));
            }
            _ => return Err(Reply::syntax_error()),
        }
    }
    Ok(store(&rest[0], condition, answer))
}
