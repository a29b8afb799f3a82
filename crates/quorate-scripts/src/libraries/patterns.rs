//! The functions of `string` that take a pattern.

use std::ops::Range;
use std::rc::Rc;

use mlua::{Error, FromLua, Function, Lua, LuaString, MultiValue, Result, Table, Value};

use super::matcher::{Capture, Matcher};
use super::{add, c_int};
use crate::meter::Meter;

/// A pattern with none of these is searched for as it is.
const SPECIAL: &[u8] = b"^$*+?.([%-";

pub(crate) fn library(lua: &Lua, meter: &Rc<Meter>) -> Result<Table> {
    let (library, own) = (lua.create_table()?, meter.clone());
    add(
        lua,
        (&library, "find"),
        move |lua, (text, pattern, at, is_plain): (LuaString, LuaString, _, bool)| {
            let (text, pattern) = (text.as_bytes(), pattern.as_bytes());
            let (mut matcher, from) =
                (Matcher::new(&text, &pattern, true, &own), offset(at, &text));
            let mut before_zero = pattern.iter().take_while(|byte| **byte != 0);
            let found = match is_plain || !before_zero.any(|byte| SPECIAL.contains(byte)) {
                true => memchr::memmem::find(&text[from..], &pattern)
                    .map(|at| from + at..from + at + pattern.len()),
                false => matcher.search(from)?,
            };
            let Some(whole) = found else { return Ok(MultiValue::from_iter([Value::Nil])) };
            let bounds = [whole.start + 1, whole.end].map(|at| Ok(Value::Number(at as f64)));
            let found = Found { lua, matcher: &matcher, whole };
            bounds
                .into_iter()
                .chain((0..matcher.captures.len()).map(|place| found.capture(place)))
                .collect()
        },
    )?;
    let own = meter.clone();
    add(lua, (&library, "match"), move |lua, (text, pattern, at): (LuaString, LuaString, _)| {
        let (text, pattern) = (text.as_bytes(), pattern.as_bytes());
        let mut matcher = Matcher::new(&text, &pattern, true, &own);
        match matcher.search(offset(at, &text))? {
            Some(whole) => Found { lua, matcher: &matcher, whole }.captures(),
            None => Ok(MultiValue::from_iter([Value::Nil])),
        }
    })?;
    // A step of `gmatch`. It gives the offset for the next step, and then the captures.
    let own = meter.clone();
    add(
        lua,
        (&library, "next"),
        move |lua, (text, pattern, from): (LuaString, LuaString, f64)| {
            let (text, pattern) = (text.as_bytes(), pattern.as_bytes());
            let mut matcher = Matcher::new(&text, &pattern, false, &own);
            let Some(whole) = matcher.search(from as usize)? else {
                return Ok((from, MultiValue::new()));
            };
            let next = whole.end.max(whole.start + 1) as f64;
            Ok((next, Found { lua, matcher: &matcher, whole }.captures()?))
        },
    )?;
    let own = meter.clone();
    add(
        lua,
        (&library, "gsub"),
        move |lua,
              (text, pattern, with, limit, is_lookup): (
            LuaString,
            LuaString,
            _,
            Option<f64>,
            bool,
        )| {
            let replacement = match with {
                Value::Function(function) => Replacement::Function { function, is_lookup },
                template => Replacement::Template(LuaString::from_lua(template, lua)?),
            };
            let (text, pattern) = (text.as_bytes(), pattern.as_bytes());
            let limit = limit.map_or(usize::MAX, |limit| c_int(limit).max(0) as usize);
            substitute((lua, &own), Matcher::new(&text, &pattern, true, &own), &replacement, limit)
        },
    )?;
    Ok(library)
}

/// The offset of a position, which counts from 1, or back from the end.
fn offset(position: Option<f64>, text: &[u8]) -> usize {
    match position.unwrap_or(1.0) as isize {
        back @ ..0 => text.len().saturating_add_signed(back),
        position => (position as usize).saturating_sub(1).min(text.len()),
    }
}

