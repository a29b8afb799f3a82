//! What the commands on different kinds of collection have in common.

use std::ops::Range;

use bytes::Bytes;
use quorate_engine::envelope::Kind;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::collection::{Collection, Entry};
use crate::command::{Cells, Outcome};
use crate::words::{at_least, number, symmetric};
use crate::{Cell, Invocation, Pattern, Reply, format_double, is};

/// A command that can repeat entries, or reads a list, may reply with this many bytes.
const MAX_REPLY: usize = 16 << 20;
/// No more entries than this fit such a reply.
pub(crate) const MAX_ENTRIES: usize = MAX_REPLY / size_of::<Reply>();
/// A command may combine collections with this many entries together.
const MAX_COMBINED: usize = 1 << 22;

/// A copy, since a slice would keep its whole record in memory.
pub(crate) fn bulk(bytes: &[u8]) -> Reply {
    Reply::Bulk(Bytes::copy_from_slice(bytes))
}

pub(crate) fn name(entry: Entry) -> Reply {
    bulk(entry.name)
}

pub(crate) fn with_value(entry: Entry) -> (Reply, Reply) {
    (bulk(entry.name), bulk(entry.value))
}

pub(crate) fn with_score(entry: Entry) -> (Reply, Reply) {
    (bulk(entry.name), Reply::Double(entry.score()))
}

pub(crate) fn all(collection: &Collection) -> Reply {
    let entries = collection.iter();
    match collection.kind() {
        Kind::Hash => Reply::Map(entries.map(with_value).collect()),
        Kind::SortedSet => Reply::Pairs(entries.map(with_score).collect()),
        Kind::Set => Reply::Set(entries.map(name).collect()),
        _ => Reply::Array(entries.map(name).collect()),
    }
}

pub(crate) fn length(cell: &Cell, kind: Kind) -> Outcome {
    Ok(Reply::count(cell.collection(kind)?.len()))
}

/// `HDEL`, `SREM` and `ZREM`.
pub(crate) fn remove(cell: &mut Cell, kind: Kind, arguments: &[Bytes]) -> Outcome {
    cell.change(kind, |collection| Ok(Reply::count(collection.remove_names(&arguments[1..]))))
}

/// Fails if a reply of `count` entries, which have `bytes` together, would be too large.
pub(crate) fn check_reply(count: usize, bytes: usize) -> Result<(), Reply> {
    match count.saturating_mul(size_of::<Reply>()).saturating_add(bytes) {
        ..=MAX_REPLY => Ok(()),
        _ => {
            Err(Reply::past_limit(format_args!("the reply would be longer than {MAX_REPLY} bytes")))
        }
    }
}

/// Gathers entries for a reply, unless that would be too large.
pub(crate) fn bounded<T>(
    items: impl Iterator<Item = T>,
    size: impl Fn(&T) -> usize,
) -> Result<Vec<T>, Reply> {
    let mut bytes = 0;
    let admit = |(item, count)| {
        bytes += size(&item);
        check_reply(count, bytes).map(|()| item)
    };
    items.zip(1..).map(admit).collect()
}

/// The positions from `start` to `stop`, both included. Negative ones count from the end.
pub(crate) fn positions(start: i64, stop: i64, length: usize) -> Range<usize> {
    let length = length as i64;
    let [start, stop] = [start, stop].map(|it| if it < 0 { it + length } else { it });
    let start = start.clamp(0, length);
    start as usize..stop.saturating_add(1).clamp(start, length) as usize
}

/// The same positions, counted from the other end.
pub(crate) fn mirror(positions: Range<usize>, length: usize) -> Range<usize> {
    length - positions.end..length - positions.start
}

/// Up to `count` different positions, at random.
pub(crate) fn sample(length: usize, count: usize, seed: u64) -> Vec<usize> {
    rand::seq::index::sample(&mut StdRng::seed_from_u64(seed), length, count.min(length)).into_vec()
}

