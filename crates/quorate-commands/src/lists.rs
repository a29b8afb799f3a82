//! The commands on lists.

use bytes::Bytes;
use quorate_protocol::envelope::Kind::List;

use crate::collection::Collection;
use crate::command::{Cells, Outcome, Spec, VALUE, WRITE};
use crate::members::{self, is_last, name, positions};
use crate::table::{COUNTED, READ, joint, one};
use crate::words::{at_least, count, number, symmetric};
use crate::{Cell, Invocation, Keys, Reply, is};

const ENDS: [&str; 2] = ["left", "right"];
const LEFT: bool = false;
const RIGHT: bool = true;

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    one("lpush", -3, WRITE, |cell, it| push(cell, LEFT, &it[1..])),
    one("rpush", -3, WRITE, |cell, it| push(cell, RIGHT, &it[1..])),
    one("lpushx", -3, WRITE, |cell, it| push_if_present(cell, LEFT, it)),
    one("rpushx", -3, WRITE, |cell, it| push_if_present(cell, RIGHT, it)),
    one("lpop", -2, WRITE | VALUE, |cell, it| pop(cell, LEFT, it)),
    one("rpop", -2, WRITE | VALUE, |cell, it| pop(cell, RIGHT, it)),
    one("lset", 4, WRITE, set),
    one("linsert", 5, WRITE, insert),
    one("ltrim", 4, WRITE, trim),
    one("lrem", 4, WRITE, remove),
    one("llen", 2, READ, |cell, _| members::length(cell, List)),
    one("lindex", 3, VALUE, index),
    one("lrange", 4, VALUE, range),
    one("lpos", -3, VALUE, find),
    joint("lmove", 5, WRITE, Keys::Two, |cells, it| shift(cells, is_last(&it[2], ENDS)?, is_last(&it[3], ENDS)?)),
    joint("rpoplpush", 3, WRITE, Keys::Two, |cells, _| shift(cells, RIGHT, LEFT)),
    joint("lmpop", -4, WRITE, COUNTED, |cells, it| members::pop_first_present(cells, it, (List, ENDS), name)),
];

fn push(cell: &mut Cell, is_last: bool, elements: &[Bytes]) -> Outcome {
    cell.change(List, |list| {
        let elements = elements.iter().map(Bytes::as_ref);
        match is_last {
            RIGHT => list.splice(list.len()..list.len(), elements)?,
            LEFT => list.splice(0..0, elements.rev())?,
        }
        Ok(Reply::count(list.len()))
    })
}

fn push_if_present(cell: &mut Cell, is_last: bool, arguments: &[Bytes]) -> Outcome {
    if cell.is_present() { push(cell, is_last, &arguments[1..]) } else { Ok(Reply::Integer(0)) }
}

fn pop(cell: &mut Cell, is_last: bool, arguments: &Invocation) -> Outcome {
    match &arguments[1..] {
        [] => Ok(members::pop(cell, List, (is_last, 1), name)?.pop().unwrap_or(Reply::Null)),
        [word] => match count(word)? {
            _ if !cell.is_present() => Ok(Reply::NullArray),
            count => members::pop(cell, List, (is_last, count), name).map(Reply::Array),
        },
        _ => Err(Reply::wrong_arity(arguments.spec.name)),
    }
}

/// The position that an argument names, if the list has it.
fn position(list: &Collection, word: &[u8]) -> Result<Option<usize>, Reply> {
    let index = number(word)?;
    let position = if index < 0 { index + list.len() as i64 } else { index };
    Ok(usize::try_from(position).ok().filter(|position| *position < list.len()))
}

fn index(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let list = cell.collection(List)?;
    if list.is_empty() {
        return Ok(Reply::Null);
    }
    Ok(position(list, &arguments[1])?.map_or(Reply::Null, |position| name(list.at(position))))
}

fn set(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    if !cell.is_present() {
        return Err(Reply::no_such_key());
    }
    let position = position(cell.collection(List)?, &arguments[1])?;
    let position = position.ok_or_else(|| Reply::error("index out of range"))?;
    cell.change(List, |list| list.splice(position..position + 1, [&arguments[2][..]]))?;
    Ok(Reply::OK)
}

fn insert(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let is_after = is_last(&arguments[1], ["before", "after"])?;
    let list = cell.collection(List)?;
    let Some(pivot) = list.iter().position(|element| element.name == arguments[2]) else {
        return Ok(Reply::Integer(if list.is_empty() { 0 } else { -1 }));
    };
    let position = pivot + usize::from(is_after);
    cell.change(List, |list| {
        list.splice(position..position, [&arguments[3][..]])?;
        Ok(Reply::count(list.len()))
    })
}

fn range(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let (start, stop) = (number(&arguments[1])?, number(&arguments[2])?);
    let list = cell.collection(List)?;
    Ok(Reply::Array(list.range(positions(start, stop, list.len())).map(name).collect()))
}

fn trim(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let (start, stop) = (number(&arguments[1])?, number(&arguments[2])?);
    cell.change(List, |list| {
        let kept = positions(start, stop, list.len());
        list.remove((0..kept.start).chain(kept.end..list.len()));
        Ok(Reply::OK)
    })
}

/// The positions of `element` among the first or last `within` entries, from that end.
fn matches<'a>(
    list: &'a Collection,
    element: &'a [u8],
    (is_last, within): (bool, usize),
) -> impl Iterator<Item = usize> + 'a {
    let steps = 0..list.len().min(within);
    let positions = steps.map(move |step| if is_last { list.len() - 1 - step } else { step });
    positions.filter(move |position| list.at(*position).name == element)
}

/// A limit for which 0 stands for none.
fn limit(limit: usize) -> usize {
    if limit == 0 { usize::MAX } else { limit }
}

fn remove(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let count = symmetric(&arguments[1])?;
    cell.change(List, |list| {
        let found = matches(list, &arguments[2], (count < 0, usize::MAX));
        let found = Vec::from_iter(found.take(limit(count.unsigned_abs() as usize)));
        Ok(Reply::count(list.remove(found)))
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
    let found = matches(cell.collection(List)?, &arguments[1], (rank < 0, limit(within)));
    let mut found = found.skip(rank.unsigned_abs() as usize - 1).map(Reply::count);
    Ok(match count {
        Some(count) => Reply::Array(found.take(limit(count)).collect()),
        None => found.next().unwrap_or(Reply::Null),
    })
}

/// Moves an element from the first key to the second.
fn shift(cells: &mut Cells, from_last: bool, to_last: bool) -> Outcome {
    let source = cells[0].collection(List)?;
    let Some(last) = source.len().checked_sub(1) else { return Ok(Reply::Null) };
    let position = if from_last { last } else { 0 };
    let element = Bytes::copy_from_slice(source.at(position).name);
    if cells.are_one(0, 1) {
        // In one change, since a list that is empty in between would lose its deadline.
        cells[0].change(List, |list| {
            list.remove([position]);
            let position = if to_last { last } else { 0 };
            list.splice(position..position, [&element[..]])
        })?;
    } else {
        push(&mut cells[1], to_last, std::slice::from_ref(&element))?;
        cells[0].change(List, |list| Ok(list.remove([position])))?;
    }
    Ok(Reply::Bulk(element))
}
