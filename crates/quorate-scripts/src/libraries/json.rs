//! `cjson`.

use std::borrow::Cow;
use std::cell::Cell;
use std::io::{self, Write};
use std::rc::Rc;

use mlua::{Error, Function, Lua, LuaString, Result, Table, Value};
use serde::Serializer as _;
use serde_json::Serializer;
use serde_json::ser::Formatter;

use super::decode::{Builder, MAX_DEPTH};
use super::lax_json::Parser;
use super::{add, as_array, number};
use crate::meter::{Meter, Stop};

/// A string of Lua's may hold any bytes, and one of `serde_json`'s only UTF-8. So a byte that is not
/// ASCII passes through that library as the private character this far above it.
const HIGH_BYTES: u32 = 0x10_fe00;
/// An array up to this length may have any number of holes, and a longer one half.
const SPARSE_LENGTH: usize = 10;

/// What a script has chosen. In Redis a choice outlasts the script, and here it ends with the run.
pub(crate) type Settings = Rc<[Cell<usize>; SETTINGS.len()]>;

/// The function that sets each, its default and its maximum. A switch is 0 or 1.
const SETTINGS: [(&str, usize, usize); 6] = [
    ("encode_max_depth", MAX_DEPTH, usize::MAX),
    ("decode_max_depth", MAX_DEPTH, usize::MAX),
    ("encode_number_precision", 14, 14),
    ("encode_invalid_numbers", 0, 1),
    ("encode_sparse_array", 0, 1),
    ("encode_keep_buffer", 1, 1),
];

pub(crate) fn reset(settings: &Settings) {
    settings.iter().zip(SETTINGS).for_each(|(setting, (_, default, _))| setting.set(default));
}

pub(crate) fn library(lua: &Lua, meter: &Rc<Meter>, settings: &Settings) -> Result<Table> {
    let library = lua.create_table()?;
    for (at, (name, _, maximum)) in SETTINGS.into_iter().enumerate() {
        let (meter, settings) = (meter.clone(), settings.clone());
        add(lua, (&library, name), move |lua, (choice, more): (Value, Value)| {
            let setting = &settings[at];
            let count = lua.coerce_number(choice.clone())?.map(|it| it as usize);
            setting.set(match (&choice, count, maximum) {
                _ if !more.is_nil() => return Err(meter.stop(Stop::Unsupported)),
                (Value::Nil, ..) => setting.get(),
                (&Value::Boolean(is_on), _, 1) => is_on.into(),
                (Value::String(word), _, 1) if *word == "on" || *word == "off" => {
                    (*word == "on").into()
                }
                (_, Some(chosen @ 1..), 2..) => chosen.min(maximum),
                _ => return Err(Error::runtime(format_args!("bad argument #1 to '{name}'"))),
            });
            Ok(match maximum {
                1 => Value::Boolean(setting.get() == 1),
                _ => Value::Integer(setting.get() as _),
            })
        })?;
    }
    let format: Function = lua.globals().get::<Table>("string")?.get("format")?;
    let (own_meter, own_settings) = (meter.clone(), settings.clone());
    add(lua, (&library, "encode"), move |lua, value: Value| {
        let [depth, _, digits, invalid, sparse, _] = own_settings.each_ref().map(Cell::get);
        let mut encoder = Encoder {
            meter: &own_meter,
            format: (&format, digits),
            allows_invalid_numbers: invalid == 1,
            allows_sparse_arrays: sparse == 1,
            allowed_depth: depth,
            out: Vec::with_capacity(128),
        };
        encoder.value(&value, 0)?;
        own_meter.string(lua, &encoder.out)
    })?;
    let (meter, settings) = (meter.clone(), settings.clone());
    add(lua, (&library, "decode"), move |lua, json: LuaString| {
        let [_, depth, ..] = settings.each_ref().map(Cell::get);
        let json = json.as_bytes();
        let mut parser = Parser::new((lua, &meter), &json);
        let value = Builder::new((lua, &meter), Value::NULL, depth).build(&mut parser)?;
        parser.end().map(|()| value).map_err(Error::runtime)
    })?;
    Ok(library)
}

fn high_byte(character: char) -> Option<u8> {
    u8::try_from(u32::from(character).checked_sub(HIGH_BYTES)?).ok().filter(|it| !it.is_ascii())
}

fn text_of(bytes: &[u8]) -> Cow<'_, str> {
    if let Some(text) = bytes.is_ascii().then(|| str::from_utf8(bytes).ok()).flatten() {
        return text.into();
    }
    let wide = |byte: &u8| char::from_u32(HIGH_BYTES + u32::from(*byte));
    let stand_in = |byte: &u8| if byte.is_ascii() { Some(char::from(*byte)) } else { wide(byte) };
    bytes.iter().filter_map(stand_in).collect()
}

