//! The table of commands, and the syntax of those that touch keys.

use bytes::Bytes;
use quorate_protocol::record::MAX_NAME;

use crate::action::{Action, Answer, Condition};
use crate::call::Call;
use crate::expiry::{self, Expiry, Unit};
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
    /// Sets keys to values in one transaction, or with `true` only if all of them are absent.
    Pairs(bool),
    /// May begin a call.
    Session(fn(&mut Session, &[Bytes]) -> Result<Call, Reply>),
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

impl Gather {
    /// Whether the command's gets of these keys could show half of a transaction.
    pub(crate) fn may_tear(self, keys: &[Bytes]) -> bool {
        matches!(self, Self::List | Self::Count) && keys.len() > 1
    }

    pub(crate) fn combine(self, mut replies: Vec<Reply>) -> Reply {
        match self {
            Self::Only => replies.swap_remove(0),
            Self::List => Reply::Array(replies),
            Self::Count | Self::Deleted => {
                Reply::Integer(replies.iter().filter(|it| **it == Reply::Integer(1)).count() as i64)
            }
        }
    }
}

/// What a command asks of the cluster.
pub(crate) enum Work<'a> {
    /// An action on each of some keys.
    Each {
        keys: &'a [Bytes],
        action: Action,
        gather: Gather,
    },
    Call(Call),
}

const DELETE: Action = delete(Answer::Count);
/// A blind delete. It can't say whether the key was present, so it can't serve as DEL or UNLINK.
pub(crate) const ERASE: Action = Action::Write {
    value: None,
    condition: Condition::Always,
    answer: Answer::Status,
    expiry: Expiry::Never,
};

/// The most used come first, because lookup is linear.
pub(crate) static COMMANDS: [Command; 50] = {
    use Handler::{Key, Keys, Local, Pairs};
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
        command("setex", 4, Key(|rest| setex(rest, Unit::Seconds, "setex"))),
        command("psetex", 4, Key(|rest| setex(rest, Unit::Millis, "psetex"))),
        command("getex", -2, Key(expiry::getex)),
        command("expire", -3, Key(|rest| expiry::expire(rest, Unit::Seconds, "expire"))),
        command("pexpire", -3, Key(|rest| expiry::expire(rest, Unit::Millis, "pexpire"))),
        command("expireat", -3, Key(|rest| expiry::expire(rest, Unit::UnixSeconds, "expireat"))),
        command("pexpireat", -3, Key(|rest| expiry::expire(rest, Unit::UnixMillis, "pexpireat"))),
        command("persist", 2, Key(|_| Ok(expiry::PERSIST))),
        command("ttl", 2, Key(|_| Ok(Action::Deadline { is_relative: true, unit: 1000 }))),
        command("pttl", 2, Key(|_| Ok(Action::Deadline { is_relative: true, unit: 1 }))),
        command("expiretime", 2, Key(|_| Ok(Action::Deadline { is_relative: false, unit: 1000 }))),
        command("pexpiretime", 2, Key(|_| Ok(Action::Deadline { is_relative: false, unit: 1 }))),
        command(
            "delifeq",
            3,
            Key(|rest| Ok(delete_if(Condition::Equals(rest[0].clone()), Answer::Count))),
        ),
        command("strlen", 2, Key(|_| Ok(Action::Length))),
        command("append", 3, Key(|rest| Ok(Action::Append(rest[0].clone())))),
        command("type", 2, Key(|_| Ok(Action::Type))),
        command("mset", -3, Pairs(false)),
        command("msetnx", -3, Pairs(true)),
        command("watch", -2, Handler::Session(Session::watch)),
        command("unwatch", 1, Local(Session::unwatch)),
        command("quorate.resolve", 2, Handler::Session(session::resolve)),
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
        command("exec", 1, Handler::Session(Session::exec)),
        command("discard", 1, Local(Session::discard)),
        command("command", -1, Local(|_, arguments| crate::describe::command(arguments))),
        command("config", -2, Local(|_, arguments| crate::describe::config(arguments))),
        command("info", -1, Local(|_, arguments| crate::describe::info(arguments))),
    ]
};

/// Whether a word is this keyword, in any case.
pub(crate) fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}

/// A command's place in [`COMMANDS`].
pub(crate) fn find(name: &[u8]) -> Option<usize> {
    COMMANDS.iter().position(|command| is(name, command.name))
}

/// Why a command that is not in the table is refused. Callers look for these words, and then fall back.
pub(crate) fn unknown(name: &[u8]) -> String {
    // Redis also quotes the arguments. They may be values or a password, and errors get logged.
    format!("unknown command {}", quote(name))
}

impl Command {
    pub(crate) fn accepts(&self, words: usize) -> bool {
        let words = words as i64;
        words == self.arity || (self.arity < 0 && words >= -self.arity)
    }
}

/// Every key is checked first, so that a bad one stops the whole command.
pub(crate) fn check_keys<'a>(keys: impl IntoIterator<Item = &'a Bytes>) -> Result<(), Reply> {
    match keys.into_iter().map(Bytes::len).find(|length| *length > MAX_NAME) {
        None => Ok(()),
        Some(length) => Err(Reply::error(quorate_client::Reason::NameTooLong(length))),
    }
}

const fn delete(answer: Answer) -> Action {
    delete_if(Condition::Present, answer)
}

const fn delete_if(condition: Condition, answer: Answer) -> Action {
    Action::Write { value: None, condition, answer, expiry: Expiry::Never }
}

fn store(value: &Bytes, condition: Condition, answer: Answer) -> Action {
    Action::Write { value: Some(value.clone()), condition, answer, expiry: Expiry::Never }
}

fn setex(rest: &[Bytes], unit: Unit, command: &str) -> Result<Action, Reply> {
    let (value, expiry) = (Some(rest[1].clone()), unit.positive(&rest[0], command)?);
    Ok(Action::Write { value, condition: Condition::Always, answer: Answer::Status, expiry })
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
    let (mut keeps_deadline, mut time) = (false, None::<(&Bytes, Unit, &Bytes)>);
    let mut options = rest[1..].iter();
    while let Some(option) = options.next() {
        match condition {
            Always | Absent if is(option, "nx") => condition = Absent,
            Always | Present if is(option, "xx") => condition = Present,
            Always if is(option, "ifeq") => {
                condition = Equals(options.next().ok_or_else(Reply::syntax_error)?.clone());
            }
            _ if is(option, "get") => answer = Answer::Previous,
            _ if is(option, "keepttl") && time.is_none() => keeps_deadline = true,
            _ => {
                let is_first = !keeps_deadline
                    && time.is_none_or(|(old, ..)| old.eq_ignore_ascii_case(option));
                let given = Unit::of(option).filter(|_| is_first).zip(options.next());
                let (unit, word) = given.ok_or_else(Reply::syntax_error)?;
                time = Some((option, unit, word));
            }
        }
    }
    let expiry = match time {
        Some((_, unit, word)) => unit.positive(word, "set")?,
        None if keeps_deadline => Expiry::Keep,
        None => Expiry::Never,
    };
    Ok(Action::Write { value: Some(rest[0].clone()), condition, answer, expiry })
}
