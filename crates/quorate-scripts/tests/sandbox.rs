//! What a script can reach, keep and use. tests/redis-clients compares its results with Valkey's.

use std::time::{Duration, Instant};

use bytes::Bytes;
use proptest::prelude::*;
use proptest::{collection, sample};
use quorate_commands::Reply;
use quorate_scripts::{Host, Invocation, Limits, MAX_SOURCE, Script, Stop};

/// Answers each command with its last word, and stops the run at `STOP`.
#[derive(Default)]
struct Echo {
    calls: usize,
}

impl Host for Echo {
    fn call(&mut self, words: &[Bytes]) -> Option<Reply> {
        self.calls += 1;
        words.last().filter(|_| words[0] != "STOP").cloned().map(Reply::Bulk)
    }
}

fn ample() -> Limits {
    let cpu = Duration::from_secs(600);
    Limits { deadline: Instant::now() + cpu, cpu, memory: 8 << 20 }
}

fn run_seeded(source: &str, seed: u8, limits: Limits) -> (Result<Reply, Stop>, usize) {
    let script = Script::compile(source.as_bytes()).unwrap().into();
    let invocation =
        Invocation { script, keys: vec!["k".into()], arguments: vec![], seed: [seed; 32] };
    let mut host = Echo::default();
    (invocation.run(&mut host, limits), host.calls)
}

fn run(source: &str) -> Reply {
    run_seeded(source, 0, ample()).0.unwrap()
}

fn error(source: &str) -> String {
    match run(source) {
        Reply::Error(text) => text,
        other => panic!("{source} gave {other:?}"),
    }
}

/// Runs `body` under each way to catch an error, and checks that nothing runs after it.
fn assert_stops(body: &str, limits: impl Fn() -> Limits, stop: Stop) {
    for catch in [
        "f()",
        "pcall(f)",
        "while true do pcall(f) end",
        "xpcall(f, function() return 1 end)",
        "xpcall(error, f)",
        "coroutine.resume(coroutine.create(f))",
        "pcall(coroutine.wrap(f))",
    ] {
        let source = format!("local function f() {body} end {catch} redis.call('AFTER')");
        let (ended, calls) = run_seeded(&source, 0, limits());
        assert_eq!((ended, calls), (Err(stop), usize::from(stop == Stop::Host)), "{source}");
        assert_eq!(run("return 1"), Reply::Integer(1));
    }
}

#[test]
fn a_script_reaches_only_what_is_listed() {
    let names = |table: &str| {
        run(&format!(
            "local all = {{}} for name in pairs({table}) do table.insert(all, name) end \
             table.sort(all) return table.concat(all, ' ')"
        ))
    };
    let globals = "ARGV KEYS _G _VERSION assert bit cjson cmsgpack collectgarbage coroutine \
        error gcinfo getmetatable ipairs math next os pairs pcall rawequal rawget rawset redis select server \
        setmetatable string struct table tonumber tostring type unpack xpcall";
    let strings =
        "byte char dump find format gfind gmatch gsub len lower match rep reverse sub upper";
    assert_eq!(names("_G"), Reply::text(globals));
    assert_eq!(names("os"), Reply::text("clock"));
    assert_eq!(names("string"), Reply::text(strings));
    assert_eq!(names("getmetatable('').__index"), Reply::text(strings));
    for call in ["require('x')", "getfenv()", "debug.info(1)", "buffer.len(1)"] {
        assert!(error(&format!("return {call}")).contains("nonexistent global"), "{call}");
    }
}

#[test]
fn what_only_redis_has_stops_the_run() {
    for body in [
        "local function g() g() end g()",
        "local function g() string.gsub('a', 'a', g) end g()",
        "local function g() cjson.encode({1}) pcall(g) end g()",
        "cjson.new()",
        "cjson.encode_sparse_array(true, 1)",
        "loadstring('')",
        "struct.pack('i16', 1)",
        "string.find(string.rep('a', 3e5), string.rep('a?', 3e5))",
        "unpack({}, 2 ^ 31 - 1, 2 ^ 31 + 1)",
        "cmsgpack.unpack(string.rep('\\145', 1001) .. '\\1')",
        "cjson.decode_max_depth(2000) cjson.decode(string.rep('[', 1001) .. string.rep(']', 1001))",
        "cjson.encode_max_depth(2000) local t = {} for i = 1, 1000 do t = {t} end cjson.encode(t)",
    ] {
        assert_stops(body, ample, Stop::Unsupported);
    }
}

