//! The commands on sorted sets.

mod combine;
mod ranges;

use bytes::Bytes;
use foldhash::HashMap;
use quorate_engine::envelope::Kind::SortedSet;

use self::combine::{Operation, SOURCES, TARGET_AND_SOURCES};
use self::ranges::By;
use crate::collection::{Collection, Entry, Score, TooLarge};
use crate::command::{COMBINE, Cells, INTERSECT, Outcome, STORE, SUBTRACT, Spec, VALUE, WRITE};
use crate::floats::double;
use crate::members::{self, with_score};
use crate::pops::{from_first_present, timeout};
use crate::table::{COUNTED, READ, TIMED_AND_COUNTED, joint, one};
use crate::words::count;
use crate::{Cell, Invocation, Keys, Reply, is};

#[rustfmt::skip]
pub(crate) static SPECS: &[Spec] = &[
    one("zadd", -4, WRITE, |cell, it| add(cell, it, false)),
    one("zincrby", 4, WRITE, |cell, it| add(cell, it, true)),
    one("zrem", -3, WRITE, |cell, it| members::remove(cell, SortedSet, it)),
    one("zpopmin", -2, WRITE | VALUE, |cell, it| pop(cell, it, false)),
    one("zpopmax", -2, WRITE | VALUE, |cell, it| pop(cell, it, true)),
    one("zremrangebyrank", 4, WRITE, |cell, it| ranges::remove(cell, it, By::Rank)),
    one("zremrangebyscore", 4, WRITE, |cell, it| ranges::remove(cell, it, By::Score)),
    one("zremrangebylex", 4, WRITE, |cell, it| ranges::remove(cell, it, By::Name)),
    one("zcard", 2, READ, |cell, _| members::length(cell, SortedSet)),
    one("zscore", 3, READ, |cell, it| Ok(score(cell.collection(SortedSet)?, &it[1]))),
    one("zmscore", -3, VALUE, scores),
    one("zrank", -3, READ, |cell, it| rank(cell, it, false)),
    one("zrevrank", -3, READ, |cell, it| rank(cell, it, true)),
    one("zcount", 4, READ, |cell, it| ranges::count(cell, it, By::Score)),
    one("zlexcount", 4, READ, |cell, it| ranges::count(cell, it, By::Name)),
    one("zrange", -4, VALUE, |cell, it| ranges::show(cell, it, None)),
    one("zrevrange", -4, VALUE, |cell, it| ranges::show(cell, it, Some((By::Rank, true)))),
    one("zrangebyscore", -4, VALUE, |cell, it| ranges::show(cell, it, Some((By::Score, false)))),
    one("zrevrangebyscore", -4, VALUE, |cell, it| ranges::show(cell, it, Some((By::Score, true)))),
    one("zrangebylex", -4, VALUE, |cell, it| ranges::show(cell, it, Some((By::Name, false)))),
    one("zrevrangebylex", -4, VALUE, |cell, it| ranges::show(cell, it, Some((By::Name, true)))),
    one("zrandmember", -2, VALUE, |cell, it| members::random(cell, SortedSet, it)),
    one("zscan", -3, VALUE, |cell, it| members::scan(cell, SortedSet, it)),
    joint("zrangestore", -5, STORE, Keys::Two, ranges::store),
    joint("zmpop", -4, WRITE, COUNTED, |cells, it| pop_several(cells, it)),
    joint("bzmpop", -5, WRITE, TIMED_AND_COUNTED, |cells, it| timeout(&it[0]).and_then(|_| pop_several(cells, &it[1..]))),
    joint("bzpopmin", -3, WRITE | VALUE, Keys::AllButLast, |cells, it| blocking_pop(cells, it, false)),
    joint("bzpopmax", -3, WRITE | VALUE, Keys::AllButLast, |cells, it| blocking_pop(cells, it, true)),
    joint("zunion", -3, COMBINE, SOURCES, |cells, it| combine::show(cells, it, Operation::Union)),
    joint("zinter", -3, INTERSECT, SOURCES, |cells, it| combine::show(cells, it, Operation::Intersection)),
    joint("zdiff", -3, SUBTRACT, SOURCES, |cells, it| combine::show(cells, it, Operation::Difference)),
    joint("zunionstore", -4, STORE | COMBINE, TARGET_AND_SOURCES, |cells, it| combine::store(cells, it, Operation::Union)),
    joint("zinterstore", -4, STORE | INTERSECT, TARGET_AND_SOURCES, |cells, it| combine::store(cells, it, Operation::Intersection)),
    joint("zdiffstore", -4, STORE | SUBTRACT, TARGET_AND_SOURCES, |cells, it| combine::store(cells, it, Operation::Difference)),
    joint("zintercard", -3, INTERSECT, SOURCES, combine::count),
];

fn put<'a>(
    set: &mut Collection,
    members: impl IntoIterator<Item = (&'a [u8], f64)>,
) -> Result<usize, TooLarge> {
    set.put(members.into_iter().map(|(name, score)| (name, Score::new(score))))
}

pub(crate) fn build<'a>(
    members: impl IntoIterator<Item = (&'a [u8], f64)>,
) -> Result<Collection, TooLarge> {
    let mut set = Collection::new(SortedSet);
    put(&mut set, members).map(|_| set)
}

fn nested(member: Entry) -> Reply {
    Reply::Array(<[Reply; 2]>::from(with_score(member)).into())
}

