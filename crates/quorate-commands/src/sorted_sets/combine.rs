//! Unions, intersections and differences of sorted sets. A plain set counts as one whose scores are 1.

use bytes::Bytes;
use foldhash::HashMap;
use quorate_engine::envelope::Kind;

use crate::collection::{Collection, Entry};
use crate::command::{Cells, Outcome};
use crate::floats::double;
use crate::members::{self, bulk};
use crate::words::{counted_keys, number};
use crate::{Invocation, Keys, Reply, is};

pub(super) const SOURCES: Keys = Keys::Movable(source_keys);
pub(super) const TARGET_AND_SOURCES: Keys = Keys::Movable(|name, arguments| {
    Ok([&arguments[..1], &source_keys(name, &arguments[1..])?].concat())
});

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Operation {
    Union,
    Intersection,
    Difference,
}

type Members<'a> = Vec<(&'a [u8], f64)>;

fn source_keys(name: &str, arguments: &[Bytes]) -> Result<Vec<Bytes>, Reply> {
    if number(&arguments[0])? < 1 {
        return Err(Reply::error(format_args!(
            "at least 1 input key is needed for '{name}' command"
        )));
    }
    counted_keys(arguments)?.ok_or_else(Reply::syntax_error)
}

fn sources<'a>(cells: &'a Cells, first: usize) -> Result<Vec<&'a Collection>, Reply> {
    let is_plain = |kind: &Kind| *kind == Kind::Set;
    members::sources(cells, first, |cell| cell.kind().filter(is_plain).unwrap_or(Kind::SortedSet))
}

fn score(source: &Collection, member: Entry) -> f64 {
    if source.kind() == Kind::Set { 1.0 } else { member.score() }
}

/// Infinities of both signs add up to 0, and so does an infinity times 0.
fn or_zero(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn aggregate(word: &[u8]) -> Result<fn(f64, f64) -> f64, Reply> {
    Ok(match () {
        () if is(word, "sum") => |total, next| or_zero(total + next),
        () if is(word, "min") => |least, next| if next < least { next } else { least },
        () if is(word, "max") => |most, next| if next > most { next } else { most },
        () => return Err(Reply::syntax_error()),
    })
}

/// Returns the members in no order, and whether their scores are asked for.
fn combine<'a>(
    cells: &'a Cells,
    arguments: &[Bytes],
    operation: Operation,
    is_stored: bool,
) -> Result<(Members<'a>, bool), Reply> {
    let sets = sources(cells, is_stored.into())?;
    let mut weighted = Vec::from_iter(sets.iter().map(|set| (*set, 1.0)));
    let (mut merge, mut has_scores) = (aggregate(b"sum")?, false);
    let (mut options, merges) = (&arguments[1 + cells.len()..], operation != Operation::Difference);
    while let Some(option) = options.split_off_first() {
        if merges && is(option, "weights") {
            let words = options.split_off(..sets.len()).ok_or_else(Reply::syntax_error)?;
            for ((_, weight), word) in weighted.iter_mut().zip(words) {
                *weight =
                    double(word).ok_or_else(|| Reply::error("weight value is not a float"))?;
            }
        } else if merges && is(option, "aggregate") {
            merge = aggregate(options.split_off_first().ok_or_else(Reply::syntax_error)?)?;
        } else if !is_stored && is(option, "withscores") {
            has_scores = true;
        } else {
            return Err(Reply::syntax_error());
        }
    }
    // Sums are rounded at each step, so they are made in Redis's order.
    weighted.sort_by_key(|(set, _)| set.len());
    let members = match operation {
        Operation::Difference => {
            members::difference(&sets).map(|member| (member.name, score(sets[0], member))).collect()
        }
        Operation::Intersection => {
            let total = |name| {
                let weigh =
                    |(set, weight): &(&Collection, f64)| Some(weight * score(set, set.get(name)?));
                let mut scores = weighted.iter().filter_map(weigh);
                let first = or_zero(scores.next().expect("every set has the member"));
                scores.fold(first, merge)
            };
            members::common(&sets).map(|member| (member.name, total(member.name))).collect()
        }
        Operation::Union => {
            let mut totals = HashMap::<&[u8], f64>::default();
            for (set, weight) in weighted {
                for member in set.iter() {
                    let next = or_zero(weight * score(set, member));
                    totals
                        .entry(member.name)
                        .and_modify(|it| *it = merge(*it, next))
                        .or_insert(next);
                }
            }
            totals.into_iter().collect()
        }
    };
    Ok((members, has_scores))
}

pub(super) fn show(cells: &Cells, arguments: &[Bytes], operation: Operation) -> Outcome {
    let (mut members, has_scores) = combine(cells, arguments, operation, false)?;
    members.sort_unstable_by(|a, b| (a.1, a.0).partial_cmp(&(b.1, b.0)).expect("no score is NaN"));
    let members = members.into_iter().map(|(name, score)| (bulk(name), Reply::Double(score)));
    Ok(match has_scores {
        true => Reply::Pairs(members.collect()),
        false => Reply::Array(members.map(|(name, _)| name).collect()),
    })
}

pub(super) fn store(cells: &mut Cells, arguments: &[Bytes], operation: Operation) -> Outcome {
    let set = super::build(combine(cells, arguments, operation, true)?.0);
    cells[0].replace(set)
}

pub(super) fn count(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let sets = sources(cells, 0)?;
    Ok(members::count_common(&arguments[1 + cells.len()..])?(&sets))
}
