//! The commands on a range of a sorted set.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use quorate_engine::envelope::Kind::SortedSet;

use crate::collection::{Collection, Entry};
use crate::command::{Cells, Outcome};
use crate::floats::bound;
use crate::members::{mirror, name, positions, with_score};
use crate::words::number;
use crate::{Cell, Invocation, Reply, is};

/// What the ends of a range are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum By {
    Rank,
    Score,
    Name,
}

enum Ends<'a> {
    Ranks(i64, i64),
    /// The lower and the upper, and whether each is included.
    Bounds([(Bound<'a>, bool); 2]),
}

#[derive(Clone, Copy)]
enum Bound<'a> {
    Score(f64),
    Name(&'a [u8]),
    First,
    Last,
}

impl Bound<'_> {
    fn parse(word: &[u8], by: By) -> Result<(Bound<'_>, bool), Reply> {
        let score = |text| bound(text).ok_or_else(|| Reply::error("min or max is not a float"));
        Ok(match (by, word) {
            (By::Score, [b'(', text @ ..]) => (Bound::Score(score(text)?), false),
            (By::Score, text) => (Bound::Score(score(text)?), true),
            (_, b"-") => (Bound::First, true),
            (_, b"+") => (Bound::Last, true),
            (_, [b'(', name @ ..]) => (Bound::Name(name), false),
            (_, [b'[', name @ ..]) => (Bound::Name(name), true),
            _ => return Err(Reply::error("min or max not valid string range item")),
        })
    }

    /// How many members lie before it, or with `or_at` before it or at it.
    fn rank(self, set: &Collection, or_at: bool) -> usize {
        let order = |member: Entry| match self {
            Self::Score(score) => member.score().partial_cmp(&score).expect("neither is NaN"),
            Self::Name(name) => member.name.cmp(name),
            Self::First => Ordering::Greater,
            Self::Last => Ordering::Less,
        };
        set.count_before(|member| if or_at { order(member).is_le() } else { order(member).is_lt() })
    }
}

impl<'a> Ends<'a> {
    fn parse(lower: &'a [u8], upper: &'a [u8], by: By) -> Result<Self, Reply> {
        Ok(match by {
            By::Rank => Self::Ranks(number(lower)?, number(upper)?),
            _ => Self::Bounds([Bound::parse(lower, by)?, Bound::parse(upper, by)?]),
        })
    }

    fn positions(&self, set: &Collection) -> Range<usize> {
        match *self {
            Self::Ranks(start, stop) => positions(start, stop, set.len()),
            Self::Bounds([(lower, has_lower), (upper, has_upper)]) => {
                let start = lower.rank(set, !has_lower);
                start..upper.rank(set, has_upper).max(start)
            }
        }
    }
}

/// The arguments of `ZRANGE` and its kin.
struct Query<'a> {
    ends: Ends<'a>,
    is_reversed: bool,
    has_scores: bool,
    offset: i64,
    limit: i64,
}

impl<'a> Query<'a> {
    /// `words` begin with the two ends. `fixed` is what the command's name says of them and of the direction.
    fn parse(
        words: &'a [Bytes],
        fixed: Option<(By, bool)>,
        is_stored: bool,
    ) -> Result<Self, Reply> {
        let (mut by, mut is_reversed) = fixed.unzip();
        let (mut has_scores, mut offset, mut limit) = (false, 0, -1);
        let mut options = &words[2..];
        while let Some(option) = options.split_off_first() {
            match options {
                _ if is(option, "withscores") && !is_stored => has_scores = true,
                [first, second, rest @ ..] if is(option, "limit") => {
                    (offset, limit, options) = (number(first)?, number(second)?, rest);
                }
                _ if is(option, "rev") && is_reversed.is_none() => is_reversed = Some(true),
                _ if is(option, "byscore") && by.is_none() => by = Some(By::Score),
                _ if is(option, "bylex") && by.is_none() => by = Some(By::Name),
                _ => return Err(Reply::syntax_error()),
            }
        }
        let (by, is_reversed) = (by.unwrap_or(By::Rank), is_reversed.unwrap_or(false));
        if by == By::Rank && limit != -1 {
            return Err(Reply::error(
                "syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            ));
        }
        if by == By::Name && has_scores {
            return Err(Reply::error(
                "syntax error, WITHSCORES not supported in combination with BYLEX",
            ));
        }
        let lower = usize::from(is_reversed && by != By::Rank);
        let ends = Ends::parse(&words[lower], &words[1 - lower], by)?;
        Ok(Self { ends, is_reversed, has_scores, offset, limit })
    }

    fn select<'c>(&self, set: &'c Collection) -> impl Iterator<Item = Entry<'c>> {
        let turn = |all| if self.is_reversed { mirror(all, set.len()) } else { all };
        // These count in the direction of the reply.
        let mut ranks = self.ends.positions(set);
        if let Ends::Bounds(_) = self.ends {
            let [offset, limit] =
                [self.offset, self.limit].map(|it| usize::try_from(it).unwrap_or(usize::MAX));
            ranks = turn(ranks);
            ranks.start += offset.min(ranks.len());
            ranks.end = ranks.start + limit.min(ranks.len());
        }
        ranks.map(|rank| set.at(if self.is_reversed { set.len() - 1 - rank } else { rank }))
    }
}

pub(super) fn show(cell: &Cell, arguments: &[Bytes], fixed: Option<(By, bool)>) -> Outcome {
    let query = Query::parse(&arguments[1..], fixed, false)?;
    let members = query.select(cell.collection(SortedSet)?);
    Ok(match query.has_scores {
        true => Reply::Pairs(members.map(with_score).collect()),
        false => Reply::Array(members.map(name).collect()),
    })
}

pub(super) fn store(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let query = Query::parse(&arguments[2..], None, true)?;
    let members = query.select(cells[1].collection(SortedSet)?);
    let set = super::build(members.map(|member| (member.name, member.score())));
    cells[0].replace(set)
}

pub(super) fn count(cell: &Cell, arguments: &[Bytes], by: By) -> Outcome {
    let ends = Ends::parse(&arguments[1], &arguments[2], by)?;
    Ok(Reply::count(ends.positions(cell.collection(SortedSet)?).len()))
}

pub(super) fn remove(cell: &mut Cell, arguments: &[Bytes], by: By) -> Outcome {
    let ends = Ends::parse(&arguments[1], &arguments[2], by)?;
    cell.change(SortedSet, |set| Ok(Reply::count(set.remove(ends.positions(set)))))
}
