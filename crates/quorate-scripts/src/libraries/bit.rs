//! `bit`, whose numbers have 32 bits and a sign.

use mlua::{Lua, Result, Table};

use super::{Many, add};

/// Adding this rounds to the nearest whole number, and leaves that in the low bits.
const ROUNDER: f64 = ((1u64 << 52) + (1 << 51)) as f64;

type Unary = fn(i32) -> i32;
type Binary = fn(i32, i32) -> i32;

fn bits(arguments: &Many, place: usize) -> Result<i32> {
    Ok((arguments.get::<f64>(place)? + ROUNDER).to_bits() as i32)
}

pub(crate) fn library(lua: &Lua) -> Result<Table> {
    let library = lua.create_table()?;
    let unary: [(_, Unary); _] =
        [("tobit", |it| it), ("bnot", |it| !it), ("bswap", i32::swap_bytes)];
    for (name, apply) in unary {
        add(lua, (&library, name), move |_, all: Many| bits(&all, 1).map(apply))?;
    }
    let folds: [(_, Binary); _] =
        [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];
    for (name, apply) in folds {
        add(lua, (&library, name), move |_, all: Many| {
            (2..=all.count)
                .try_fold(bits(&all, 1)?, |sum, place| Ok(apply(sum, bits(&all, place)?)))
        })?;
    }
    let shifts: [(_, Binary); _] = [
        ("lshift", |it, by| it << by),
        ("rshift", |it, by| (it as u32 >> by) as i32),
        ("arshift", |it, by| it >> by),
        ("rol", |it, by| it.rotate_left(by as u32)),
        ("ror", |it, by| it.rotate_right(by as u32)),
    ];
    for (name, apply) in shifts {
        add(lua, (&library, name), move |_, all: Many| {
            Ok(apply(bits(&all, 1)?, bits(&all, 2)? & 31))
        })?;
    }
    add(lua, (&library, "tohex"), |_, all: Many| {
        let (number, digits) = (bits(&all, 1)?, if all.count < 2 { 8 } else { bits(&all, 2)? });
        let mut text = if digits < 0 { format!("{number:08X}") } else { format!("{number:08x}") };
        Ok(text.split_off(8 - digits.unsigned_abs().min(8) as usize))
    })?;
    Ok(library)
}