/// `HRANDFIELD`, `SRANDMEMBER` and `ZRANDMEMBER`.
pub(crate) fn random(cell: &Cell, kind: Kind, arguments: &Invocation) -> Outcome {
    let Some(count) = arguments.get(1) else {
        let collection = cell.collection(kind)?;
        let drawn = sample(collection.len(), 1, arguments.seed);
        return Ok(drawn.first().map_or(Reply::Null, |position| name(collection.at(*position))));
    };
    if kind == Kind::Set && arguments.len() > 2 {
        return Err(Reply::syntax_error());
    }
    let count = symmetric(count)?;
    let has_pairs = match &arguments[2..] {
        [] => false,
        [word] if is(word, if kind == Kind::Hash { "withvalues" } else { "withscores" }) => true,
        _ => return Err(Reply::syntax_error()),
    };
    if has_pairs && count.abs() > i64::MAX / 2 {
        return Err(Reply::error("value is out of range"));
    }
    let collection = cell.collection(kind)?;
    let (length, wanted) = (collection.len(), count.unsigned_abs() as usize);
    let drawn = if count >= 0 || length == 0 {
        Vec::from_iter(
            sample(length, wanted, arguments.seed).into_iter().map(|it| collection.at(it)),
        )
    } else {
        let mut random = StdRng::seed_from_u64(arguments.seed);
        let entries = (0..wanted).map(|_| collection.at(random.random_range(0..length)));
        bounded(entries, |entry| entry.name.len() + usize::from(has_pairs) * entry.value.len())?
    };
    Ok(match (has_pairs, kind) {
        (false, _) => Reply::Array(drawn.into_iter().map(name).collect()),
        (true, Kind::Hash) => Reply::Pairs(drawn.into_iter().map(with_value).collect()),
        (true, _) => Reply::Pairs(drawn.into_iter().map(with_score).collect()),
    })
}

/// The least memory of the entries that [`random`] repeats.
pub(crate) fn cost_of_repeats(arguments: &[Bytes]) -> usize {
    let count = arguments.get(1).and_then(|word| number(word).ok()).unwrap_or(0);
    (count.min(0).unsigned_abs() as usize).min(MAX_ENTRIES) * size_of::<Reply>()
}

/// The cursor of `SCAN` and its kin.
pub fn cursor(word: &[u8]) -> Result<u64, Reply> {
    let cursor = str::from_utf8(word).ok().and_then(|text| text.parse().ok());
    cursor.ok_or_else(|| Reply::error("invalid cursor"))
}

/// `HSCAN`, `SSCAN` and `ZSCAN`. The whole record has been read, so one call gives every entry, as it
/// does for a small collection in Redis.
pub(crate) fn scan(cell: &Cell, kind: Kind, arguments: &[Bytes]) -> Outcome {
    cursor(&arguments[1])?;
    let (mut pattern, mut has_pairs) = (None, kind != Kind::Set);
    let collection = cell.collection(kind)?;
    let mut options = arguments[2..].iter().filter(|_| !collection.is_empty());
    while let Some(option) = options.next() {
        let mut value = || options.next().ok_or_else(Reply::syntax_error);
        match kind {
            _ if is(option, "match") => pattern = Some(Pattern::new(value()?)?),
            _ if is(option, "count") && number(value()?)? >= 1 => {}
            Kind::Hash if is(option, "novalues") => has_pairs = false,
            Kind::SortedSet if is(option, "noscores") => has_pairs = false,
            _ if is(option, "novalues") => {
                Err(Reply::error("NOVALUES option can only be used in HSCAN"))?
            }
            _ if is(option, "noscores") => {
                Err(Reply::error("NOSCORES option can only be used in ZSCAN"))?
            }
            _ => Err(Reply::syntax_error())?,
        }
    }
    let mut items = Vec::new();
    let is_wanted = |entry: &Entry| pattern.as_ref().is_none_or(|it| it.matches(entry.name));
    for entry in collection.iter().filter(is_wanted) {
        items.push(name(entry));
        items.extend(has_pairs.then(|| match kind {
            Kind::Hash => bulk(entry.value),
            _ => Reply::Bulk(format_double(entry.score()).into()),
        }));
    }
    Ok(Reply::Array(vec![Reply::text("0"), Reply::Array(items)]))
}

