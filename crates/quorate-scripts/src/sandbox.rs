//! The interpreter that each thread keeps, and one run in it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Instant;

use bytes::Bytes;
use mlua::chunk::ChunkMode;
use mlua::{
    FromLuaMulti, Function, HookTriggers, Lua, LuaOptions, LuaString, MultiValue, Result, StdLib,
    Table, Value, VmState,
};
use quorate_commands::{Protocol, Reply};

use crate::libraries::{Many, bit, json, msgpack, patterns, random, structs};
use crate::meter::{Limits, Meter, Stop};
use crate::replies::{self, Words};
use crate::script::{Script, digest_of};

/// The release of Redis that the gateway matches. Clients choose their handshake by it.
pub const REDIS_VERSION: &str = "7.2.0";
const REDIS_VERSION_NUMBER: u32 = 0x07_02_00;
/// An interpreter that a run has left with a larger heap is dropped.
const KEPT_HEAP: usize = 4 << 20;
/// How many scripts it keeps loaded, and the most bytecode of each. Every collection walks them.
const LOADED: (usize, usize) = (16, 16 << 10);
/// How many instructions run between two ticks of the meter. One of them can copy a long string.
const INSTRUCTIONS_PER_TICK: u32 = 32;

/// Decides what `math.random` gives. It is so long that no two scripts draw the same ids.
pub type Seed = [u8; 32];

/// What `redis.call` calls.
pub trait Host {
    /// Runs a command of one word or more. `None` stops the run, with [`Stop::Host`].
    fn call(&mut self, words: &[Bytes]) -> Option<Reply>;
}

/// A script with its input. Given the same replies, each run of it makes the same calls.
#[derive(Debug)]
pub struct Invocation {
    /// What it runs.
    pub script: Arc<Script>,
    /// `KEYS`.
    pub keys: Vec<Bytes>,
    /// `ARGV`.
    pub arguments: Vec<Bytes>,
    /// The same in each of its runs.
    pub seed: Seed,
}

thread_local! {
    static SANDBOX: Cell<Option<Sandbox>> = const { Cell::new(None) };
}

impl Invocation {
    /// Runs it on this thread. A script's own error is a reply, and its calls before that count.
    pub fn run(&self, host: &mut dyn Host, limits: Limits) -> std::result::Result<Reply, Stop> {
        let new = || Sandbox::new(limits).expect("the prelude has no error");
        let sandbox = SANDBOX.take().unwrap_or_else(new);
        let ended = match (sandbox.run(self, host, limits), sandbox.meter.stopped()) {
            (_, Some(stop)) => Err(stop),
            (Ok(reply), None) => Ok(reply),
            // The prelude catches the script's errors. Any other is a lack of heap or stack.
            (Err(_), None) => Err(Stop::Memory),
        };
        SANDBOX.set(Some(sandbox).filter(|it| it.lua.used_memory() <= KEPT_HEAP));
        ended
    }
}

struct Sandbox {
    lua: Lua,
    meter: Rc<Meter>,
    /// What the prelude is given, which no script can reach.
    native: Table,
    /// What the prelude has returned.
    globals: Table,
    runner: Function,
    /// The latest first. A script's main function has no upvalues, so no run changes it.
    loaded: RefCell<Vec<(Weak<Script>, Function)>>,
    /// What `redis.setresp` and `cjson` have been told in this run.
    protocol: Rc<Cell<Protocol>>,
    json: json::Settings,
    random: random::Generator,
}

