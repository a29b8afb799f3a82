//! `struct`, which packs values as C lays them out.

use std::rc::Rc;

use mlua::{Error, Lua, LuaString, Result, Table, Value};

use super::{Many, add};
use crate::meter::{Meter, Stop};

/// The most bytes of an integer, and the widest alignment.
const WORD: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// With a size of zero, it is as long as its value.
    Characters,
    /// It ends at a zero byte.
    Text,
}

struct Field {
    kind: Kind,
    size: usize,
    alignment: usize,
    is_big_endian: bool,
}

/// What is left of a layout, and what its earlier options have chosen.
struct Layout<'a> {
    rest: &'a [u8],
    meter: &'a Meter,
    alignment: usize,
    is_big_endian: bool,
}

impl<'a> Layout<'a> {
    fn new(text: &'a [u8], meter: &'a Meter) -> Self {
        let rest = &text[..memchr::memchr(0, text).unwrap_or(text.len())];
        Self { rest, meter, alignment: 1, is_big_endian: cfg!(target_endian = "big") }
    }

    fn number_or(&mut self, default: usize) -> Result<usize> {
        let count = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        match String::from_utf8_lossy(self.rest.split_off(..count).expect("it has so many")) {
            _ if count == 0 => Ok(default),
            digits => {
                Ok(digits.parse::<i32>().map_err(|_| Error::runtime("integral size overflow"))?
                    as usize)
            }
        }
    }

    fn next(&mut self) -> Result<Option<Field>> {
        while let Some(&option) = self.rest.split_off_first() {
            self.meter.tick()?;
            let integer = if option.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
            let (kind, size) = match option {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'l' | b'L' | b'T' => (integer, WORD),
                b'i' | b'I' => match self.number_or(4)? {
                    size @ 1..=WORD => (integer, size),
                    _ => return Err(self.meter.stop(Stop::Unsupported)),
                },
                b'f' => (Kind::Float, 4),
                b'd' => (Kind::Float, 8),
                b'x' => (Kind::Padding, 1),
                b'c' => (Kind::Characters, self.number_or(1)?),
                b's' => (Kind::Text, 0),
                _ => {
                    self.choose(option)?;
                    continue;
                }
            };
            let alignment =
                if kind == Kind::Characters { 1 } else { size.clamp(1, self.alignment) };
            return Ok(Some(Field { kind, size, alignment, is_big_endian: self.is_big_endian }));
        }
        Ok(None)
    }

    fn choose(&mut self, option: u8) -> Result<()> {
        match option {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = option == b'>',
            b'=' => self.is_big_endian = cfg!(target_endian = "big"),
            b'!' => self.alignment = self.number_or(WORD)?,
            _ => return Err(self.meter.stop(Stop::Unsupported)),
        }
        let is_valid = self.alignment.is_power_of_two();
        is_valid.then_some(()).ok_or_else(|| Error::runtime("an alignment is not a power of 2"))
    }
}

impl Field {
    /// Where it begins, after so many bytes.
    fn start(&self, length: usize) -> usize {
        let mask = self.alignment - 1;
        length + ((self.alignment - (length & mask)) & mask)
    }

    fn pack(&self, number: f64, out: &mut Vec<u8>) {
        let bits = match (self.kind, self.size) {
            (Kind::Float, 4) => (number as f32).to_bits().into(),
            (Kind::Float, _) => number.to_bits(),
            _ if number < 0.0 => number as i64 as u64,
            _ => number as u64,
        };
        out.extend_from_slice(&self.ordered(&bits.to_le_bytes()[..self.size])[..self.size]);
    }