fn score(set: &Collection, member: &[u8]) -> Reply {
    set.get(member).map_or(Reply::Null, |member| Reply::Double(member.score()))
}

fn scores(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let set = cell.collection(SortedSet)?;
    Ok(Reply::Array(arguments[1..].iter().map(|member| score(set, member)).collect()))
}

fn rank(cell: &Cell, arguments: &Invocation, is_reversed: bool) -> Outcome {
    let has_score = match &arguments[2..] {
        [] => false,
        [word] if is(word, "withscore") => true,
        [_] => return Err(Reply::syntax_error()),
        _ => return Err(Reply::wrong_arity(arguments.spec.name)),
    };
    let set = cell.collection(SortedSet)?;
    let Some(position) = set.position(&arguments[1]) else {
        return Ok(if has_score { Reply::NullArray } else { Reply::Null });
    };
    let rank = Reply::count(if is_reversed { set.len() - 1 - position } else { position });
    let score = Reply::Double(set.at(position).score());
    Ok(if has_score { Reply::Array(vec![rank, score]) } else { rank })
}

fn pop(cell: &mut Cell, arguments: &[Bytes], is_last: bool) -> Outcome {
    match &arguments[1..] {
        [] => {
            let popped = members::pop(cell, SortedSet, (is_last, 1), nested)?.pop();
            Ok(popped.unwrap_or(Reply::Array(Vec::new())))
        }
        [word] => {
            members::pop(cell, SortedSet, (is_last, count(word)?), with_score).map(Reply::Pairs)
        }
        _ => Err(Reply::syntax_error()),
    }
}

fn pop_several(cells: &mut Cells, arguments: &[Bytes]) -> Outcome {
    let pop = |cell: &mut Cell, end| members::pop(cell, SortedSet, end, nested);
    members::pop_first_present(cells, arguments, ["min", "max"], pop)
}

fn blocking_pop(cells: &mut Cells, arguments: &[Bytes], is_last: bool) -> Outcome {
    from_first_present(cells, arguments, |cell| {
        let popped = members::pop(cell, SortedSet, (is_last, 1), with_score)?;
        Ok(popped.into_iter().flat_map(<[Reply; 2]>::from).collect())
    })
}

/// The options of `ZADD`.
#[derive(Default)]
struct Options {
    only_new: bool,
    only_old: bool,
    only_greater: bool,
    only_less: bool,
    counts_changes: bool,
    increments: bool,
}

impl Options {
    /// Returns the scores and members that follow the options too.
    fn parse(mut words: &[Bytes], increments: bool) -> Result<(Self, &[[Bytes; 2]]), Reply> {
        let mut options = Self { increments, ..Self::default() };
        while let [word, rest @ ..] = words {
            *match () {
                () if is(word, "nx") => &mut options.only_new,
                () if is(word, "xx") => &mut options.only_old,
                () if is(word, "gt") => &mut options.only_greater,
                () if is(word, "lt") => &mut options.only_less,
                () if is(word, "ch") => &mut options.counts_changes,
                () if is(word, "incr") => &mut options.increments,
                () => break,
            } = true;
            words = rest;
        }
        let (pairs @ [_, ..], []) = words.as_chunks() else { return Err(Reply::syntax_error()) };
        let exclusive = [options.only_new, options.only_greater, options.only_less];
        Err(Reply::error(if options.only_new && options.only_old {
            "XX and NX options at the same time are not compatible"
        } else if exclusive.into_iter().filter(|it| *it).count() > 1 {
            "GT, LT, and/or NX options at the same time are not compatible"
        } else if options.increments && pairs.len() > 1 {
            "INCR option supports a single increment-element pair"
        } else {
            return Ok((options, pairs));
        }))
    }

    /// A member's new score, unless an option forbids it.
    fn decide(&self, old: Option<f64>, given: f64) -> Result<Option<f64>, Reply> {
        let Some(old) = old else { return Ok((!self.only_old).then_some(given)) };
        let new = if self.increments { old + given } else { given };
        if new.is_nan() && !self.only_new {
            return Err(Reply::error("resulting score is not a number (NaN)"));
        }
        let is_refused =
            self.only_new || self.only_greater && new <= old || self.only_less && new >= old;
        Ok((!is_refused).then_some(new))
    }
}

fn add(cell: &mut Cell, arguments: &[Bytes], increments: bool) -> Outcome {
    let (options, pairs) = Options::parse(&arguments[1..], increments)?;
    let scores = pairs.iter().map(|[score, _]| double(score)).collect::<Option<Vec<_>>>();
    let scores = scores.ok_or_else(Reply::not_a_float)?;
    let set = cell.collection(SortedSet)?;
    let (mut accepted, mut changes, mut last) = (HashMap::<&[u8], f64>::default(), 0, None);
    for ([_, member], given) in pairs.iter().zip(scores) {
        let old = accepted.get(&member[..]).copied().or_else(|| set.get(member).map(Entry::score));
        last = options.decide(old, given)?;
        accepted.extend(last.map(|new| (&member[..], new)));
        changes += i64::from(last.is_some() && last != old);
    }
    let added =
        if accepted.is_empty() { 0 } else { cell.change(SortedSet, |set| put(set, accepted))? };
    Ok(match options {
        Options { increments: true, .. } => last.map_or(Reply::Null, Reply::Double),
        Options { counts_changes: true, .. } => Reply::Integer(changes),
        _ => Reply::count(added),
    })
}