/// A match.
struct Found<'a> {
    lua: &'a Lua,
    matcher: &'a Matcher<'a>,
    whole: Range<usize>,
}

impl Found<'_> {
    /// The whole match stands in for the first capture of a pattern that has none.
    fn capture(&self, place: usize) -> Result<Value> {
        let range = match self.matcher.captures.get(place) {
            None if place == 0 => &self.whole,
            None => return Err(Error::runtime("invalid capture index")),
            Some(Capture::Open(_)) => return Err(Error::runtime("unfinished capture")),
            Some(Capture::Position(at)) => return Ok(Value::Number(*at as f64 + 1.0)),
            Some(Capture::Text(range)) => range,
        };
        self.matcher.meter.string(self.lua, &self.matcher.text[range.clone()]).map(Value::String)
    }

    fn captures(&self) -> Result<MultiValue> {
        (0..self.matcher.captures.len().max(1)).map(|place| self.capture(place)).collect()
    }

    /// Appends a string or a number, or else the whole match for nil or false.
    fn append(&self, value: Value, out: &mut Vec<u8>) -> Result<()> {
        if let Value::Nil | Value::Boolean(false) = value {
            out.extend_from_slice(&self.matcher.text[self.whole.clone()]);
            return Ok(());
        }
        let invalid = || Error::runtime("invalid replacement value");
        out.extend_from_slice(&self.lua.coerce_string(value)?.ok_or_else(invalid)?.as_bytes());
        Ok(())
    }
}

enum Replacement {
    Template(LuaString),
    /// It raises no error of the script's. A lookup in a table is given only the first capture.
    Function {
        function: Function,
        is_lookup: bool,
    },
}

impl Replacement {
    fn append(&self, found: &Found, meter: &Meter, out: &mut Vec<u8>) -> Result<()> {
        let template = match self {
            Self::Template(template) => template.as_bytes(),
            Self::Function { function, is_lookup } => {
                let captures =
                    if *is_lookup { vec![found.capture(0)?].into() } else { found.captures()? };
                meter.fit(out.len())?;
                let value = meter.suspend(out.len(), || function.call(captures));
                let value = value.map_err(|error| meter.stop_for(&error))?;
                return found.append(value, out);
            }
        };
        let mut rest = &template[..];
        while let Some(at) = memchr::memchr(b'%', rest) {
            out.extend_from_slice(&rest[..at]);
            // C finds a zero byte after a percent sign at the end.
            match rest.get(at + 1).copied().unwrap_or(0) {
                b'0' => found.append(Value::Nil, out)?,
                digit @ b'1'..=b'9' => found.append(found.capture((digit - b'1').into())?, out)?,
                other => out.push(other),
            }
            meter.hold(out.len())?;
            rest = rest.get(at + 2..).unwrap_or_default();
        }
        out.extend_from_slice(rest);
        Ok(())
    }
}

/// `gsub`.
fn substitute(
    (lua, meter): (&Lua, &Meter),
    mut matcher: Matcher,
    replacement: &Replacement,
    limit: usize,
) -> Result<(LuaString, usize)> {
    let limit = if matcher.is_anchored() { limit.min(1) } else { limit };
    let (mut out, mut copied, mut from, mut count) = (Vec::new(), 0, 0, 0);
    while count < limit
        && let Some(whole) = matcher.search(from)?
    {
        out.extend_from_slice(&matcher.text[copied..whole.start]);
        (copied, from, count) = (whole.end, whole.end.max(whole.start + 1), count + 1);
        replacement.append(&Found { lua, matcher: &matcher, whole }, meter, &mut out)?;
        meter.hold(out.len())?;
    }
    out.extend_from_slice(&matcher.text[copied..]);
    Ok((lua.create_string(out)?, count))
}
