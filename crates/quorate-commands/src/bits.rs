//! The commands on the bits of strings. The first bit of a byte is its highest.

use std::ops::Range;

use bytes::Bytes;
use quorate_protocol::record::MAX_VALUE;

use crate::command::{Cells, Outcome, STORE, Spec, WRITE};
use crate::members::is_last;
use crate::strings::substring;
use crate::table::{READ, joint, one};
use crate::words::number;
use crate::{Cell, Invocation, Keys, Reply, integer, is};

pub(crate) static SPECS: &[Spec] = &[
    one("getbit", 3, READ, get),
    one("setbit", 4, WRITE, set),
    one("bitcount", -2, READ, count),
    one("bitpos", -3, READ, find),
    joint("bitop", -4, STORE, Keys::Movable(|_, arguments| Ok(arguments[1..].into())), combine),
];

/// `BITOP` may go through this many bytes.
const MAX_COMBINED: usize = 64 << 20;
/// Redis's own limit on an offset. Within it, a write fails as any other does that is too long.
const OFFSETS: usize = 8 * 512 * MAX_VALUE;

fn offset(word: &[u8]) -> Result<usize, Reply> {
    let offset = integer(word).and_then(|it| usize::try_from(it).ok()).filter(|it| *it < OFFSETS);
    offset.ok_or_else(|| Reply::error("bit offset is not an integer or out of range"))
}

fn bit(bytes: &[u8], offset: usize) -> bool {
    bytes.get(offset / 8).is_some_and(|byte| byte & 0x80 >> (offset % 8) != 0)
}

fn get(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let offset = offset(&arguments[1])?;
    Ok(Reply::Integer(cell.string()?.is_some_and(|bytes| bit(bytes, offset)).into()))
}

fn set(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let offset = offset(&arguments[1])?;
    let Some(new @ (0 | 1)) = integer(&arguments[2]) else {
        return Err(Reply::error("bit is not an integer or out of range"));
    };
    cell.edit(offset / 8 + 1, |bytes| {
        let old = bit(bytes, offset).into();
        bytes[offset / 8] ^= u8::from(old != new) << (7 - offset % 8);
        Reply::Integer(old)
    })
}

/// A start, an end, and whether they count bits.
fn ends(words: &[Bytes]) -> Result<(i64, i64, bool), Reply> {
    if words.len() > 3 {
        return Err(Reply::syntax_error());
    }
    let start = words.first().map_or(Ok(0), |word| number(word))?;
    let in_bits = words.get(2).map_or(Ok(false), |word| is_last(word, ["byte", "bit"]))?;
    Ok((start, words.get(1).map_or(Ok(-1), |word| number(word))?, in_bits))
}

fn offsets(bytes: &[u8], (start, stop, in_bits): (i64, i64, bool)) -> Range<usize> {
    let width = if in_bits { 1 } else { 8 };
    let units = substring(start, stop, bytes.len() * 8 / width);
    units.start * width..units.end * width
}

/// The bytes that have some of the `offsets`, with their positions and a mask of those bits.
fn masked(bytes: &[u8], offsets: Range<usize>) -> impl Iterator<Item = (usize, u8, u8)> {
    (offsets.start / 8..offsets.end.div_ceil(8)).map(move |position| {
        let before = offsets.start.saturating_sub(8 * position);
        let after = (8 * position + 8).saturating_sub(offsets.end);
        (position, bytes[position], 0xff >> before & 0xff << after)
    })
}

fn count(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let ends @ (start, stop, _) = ends(&arguments[1..])?;
    let bytes = cell.string()?.filter(|_| stop >= start || start >= 0 || stop >= 0);
    let bytes = bytes.map_or(&[][..], Bytes::as_ref);
    let ones =
        masked(bytes, offsets(bytes, ends)).map(|(_, byte, mask)| (byte & mask).count_ones());
    Ok(Reply::Integer(ones.sum::<u32>().into()))
}

fn find(cell: &mut Cell, arguments: &Invocation) -> Outcome {
    let sought @ (0 | 1) = number(&arguments[1])? else {
        return Err(Reply::error("The bit argument must be 1 or 0."));
    };
    let ends = ends(&arguments[2..])?;
    let Some(bytes) = cell.string()? else { return Ok(Reply::Integer(-sought)) };
    let offsets = offsets(bytes, ends);
    let found = masked(bytes, offsets.clone()).find_map(|(position, byte, mask)| {
        let matches = if sought == 1 { byte } else { !byte } & mask;
        (matches != 0).then(|| 8 * position + matches.leading_zeros() as usize)
    });
    // Unless an end is given, zeros follow the string.
    let beyond = (sought == 0 && arguments.len() < 4 && !offsets.is_empty()).then_some(offsets.end);
    Ok(found.or(beyond).map_or(Reply::Integer(-1), Reply::count))
}

fn combine(cells: &mut Cells, arguments: &Invocation) -> Outcome {
    let (name, mut first) = (&arguments[0], 0);
    let operation: fn(u8, u8) -> u8 = match () {
        () if is(name, "and") => {
            first = 0xff;
            |all, next| all & next
        }
        () if is(name, "or") => |all, next| all | next,
        () if is(name, "xor") => |all, next| all ^ next,
        () if is(name, "not") && cells.len() == 2 => |_, next| !next,
        () if is(name, "not") => {
            Err(Reply::error("BITOP NOT must be called with a single source key."))?
        }
        () => Err(Reply::syntax_error())?,
    };
    let string = |position: usize| Ok(cells[position].string()?.map_or(&[][..], Bytes::as_ref));
    let sources = (1..cells.len()).map(string).collect::<Result<Vec<_>, Reply>>()?;
    let length = sources.iter().map(|source| source.len()).max().unwrap_or(0);
    if length * sources.len() > MAX_COMBINED {
        return Err(Reply::past_limit(format_args!("a command may combine {MAX_COMBINED} bytes")));
    }
    let mut result = vec![first; length];
    for source in sources {
        let padded = source.iter().chain(std::iter::repeat(&0));
        result.iter_mut().zip(padded).for_each(|(all, next)| *all = operation(*all, *next));
    }
    cells[0].delete();
    if length > 0 {
        cells[0].store(result.into());
    }
    Ok(Reply::count(length))
}