/// The collections of a command's keys from the `first` on.
pub(crate) fn sources<'a>(
    cells: &'a Cells,
    first: usize,
    kind_of: impl Fn(&Cell) -> Kind,
) -> Result<Vec<&'a Collection>, Reply> {
    let open = |position| cells[position].collection(kind_of(&cells[position]));
    let sources = (first..cells.len()).map(open).collect::<Result<Vec<_>, _>>()?;
    if sources.iter().map(|source| source.len()).sum::<usize>() > MAX_COMBINED {
        return Err(Reply::past_limit(format_args!(
            "a command may combine {MAX_COMBINED} members"
        )));
    }
    Ok(sources)
}

/// The entries of the smallest source that all the others have too.
pub(crate) fn common<'a>(sources: &[&'a Collection]) -> impl Iterator<Item = Entry<'a>> {
    let smallest = sources.iter().min_by_key(|source| source.len()).expect("there is a key");
    smallest.iter().filter(|entry| sources.iter().all(|source| source.get(entry.name).is_some()))
}

/// The entries of the first source that none of the others has.
pub(crate) fn difference<'a>(sources: &[&'a Collection]) -> impl Iterator<Item = Entry<'a>> {
    let first = sources[0];
    // It searches those that are larger than the first, and gathers the members of the rest.
    let (larger, rest): (Vec<&Collection>, Vec<_>) =
        sources[1..].iter().partition(|it| it.len() > first.len());
    let rest = foldhash::HashSet::from_iter(rest.iter().flat_map(|it| it.iter()).map(|it| it.name));
    first.iter().filter(move |entry| {
        !rest.contains(entry.name) && larger.iter().all(|source| source.get(entry.name).is_none())
    })
}

/// `SINTERCARD` and `ZINTERCARD`, given the options after their keys.
pub(crate) fn count_common(options: &[Bytes]) -> Result<impl Fn(&[&Collection]) -> Reply, Reply> {
    let mut limit = 0;
    for option in options.chunks(2) {
        match option {
            [word, value] if is(word, "limit") => {
                limit = at_least(0, value, "LIMIT can't be negative")?
            }
            _ => return Err(Reply::syntax_error()),
        }
    }
    let limit = if limit == 0 { usize::MAX } else { limit };
    Ok(move |sources: &[&Collection]| Reply::count(common(sources).take(limit).count()))
}

/// Removes up to `count` entries from one end, and shows each in that order.
pub(crate) fn pop<T>(
    cell: &mut Cell,
    kind: Kind,
    (is_last, count): (bool, usize),
    show: impl Fn(Entry) -> T,
) -> Result<Vec<T>, Reply> {
    if cell.collection(kind)?.is_empty() || count == 0 {
        return Ok(Vec::new());
    }
    cell.change(kind, |collection| {
        let first = 0..count.min(collection.len());
        let positions = if is_last { mirror(first, collection.len()) } else { first };
        let mut popped = Vec::from_iter(collection.range(positions.clone()).map(show));
        collection.remove(positions);
        if is_last {
            popped.reverse();
        }
        Ok(popped)
    })
}

/// Whether a word names the last of two `ends`.
pub(crate) fn is_last(word: &[u8], ends: [&str; 2]) -> Result<bool, Reply> {
    ends.iter().position(|end| is(word, end)).map(|it| it == 1).ok_or_else(Reply::syntax_error)
}

/// `LMPOP` and `ZMPOP`.
pub(crate) fn pop_first_present(
    cells: &mut Cells,
    arguments: &[Bytes],
    ends: [&str; 2],
    pop: impl FnOnce(&mut Cell, (bool, usize)) -> Result<Vec<Reply>, Reply>,
) -> Outcome {
    let (keys, options) = arguments[1..].split_at(cells.len());
    let is_last = is_last(options.first().ok_or_else(Reply::syntax_error)?, ends)?;
    let count = match &options[1..] {
        [] => 1,
        [word, count, rest @ ..] if is(word, "count") => {
            let count = at_least(1, count, "count should be greater than 0")?;
            rest.is_empty().then_some(count).ok_or_else(Reply::syntax_error)?
        }
        _ => return Err(Reply::syntax_error()),
    };
    let Some(position) = (0..keys.len()).find(|position| cells[*position].is_present()) else {
        return Ok(Reply::NullArray);
    };
    let popped = pop(&mut cells[position], (is_last, count))?;
    Ok(Reply::Array(vec![bulk(&keys[position]), Reply::Array(popped)]))
}