fn bytes_of(text: &str) -> Cow<'_, [u8]> {
    if text.is_ascii() {
        return text.as_bytes().into();
    }
    let mut bytes = Vec::with_capacity(text.len());
    for character in text.chars() {
        match high_byte(character) {
            Some(byte) => bytes.push(byte),
            None => bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes()),
        }
    }
    bytes.into()
}

/// Writes a piece of a string, with no quotes.
struct Piece;

impl Formatter for Piece {
    fn begin_string<W: ?Sized + Write>(&mut self, _: &mut W) -> io::Result<()> {
        Ok(())
    }

    fn end_string<W: ?Sized + Write>(&mut self, _: &mut W) -> io::Result<()> {
        Ok(())
    }

    /// Scripts compare and hash what `cjson` gives, so this has its two other escapes too.
    fn write_string_fragment<W: ?Sized + Write>(
        &mut self,
        out: &mut W,
        text: &str,
    ) -> io::Result<()> {
        bytes_of(text).split_inclusive(|byte| b"/\x7f".contains(byte)).try_for_each(|part| {
            let (plain, escape) = match part {
                [plain @ .., b'/'] => (plain, "\\/"),
                [plain @ .., 0x7f] => (plain, "\\u007f"),
                plain => (plain, ""),
            };
            out.write_all(plain).and_then(|()| out.write_all(escape.as_bytes()))
        })
    }
}

struct Encoder<'a> {
    meter: &'a Meter,
    /// `string.format`, and how many digits a number gets.
    format: (&'a Function, usize),
    allows_invalid_numbers: bool,
    /// Whether an array with too many holes becomes an object.
    allows_sparse_arrays: bool,
    allowed_depth: usize,
    out: Vec<u8>,
}

fn refusal(what: &str, why: &str) -> Error {
    Error::runtime(format_args!("Cannot serialise {what}: {why}"))
}

impl Encoder<'_> {
    fn value(&mut self, value: &Value, depth: usize) -> Result<()> {
        self.meter.hold(self.out.len())?;
        match value {
            _ if value.is_nil() || value.is_null() => self.out.extend_from_slice(b"null"),
            Value::Boolean(true) => self.out.extend_from_slice(b"true"),
            Value::Boolean(false) => self.out.extend_from_slice(b"false"),
            Value::String(string) => self.string(&string.as_bytes())?,
            Value::Table(_) if depth == self.allowed_depth => {
                return Err(refusal("table", "excessive nesting"));
            }
            Value::Table(_) if depth == MAX_DEPTH => {
                return Err(self.meter.stop(Stop::Unsupported));
            }
            Value::Table(table) => self.table(table, depth + 1)?,
            _ if let Some(number) = number(value) => self.number(number)?,
            _ => return Err(refusal(value.type_name(), "type not supported")),
        }
        Ok(())
    }

    fn number(&mut self, number: f64) -> Result<()> {
        if !number.is_finite() && !self.allows_invalid_numbers {
            return Err(refusal("number", "must not be NaN or Inf"));
        }
        let text: LuaString = self.format.0.call((format!("%.{}g", self.format.1), number))?;
        self.out.extend_from_slice(&text.as_bytes());
        Ok(())
    }

    fn string(&mut self, bytes: &[u8]) -> Result<()> {
        // In pieces, since escapes can make it six times as long.
        self.out.push(b'"');
        for piece in bytes.chunks(4096) {
            let mut json = Serializer::with_formatter(&mut self.out, Piece);
            json.serialize_str(&text_of(piece)).map_err(Error::runtime)?;
            self.meter.fit(self.out.len())?;
        }
        self.out.push(b'"');
        Ok(())
    }

    fn table(&mut self, table: &Table, depth: usize) -> Result<()> {
        let (count, length) = as_array(table)?.unwrap_or_default();
        let is_sparse = length > SPARSE_LENGTH.max(2 * count);
        if is_sparse && !self.allows_sparse_arrays {
            return Err(refusal("table", "excessively sparse array"));
        }
        let is_array = length > 0 && !is_sparse;
        self.out.push(if is_array { b'[' } else { b'{' });
        if is_array {
            for index in 1..=length {
                self.value(&table.raw_get(index)?, depth)?;
                self.out.push(b',');
            }
        } else {
            for pair in table.pairs::<Value, Value>() {
                let (key, value) = pair?;
                self.key(&key)?;
                self.value(&value, depth)?;
                self.out.push(b',');
            }
        }
        self.out.pop_if(|last| *last == b',');
        self.out.push(if is_array { b']' } else { b'}' });
        Ok(())
    }

    fn key(&mut self, key: &Value) -> Result<()> {
        match (key, number(key)) {
            (Value::String(string), _) => self.string(&string.as_bytes())?,
            (_, Some(number)) => {
                self.out.push(b'"');
                self.number(number)?;
                self.out.push(b'"');
            }
            _ => return Err(refusal(key.type_name(), "table key must be a number or string")),
        }
        self.out.push(b':');
        Ok(())
    }
}