#[test]
fn json_that_only_redis_takes_does_not_end_a_script_halfway() {
    for json in
        ["1.", "NaN", "[nan]", "-Infinity", "[1,\\n inf]", "0x10", "+1", "01", "1e999", "\"\\t\""]
    {
        assert_eq!(
            run(&format!("return cjson.decode('{json}') ~= nil")),
            Reply::Integer(1),
            "{json}"
        );
    }
    for json in ["", "not json", "{a:1}", "[1,]"] {
        error(&format!("cjson.decode('{json}')"));
    }
}

/// Lua words a lack of heap in several ways, of which most look like a script's own errors.
#[test]
fn a_run_that_lacks_heap_at_any_point_is_stopped() {
    for body in [
        "local t = {} for i = 1, 4000 do t[i] = i end unpack(t)",
        "string.byte(string.rep('a', 4000), 1, -1)",
        "coroutine.wrap(function(...) return ... end)(unpack({}, 1, 2000))",
        "cmsgpack.unpack(string.rep('\\1', 4000))",
        "local t = {} for i = 1, 2000 do t[i] = redis.sha1hex(i) end",
        "assert(select(2, xpcall(error, function() return #string.rep('a', 5e4) end)) == 5e4)",
    ] {
        let source = format!("{body} return 1");
        let ends = Vec::from_iter((1..100).map(|step| {
            let (source, limits) = (source.clone(), Limits { memory: step * (6 << 10), ..ample() });
            // A thread's interpreter keeps the stack that an earlier run has grown.
            std::thread::spawn(move || run_seeded(&source, 0, limits).0).join().unwrap()
        }));
        let expected = [Err(Stop::Memory), Ok(Reply::Integer(1))];
        assert_eq!(ends.iter().find(|it| !expected.contains(it)), None, "{body}");
        assert!(expected.iter().all(|it| ends.contains(it)), "{body}");
    }
}

#[test]
fn what_does_nothing_in_redis_raises_no_error() {
    let source = "redis.debug('x') return {redis.breakpoint(), cjson.encode_sparse_array('on'), \
                  cjson.encode_sparse_array('off')}";
    assert_eq!(run(source), Reply::Array(vec![Reply::Null, Reply::Integer(1), Reply::Null]));
}

#[test]
fn bytecode_is_no_script() {
    let Reply::Bulk(bytecode) = run("return string.dump(function() end)") else { panic!() };
    assert!(Script::compile(&bytecode).is_err());
}

#[test]
fn every_table_that_a_script_can_reach_is_frozen() {
    let walk = "local seen, open = {[KEYS] = true, [ARGV] = true}, {}
        local function visit(value, path)
            if type(value) ~= 'table' or seen[value] then return end
            seen[value] = true
            local function assign() value.x = 1 end
            if pcall(rawset, value, 'x', 1) or pcall(assign) or pcall(table.insert, value, 1)
                or pcall(setmetatable, value, nil) then table.insert(open, path) end
            visit(getmetatable(value), path .. ':meta') visit(select(2, pairs(value)), path)
            for name, inner in pairs(value) do visit(inner, path .. '.' .. name) end
        end
        visit(_G, '_G') visit(getmetatable(''), 'strings')
        return open";
    assert_eq!(run(walk), Reply::Array(vec![]));
    for write in ["x = 1", "KEYS = 1", "redis.call = nil", "setmetatable(_G, nil)"] {
        assert!(error(write).contains("readonly table"), "{write}");
    }
}

#[test]
fn a_discarded_run_changes_nothing_for_the_next() {
    let probe = "return {#KEYS, #ARGV, cjson.encode(1 / 3), tostring(math.random()), false}";
    let before = run(probe);
    let meddle = "KEYS[2] = 'x' ARGV[1] = 'x' cjson.encode_number_precision(2) math.randomseed(9) \
                  redis.setresp(3) redis.call('STOP')";
    assert_eq!(run_seeded(meddle, 0, ample()).0, Err(Stop::Host));
    assert_eq!(run(probe), before);
    assert_ne!(run_seeded(probe, 1, ample()).0, Ok(before));
}

