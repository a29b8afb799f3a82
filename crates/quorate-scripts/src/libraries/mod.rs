//! The libraries that Redis adds to Lua, and that are written in Rust.

mod decode;
pub(crate) mod json;
mod lax_json;
pub(crate) mod msgpack;

use mlua::{FromLuaMulti, IntoLuaMulti, Lua, Table, Value};

/// Adds a function that gives the prelude `true` and its results, or `false` and a message. An error
/// of `mlua`'s would reach the script's `pcall` as an object, where it expects a string.
fn add<A: FromLuaMulti, R: IntoLuaMulti>(
    lua: &Lua,
    (library, name): (&Table, &'static str),
    function: impl Fn(&Lua, A) -> mlua::Result<R> + 'static,
) -> mlua::Result<()> {
    let guarded = lua.create_function(move |lua, arguments| {
        match A::from_lua_multi(arguments, lua).and_then(|arguments| function(lua, arguments)) {
            Ok(results) => (true, results).into_lua_multi(lua),
            Err(mlua::Error::RuntimeError(message)) => (false, message).into_lua_multi(lua),
            Err(error @ (mlua::Error::MemoryError(_) | mlua::Error::StackError)) => Err(error),
            Err(error) => {
                (false, format!("bad argument to '{name}' ({error})")).into_lua_multi(lua)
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