impl Sandbox {
    fn new(limits: Limits) -> Result<Self> {
        let libraries = StdLib::STRING | StdLib::TABLE | StdLib::MATH;
        let lua = Lua::new_with(libraries, LuaOptions::new().catch_rust_panics(false))?;
        let (meter, json) = (Rc::new(Meter::new(limits)), json::Settings::default());
        lua.set_app_data(meter.clone());
        let (native, protocol) = (lua.create_table()?, Rc::<Cell<Protocol>>::default());
        native.set("version", REDIS_VERSION)?;
        native.set("version_number", REDIS_VERSION_NUMBER)?;
        native.set("null", Value::NULL)?;
        native.set("cjson", json::library(&lua, &meter, &json)?)?;
        native.set("cmsgpack", msgpack::library(&lua, &meter)?)?;
        native.set("patterns", patterns::library(&lua, &meter)?)?;
        native.set("struct", structs::library(&lua, &meter)?)?;
        native.set("bit", bit::library(&lua)?)?;
        let random = random::Generator::default();
        native.set("random", random::library(&lua, &random)?)?;
        // The process's CPU time, which Redis gives, would count every thread of a gateway.
        let began = Instant::now();
        native
            .set("clock", lua.create_function(move |_, ()| Ok(began.elapsed().as_secs_f64()))?)?;
        native.set("line", lua.create_function(|lua, ()| Ok(current_line(lua)))?)?;
        let sha1hex = |lua: &Lua, text: LuaString| lua.create_string(digest_of(&text.as_bytes()));
        native.set("sha1hex", lua.create_function(sha1hex)?)?;
        let own = protocol.clone();
        let set_protocol = move |_: &Lua, version: u8| {
            own.set(if version == 3 { Protocol::Resp3 } else { Protocol::Resp2 });
            Ok(())
        };
        native.set("set_protocol", lua.create_function(set_protocol)?)?;
        let own = meter.clone();
        native.set("hold", lua.create_function(move |_, bytes: f64| own.hold(bytes as usize))?)?;
        for (name, stop) in [("out_of_memory", Stop::Memory), ("unsupported", Stop::Unsupported)] {
            let own = meter.clone();
            native.set(name, lua.create_function(move |_, ()| Err::<(), _>(own.stop(stop)))?)?;
        }

        let prelude = lua.load(include_str!("prelude.lua")).set_name("=prelude");
        let (globals, runner) = prelude.call(&native)?;
        let (own, ticks) =
            (meter.clone(), HookTriggers::new().every_nth_instruction(INSTRUCTIONS_PER_TICK));
        lua.set_global_hook(ticks, move |_, _| own.tick().map(|()| VmState::Continue))?;
        let loaded = RefCell::default();
        Ok(Self { lua, meter, native, globals, runner, loaded, protocol, json, random })
    }

    fn load(&self, script: &Arc<Script>) -> Result<Function> {
        let mut loaded = self.loaded.borrow_mut();
        if let Some((_, function)) = loaded.iter().find(|it| it.0.as_ptr() == Arc::as_ptr(script)) {
            return Ok(function.clone());
        }
        let chunk = self.lua.load(&script.bytecode[..]).set_mode(ChunkMode::Binary);
        let function = chunk.set_environment(self.globals.clone()).into_function()?;
        if script.bytecode.len() <= LOADED.1 {
            loaded.truncate(LOADED.0 - 1);
            loaded.insert(0, (Arc::downgrade(script), function.clone()));
        }
        Ok(function)
    }

    fn run(&self, invocation: &Invocation, host: &mut dyn Host, limits: Limits) -> Result<Reply> {
        let Self { lua, meter, protocol, .. } = self;
        meter.begin(limits);
        protocol.take();
        json::reset(&self.json);
        self.random.reset(invocation.seed);
        lua.set_memory_limit(lua.used_memory().saturating_add(limits.memory))?;
        let script = self.load(&invocation.script)?;
        let list = |words: &[Bytes]| {
            let list = meter.make(lua, || lua.create_table_with_capacity(words.len(), 0))?;
            for (word, at) in words.iter().zip(1..) {
                meter.tick()?;
                meter.make(lua, || list.raw_seti(at, LuaString::wrap(word)))?;
            }
            Ok::<_, mlua::Error>(list)
        };
        let input = (script, list(&invocation.keys)?, list(&invocation.arguments)?);
        let mut words = Words::default();
        let (is_ok, result): (bool, Value) = lua.scope(|scope| {
            let call =
                scope.create_function_mut(|lua, (are_many, values): (bool, MultiValue)| {
                    let words = match are_many {
                        true => words.read(meter, Many::from_lua_multi(values, lua)?.iter()),
                        false => words.read(meter, values.into_iter().map(Ok)),
                    };
                    let reply = match words? {
                        Ok(words) => host.call(words).ok_or_else(|| meter.stop(Stop::Host))?,
                        Err(error) => error,
                    };
                    let is_ok = !matches!(reply, Reply::Error(_));
                    let value = replies::to_value((lua, meter), protocol.get(), reply);
                    Ok((is_ok, value.map_err(|error| meter.stop_for(&error))?))
                })?;
            meter.make(lua, || self.native.raw_set("call", call))?;
            self.runner.call(input)
        })?;
        if is_ok {
            return replies::to_reply(meter, protocol.get(), &result);
        }
        let failure: Table = lua.convert(result)?;
        let message = failure.raw_get::<LuaString>(1)?.to_string_lossy();
        let digest = invocation.script.digest().escape_ascii();
        Ok(Reply::Error(match failure.raw_get::<Option<i64>>(2)? {
            Some(line) => format!("{message} script: {digest}, on @user_script:{line}."),
            None => format!("{message} script: {digest}"),
        }))
    }
}

/// The line of the innermost call that is the script's own.
fn current_line(lua: &Lua) -> Option<usize> {
    let own_line = |call: &mlua::debug::Debug| {
        call.current_line().filter(|_| call.source().source.as_deref() == Some("@user_script"))
    };
    (1..64).map_while(|level| lua.inspect_stack(level, own_line)).flatten().next()
}