#[test]
fn no_script_outlasts_its_time() {
    let cpu = || Limits { cpu: Duration::from_millis(5), memory: 1 << 30, ..ample() };
    let deadline = || Limits { deadline: Instant::now() + Duration::from_millis(5), ..ample() };
    assert_stops("while true do end", deadline, Stop::Time);
    for body in [
        "while true do end",
        "local function g(n) if n > 0 then g(n - 1) g(n - 1) end end g(99)",
        "string.find(string.rep('a', 99), string.rep('a*', 20) .. 'b')",
        "local function g() return g() end g()",
        "local function g(n) if n > 0 then coroutine.wrap(g)(n - 1) coroutine.wrap(g)(n - 1) end end g(99)",
        "xpcall(function() while true do end end, function() while true do end end)",
        "local s = string.rep('a', 1e5) s:match('[' .. s:upper() .. 'a]*b')",
        "string.rep('(', 3e5):find('%b()')",
        "while true do string.rep('', 2 ^ 31 - 1) end",
        "local t = {} for i = 1, 99 do t = {t, t} end cjson.encode(t)",
        "local s, t = string.rep('a', 1e5), {} for i = 1, 999 do t[i] = s end \
         local sort = table.sort while true do sort(t) end",
    ] {
        assert_stops(body, cpu, Stop::Time);
    }
}

#[test]
fn a_thread_that_waits_uses_no_cpu_time() {
    struct Sleeper;
    impl Host for Sleeper {
        fn call(&mut self, _: &[Bytes]) -> Option<Reply> {
            std::thread::sleep(Duration::from_millis(50));
            Some(Reply::OK)
        }
    }
    let script = Script::compile(b"for i = 1, 4 do redis.call('x') end").unwrap().into();
    let invocation = Invocation { script, keys: vec![], arguments: vec![], seed: [0; 32] };
    let limits = Limits { cpu: Duration::from_millis(100), ..ample() };
    assert_eq!(invocation.run(&mut Sleeper, limits), Ok(Reply::Null));
}

#[test]
fn no_script_passes_its_memory() {
    let places = String::from_iter((0..30).map(|power| format!("[2 ^ {power}] = 1, ")));
    let holes = format!("local t = {{{places}}} assert(#t == 2 ^ 29)");
    let shared = "local t = {string.rep('a', 1e5)} for i = 1, 15 do t = {t, t} end";
    for body in [
        "string.rep('a', 1e9)",
        "local t = {} while true do t = {t} end",
        "local s = 'a' while true do s = s .. s end",
        "string.rep('a', 1e4):gsub('', string.rep('b', 1e4))",
        // Each level holds a megabyte, which it has built or has copied from its text.
        "local s = string.rep('a', 1e6) \
         local function g(n) string.gsub('ab', '.', function(c) \
         if c == 'a' then return s elseif n > 0 then g(n - 1) end error('enough') end) end g(20)",
        "local s = string.rep('a', 1e6) .. 'b' \
         local function g(n) s:gsub('b', function() if n > 0 then g(n - 1) end error('enough') end) end g(20)",
        "table.insert({1}, -2 ^ 31, 1)",
        "table.insert({1}, 2 ^ 31 + 1, 1)",
        &format!("{holes} table.insert(t, 1, 1)"),
        &format!("{holes} table.remove(t, 1)"),
        "cjson.decode('[' .. string.rep('[1],', 5e5) .. '1]')",
        "local s, t = string.rep('a', 1e6), {} for i = 1, 99 do t[i] = s end redis.call(unpack(t))",
        &format!("{shared} cjson.encode(t)"),
        &format!("{shared} cmsgpack.pack(t)"),
    ] {
        assert_stops(body, ample, Stop::Memory);
    }
    assert_eq!(run_seeded(&format!("{shared} return t"), 0, ample()).0, Err(Stop::Memory));
}

#[test]
fn garbage_is_collected_before_it_fills_the_heap() {
    let source = "local s = string.rep('a', 1e6) for i = 1, 100 do local _ = s .. i end return 1";
    assert_eq!(run(source), Reply::Integer(1));
}

