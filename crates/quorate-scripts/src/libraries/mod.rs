//! The libraries that Redis adds to Lua, and the parts of Lua's own that a sandbox can't use.

pub(crate) mod bit;
mod decode;
pub(crate) mod json;
mod lax_json;
mod matcher;
pub(crate) mod msgpack;
pub(crate) mod patterns;
pub(crate) mod random;
pub(crate) mod structs;

use std::rc::Rc;

use mlua::{FromLua, FromLuaMulti, IntoLuaMulti, Lua, MultiValue, Table, Value};

use crate::meter::Meter;

/// Any number of arguments or results, as their count and a table. `mlua` can hold only 8,000 values at once.
pub(crate) struct Many {
    pub(crate) count: usize,
    values: Table,
}

impl Many {
    /// The most results of one call in Redis.
    const MOST: usize = 8000;

    fn new(lua: &Lua) -> mlua::Result<Self> {
        Ok(Self { count: 0, values: lua.create_table()? })
    }

    /// The one at this place, counted from 1.
    fn get<T: FromLua>(&self, place: usize) -> mlua::Result<T> {
        self.values.raw_get(place)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = mlua::Result<Value>> {
        (1..=self.count).map(|place| self.get(place))
    }

    fn push(&mut self, value: Value) -> mlua::Result<()> {
        if self.count == Self::MOST {
            return Err(mlua::Error::runtime("too many return values at once"));
        }
        self.count += 1;
        self.values.raw_set(self.count, value)
    }
}

impl FromLuaMulti for Many {
    fn from_lua_multi(both: MultiValue, lua: &Lua) -> mlua::Result<Self> {
        FromLuaMulti::from_lua_multi(both, lua).map(|(count, values)| Self { count, values })
    }
}

impl IntoLuaMulti for Many {
    fn into_lua_multi(self, lua: &Lua) -> mlua::Result<MultiValue> {
        (self.count, self.values).into_lua_multi(lua)
    }
}

/// What C makes of a number for which it has an `int`.
fn c_int(number: f64) -> i32 {
    number as i64 as i32
}

/// Adds a function that gives the prelude `true` and its results, or `false` and a message. An error
/// of `mlua`'s would reach the script's `pcall` as an object, where it expects a string. One that is not
/// the script's fault stops the run.
fn add<A: FromLuaMulti, R: IntoLuaMulti>(
    lua: &Lua,
    (library, name): (&Table, &'static str),
    function: impl Fn(&Lua, A) -> mlua::Result<R> + 'static,
) -> mlua::Result<()> {
    let guarded = lua.create_function(move |lua, arguments| {
        match A::from_lua_multi(arguments, lua).and_then(|arguments| function(lua, arguments)) {
            Ok(results) => {
                let mut results = results.into_lua_multi(lua)?;
                results.push_front(Value::Boolean(true));
                Ok(results)
            }
            Err(mlua::Error::RuntimeError(message)) if !message.starts_with("C stack overflow") => {
                (false, message).into_lua_multi(lua)
            }
            Err(error @ mlua::Error::FromLuaConversionError { .. }) => {
                (false, format!("bad argument to '{name}' ({error})")).into_lua_multi(lua)
            }
            Err(error) => {
                Err(lua.app_data_ref::<Rc<Meter>>().expect("a sandbox has one").stop_for(&error))
            }
        }
    })?;
    library.raw_set(name, guarded)
}

/// A Lua number. `mlua` gives a whole one as an integer.
pub(crate) fn number(value: &Value) -> Option<f64> {
    value.as_number().or_else(|| value.as_integer().map(|whole| whole as f64))
}

/// The number of a table's keys and the largest of them, if all are whole numbers from 1.
fn as_array(table: &Table) -> mlua::Result<Option<(usize, usize)>> {
    let (mut count, mut largest) = (0, 0);
    for pair in table.pairs::<Value, Value>() {
        let Some(index @ 1..) = pair?.0.as_usize() else { return Ok(None) };
        (count, largest) = (count + 1, largest.max(index));
    }
    Ok(Some((count, largest)))
}
