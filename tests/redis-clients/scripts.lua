-- Each line is a script, whose reply must be Valkey's. KEYS is {a, b} and ARGV is {10, x, ""}.

-- Replies
return {1, 2.9, -2.9, "x", true, false, {}, {{1}}, nil, 5}
return {KEYS[1], KEYS[2], KEYS[3]}, 2
return {#KEYS, #ARGV, ARGV[3], type(ARGV[1]), _G.KEYS[1], _VERSION}
return {2^53, -2^63, 2^62, -0.5, 0}
return {ok = "fine", 1}
return {ok = 1, 7}
return {err = "MINE failed", ok = "x"}
return {err = "word"}
return {{err = "ERR inner"}, {ok = "a\r\nb"}}
return {{double = 3.5}, {double = 1e100}, {double = 3}, {double = 1/0}, {double = "1"}}
return {{map = {a = 1}}, {set = {a = true}}, {map = {}}, {big_number = "12345678901234567890"}}
redis.setresp(3) return {true, false, {map = {a = false}}}
return {type, coroutine.create(function() end), cjson.null, 1}
return setmetatable({1}, {__index = function(_, key) return key end})
return {redis.status_reply("A b"), redis.error_reply("A b"), redis.error_reply("-A b"), redis.error_reply("one")}
return {redis.status_reply(1), redis.error_reply(), redis.sha1hex(""), redis.sha1hex(1.5), server.sha1hex("x")}
return {redis.replicate_commands(), redis.REPL_ALL, redis.LOG_WARNING, redis.log(redis.LOG_DEBUG, "x")}

-- Errors, and the writes before them
redis.call("SET", KEYS[1], "w") error("mine")
redis.call("SET", KEYS[1], "x") redis.call("INCR", KEYS[1]) redis.call("SET", KEYS[2], "never")
error({err = "MINE failed"})
error({})
error(redis.error_reply("MINE failed"))
return undefined
defined = 1
return {pcall(error, "text")}
return {pcall(error, {err = "MINE failed"})}
return {type(select(2, pcall(error, {1}))), pcall(redis.call, "INCR", KEYS[1])}
return {xpcall(function() redis.call("INCR", KEYS[1]) end, function(failure) return failure.err end)}
return {redis.pcall(), redis.pcall("GET"), redis.pcall("GET", {}), redis.pcall("GET", true), redis.pcall("nothing")}
return {redis.pcall("GET", nil), redis.pcall("MSET", "a", "b", "c"), redis.pcall("SET", KEYS[1], 1, "z")}
return {pcall(redis.setresp, 4), pcall(redis.sha1hex), pcall(redis.log, 9, "x")}
return {type(select(2, pcall(cjson.decode, "{"))), type(select(2, pcall(cmsgpack.unpack, "\146")))}
return {redis.call("PING"), redis.call("ping", 1), redis.call("ECHO", "x"), redis.call("SELECT", 0), #redis.call("TIME")}

-- Numbers as text
local all = {} for i, n in ipairs({0.1, 1/3, 1e15, 1e17, 2^53, 2^62, 2^63, 1e21, -1e-7, 123456.789e3, 1/0, 0}) do all[i] = redis.call("ECHO", n) end return all
local all = {} for i, n in ipairs({0.1 + 0.2, 1/3, 99999999999999, 1e14, 1e15, 2^53, 1e100, 1e-5, -1/0, 5}) do all[i] = {tostring(n), n .. "", "" .. n, n .. n, table.concat({n, n}, n), string.format("%s %5.2f %%s %q", n, n, n), string.len(n), string.sub(n, -3)} end return all
local fee = tonumber(ARGV[1]) - 10 redis.call("SET", KEYS[2], 1) return {redis.call("ECHO", -fee), redis.call("INCRBY", KEYS[2], -fee)}
local zero = 0 return {tostring(-zero), -zero .. "", 1 .. 2, 1 + 2 .. 3 + 4, "a" .. "b" == "ab", 2 .. 3 < "3", -2 .. 2 ^ 2}
return {tonumber("0x10"), tonumber(" 1e2 "), tonumber("ff", 16), tonumber("1 1") == nil, tonumber("") == nil, "10" + 1, ARGV[1] * 2}
return {-7 % 3, 7 % -3, math.fmod(-7, 3), math.floor(-0.5), math.ceil(1.2), math.max(1, "5"), tostring(5.5 % 2), math.pow(2, 10), tostring(math.log(8, 2))}
return {string.format("%d %5d %05d %x %X %o %c %e %g %.0f %i", 3.9, 4, 5, 255, 255, 8, 65, 1.5, 1e20, 2.5, -3.9), string.format("%d", 2^53)}
local a = "x" for i = 1, 3 do a = a .. i .. (function() return i .. "." end)() end return a

-- Strings and tables
return {"\x41", "\u0041", "\z  a", "\65\n\-", '\\x', [[..]], [==[]]..]==]} -- ..
return {("x"):rep(3), ("Ab"):upper(), ("abc"):byte(-1), ("abc"):reverse(), #("a\0b"), string.char(0, 255)}
return {{("a.b"):find(".", 1, true)}, {("k=v"):match("(%w+)=(%w+)")}, {("abc"):gsub("%w", "%0%0", 2)}, {("ab"):gsub("", "-")}, {("a b"):gsub("%a", {a = 1})}}
return {(("a b"):gsub("%s", "%-%%%0")), (("a"):gsub("a", 0.1 + 0.2)), ("abc"):sub(2, 2^53), ("abc"):sub(-2^40), ("abc"):byte(3, 2^40), ("abc"):find("c", -2^40), ("abc"):sub("2")}
local all = {} for word in ("a,b,,c"):gmatch("[^,]*") do all[#all + 1] = word end return all
local t = {3, 1, 2} table.sort(t) table.insert(t, 4) table.insert(t, 1, 0) table.remove(t, 2) return {t, table.getn(t), table.maxn(t), unpack(t, 2, 3)}
local t = {"b", "a", "C"} table.sort(t, function(a, b) return a > b end) return {t, table.concat(t, ",", 2), table.concat({}), select("#", nil, nil), select(-1, 1, 2)}
return {(pcall(table.concat, {{}})), (pcall(table.concat, {1, nil, 3}, "", 1, 3)), (pcall(function() return "a" .. nil end)), (pcall(function() return {} .. "a" end))}
local next = coroutine.wrap(function() for i = 1, 2 do coroutine.yield(i) end end) return {next(), next()}
local type, continue, export, typeof = 1, 2, 3, 4 return {type, continue, export, typeof}
local function count(...) return {#{...}, select("#", ...)} end return count(1, 2)

-- cjson
return {cjson.encode({}), cjson.encode({1, "a", true, false, cjson.null, {}}), cjson.encode({a = {b = 1}}), cjson.encode(nil), cjson.encode({[2] = 1}), cjson.encode({[1.5] = 1}), cjson.encode({[0] = 1})}
return {cjson.encode({0.1, 1/3, 1e14, 2^53, 1e-7, -5, 1e300}), cjson.encode("/\\\"\0\8\t\n\12\r\31\127\128\255é€😀")}
return {(pcall(cjson.encode, {[20] = 1})), (pcall(cjson.encode, 0/0)), (pcall(cjson.encode, type)), (pcall(cjson.encode, {[true] = 1}))}
local v = cjson.decode(' {"a": [1, 2.5e1, null, -0.1], "b": "\\u00e9\\ud83d\\ude00\\/\\n\255é", "c": {}, "1": true} ') return {v.a[1], v.a[2], v.a[3] == cjson.null, tostring(v.a[4]), #v.a, v.b, v.c, v["1"], cjson.encode(v.c)}
return {tostring(cjson.decode("12345678901234567890123")), cjson.decode("9007199254740993"), cjson.decode('"x"'), cjson.decode(5), cjson.encode(cjson.decode("[[]]"))}
return {(pcall(cjson.decode, "")), (pcall(cjson.decode, "[1,]")), (pcall(cjson.decode, "1 1")), (pcall(cjson.decode, "{a:1}")), (pcall(cjson.decode, false))}
local all = {} for i = 0, 255 do all[#all + 1] = string.char(i) end all = table.concat(all) return {cjson.encode(all), cjson.decode(cjson.encode(all)) == all}

-- cmsgpack
return cmsgpack.pack(0, 127, 128, 255, 256, 65536, 2^32, 2^53, -1, -32, -33, -129, -32769, -2^31 - 1, -2^63, 0.5, 0.1, 1e300, 1/0, 2^63)
return cmsgpack.pack("", "\255", ("x"):rep(31), ("x"):rep(32), ("x"):rep(256), true, false, nil, type)
return cmsgpack.pack({}, {1, {2}}, {a = 1}, {[2] = 1}, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
local t = {} t[1] = t return cmsgpack.pack(t)
return {cmsgpack.unpack(cmsgpack.pack(1, "\255é", {1, {2}}, true, -2^40))}
local v = cmsgpack.unpack(cmsgpack.pack({a = 0.1, [3] = "x"})) return {tostring(v.a), v[3], select("#", cmsgpack.unpack(""))}
local packed = cmsgpack.pack(1, "ab", 3) return {{cmsgpack.unpack_one(packed)}, {cmsgpack.unpack_one(packed, 4)}, {cmsgpack.unpack_limit(packed, 2)}, {cmsgpack.unpack_limit(packed, 5, 1)}}

-- bit and struct
return {bit.tobit(2^32 + 1), bit.tobit(2^31), bit.tobit(-1), bit.tobit(1.5), bit.tobit(2.5), bit.tobit("7"), bit.tobit(2^40 + 5), bit.bnot(0), bit.bswap(0x12345680)}
return {bit.band(-1, 0xff, 0x0f), bit.bor(1, 2^31), bit.bxor(5, 3, 1), bit.lshift(1, 31), bit.lshift(1, 33), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(2^31, 1), bit.ror(1, 1), bit.rshift(8, -31)}
return {bit.tohex(255), bit.tohex(-1, -4), bit.tohex(0x1234, 2), bit.tohex(1, 20), bit.tohex(1, 0)}
return {struct.pack(">HhBb", 258, -2, 255, -1), struct.pack("<i2I4lL", -2, 3, -4, 5), struct.pack("dLc0", 1.5, 3, "abc"), struct.pack("sxc2f", "a", "bcd", 0.5), struct.size("bi2dc3")}
return struct.pack("I4>Hb<LB", -1, 65537, 200, -2, 1.9)
return {{struct.unpack("dLc0", struct.pack("dLc0", 2, 3, "abc"))}, {struct.unpack(">Hs x c", "\1\2ab\0\0z")}, {struct.unpack("b", "\1\255", 2)}}

-- What Lua 5.1 and cjson take, and stricter ones refuse
local t = cjson.decode('[1., -.5, 01, +2, 0x10, 1e999, -Infinity, 1.e2]') return table.concat(t, " ")
return {cjson.decode('"\t\200\\u00e9\\ud83d\\ude00\\u0000\\/"'), cjson.decode('12\0x'), (pcall(cjson.decode, '1\0'))}
local t = {} for i, s in ipairs({'.5', '1e', '[1,]', '{"a":1,}', '{1:1}', '"\\ud800"', '"\\x"', '1 2', 'nul', '[1'}) do t[i] = pcall(cjson.decode, s) end return t
return {("abc"):gsub("b", "100%"), ("abc"):gsub("b", {b = 1 / 3}), (("abc"):gsub("b", function() return 0.1 + 0.2 end))}
return {("a\0b"):match("a\0("), ("a\0."):find("\0."), ("ab"):find("", 9), ("ab"):match("x*", "9"), ("a%g"):find("%%g")}
return {struct.pack("s", "a\0b"), table.concat({1, 2, 3}, "", 1.5, 2.5), string.format(1 / 3), bit.tobit(1 / 0)}
return {cmsgpack.unpack_limit("\1\2\3", 1.5, 1.5)}
return {{cmsgpack.unpack_limit("\1\2\3", 0)}, {cmsgpack.unpack_limit("\1\2\3", 0, 1)}, {cmsgpack.unpack_limit("\1\2\3", 0.5, 0.5)}, {cmsgpack.unpack_limit("", 0)}}
local t = {} for i, s in ipairs({'"\0"', '"\0a"', '"ab\0c"', '"ab"\0c"'}) do t[i] = pcall(cjson.decode, s) end return t
return {{("abc"):gsub("(a)(b", {a = 1 / 3})}, {("abc"):gsub("()b", {[2] = "x"})}, {("abc"):gsub(".", {a = false})}, (pcall(string.gsub, "abc", "(ab", {}))}
return {("%s|%5s|%.2s|%q"):format("a\0b", "a\0b", "a\0b", "a\0b"), ("a\0b%d%%"):format(1), ("%c|%3c|%-3c|%c"):format(0, 256, 0, 65)}
local long = ("a\0"):rep(50) return {("%s|%5s|%.70s|%s"):format(long, long, long, long:sub(3))}
return redis.error_reply("a\0 c")

-- What an interpreter that is only close to Lua 5.1 gets wrong
local z = -(ARGV[1] - 10) return tostring(z ^ 0.5) .. tostring((-1/0) ^ 0.5)
return {tostring(0/0), tostring(-(0/0)), tostring(1/0), tostring(-1/0), tostring(-0), tostring(0 * -1), 0/0 .. "", ("%f %g %5.1f"):format(0/0, -(0/0), 1/0)}
return {tostring(tonumber("ff", 16)), tostring(tonumber("-ff", 16)), tostring(tonumber("zz", 36)), tostring(tonumber("8", 8)), tostring(tonumber(11, 2)), tostring(tonumber("ffffffffffffffff", 16)), tostring(tonumber(1e15, 16)), tostring(tonumber("1.5", 10))}
return {pcall(string.format, "%s", {}) and 1 or 0, pcall(string.format, "%s", nil) and 1 or 0, pcall(string.format, "%s", true) and 1 or 0, pcall(string.format, "%*", 1) and 1 or 0}
local t = {} for i = 1, 6 do t[i] = i end t[4] = nil return #t
local function f(...) return #{...} end return {f(1, nil, 3), f(nil, nil), f(1, nil, 3, nil), f(nil, 2)}
local r = {} for k in pairs({[10] = 1, [20] = 1, [3] = 1}) do r[#r + 1] = k end return r
local function f() return function() end end return f() == f()
local t = {} t.a, t.a = 1, 2 return t.a
local a a, a = 1, 2 return a
local t = {1, 2} local i = 1 t[i], t[i] = t[i] - 1, t[i] + 1 return t
local b = {x = 100} local p, q = "x", "x" b[p], b[q] = b[p] - 5, b[q] + 5 return b.x
local t = {"b", [1] = "a"} return t[1]
local r = {} for i = 1e-17, 2 do r[#r + 1] = ("%.17g"):format(i) end return r
local t = setmetatable({}, {__eq = function() return false end}) return t == t
return pcall(function() for k in {1} do end end) and 1 or 0
local t = setmetatable({}, {__tostring = function() return 1 / 3 end}) return type(tostring(t))
math.randomseed(42) return {math.random(100), math.random(100), math.random(5, 10), tostring(math.random())}
math.randomseed(1799999999123456) return {math.random(100), math.random(100)}
math.randomseed(-7.9) return {math.random(100), math.random(-100, 100), math.random(2.9)}
math.randomseed("12") return math.random(2147483647)
math.randomseed(1) return math.random(1e10)
local function n(c) return (pcall(function() return unpack({}, 1, c) end)) and 1 or 0 end return {n(7996), n(7997), n(7998), n(7999), n(8000), n(25000)}
local function n(c) local t = {} for i = 1, c do t[i] = i end return (pcall(function() unpack(t) end)) and 1 or 0 end return {n(7998), n(7999), n(8000), n(25000)}
return {select(2, pcall(error, 1/3)), type(select(2, pcall(error, 1))), type(select(2, pcall(function() error(1) end))), select(2, pcall(function() error(1/3) end))}
return {select(2, pcall(assert, false, "m")), select(2, pcall(function() assert(false, "m") end)), select(2, pcall(function() assert(false) end)), select(2, pcall(function() assert(false, 1/3) end))}
return 0x1p4
return 0xffffffffffffffffff .. ""
local t = setmetatable({}, {__concat = function() return "c" end}) return t .. "a"
local t = setmetatable({}, {__len = function() return 5 end}) return #t
local function f(...) return arg.n end return f(1)
local function f(n) if n == 0 then return 0 end return f(n - 1) end return f(100000)
return {pcall(next, {}, 1) and 1 or 0, pcall(ipairs) and 1 or 0, pcall(tostring) and 1 or 0, pcall(tonumber) and 1 or 0, pcall(type) and 1 or 0}
