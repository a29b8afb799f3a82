//! The interpreter that each thread keeps, and one run in it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use mlua::chunk::{ChunkMode, Compiler};
use mlua::{Function, Lua, LuaOptions, LuaString, Result, StdLib, Table, Value, VmState};
use quorate_commands::{Protocol, Reply};

use crate::libraries::{json, msgpack};
use crate::meter::{Limits, Meter, Stop};
use crate::replies;
use crate::script::{Script, digest_of};

/// The release of Redis that the gateway matches. Clients choose their handshake by it.
pub const REDIS_VERSION: &str = "7.2.0";
const REDIS_VERSION_NUMBER: u32 = 0x07_02_00;
/// An interpreter that a run has left with a larger heap is dropped.
const KEPT_HEAP: usize = 4 << 20;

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
    /// Decides what `math.random` gives.
    pub seed: i32,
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
    /// What `redis.setresp` and `cjson` have been told in this run.
    protocol: Rc<Cell<Protocol>>,
    json: json::Settings,
}

impl Sandbox {
    fn new(limits: Limits) -> Result<Self> {
        let lua = Lua::new_with(StdLib::ALL_SAFE, LuaOptions::new().catch_rust_panics(false))?;
        let (meter, json) = (Rc::new(Meter::new(limits)), json::Settings::default());
        let (native, protocol) = (lua.create_table()?, Rc::<Cell<Protocol>>::default());
        native.set("version", REDIS_VERSION)?;
        native.set("version_number", REDIS_VERSION_NUMBER)?;
        native.set("null", Value::NULL)?;
        native.set("cjson", json::library(&lua, &meter, &json)?)?;
        native.set("cmsgpack", msgpack::library(&lua, &meter)?)?;
        let sha1hex = |lua: &Lua, text: LuaString| lua.create_string(digest_of(&text.as_bytes()));
        native.set("sha1hex", lua.create_function(sha1hex)?)?;
        let own = protocol.clone();
        let set_protocol = move |_: &Lua, version: u8| {
            own.set(if version == 3 { Protocol::Resp3 } else { Protocol::Resp2 });
            Ok(())
        };
        native.set("set_protocol", lua.create_function(set_protocol)?)?;
        let own = meter.clone();
        native.set("search", lua.create_function(move |_, steps| own.search(steps))?)?;
        for (name, stop) in [("out_of_memory", Stop::Memory), ("unsupported", Stop::Unsupported)] {
            let own = meter.clone();
            native.set(name, lua.create_function(move |_, ()| Err::<(), _>(own.stop(stop)))?)?;
        }

        // Nothing changes the prelude's own globals, so calls of them can be inlined. It has no
        // line numbers, which would turn up in scripts' errors.
        lua.globals().set_safeenv(true);
        let prelude = lua.load(include_str!("prelude.luau")).set_name("=prelude");
        let prelude =
            prelude.set_compiler(Compiler::new().set_optimization_level(2).set_debug_level(0));
        let (globals, runner) = prelude.call(&native)?;
        let own = meter.clone();
        lua.set_interrupt(move |_| own.tick().map(|()| VmState::Continue));
        Ok(Self { lua, meter, native, globals, runner, protocol, json })
    }

    fn run(&self, invocation: &Invocation, host: &mut dyn Host, limits: Limits) -> Result<Reply> {
        let Self { lua, meter, protocol, .. } = self;
        meter.begin(limits);
        protocol.take();
        json::reset(&self.json);
        lua.set_memory_limit(lua.used_memory().saturating_add(limits.memory))?;
        let script = lua.load(&invocation.script.bytecode[..]).set_mode(ChunkMode::Binary);
        let script = script.set_name("=user_script").set_environment(self.globals.clone());
        let script = script.into_function()?;
        self.set_input(invocation)?;
        let (is_ok, result): (bool, Value) = lua.scope(|scope| {
            let call = scope.create_function_mut(|lua, values| {
                let reply = match replies::words(meter, values)? {
                    Ok(words) => host.call(&words).ok_or_else(|| meter.stop(Stop::Host))?,
                    Err(error) => error,
                };
                let is_ok = !matches!(reply, Reply::Error(_));
                let value = replies::to_value(lua, protocol.get(), reply);
                Ok((is_ok, value.map_err(|_| meter.stop(Stop::Memory))?))
            })?;
            self.native.raw_set("call", call)?;
            self.runner.call((script, invocation.seed))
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

    fn set_input(&self, Invocation { keys, arguments, .. }: &Invocation) -> Result<()> {
        let list =
            |words: &[Bytes]| self.lua.create_sequence_from(words.iter().map(LuaString::wrap));
        let (keys, arguments) = (list(keys)?, list(arguments)?);
        self.globals.set_readonly(false);
        let set = self.globals.raw_set("KEYS", keys).and(self.globals.raw_set("ARGV", arguments));
        self.globals.set_readonly(true);
        set
    }
}
