//! The commands on sets.

use bytes::Bytes;
use quorate_engine::envelope::Kind::Set;

use crate::collection::{Collection, by_name};
use crate::command::{COMBINE, Cells, INTERSECT, Outcome, STORE, SUBTRACT, Spec, VALUE, WRITE};
use crate::members::{self, bulk, name, sources};
use crate::table::{READ, joint, one};
use crate::words::{count, counted_keys};
use crate::{Cell, Invocation, Keys, Reply};

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    one("sadd", -3, WRITE, |cell, it| add(cell, &it[1..]).map(Reply::count)),
    one("srem", -3, WRITE, |cell, it| members::remove(cell, Set, it)),
    one("spop", -2, WRITE | VALUE, pop),
    one("scard", 2, READ, |cell, _| members::length(cell, Set)),
    one("sismember", 3, READ, |cell, it| Ok(has(cell.collection(Set)?, &it[1]))),
    one("smismember", -3, VALUE, has_each),
    one("smembers", 2, VALUE, |cell, _| Ok(Reply::Set(cell.collection(Set)?.iter().map(name).collect()))),
    one("srandmember", -2, VALUE, |cell, it| members::random(cell, Set, it)),
    one("sscan", -3, VALUE, |cell, it| members::scan(cell, Set, it)),
    joint("smove", 4, WRITE, Keys::Two, shift),
    joint("sinter", -2, INTERSECT, Keys::All, |cells, _| show(cells, intersection)),
    joint("sunion", -2, COMBINE, Keys::All, |cells, _| show(cells, union)),
    joint("sdiff", -2, SUBTRACT, Keys::All, |cells, _| show(cells, difference)),
    joint("sinterstore", -3, STORE | INTERSECT, Keys::All, |cells, _| store(cells, intersection)),
    joint("sunionstore", -3, STORE | COMBINE, Keys::All, |cells, _| store(cells, union)),
    joint("sdiffstore", -3, STORE | SUBTRACT, Keys::All, |cells, _| store(cells, difference)),
    joint("sintercard", -3, INTERSECT, Keys::Movable(counted), count_common),
];

type Combine = for<'a> fn(&[&'a Collection]) -> Vec<&'a [u8]>;

fn has(set: &Collection, member: &[u8]) -> Reply {
    Reply::Integer(set.get(member).is_some().into())
}

fn has_each(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let set = cell.collection(Set)?;
    Ok(Reply::Array(arguments[1..].iter().map(|member| has(set, member)).collect()))
}

fn add(cell: &mut Cell, members: &[Bytes]) -> Result<usize, Reply> {
    cell.change(Set, |set| set.put(members.iter().map(|member| (&member[..], []))))
}

fn pop(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let count = match &arguments[1..] {
        [] => None,
        [word] => Some(count(word)?),
        _ => return Err(Reply::syntax_error()),
    };
    let set = cell.collection(Set)?;
    let drawn = members::sample(set.len(), count.unwrap_or(1), arguments.seed);
    let mut popped = Vec::from_iter(drawn.iter().map(|position| name(set.at(*position))));
    if !drawn.is_empty() {
        cell.change(Set, |set| Ok(set.remove(drawn)))?;
    }
    Ok(if count.is_some() { Reply::Set(popped) } else { popped.pop().unwrap_or(Reply::Null) })
}

/// Moves a member from the first key to the second.
fn shift(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let member = &arguments[2..];
    if !cells[0].is_present() {
        return Ok(Reply::Integer(0));
    }
    let is_member = cells[0].collection(Set)?.get(&member[0]).is_some();
    let is_new = cells[1].collection(Set)?.get(&member[0]).is_none();
    if is_member && !cells.are_one(0, 1) {
        is_new.then(|| add(&mut cells[1], member)).transpose()?;
        cells[0].change(Set, |set| Ok(set.remove_names(member)))?;
    }
    Ok(Reply::Integer(is_member.into()))
}

fn intersection<'a>(sets: &[&'a Collection]) -> Vec<&'a [u8]> {
    members::common(sets).map(|member| member.name).collect()
}

fn difference<'a>(sets: &[&'a Collection]) -> Vec<&'a [u8]> {
    members::difference(sets).map(|member| member.name).collect()
}

fn union<'a>(sets: &[&'a Collection]) -> Vec<&'a [u8]> {
    let mut all = Vec::from_iter(sets.iter().flat_map(|set| set.iter()).map(|member| member.name));
    all.sort_by(|first, second| by_name(first, second));
    all.dedup();
    all
}

fn show(cells: &Cells, combine: Combine) -> Outcome {
    Ok(Reply::Set(combine(&sources(cells, 0, |_| Set)?).into_iter().map(bulk).collect()))
}

fn store(cells: &mut Cells, combine: Combine) -> Outcome {
    let (mut set, members) = (Collection::new(Set), combine(&sources(cells, 1, |_| Set)?));
    let set = set.put(members.into_iter().map(|member| (member, []))).map(|_| set);
    cells[0].replace(set)
}

fn counted(_: &str, arguments: &[Bytes]) -> Result<Vec<Bytes>, Reply> {
    let too_few = || Reply::error("Number of keys can't be greater than number of args");
    counted_keys(arguments)?.ok_or_else(too_few)
}

fn count_common(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let count = members::count_common(&arguments[1 + cells.len()..])?;
    Ok(count(&sources(cells, 0, |_| Set)?))
}
