//! The commands on hashes.

use bytes::Bytes;
use quorate_engine::envelope::Kind::Hash;

use crate::collection::Entry;
use crate::command::{Outcome, Spec, VALUE, WRITE};
use crate::floats::LongDouble;
use crate::members::{self, bounded, bulk, with_value};
use crate::table::{READ, one};
use crate::words::number;
use crate::{Cell, Invocation, Reply, integer};

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    one("hset", -4, WRITE, |cell, it| set(cell, it).map(Reply::count)),
    one("hmset", -4, WRITE, |cell, it| set(cell, it).map(|_| Reply::OK)),
    one("hsetnx", 4, WRITE, set_if_absent),
    one("hincrby", 4, WRITE, add),
    one("hincrbyfloat", 4, WRITE, add_float),
    one("hdel", -3, WRITE, |cell, it| members::remove(cell, Hash, it)),
    one("hgetdel", -5, WRITE | VALUE, take),
    one("hget", 3, VALUE, |cell, it| Ok(value(field(cell, it)?))),
    one("hmget", -3, VALUE, |cell, it| values(cell, it[1..].iter().map(Some))),
    one("hexists", 3, READ, |cell, it| Ok(Reply::Integer(field(cell, it)?.is_some().into()))),
    one("hstrlen", 3, READ, |cell, it| Ok(Reply::count(field(cell, it)?.map_or(0, |it| it.value.len())))),
    one("hlen", 2, READ, |cell, _| members::length(cell, Hash)),
    one("hkeys", 2, VALUE, |cell, _| list(cell, members::name).map(Reply::Array)),
    one("hvals", 2, VALUE, |cell, _| list(cell, |entry| bulk(entry.value)).map(Reply::Array)),
    one("hgetall", 2, VALUE, |cell, _| list(cell, with_value).map(Reply::Map)),
    one("hrandfield", -2, VALUE, |cell, it| members::random(cell, Hash, it)),
    one("hscan", -3, VALUE, |cell, it| members::scan(cell, Hash, it)),
];

/// The field that the argument after the key names.
fn field<'a>(cell: &'a Cell, arguments: &[Bytes]) -> Result<Option<Entry<'a>>, Reply> {
    Ok(cell.collection(Hash)?.get(&arguments[1]))
}

fn value(field: Option<Entry>) -> Reply {
    field.map_or(Reply::Null, |field| bulk(field.value))
}

fn values<'a>(cell: &Cell, names: impl Iterator<Item = Option<&'a Bytes>>) -> Outcome {
    let hash = cell.collection(Hash)?;
    bounded(names.map(|name| value(name.and_then(|it| hash.get(it)))), Reply::size)
        .map(Reply::Array)
}

fn list<T>(cell: &Cell, show: fn(Entry) -> T) -> Result<Vec<T>, Reply> {
    Ok(cell.collection(Hash)?.iter().map(show).collect())
}

/// Returns how many fields are new.
fn set(cell: &mut Cell, arguments: &Invocation) -> Result<usize, Reply> {
    let (pairs, []) = arguments[1..].as_chunks() else {
        return Err(Reply::wrong_arity(arguments.spec.name));
    };
    cell.change(Hash, |hash| hash.put(pairs.iter().map(|[name, value]| (&name[..], value))))
}

fn set_if_absent(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let is_absent = field(cell, arguments)?.is_none();
    Ok(Reply::count(if is_absent { set(cell, arguments)? } else { 0 }))
}

fn add(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let amount = number(&arguments[2])?;
    let old = field(cell, arguments)?.map_or(Some(0), |field| integer(field.value));
    let old = old.ok_or_else(|| Reply::error("hash value is not an integer"))?;
    let sum = old.checked_add(amount).ok_or_else(Reply::overflow)?;
    cell.change(Hash, |hash| hash.put([(&arguments[1][..], itoa::Buffer::new().format(sum))]))?;
    Ok(Reply::Integer(sum))
}

fn add_float(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let amount = LongDouble::parse(&arguments[2]).ok_or_else(Reply::not_a_float)?;
    if !amount.is_finite() {
        return Err(Reply::error("value is NaN or Infinity"));
    }
    let old = LongDouble::parse(field(cell, arguments)?.map_or(b"0", |field| field.value));
    let sum = old.ok_or_else(|| Reply::error("hash value is not a float"))?.sum(amount)?;
    cell.change(Hash, |hash| hash.put([(&arguments[1][..], &sum)]))?;
    Ok(Reply::Bulk(sum))
}

fn take(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let names = &arguments[3..];
    if number(&arguments[2])? != names.len() as i64 {
        return Err(Reply::error(
            "numfields should be greater than 0 and match the provided number of fields",
        ));
    }
    // A field that is named again has gone by then.
    let mut taken = foldhash::HashSet::default();
    let reply = values(cell, names.iter().map(|name| taken.insert(name).then_some(name)))?;
    cell.change(Hash, |hash| Ok(hash.remove_names(names)))?;
    Ok(reply)
}
