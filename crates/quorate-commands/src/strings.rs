//! The commands on strings.

use bytes::Bytes;

use crate::command::{Cells, Outcome};
use crate::expiry::Unit;
use crate::words::number;
use crate::{Action, Answer, Condition, Expiry, Invocation, Reply, is};

pub(crate) const fn delete(answer: Answer) -> Action {
    delete_if(Condition::Present, answer)
}

pub(crate) const fn delete_if(condition: Condition, answer: Answer) -> Action {
    Action::Write { value: None, condition, answer, expiry: Expiry::Never }
}

pub(crate) fn store(value: &Bytes, condition: Condition, answer: Answer) -> Action {
    Action::Write { value: Some(value.clone()), condition, answer, expiry: Expiry::Never }
}

pub(crate) fn setex(rest: &[Bytes], unit: Unit, command: &str) -> Result<Action, Reply> {
    let (value, expiry) = (Some(rest[1].clone()), unit.positive(&rest[0], command)?);
    Ok(Action::Write { value, condition: Condition::Always, answer: Answer::Status, expiry })
}

pub(crate) fn decrby(rest: &[Bytes]) -> Result<Action, Reply> {
    let negated = number(&rest[0])?.checked_neg();
    negated.map(Action::Add).ok_or_else(|| Reply::error("decrement would overflow"))
}

pub(crate) fn set(rest: &[Bytes]) -> Result<Action, Reply> {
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

pub(crate) fn mset(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    for (position, pair) in arguments.chunks(2).enumerate() {
        cells[position].store(pair[1].clone());
        cells[position].set_deadline(None);
    }
    Ok(Reply::OK)
}

pub(crate) fn msetnx(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    if (0..cells.len()).any(|position| cells[position].is_present()) {
        return Ok(Reply::Integer(0));
    }
    mset(cells, arguments).map(|_| Reply::Integer(1))
}
