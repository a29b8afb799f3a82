//! The commands on keys of any kind.

use bytes::Bytes;
use quorate_engine::envelope::Kind;

use crate::command::{COPY, Cells, Outcome, Spec, WRITE};
use crate::expiry::{self, Unit};
use crate::strings::delete;
use crate::table::{READ, action, each, joint};
use crate::words::number;
use crate::{Action, Answer, Gather, Invocation, Keys, List, Reply, is, quote};

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    each("exists", READ, || Action::Exists, Gather::Count),
    each("del", WRITE, || delete(Answer::Count), Gather::Deleted),
    each("unlink", WRITE, || delete(Answer::Count), Gather::Deleted),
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
    each("touch", READ, || Action::Exists, Gather::Count),
    joint("rename", 3, WRITE, Keys::Two, |cells, _| rename(cells, true).map(|_| Reply::OK)),
    joint("renamenx", 3, WRITE, Keys::Two, |cells, _| rename(cells, false)),
    joint("copy", -3, COPY, Keys::Two, copy),
    joint("memory", -2, READ, Keys::Movable(memory_key), memory_usage),
];

/// Copies the first key to the second. Returns whether it did.
fn assign(cells: &mut Cells, may_replace: bool) -> bool {
    let is_allowed = cells[0].is_present() && (may_replace || !cells[1].is_present());
    if is_allowed {
        let source = cells[0].clone();
        cells[1].assign(source);
    }
    is_allowed
}

fn rename(cells: &mut Cells, may_replace: bool) -> Outcome {
    if !cells[0].is_present() {
        return Err(Reply::no_such_key());
    }
    let is_moved = !cells.are_one(0, 1) && assign(cells, may_replace);
    if is_moved {
        cells[0].delete();
    }
    Ok(Reply::Integer(is_moved.into()))
}

fn copy(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let (mut may_replace, mut options) = (false, arguments[2..].iter());
    while let Some(option) = options.next() {
        if is(option, "replace") {
            may_replace = true;
        } else if !is(option, "db") {
            return Err(Reply::syntax_error());
        } else if number(options.next().ok_or_else(Reply::syntax_error)?)? != 0 {
            cells[0].has_overflowed = true;
            return Err(Reply::error("DB index is out of range"));
        }
    }
    if cells.are_one(0, 1) {
        return Err(Reply::error("source and destination objects are the same"));
    }
    Ok(Reply::Integer(assign(cells, may_replace).into()))
}

fn memory_key(_: &str, arguments: &[Bytes]) -> Result<Vec<Bytes>, Reply> {
    match arguments {
        [word, ..] if !is(word, "usage") => {
            Err(Reply::error(format_args!("unknown subcommand {}", quote(word))))
        }
        [_] => Err(Reply::wrong_arity("memory|usage")),
        _ => Ok(arguments[1..2].into()),
    }
}

/// The length of the name and the stored value, and about that of a list's pages.
fn memory_usage(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    for option in arguments[2..].chunks(2) {
        if !matches!(option, [word, samples] if is(word, "samples") && number(samples)? >= 0) {
            return Err(Reply::syntax_error());
        }
    }
    let is_list = cells[0].kind() == Some(Kind::List);
    let paged = if is_list { cells[0].list().map_or(0, List::paged_bytes) } else { 0 };
    let bytes = cells[0]
        .clone()
        .into_value()
        .map(|value| paged.saturating_add(arguments[1].len() + value.bytes.len()));
    Ok(bytes.map_or(Reply::Null, Reply::count))
}
