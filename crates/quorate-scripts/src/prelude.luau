-- Builds the globals that scripts see, and returns them with the function that runs a script.
--
-- The globals are a list of what is allowed: Lua 5.1's functions that reach nothing outside the run,
-- and Redis's libraries. Every table among them is frozen, so no run leaves anything for the next.

local native = ...

local error, pcall, xpcall, type, select, rawget = error, pcall, xpcall, type, select, rawget
local format, gmatch, gsub = string.format, string.gmatch, string.gsub

local function pick(library, names)
    local picked = {}
    for name in gmatch(names, "%S+") do
        picked[name] = assert(library[name], name)
    end
    return picked
end

-- A native function returns whether it succeeded, and then its results or a message.
local function raise(is_ok, ...)
    if not is_ok then
        error(..., 0)
    end
    return ...
end

local function raising(library)
    local wrapped = {}
    for name, call in library do
        wrapped[name] = function(...)
            return raise(call(...))
        end
    end
    return wrapped
end

-- Numbers as text

local function is_written_otherwise(value)
    return type(value) == "number" and (value % 1 ~= 0 or value >= 1e14 or value <= -1e14)
end

local function text(value)
    return if is_written_otherwise(value) then format("%.14g", value) else value
end

-- `a .. b` is compiled as `a .. __join .. b`, which Lua evaluates from the right.
local right_operand
local join = newproxy(true)
local joiner = getmetatable(join)
joiner.__metatable = false

function joiner.__concat(left, right)
    if left ~= join then
        return text(left) .. text(right_operand)
    end
    right_operand = right
    return join
end

local strings = pick(string, "char")
for name, call in pick(string, "len lower rep reverse upper") do
    strings[name] = function(subject, ...)
        return call(text(subject), ...)
    end
end

-- Luau's positions have 32 bits.
local function position(at)
    return if type(at) == "number" then math.clamp(at, 1 - 2 ^ 31, 2 ^ 31 - 2) else at
end

for name, call in pick(string, "byte sub") do
    strings[name] = function(subject, first, last)
        return call(text(subject), position(first), position(last))
    end
end

-- In a replacement, Lua 5.1 takes any character after a percent sign for itself, and the end for a zero byte.
local function unescape(character)
    return if character == "" then "\0" elseif string.find(character, "[%d%%]") then nil else character
end

local function replacement(value)
    if type(value) == "function" then
        return function(...)
            return text(value(...))
        end
    elseif type(value) == "table" then
        -- A table is given only the first capture, so the others may be unfinished.
        return setmetatable({}, {
            __index = function(_, capture)
                return text(value[capture])
            end,
        })
    end
    return if type(value) == "string" then (gsub(value, "%%(.?)", unescape)) else text(value)
end

-- What C sees of a string.
local function before_zero(bytes)
    return string.match(bytes, "^%Z*")
end

-- Lua 5.1's pattern ends at a zero byte, and has no class `%g`.
local function old_pattern(pattern)
    pattern = before_zero(pattern)
    for class in gmatch(pattern, "%%(.)") do
        if class == "g" or class == "G" then
            native.unsupported()
        end
    end
    return pattern
end

