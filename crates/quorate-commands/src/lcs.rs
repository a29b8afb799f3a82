//! `LCS`, the longest common subsequence of two strings.

use bytes::Bytes;

use crate::command::{Cells, Outcome};
use crate::words::number;
use crate::{Invocation, Reply, is};

/// The work, and the memory, grow with the product of the two lengths.
pub(crate) const MAX_PRODUCT: usize = 1 << 22;

pub(crate) fn lcs(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let string = |position: usize| match cells[position].string() {
        Ok(string) => Ok(string.map_or(&[][..], Bytes::as_ref)),
        Err(_) => Err(Reply::error("The specified keys must contain string values")),
    };
    let (first, second) = (string(0)?, string(1)?);
    let (mut wants_length, mut wants_runs, mut has_lengths, mut shortest) =
        (false, false, false, 0);
    let mut options = arguments[2..].iter();
    while let Some(option) = options.next() {
        match () {
            () if is(option, "len") => wants_length = true,
            () if is(option, "idx") => wants_runs = true,
            () if is(option, "withmatchlen") => has_lengths = true,
            () if is(option, "minmatchlen") => {
                shortest = number(options.next().ok_or_else(Reply::syntax_error)?)?
            }
            () => return Err(Reply::syntax_error()),
        }
    }
    if wants_length && wants_runs {
        return Err(Reply::error("If you want both the length and indexes, please just use IDX."));
    } else if first.len() * second.len() > MAX_PRODUCT {
        return Err(Reply::past_limit(format_args!(
            "the product of the lengths may be {MAX_PRODUCT}"
        )));
    }
    let pairs = common(first, second);
    if wants_length {
        return Ok(Reply::count(pairs.len()));
    } else if !wants_runs {
        return Ok(Reply::Bulk(pairs.iter().rev().map(|[position, _]| first[*position]).collect()));
    }
    let show = |run: &[[usize; 2]]| {
        let ends = |side: usize| [run[run.len() - 1][side], run[0][side]].map(Reply::count).into();
        let ranges = [0, 1].map(ends).map(Reply::Array).into_iter();
        Reply::Array(ranges.chain(has_lengths.then(|| Reply::count(run.len()))).collect())
    };
    let runs = pairs.chunk_by(|later, earlier| earlier.map(|it| it + 1) == *later);
    let runs = runs.filter(|run| run.len() as i64 >= shortest).map(show).collect();
    let fields = [("matches", Reply::Array(runs)), ("len", Reply::count(pairs.len()))];
    Ok(Reply::Map(fields.map(|(name, value)| (Reply::text(name), value)).into()))
}

/// Where each byte of the subsequence is in the two strings, from the last to the first.
fn common(first: &[u8], second: &[u8]) -> Vec<[usize; 2]> {
    // The length of the subsequence of each two prefixes.
    let width = second.len() + 1;
    let mut lengths = vec![0u16; (first.len() + 1) * width];
    for (row, byte) in first.iter().enumerate() {
        for (before, other) in (row * width..).zip(second) {
            let longer = lengths[before + 1].max(lengths[before + width]);
            lengths[before + width + 1] = if byte == other { lengths[before] + 1 } else { longer };
        }
    }
    let (mut pairs, mut row, mut column) = (Vec::new(), first.len(), second.len());
    while row > 0 && column > 0 {
        if first[row - 1] == second[column - 1] {
            (row, column) = (row - 1, column - 1);
            pairs.push([row, column]);
        } else if lengths[(row - 1) * width + column] > lengths[row * width + column - 1] {
            row -= 1;
        } else {
            column -= 1;
        }
    }
    pairs
}