/// Dramatiq finds the limit this way before it sends its first message.
#[test]
fn too_large_an_unpack_is_the_scripts_own_error() {
    let source = "local function fits(n) local t = {} for i = 1, n do t[i] = 0 end return (pcall(unpack, t)) end \
                  local n = 999 while fits(2 * n) do n = 2 * n end return {n, fits(7999), fits(8000)}";
    assert_eq!(
        run(source),
        Reply::Array(vec![Reply::Integer(7992), Reply::Integer(1), Reply::Null])
    );
    assert!(error("unpack({}, 0, 2 ^ 31 - 1)").contains("too many results to unpack"));
}

#[test]
fn calls_take_and_give_as_many_values_as_unpack_does() {
    let source = "local t = {} for i = 1, 7999 do t[i] = 'x' .. i end \
                  local packed = cmsgpack.pack(unpack(t)) \
                  return {redis.call(unpack(t)), select('#', cmsgpack.unpack(packed:sub(1, -61)))}";
    assert_eq!(run(source), Reply::Array(vec![Reply::text("x7999"), Reply::Integer(7989)]));
}

#[test]
fn every_byte_of_the_seed_counts() {
    let script = std::sync::Arc::new(
        Script::compile(
            b"local id = '' for i = 1, 8 do id = id .. math.random(65536) end return id",
        )
        .unwrap(),
    );
    let ids = (0..32).map(|place| {
        let seed = std::array::from_fn(|at| 0x55 + u8::from(at == place));
        let invocation =
            Invocation { script: script.clone(), keys: vec![], arguments: vec![], seed };
        format!("{:?}", invocation.run(&mut Echo::default(), ample()).unwrap())
    });
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 32);
}

#[test]
fn a_script_cannot_catch_its_hosts_stop() {
    assert_stops("redis.pcall('STOP')", ample, Stop::Host);
}

#[test]
fn nesting_ends_in_an_error_and_not_at_the_end_of_the_stack() {
    let at_depth = |body: &str| {
        format!(
            "local function g(n) if n == 0 then {body} end string.gsub('a', 'a', function() g(n - 1) end) end g(40)"
        )
    };
    for (source, cause) in [
        (at_depth("local t = {} t[1] = t cjson.encode(t)"), "excessive nesting"),
        (at_depth("cjson.decode(string.rep('{\"a\":', 1e5))"), "too many nested"),
    ] {
        assert!(error(&source).contains(cause), "{source}: {}", error(&source));
    }
    // Redis has other limits for these.
    let unpack = at_depth("cmsgpack.unpack(string.rep('\\145', 1e5))");
    for source in [&unpack, "local t = {} t[1] = t return t"] {
        assert_eq!(run_seeded(source, 0, ample()).0, Err(Stop::Unsupported), "{source}");
    }
    for unit in ["(", "{", "1+", "a..", "a or ", "not ", "a.", "f()", "do ", "function() return "] {
        let source = format!("return {}", unit.repeat(MAX_SOURCE / unit.len() - 9));
        assert!(Script::compile(source.as_bytes()).is_err(), "{unit}");
    }
    assert!(Script::compile(&[b' '; MAX_SOURCE + 1]).is_err());
}

#[test]
fn a_long_string_or_comment_may_hold_its_opening_bracket() {
    let source = "--[[ --[[ ' ]] return [[a [[ ]=]] .. '\\'[[' .. [=[ [[ ]] ]=] -- [[\n .. [[]]";
    assert_eq!(run(source), Reply::text("a [[ ]='[[ [[ ]] "));
}

#[test]
fn a_script_that_would_take_seconds_to_compile_is_refused() {
    let compile = |count| {
        Script::compile(format!("return {} 'or' -- or", "nil or ".repeat(count)).as_bytes())
    };
    assert!(compile(8192).is_ok() && compile(8193).unwrap_err().contains("8192"));
}

#[test]
fn a_zero_byte_does_not_cut_a_script_short() {
    assert_eq!(run("return '\u{0}1\\\u{0}'"), Reply::text("\u{0}1\u{0}"));
    assert_eq!(
        run("redis.call('DEBIT') -- \0\nreturn redis.call('CREDIT')"),
        Reply::text("CREDIT")
    );
}

#[test]
fn a_scripts_text_forges_no_reply() {
    assert_eq!(run("return {ok = 'a\\r\\n+b'}"), Reply::status("a  +b"));
    assert_eq!(run("return {big_number = '1\\r\\n:2'}"), Reply::BigNumber("1  :2".into()));
}

