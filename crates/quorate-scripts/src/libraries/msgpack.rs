//! `cmsgpack`.

use std::io::Cursor;
use std::rc::Rc;

use mlua::{Error, Lua, LuaString, Result, Table, Value};
use rmp::encode::{self, ByteBuf};

use super::decode::Builder;
use super::{Many, add, as_array, number};
use crate::meter::Meter;

/// A table inside this many others is packed as nil.
const PACKED_DEPTH: usize = 16;

pub(crate) fn library(lua: &Lua, meter: &Rc<Meter>) -> Result<Table> {
    let library = lua.create_table()?;
    let own = meter.clone();
    add(lua, (&library, "pack"), move |lua, values: Many| {
        if values.count == 0 {
            return Err(Error::runtime("MessagePack pack needs input."));
        }
        let mut out = ByteBuf::new();
        values.iter().try_for_each(|value| pack(&own, &value?, PACKED_DEPTH, &mut out))?;
        lua.create_string(out.as_slice())
    })?;
    let own = meter.clone();
    add(lua, (&library, "unpack"), move |lua, packed: LuaString| {
        unpack((lua, &own), &packed.as_bytes(), usize::MAX, None)
    })?;
    let own = meter.clone();
    add(lua, (&library, "unpack_one"), move |lua, (packed, offset): (LuaString, Option<f64>)| {
        unpack((lua, &own), &packed.as_bytes(), 1, offset.or(Some(0.0)))
    })?;
    let own = meter.clone();
    add(
        lua,
        (&library, "unpack_limit"),
        move |lua, (packed, limit, offset): (LuaString, f64, Option<f64>)| {
            // With no limit and no offset it is `unpack`.
            let (limit, offset) = match (whole(limit)?, offset.unwrap_or(0.0)) {
                (0, offset) if whole(offset)? == 0 => (usize::MAX, None),
                (limit, offset) => (limit, Some(offset)),
            };
            unpack((lua, &own), &packed.as_bytes(), limit, offset)
        },
    )?;
    Ok(library)
}

fn pack(meter: &Meter, value: &Value, levels: usize, out: &mut ByteBuf) -> Result<()> {
    meter.hold(out.as_slice().len())?;
    // A write to a buffer can't fail.
    match (value, number(value)) {
        (Value::Boolean(value), _) => _ = encode::write_bool(out, *value),
        (Value::String(string), _) => {
            let bytes = string.as_bytes();
            _ = encode::write_str_len(out, bytes.len() as u32);
            out.as_mut_vec().extend_from_slice(&bytes);
        }
        (_, Some(number)) if number as i64 as f64 == number && number < i64::MAX as f64 => {
            _ = encode::write_sint(out, number as i64);
        }
        (_, Some(number)) if f64::from(number as f32) == number => {
            _ = encode::write_f32(out, number as f32);
        }
        (_, Some(number)) => _ = encode::write_f64(out, number),
        (Value::Table(table), _) if levels > 0 => match as_array(table)? {
            Some((count, length)) if count == length => {
                _ = encode::write_array_len(out, length as u32);
                for index in 1..=length {
                    pack(meter, &table.raw_get(index)?, levels - 1, out)?;
                }
            }
            _ => {
                _ = encode::write_map_len(out, table.pairs::<Value, Value>().count() as u32);
                for pair in table.pairs::<Value, Value>() {
                    let (key, value) = pair?;
                    pack(meter, &key, levels - 1, out)?;
                    pack(meter, &value, levels - 1, out)?;
                }
            }
        },
        _ => _ = encode::write_nil(out),
    }
    Ok(())
}

/// Lua drops the fraction of a count.
fn whole(count: f64) -> Result<usize> {
    usize::try_from(count as i64).map_err(|_| Error::runtime("an offset or a limit is negative"))
}

/// Up to `limit` values. With an `offset` they begin there, and follow the offset of the next, or -1 if there is none.
fn unpack(run: (&Lua, &Meter), packed: &[u8], limit: usize, offset: Option<f64>) -> Result<Many> {
    let start = whole(offset.unwrap_or(0.0))?;
    let rest = packed.get(start..).ok_or(Error::runtime("the offset is past the input's end"))?;
    let mut decoder = rmp_serde::Deserializer::new(Cursor::new(rest));
    let builder = Builder::new(run, Value::Nil, usize::MAX);
    let mut values = Many { count: offset.iter().count(), ..Many::new(run.0)? };
    for _ in 0..limit {
        if decoder.position() == rest.len() as u64 {
            break;
        }
        values.push(builder.build(&mut decoder)?)?;
    }
    if offset.is_some() {
        let next = start + decoder.position() as usize;
        values.values.raw_set(1, if next == packed.len() { -1.0 } else { next as f64 })?;
    }
    Ok(values)
}
