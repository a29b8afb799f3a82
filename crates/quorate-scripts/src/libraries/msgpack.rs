//! `cmsgpack`.

use std::io::Cursor;
use std::rc::Rc;

use mlua::{Error, Lua, LuaString, MultiValue, Result, Table, Value};
use rmp::encode::{self, ByteBuf};

use super::decode::Builder;
use super::{add, as_array, number};
use crate::meter::Meter;

/// A table inside this many others is packed as nil.
const PACKED_DEPTH: usize = 16;
/// The most values that one call returns, as in Lua 5.1.
const MAX_RESULTS: usize = 8000;

pub(crate) fn library(lua: &Lua, meter: &Rc<Meter>) -> Result<Table> {
    let library = lua.create_table()?;
    let own = meter.clone();
    add(lua, (&library, "pack"), move |lua, values: MultiValue| {
        if values.is_empty() {
            return Err(Error::runtime("MessagePack pack needs input."));
        }
        let mut out = ByteBuf::new();
        values.iter().try_for_each(|value| pack(&own, value, PACKED_DEPTH, &mut out))?;
        lua.create_string(out.as_slice())
    })?;
    let own = meter.clone();
    add(lua, (&library, "unpack"), move |lua, packed: LuaString| {
        unpack((lua, &own), &packed.as_bytes(), usize::MAX, None).map(|(_, values)| values)
    })?;
    let own = meter.clone();
    add(lua, (&library, "unpack_one"), move |lua, (packed, offset): (LuaString, _)| {
        unpack((lua, &own), &packed.as_bytes(), 1, offset)
    })?;
    let own = meter.clone();
    add(
        lua,
        (&library, "unpack_limit"),
        move |lua, (packed, limit, offset): (LuaString, f64, Option<f64>)| {
            // With no limit and no offset it is `unpack`.
            let is_plain = whole(limit)? == 0 && whole(offset.unwrap_or(0.0))? == 0;
            let limit = if is_plain { usize::MAX } else { whole(limit)? };
            let (next, mut values) = unpack((lua, &own), &packed.as_bytes(), limit, offset)?;
            if !is_plain {
                values.push_front(Value::Number(next as f64));
            }
            Ok(values)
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

/// Up to `limit` values from `offset` on, after the offset of the next, or -1 if there is none.
fn unpack(
    run: (&Lua, &Meter),
    packed: &[u8],
    limit: usize,
    offset: Option<f64>,
) -> Result<(i64, MultiValue)> {
    let offset = whole(offset.unwrap_or(0.0))?;
    let rest = packed.get(offset..).ok_or(Error::runtime("the offset is past the input's end"))?;
    let mut decoder = rmp_serde::Deserializer::new(Cursor::new(rest));
    let builder = Builder::new(run, Value::Nil, usize::MAX);
    let mut values = MultiValue::new();
    loop {
        let position = offset + decoder.position() as usize;
        match values.len() {
            _ if position == packed.len() => return Ok((-1, values)),
            count if count == limit => return Ok((position as i64, values)),
            MAX_RESULTS => return Err(Error::runtime("too many return values at once")),
            _ => values.push_back(builder.build(&mut decoder)?),
        }
    }
}