for name, call in pick(string, "find gmatch gsub match") do
    strings[name] = function(subject, pattern, third, fourth)
        subject, pattern = text(subject), text(pattern)
        if type(subject) == "string" and type(pattern) == "string" and #subject * #pattern > 4096 then
            native.search(#subject * #pattern)
        end
        if type(pattern) == "string" then
            if name == "find" and (fourth or not string.find(pattern, "^%Z-[$%%(*+.?[^-]")) then
                fourth = true
            else
                pattern = old_pattern(pattern)
            end
        end
        if call == gsub then
            return call(subject, pattern, replacement(third), position(fourth))
        end
        -- A search that would begin past the end begins there.
        local first = tonumber(third) and math.min(third, string.len(subject) + 1)
        return call(subject, pattern, position(first or third), fourth)
    end
end
strings.gfind, strings.dump = strings.gmatch, native.unsupported

function strings.format(template, ...)
    local values, at = table.pack(...), 0
    -- This file's interpolated strings come here too, with items of the kind `*`.
    return (gsub(text(template), "(%%[^%a%%*]*(.?))", function(item, kind)
        at += if kind == "%" then 0 else 1
        if kind == "%" or at > values.n then
            return format(item)
        end
        local value = if kind == "s" or kind == "q" then text(values[at]) else values[at]
        if kind == "s" and type(value) == "string" then
            -- Lua 5.1 has C format everything but a long string with no precision.
            local is_whole = #value >= 100 and not string.find(item, ".", 1, true)
            return format(item, if is_whole then value else before_zero(value))
        end
        return before_zero(format(item, value))
    end))
end

local tables = pick(table, "foreach foreachi getn maxn remove")

-- Below the first place, Lua 5.1 moves the elements and Luau does not.
function tables.insert(list, ...)
    if select("#", ...) == 2 and (tonumber((...)) or 1) < 1 and next(list) ~= nil then
        native.unsupported()
    end
    table.insert(list, ...)
end

function tables.concat(list, separator, first, last)
    local texts = {}
    first, last = math.modf(first or 1), math.modf(last or table.getn(list))
    for at = first, last do
        texts[#texts + 1] = text(rawget(list, at)) or error(`invalid value at index {at} in table for 'concat'`)
    end
    return table.concat(texts, text(separator))
end

-- A sort can be interrupted only inside a function of Lua's.
function tables.sort(list, is_before)
    table.sort(list, function(a, b)
        return if is_before then is_before(a, b) else a < b
    end)
end

-- Errors

-- How Luau's messages end when it has lacked heap. Its stack is there too, and one that can't grow is
-- reported like one that is past its limit.
local LACKS_HEAP = {
    "not enough memory", "error in error handling", "block too big", "string too large", "buffer too large",
    "string length overflow", "table overflow", "too many results to unpack", "too many results to resume",
    "too many arguments to resume", "(string slice too long)", "(too many captures)", "(too many results)",
}
-- The same where Lua 5.1 may have gone on. That has tail calls.
local LACKS_FEATURE = { "stack overflow", "pattern too complex", "table modified during sorting" }

local function ends_in_any(message, endings)
    for _, ending in endings do
        if string.find(message, ending, -#ending, true) then
            return true
        end
    end
    return false
end

local function caught(failure)
    local is_text = type(failure) == "string"
    -- A native function raises an object only if the run is stopped, or it has lacked heap or stack.
    if typeof(failure) == "error" or is_text and ends_in_any(failure, LACKS_HEAP) then
        native.out_of_memory()
    elseif is_text and ends_in_any(failure, LACKS_FEATURE) then
        native.unsupported()
    end
    return failure
end

local function after_catch(is_ok, ...)
    if is_ok then
        return true, ...
    end
    return false, caught(...)
end

local function after_pcall(is_ok, ...)
    local failure = ...
    if not is_ok and type(failure) == "table" and type(rawget(failure, "err")) == "string" then
        return false, rawget(failure, "err")
    end
    return after_catch(is_ok, ...)
end

local coroutines = pick(coroutine, "create running status yield")

function coroutines.resume(...)
    return after_catch(coroutine.resume(...))
end

function coroutines.wrap(body)
    local thread = coroutine.create(body)
    return function(...)
        return raise(coroutines.resume(thread, ...))
    end
end

-- Redis's own table

local function fail(message)
    error({ err = "ERR " .. message })
end

local function unless_failed(is_ok, reply)
    return if is_ok then reply else error(reply)
end

local function only_string(...)
    return select("#", ...) == 1 and type(...) == "string" and ...
end

local MISUSED = "ERR wrong number or type of arguments"

local redis = {
    LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
    REPL_NONE = 0, REPL_AOF = 1, REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3,
    REDIS_VERSION = native.version, REDIS_VERSION_NUM = native.version_number,
    SERVER_NAME = "quorate",
}

function redis.call(...)
    return unless_failed(native.call(...))
end

function redis.pcall(...)
    return (select(2, native.call(...)))
end

function redis.status_reply(...)
    local status = only_string(...)
    return if status then { ok = status } else { err = MISUSED }
end

function redis.error_reply(...)
    local message = gsub(before_zero(only_string(...) or MISUSED), "^%-", "")
    message = gsub(message, "[\r\n]+$", "")
    return { err = if string.find(message, " ", 1, true) then message else "ERR " .. message }
end

function redis.sha1hex(...)
    if select("#", ...) ~= 1 then
        fail("wrong number of arguments")
    end
    local value = text(...)
    return native.sha1hex(if type(value) == "string" or type(value) == "number" then value else "")
end

function redis.setresp(...)
    local version = tonumber((...))
    if select("#", ...) ~= 1 or version ~= 2 and version ~= 3 then
        fail("RESP version must be 2 or 3.")
    end
    native.set_protocol(version)
end

-- It writes nothing, since the gateway's log holds no key or value.
function redis.log(...)
    local level = tonumber((...))
    if select("#", ...) < 2 then
        fail("server.log() requires two arguments or more.")
    elseif not level then
        fail("First argument must be a number (log level).")
    elseif level < redis.LOG_DEBUG or level > redis.LOG_WARNING then
        fail("Invalid log level.")
    end
end

redis.acl_check_cmd = native.unsupported

-- As in Redis without its debugger.
function redis.debug() end

function redis.breakpoint()
    return false
end

-- Every write is replicated.
function redis.replicate_commands()
    return true
end

function redis.set_repl(...)
    local flags = tonumber((...)) or 0
    if select("#", ...) ~= 1 then
        fail("server.set_repl() requires one argument.")
    elseif flags < redis.REPL_NONE or flags > redis.REPL_ALL then
        fail("Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.")
    end
end

-- LuaBitOp's functions, whose results are signed

local function signed(bits)
    return if bits >= 2 ^ 31 then bits - 2 ^ 32 else bits
end

-- Adding this rounds to the nearest whole number, and a half to the even one.
local ROUNDER = 2 ^ 52 + 2 ^ 51

local function unsigned(number)
    local bits = (number + ROUNDER - ROUNDER) % 2 ^ 32
    return if bits == bits then bits else 0
end

local bit = {}
for name, call in { tobit = bit32.bor, bnot = bit32.bnot, bswap = bit32.byteswap } do
    bit[name] = function(number)
        return signed(call(unsigned(number)))
    end
end
for name, call in pick(bit32, "band bor bxor") do
    bit[name] = function(first, ...)
        local bits = unsigned(first)
        for at = 1, select("#", ...) do
            bits = call(bits, unsigned((select(at, ...))))
        end
        return signed(bits)
    end
end
local shifts = pick(bit32, "lshift rshift arshift")
shifts.rol, shifts.ror = bit32.lrotate, bit32.rrotate
for name, call in shifts do
    bit[name] = function(number, places)
        return signed(call(unsigned(number), unsigned(places) % 32))
    end
end

function bit.tohex(number, digits)
    digits = signed(unsigned(digits or 8))
    local all = format(if digits < 0 then "%08X" else "%08x", unsigned(number))
    return string.sub(all, 9 - math.min(math.abs(digits), 8))
end

-- `struct`, on Lua 5.3's packing. That has no `c0`, so this goes field by field.

local function fields(layout)
    local order, next_field = "=", gmatch(layout, "(%S)(%d*)")
    return function()
        for code, size in next_field do
            if code == "<" or code == ">" or code == "=" then
                order = code
            elseif string.find("bBhHlLTiIfdscx", code, 1, true) and (code == "c" or (tonumber(size) or 0) <= 8) then
                return code, size, order .. (if code == "s" then "z" elseif code == "T" then "L" else code) .. size
            else
                native.unsupported()
            end
        end
        return nil
    end
end

local struct = {}

function struct.pack(layout, ...)
    local parts, at = {}, 0
    for code, size, option in fields(layout) do
        at += if code == "x" then 0 else 1
        local value = if code == "x" then nil else select(at, ...)
        if code == "c" then
            size = tonumber(size) or 1
            value = strings.sub(value, 1, if size == 0 then -1 else size)
            table.insert(parts, if #value >= size then value else error("string too short", 0))
        elseif string.find("bBhHlLTiI", code, 1, true) then
            -- A number that does not fit loses its high bits.
            local bytes, whole = string.packsize(option), math.modf(value)
            if not (whole >= -2 ^ 63 and whole < 2 ^ 64) then
                native.unsupported()
            end
            whole = if bytes < 8 then whole % 256 ^ bytes else whole
            table.insert(parts, string.pack(`{string.sub(option, 1, 1)}{if whole < 0 then "i" else "I"}{bytes}`, whole))
        else
            table.insert(parts, if code == "s" then strings.sub(value, 1) .. "\0" else string.pack(option, value))
        end
    end
    return table.concat(parts)
end

function struct.unpack(layout, packed, at)
    local values = {}
    at = math.modf(at or 1)
    if at < 1 then
        error("offset must be 1 or greater", 0)
    end
    for code, size, option in fields(layout) do
        if code == "c" then
            option = "c" .. (if size == "0" then math.modf(table.remove(values)) else tonumber(size) or 1)
        end
        local value, after = string.unpack(option, packed, at)
        if code == "x" then
            at = value
        else
            table.insert(values, value)
            at = after
        end
    end
    table.insert(values, at)
    return unpack(values)
end

function struct.size(layout)
    local bytes = 0
    for code, size, option in fields(layout) do
        bytes += if code == "c" then tonumber(size) or 1 else string.packsize(option)
    end
    return bytes
end

-- The globals

local maths = pick(math, [[abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp huge ldexp log10
    max min modf pi pow rad randomseed sin sinh sqrt tan tanh]])
maths.mod = math.fmod

-- Lua 5.1 takes no base.
function maths.log(number)
    return math.log(number)
end

-- Luau's bounds have 32 bits.
function maths.random(...)
    for _, bound in { ... } do
        if math.abs(tonumber(bound) or 0) >= 2 ^ 31 then
            native.unsupported()
        end
    end
    return math.random(...)
end

local cjson = raising(native.cjson)
cjson.null = native.null
cjson.new, cjson.decode_invalid_numbers = native.unsupported, native.unsupported

local globals = pick(_G, "assert error gcinfo getmetatable ipairs next pairs rawequal rawget rawset select tonumber type unpack")
for name, value in {
    _G = globals, _VERSION = "Lua 5.1", __join = join, KEYS = false, ARGV = false,
    string = strings, table = tables, math = maths, coroutine = coroutines, os = pick(os, "clock"),
    redis = redis, server = redis, cjson = cjson, cmsgpack = raising(native.cmsgpack), bit = bit, struct = struct,
} do
    globals[name] = value
end

function globals.tostring(value)
    return tostring(text(value))
end

function globals.setmetatable(object, metatable)
    if type(metatable) == "table" and (rawget(metatable, "__concat") or rawget(metatable, "__len")) then
        native.unsupported()
    end
    return setmetatable(object, metatable)
end

function globals.pcall(...)
    return after_pcall(pcall(...))
end

function globals.xpcall(body, handler)
    return after_catch(xpcall(body, function(failure)
        return (select(2, after_catch(pcall(handler, caught(failure)))))
    end))
end

function globals.collectgarbage(option)
    return if option == "count" then gcinfo() else 0
end

local absent = {}

function absent.__index(_, name)
    if name == "arg" or name == "load" or name == "loadstring" then
        native.unsupported()
    end
    error(`Script attempted to access nonexistent global variable '{name}'`, 2)
end

getmetatable("").__index = strings
table.freeze(getmetatable(""))
setmetatable(globals, table.freeze(absent))
for _, value in globals do
    if type(value) == "table" and value ~= globals and not table.isfrozen(value) then
        table.freeze(value)
    end
end

-- Gives a failure's message with its code, and the script's line.
local function describe(failure)
    local level = 2
    while debug.info(level, "s") and debug.info(level, "s") ~= "user_script" and level < 64 do
        level += 1
    end
    local message = if type(failure) == "table" then rawget(failure, "err") else "ERR " .. tostring(caught(failure))
    if type(message) ~= "string" then
        message = "ERR unknown error"
    end
    message = gsub(string.sub(message, 1, 4096), "attempt to modify a readonly", "Attempt to modify a readonly")
    return { message, debug.info(level, "l") }
end

-- Returns true and the script's result, or false and what `describe` gives.
local function run(script, seed)
    right_operand = nil
    math.randomseed(seed)
    return after_catch(xpcall(script, describe))
end

return globals, run
