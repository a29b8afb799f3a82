//! The commands on strings.

use std::ops::Range;

use bytes::Bytes;

use crate::command::{Cells, Outcome, Spec, TIME, VALUE, WRITE};
use crate::expiry::{self, Unit};
use crate::floats::LongDouble;
use crate::members::bulk;
use crate::table::{READ, action, each, joint, one};
use crate::words::number;
use crate::{
    Action, Answer, Cell, Condition, Expiry, Gather, Invocation, Keys, Reply, integer, is,
};

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    action("get", 2, VALUE, |_| Ok(Action::Get)),
    each("mget", VALUE, || Action::GetIfString, Gather::List),
    action("strlen", 2, READ, |_| Ok(Action::Length)),
    action("set", -3, WRITE | VALUE, set),
    action("setnx", 3, WRITE, |rest| Ok(store(&rest[0], Condition::Absent, Answer::Count))),
    action("setex", 4, WRITE, |rest| setex(rest, Unit::Seconds, "setex")),
    action("psetex", 4, WRITE, |rest| setex(rest, Unit::Millis, "psetex")),
    action("getset", 3, WRITE | VALUE, |rest| Ok(store(&rest[0], Condition::Always, Answer::Previous))),
    action("getdel", 2, WRITE | VALUE, |_| Ok(delete(Answer::Previous))),
    action("getex", -2, WRITE | VALUE, expiry::getex),
    action("delifeq", 3, WRITE, |rest| Ok(delete_if(Condition::Equals(rest[0].clone()), Answer::Count))),
    action("append", 3, WRITE, |rest| Ok(Action::Append(rest[0].clone()))),
    action("incr", 2, WRITE, |_| Ok(Action::Add(1))),
    action("decr", 2, WRITE, |_| Ok(Action::Add(-1))),
    action("incrby", 3, WRITE, |rest| number(&rest[0]).map(Action::Add)),
    action("decrby", 3, WRITE, decrby),
    joint("mset", -3, WRITE, Keys::Pairs, mset),
    joint("msetnx", -3, WRITE, Keys::Pairs, msetnx),
    joint("msetex", -4, WRITE | TIME, Keys::Movable(msetex_keys), msetex),
    joint("lcs", -3, READ, Keys::Two, crate::lcs::lcs),
    one("incrbyfloat", 3, WRITE, add_float),
    one("getrange", 4, VALUE, get_range),
    one("substr", 4, VALUE, get_range),
    one("setrange", 4, WRITE, set_range),
];

pub(crate) const fn delete(answer: Answer) -> Action {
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

fn decrby(rest: &[Bytes]) -> Result<Action, Reply> {
    let negated = number(&rest[0])?.checked_neg();
    negated.map(Action::Add).ok_or_else(|| Reply::error("decrement would overflow"))
}

fn set(rest: &[Bytes]) -> Result<Action, Reply> {
    let (condition, answer, expiry) = set_options(&rest[1..], "set")?;
    Ok(Action::Write { value: Some(rest[0].clone()), condition, answer, expiry })
}

fn set_options(options: &[Bytes], command: &str) -> Result<(Condition, Answer, Expiry), Reply> {
    use Condition::{Absent, Always, Equals, Present};
    let (mut condition, mut answer) = (Always, Answer::Status);
    let (mut keeps_deadline, mut time) = (false, None::<(&Bytes, Unit, &Bytes)>);
    let mut options = options.iter();
    while let Some(option) = options.next() {
        match condition {
            Always | Absent if is(option, "nx") => condition = Absent,
            Always | Present if is(option, "xx") => condition = Present,
            Always if is(option, "ifeq") && command == "set" => {
                condition = Equals(options.next().ok_or_else(Reply::syntax_error)?.clone());
            }
            _ if is(option, "get") && command == "set" => answer = Answer::Previous,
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
        Some((_, unit, word)) => unit.positive(word, command)?,
        None if keeps_deadline => Expiry::Keep,
        None => Expiry::Never,
    };
    Ok((condition, answer, expiry))
}

/// Stores each of `pairs`, if `condition` holds for all of their keys. Returns whether it did.
fn set_all(cells: &mut Cells, pairs: &[Bytes], condition: &Condition, expiry: Expiry) -> bool {
    let holds = (0..cells.len()).all(|position| condition.holds(&cells[position]) == Ok(true));
    for (position, pair) in pairs.chunks(2).enumerate().filter(|_| holds) {
        cells[position].store(pair[1].clone());
        expiry.apply(&mut cells[position]);
    }
    holds
}

fn mset(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    set_all(cells, arguments, &Condition::Always, Expiry::Never);
    Ok(Reply::OK)
}

fn msetnx(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    Ok(Reply::Integer(set_all(cells, arguments, &Condition::Absent, Expiry::Never).into()))
}

fn msetex_keys(_: &str, arguments: &[Bytes]) -> Result<Vec<Bytes>, Reply> {
    let count = integer(&arguments[0]).filter(|count| (1..=i32::MAX.into()).contains(count));
    let count = count.ok_or_else(|| Reply::error("invalid numkeys value or out of range"))?;
    let pairs = arguments.get(1..=2 * count as usize).ok_or_else(Reply::syntax_error)?;
    Ok(pairs.iter().step_by(2).cloned().collect())
}

fn msetex(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let (pairs, options) = arguments[1..].split_at(2 * cells.len());
    let (condition, _, expiry) = set_options(options, "msetex")?;
    Ok(Reply::Integer(set_all(cells, pairs, &condition, expiry).into()))
}

fn add_float(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let parse = |text| LongDouble::parse(text).ok_or_else(Reply::not_a_float);
    let old = parse(cell.string()?.map_or(b"0", |text| text))?;
    let sum = old.sum(parse(&arguments[1])?)?;
    cell.store(sum.clone());
    Ok(Reply::Bulk(sum))
}

/// The positions from `start` to `stop`. Unlike in a list, a `stop` before the first stands for the first.
pub(crate) fn substring(start: i64, stop: i64, length: usize) -> Range<usize> {
    crate::members::positions(start, stop.max(-(length as i64)), length)
}

fn get_range(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let (start, stop) = (number(&arguments[1])?, number(&arguments[2])?);
    let bytes = cell.string()?.filter(|_| stop >= start || start >= 0 || stop >= 0);
    Ok(bulk(bytes.map_or(&[], |bytes| &bytes[substring(start, stop, bytes.len())])))
}

fn set_range(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let offset = usize::try_from(number(&arguments[1])?);
    let (offset, part) =
        (offset.map_err(|_| Reply::error("offset is out of range"))?, &arguments[2]);
    if part.is_empty() {
        return Ok(Action::Length.apply(cell));
    }
    cell.edit(offset + part.len(), |bytes| {
        bytes[offset..][..part.len()].copy_from_slice(part);
        Reply::count(bytes.len())
    })
}
