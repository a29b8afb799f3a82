//! The commands on lists.

use std::ops::Range;

use bytes::Bytes;

use crate::command::{Cells, LIST, Outcome, SEARCH, Spec, VALUE, WRITE};
use crate::members::{self, MAX_ENTRIES, check_reply, is_last, mirror, name, positions};
use crate::pops::{from_first_present, timeout};
use crate::table::{COUNTED, TIMED_AND_COUNTED, joint, one};
use crate::words::{at_least, count, number, symmetric};
use crate::{Cell, Invocation, Keys, List, Reply, is};

const ENDS: [&str; 2] = ["left", "right"];
const LEFT: bool = false;
const RIGHT: bool = true;

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    one("lpush", -3, LIST | WRITE, |cell, it| push(cell, LEFT, &it[1..])),
    one("rpush", -3, LIST | WRITE, |cell, it| push(cell, RIGHT, &it[1..])),
    one("lpushx", -3, LIST | WRITE, |cell, it| push_if_present(cell, LEFT, it)),
    one("rpushx", -3, LIST | WRITE, |cell, it| push_if_present(cell, RIGHT, it)),
    one("lpop", -2, LIST | WRITE | VALUE, |cell, it| pop(cell, LEFT, it)),
    one("rpop", -2, LIST | WRITE | VALUE, |cell, it| pop(cell, RIGHT, it)),
    one("lset", 4, LIST | WRITE, set),
    one("linsert", 5, LIST | WRITE | SEARCH, insert),
    one("ltrim", 4, LIST | WRITE, trim),
    one("lrem", 4, LIST | WRITE | SEARCH, remove),
    one("llen", 2, LIST, |cell, _| Ok(Reply::count(cell.list()?.len()))),
    one("lindex", 3, LIST | VALUE, index),
    one("lrange", 4, LIST | VALUE, range),
    one("lpos", -3, LIST | VALUE | SEARCH, find),
    joint("lmove", 5, WRITE, Keys::Two, |cells, it| shift(cells, is_last(&it[2], ENDS)?, is_last(&it[3], ENDS)?)),
    joint("rpoplpush", 3, WRITE, Keys::Two, |cells, _| shift(cells, RIGHT, LEFT)),
    joint("lmpop", -4, WRITE, COUNTED, |cells, it| members::pop_first_present(cells, it, ENDS, take)),
    joint("blpop", -3, LIST | WRITE | VALUE, Keys::AllButLast, |cells, it| from_first_present(cells, it, |cell| take(cell, (LEFT, 1)))),
    joint("brpop", -3, LIST | WRITE | VALUE, Keys::AllButLast, |cells, it| from_first_present(cells, it, |cell| take(cell, (RIGHT, 1)))),
    joint("blmove", 6, WRITE, Keys::Two, blocking_shift),
    joint("brpoplpush", 4, WRITE, Keys::Two, |cells, it| timeout(&it[2]).and_then(|_| shift(cells, RIGHT, LEFT))),
    joint("blmpop", -5, WRITE, TIMED_AND_COUNTED, |cells, it| timeout(&it[0]).and_then(|_| members::pop_first_present(cells, &it[1..], ENDS, take))),
];

fn push(cell: &mut Cell, is_last: bool, elements: &[Bytes]) -> Outcome {
    cell.change_list(|list, _| {
        let elements = elements.iter().map(Bytes::as_ref);
        match is_last {
            RIGHT => list.insert(list.len(), elements)?,
            LEFT => list.insert(0, elements.rev())?,
        }
        Ok(Reply::count(list.len()))
    })
}

fn push_if_present(cell: &mut Cell, is_last: bool, arguments: &[Bytes]) -> Outcome {
    if cell.is_present() { push(cell, is_last, &arguments[1..]) } else { Ok(Reply::Integer(0)) }
}

/// The elements at these positions.
fn read(cell: &Cell, positions: Range<usize>) -> Result<Vec<Reply>, Reply> {
    let (count, mut bytes, mut elements) = (positions.len(), 0, Vec::new());
    check_reply(count, bytes)?;
    cell.list()?.read(positions, &cell.pages, |source, offsets| {
        bytes += source.sizes(offsets.clone()).sum::<usize>();
        check_reply(count, bytes).map(|()| elements.extend(source.range(offsets).map(name)))
    })?;
    Ok(elements)
}

/// Up to `count` elements at one end, the outermost first.
fn peek(cell: &Cell, (is_last, count): (bool, usize)) -> Result<Vec<Reply>, Reply> {
    let length = cell.list()?.len();
    let first = 0..count.min(length);
    let mut elements = read(cell, if is_last { mirror(first, length) } else { first })?;
    if is_last {
        elements.reverse();
    }
    Ok(elements)
}

/// Removes what [`peek`] gives.
fn take(cell: &mut Cell, (is_last, count): (bool, usize)) -> Result<Vec<Reply>, Reply> {
    let taken = peek(cell, (is_last, count))?;
    if taken.is_empty() {
        return Ok(taken);
    }
    cell.change_list(|list, pages| {
        list.pop((is_last, taken.len()), pages);
        Ok(taken)
    })
}