    fn unpack(&self, bytes: &[u8]) -> f64 {
        let (bits, unused) = (u64::from_le_bytes(self.ordered(bytes)), 8 * (WORD - self.size));
        match (self.kind, self.size) {
            (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
            (Kind::Float, _) => f64::from_bits(bits),
            (Kind::Signed, _) => ((bits << unused) as i64 >> unused) as f64,
            _ => bits as f64,
        }
    }

    /// Turns its bytes from its own order into little-endian, or back.
    fn ordered(&self, bytes: &[u8]) -> [u8; WORD] {
        let mut word = [0; WORD];
        word[..self.size].copy_from_slice(bytes);
        if self.is_big_endian {
            word[..self.size].reverse();
        }
        word
    }
}

pub(crate) fn library(lua: &Lua, meter: &Rc<Meter>) -> Result<Table> {
    let (library, own) = (lua.create_table()?, meter.clone());
    add(lua, (&library, "pack"), move |lua, all: Many| {
        lua.create_string(pack(Layout::new(&all.get::<LuaString>(1)?.as_bytes(), &own), &all)?)
    })?;
    let own = meter.clone();
    add(
        lua,
        (&library, "unpack"),
        move |lua, (layout, packed, at): (LuaString, LuaString, Option<f64>)| {
            let at = (at.unwrap_or(1.0) as usize).checked_sub(1);
            let at = at.ok_or_else(|| Error::runtime("offset must be 1 or greater"))?;
            unpack(lua, Layout::new(&layout.as_bytes(), &own), &packed.as_bytes(), at)
        },
    )?;
    let own = meter.clone();
    add(lua, (&library, "size"), move |_, text: LuaString| {
        let text = text.as_bytes();
        let (mut layout, mut size) = (Layout::new(&text, &own), 0);
        while let Some(field) = layout.next()? {
            if field.size == 0 {
                return Err(Error::runtime("options 'c0' and 's' have no fixed size"));
            }
            size = field.start(size) + field.size;
        }
        Ok(size)
    })?;
    Ok(library)
}

fn pack(mut layout: Layout, arguments: &Many) -> Result<Vec<u8>> {
    let (mut out, mut place) = (Vec::new(), 1);
    while let Some(field) = layout.next()? {
        out.resize(field.start(out.len()), 0);
        place += usize::from(field.kind != Kind::Padding);
        match field.kind {
            Kind::Padding => out.push(0),
            Kind::Characters | Kind::Text => {
                let text = arguments.get::<LuaString>(place)?.as_bytes();
                let size = if field.size == 0 { text.len() } else { field.size };
                out.extend_from_slice(
                    text.get(..size).ok_or_else(|| Error::runtime("string too short"))?,
                );
                out.extend((field.kind == Kind::Text).then_some(0));
            }
            _ => field.pack(arguments.get(place)?, &mut out),
        }
        layout.meter.hold(out.len())?;
    }
    Ok(out)
}

/// The values, and then the position after them.
fn unpack(lua: &Lua, mut layout: Layout, packed: &[u8], mut at: usize) -> Result<Many> {
    let (mut values, too_short) = (Many::new(lua)?, || Error::runtime("data string too short"));
    while let Some(field) = layout.next()? {
        at = field.start(at.min(packed.len() + 1));
        let rest = packed.get(at..).ok_or_else(too_short)?;
        let size = match (field.kind, field.size) {
            (Kind::Text, _) => memchr::memchr(0, rest)
                .ok_or_else(|| Error::runtime("unfinished string in data"))?,
            (Kind::Characters, 0) => {
                let size = values.get::<f64>(values.count).ok().filter(|size| *size >= 0.0);
                let size =
                    size.ok_or_else(|| Error::runtime("format 'c0' needs a previous size"))?;
                values.count -= 1;
                size as usize
            }
            (_, size) => size,
        };
        let bytes = rest.get(..size).ok_or_else(too_short)?;
        at += size + usize::from(field.kind == Kind::Text);
        match field.kind {
            Kind::Padding => {}
            Kind::Characters | Kind::Text => {
                values.push(Value::String(lua.create_string(bytes)?))?
            }
            _ => values.push(Value::Number(field.unpack(bytes)))?,
        }
    }
    values.push(Value::Number(at as f64 + 1.0)).map(|()| values)
}
