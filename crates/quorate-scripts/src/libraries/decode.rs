//! Builds Lua values from what a decoder of JSON or MessagePack finds.

use std::cell::Cell;
use std::fmt;

use mlua::{Lua, Value};
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};

use crate::meter::{Meter, Stop};

/// The deepest nesting that is encoded or decoded, whatever a script allows. Each level takes room on the
/// thread's stack.
pub(super) const MAX_DEPTH: usize = 1000;

pub(super) struct Builder<'a> {
    lua: &'a Lua,
    meter: &'a Meter,
    null: Value,
    depth: Cell<usize>,
    /// Past this, the script gets an error.
    allowed_depth: usize,
    /// An error of Lua's, which the decoder would turn into text.
    failure: Cell<Option<mlua::Error>>,
}

impl<'a> Builder<'a> {
    pub(super) fn new(
        (lua, meter): (&'a Lua, &'a Meter),
        null: Value,
        allowed_depth: usize,
    ) -> Self {
        Self { lua, meter, null, depth: 0.into(), allowed_depth, failure: None.into() }
    }

    /// Decodes one value.
    pub(super) fn build<'de>(&self, decoder: impl Deserializer<'de>) -> mlua::Result<Value> {
        let refusal = |error| self.failure.take().unwrap_or_else(|| mlua::Error::runtime(error));
        self.deserialize(decoder).map_err(refusal)
    }

    fn check<T, E: Error>(&self, result: mlua::Result<T>) -> Result<T, E> {
        self.meter.tick().and(result).map_err(|error| {
            self.failure.set(Some(error));
            E::custom("")
        })
    }

    fn table<E: Error>(
        &self,
        mut next: impl FnMut() -> Result<Option<(Value, Value)>, E>,
    ) -> Result<Value, E> {
        let depth = self.depth.replace(self.depth.get() + 1);
        if depth == self.allowed_depth {
            return Err(E::custom("Found too many nested data structures"));
        } else if depth == MAX_DEPTH {
            return self.check(Err(self.meter.stop(Stop::Unsupported)));
        }
        let table = self.check(self.lua.create_table())?;
        while let Some((key, value)) = next()? {
            self.check(table.raw_set(key, value))?;
        }
        self.depth.set(depth);
        Ok(Value::Table(table))
    }
}

impl<'de> DeserializeSeed<'de> for &Builder<'_> {
    type Value = Value;

    fn deserialize<D: Deserializer<'de>>(self, decoder: D) -> Result<Value, D::Error> {
        decoder.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &Builder<'_> {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a value that Lua has")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(self.null.clone())
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(Value::Boolean(value))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Value, E> {
        Ok(Value::Number(value as f64))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Value, E> {
        Ok(Value::Number(value as f64))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Value, E> {
        Ok(Value::Number(value))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Value, E> {
        self.visit_bytes(text.as_bytes())
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Value, E> {
        self.check(self.lua.create_string(bytes)).map(Value::String)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Value, A::Error> {
        let mut index = 0;
        self.table(|| {
            index += 1;
            Ok(items.next_element_seed(self)?.map(|item| (Value::Integer(index), item)))
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut pairs: A) -> Result<Value, A::Error> {
        self.table(|| pairs.next_entry_seed(self, self))
    }
}