fn pop(cell: &mut Cell, is_last: bool, arguments: &Invocation) -> Outcome {
    match &arguments[1..] {
        [] => Ok(take(cell, (is_last, 1))?.pop().unwrap_or(Reply::Null)),
        [word] => match count(word)? {
            _ if !cell.is_present() => Ok(Reply::NullArray),
            count => take(cell, (is_last, count)).map(Reply::Array),
        },
        _ => Err(Reply::wrong_arity(arguments.spec.name)),
    }
}

/// The position that an argument names, if the list has it.
fn position(list: &List, word: &[u8]) -> Result<Option<usize>, Reply> {
    let index = number(word)?;
    let position = if index < 0 { index + list.len() as i64 } else { index };
    Ok(usize::try_from(position).ok().filter(|position| *position < list.len()))
}

fn index(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let list = cell.list()?;
    if list.is_empty() {
        return Ok(Reply::Null);
    }
    let positions = position(list, &arguments[1])?.map_or(0..0, |it| it..it + 1);
    Ok(read(cell, positions)?.pop().unwrap_or(Reply::Null))
}

fn set(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    if !cell.is_present() {
        return Err(Reply::no_such_key());
    }
    let position = position(cell.list()?, &arguments[1])?;
    let position = position.ok_or_else(|| Reply::error("index out of range"))?;
    cell.change_list(|list, pages| {
        list.splice(position, position..position + 1, &arguments[2], pages)
    })?;
    Ok(Reply::OK)
}

fn insert(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let is_after = is_last(&arguments[1], ["before", "after"])?;
    let list = cell.list()?;
    let [pivot] = list.find(&arguments[2], (LEFT, usize::MAX), (0, 1), &cell.pages)?[..] else {
        return Ok(Reply::Integer(if list.is_empty() { 0 } else { -1 }));
    };
    let position = pivot + usize::from(is_after);
    cell.change_list(|list, pages| {
        list.splice(pivot, position..position, &arguments[3], pages)?;
        Ok(Reply::count(list.len()))
    })
}

fn range(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let (start, stop) = (number(&arguments[1])?, number(&arguments[2])?);
    read(cell, positions(start, stop, cell.list()?.len())).map(Reply::Array)
}

fn trim(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let (start, stop) = (number(&arguments[1])?, number(&arguments[2])?);
    cell.change_list(|list, _| {
        let kept = positions(start, stop, list.len());
        list.remove(kept.end..list.len());
        list.remove(0..kept.start);
        Ok(Reply::OK)
    })
}

/// A limit for which 0 stands for none.
fn limit(limit: usize) -> usize {
    if limit == 0 { usize::MAX } else { limit }
}

fn remove(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let count = symmetric(&arguments[1])?;
    let most = limit(count.unsigned_abs() as usize);
    cell.change_list(|list, pages| {
        let mut found = list.find(&arguments[2], (count < 0, usize::MAX), (0, most), pages)?;
        found.sort_unstable();
        list.remove_each(&found, pages)?;
        Ok(Reply::count(found.len()))
    })
}

fn find(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let (mut rank, mut count, mut within) = (1, None, 0);
    for option in arguments[2..].chunks(2) {
        match option {
            [word, value] if is(word, "rank") => rank = symmetric(value)?,
            [word, value] if is(word, "count") => {
                count = Some(at_least(0, value, "COUNT can't be negative")?)
            }
            [word, value] if is(word, "maxlen") => {
                within = at_least(0, value, "MAXLEN can't be negative")?
            }
            _ => return Err(Reply::syntax_error()),
        }
        if rank == 0 {
            return Err(Reply::error(
                "RANK can't be zero: use 1 to start from the first match, 2 from the second ... or \
                 use negative to start from the end of the list",
            ));
        }
    }
    let skipped = rank.unsigned_abs() as usize - 1;
    let wanted = (skipped, count.map_or(1, limit).min(MAX_ENTRIES + 1));
    let found = cell.list()?.find(&arguments[1], (rank < 0, limit(within)), wanted, &cell.pages)?;
    check_reply(found.len(), 0)?;
    let mut found = found.into_iter().map(Reply::count);
    Ok(match count {
        Some(_) => Reply::Array(found.collect()),
        None => found.next().unwrap_or(Reply::Null),
    })
}

fn blocking_shift(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let (from_last, to_last) = (is_last(&arguments[2], ENDS)?, is_last(&arguments[3], ENDS)?);
    timeout(&arguments[4])?;
    shift(cells, from_last, to_last)
}

/// Moves an element from the first key to the second.
fn shift(cells: &mut Cells, from_last: bool, to_last: bool) -> Outcome {
    let Some(Reply::Bulk(element)) = peek(&cells[0], (from_last, 1))?.pop() else {
        return Ok(Reply::Null);
    };
    // The push comes first, since it may fail, and a list that was empty in between would lose its deadline.
    push(&mut cells[1], to_last, std::slice::from_ref(&element))?;
    take(&mut cells[0], (from_last, 1))?;
    Ok(Reply::Bulk(element))
}