#[test]
fn numbers_are_joined_with_fourteen_digits_wherever_dots_are_an_operator() {
    let source = "--[==[ ' ]==] local function f(...) return ... end -- \"\n\
                  return f(0.1 + 0.2) .. [[..]] .. '\\'..\\x' .. 2 ^ 53";
    assert_eq!(run(source), Reply::text("0.3..'..x9.007199254741e+15"));
    assert!(error("\n\nlocal a = 1 .. 2 error('here')").starts_with("ERR user_script:3: here"));
}

#[test]
fn the_language_is_that_of_redis() {
    let operands = ["'a'"; 190].join(" .. ");
    for (source, expected) in [
        (
            "local n = 0 for i = 1, 99 do local x = 1 + i / 100 n = n + (x ^ 3 == math.pow(x, 3) and 1 or 0) end return n",
            99,
        ),
        (&format!("return #({operands})"), 190),
        ("local b = {x = 100} b.x, b.x = b.x - 5, b.x + 5 return b.x", 95),
        ("local t = {} for i = 1, 6 do t[i] = i end t[4] = nil return #t", 3),
        ("local t = {1} table.insert(t, 1e9, 2) return t[1e9]", 2),
        ("math.randomseed(42) return math.random(100)", 75),
    ] {
        assert_eq!(run(source), Reply::Integer(expected), "{source}");
    }
}

/// A Lua string of up to so many of the `pieces`, which are separated by spaces.
fn string_of(pieces: &'static str, most: usize) -> impl Strategy<Value = String> {
    let pieces = collection::vec(sample::select(Vec::from_iter(pieces.split(' '))), 0..=most);
    pieces.prop_map(|pieces| format!("'{}'", pieces.concat()))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn patterns_match_as_luas_own_do(
        text in string_of(r"a a b ( ) 1 - ] ^ % \000 \011 \200 A .", 8),
        pattern in string_of(
            r"a b . %a %d %s %W %z % [ ] [^ [a-c] [^%s] []] [a-] [a-%]] - * + ? ( ) () (.) (a*) %1 %2 %0 %b() %b %baa %f[%w] %f ^ $ \000",
            6,
        ),
        template in string_of("x %0 %1 %2 %% % %a", 3),
        position in -10..10,
    ) {
        let source = format!(
            "local s, p, out = {text}, {pattern}, {{}}
            local function note(is_ok, ...)
                for i = 1, is_ok and select('#', ...) or 0 do table.insert(out, tostring((select(i, ...)))) end
                table.insert(out, tostring(is_ok))
            end
            note(pcall(s.find, s, p, {position})) note(pcall(s.match, s, p, {position}))
            note(pcall(s.gsub, s, p, {template})) note(pcall(s.gsub, s, p, {{a = 1 / 3, [2] = 'x'}}, {position}))
            note(pcall(s.gsub, s, p, function(_, second) return second end))
            note(pcall(function() for first, second in s:gmatch(p) do note(true, first, second) end end))
            return table.concat(out, ' ')"
        );
        let lua = mlua::Lua::new();
        let own = lua.load(&source).eval::<mlua::LuaString>().unwrap();
        prop_assert_eq!(run(&source), Reply::Bulk(own.as_bytes().to_vec().into()));
    }
}

/// It compares the thread's CPU times, which are thirtyfold apart with Lua's own hash.
#[test]
fn strings_that_differ_in_few_bytes_take_no_longer_than_others() {
    let cpu = |string: &str| {
        let source = format!(
            "local all, x = {{}}, string.rep('x', 250)
            local function name(n) local id = string.char(n % 101, n / 101) return {string} end
            for n = 1, 10000 do all[name(n)] = n end return all[name(107)]"
        );
        let now = || rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        let began = now();
        assert_eq!(run(&source), Reply::Integer(107));
        Duration::try_from(now() - began).unwrap()
    };
    let unalike = cpu("(id .. 'x'):rep(84)");
    for place in [0, 5, 121, 124, 247, 250] {
        let alike = cpu(&format!("x:sub(1, {place}) .. id .. x:sub({place} + 1)"));
        assert!(alike < 10 * unalike, "{alike:?} at {place}, against {unalike:?}");
    }
}
