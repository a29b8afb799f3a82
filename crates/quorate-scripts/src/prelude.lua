-- Builds the globals that scripts see, and returns them with the function that runs a script.
--
-- The globals are a list of what is allowed: Lua's functions that reach nothing outside the run, and
-- Redis's libraries. A script sees each table through a read-only view, so no run leaves anything for the
-- next. A function of Lua's is wrapped only if it could write past a view, catch the error that stops a
-- run, or work for long between two instructions.

local native = ...

local error, pcall, xpcall, type, select, unpack = error, pcall, xpcall, type, select, unpack
local next, pairs, rawget, rawset, tonumber = next, pairs, rawget, rawset, tonumber
local find, gsub, sub = string.find, string.gsub, string.sub

-- A step of the collector frees too little beside large strings, so each is a whole collection.
collectgarbage("setstepmul", 0)

local function pick(library, names)
    local picked = {}
    for name in string.gmatch(names, "%S+") do
        picked[name] = assert(library[name], name)
    end
    return picked
end

-- Read-only views

local viewed = {}

local function refuse_write()
    error("Attempt to modify a readonly table", 2)
end

local function view(library)
    local own = setmetatable({}, { __index = library, __newindex = refuse_write, __metatable = false })
    viewed[own] = library
    return own
end

-- Errors

-- How Lua's messages end when it has lacked heap. Its stack is there too, and one that can't grow is
-- reported like one that is past its limit.
local LACKS_HEAP = {
    "not enough memory", "error in error handling", "block too big", "string length overflow", "table overflow",
    "too many results to resume", "too many arguments to resume", "(string slice too long)", "stack overflow ()",
}

local function ends_in(message, ending)
    return sub(message, -#ending) == ending
end

-- Gives the function that stops the run, unless the script itself is to blame for this error.
local function stop_for(failure)
    -- A native function raises an object only if the run is stopped, or it has lacked heap or stack.
    if type(failure) == "userdata" and failure ~= native.null then
        return native.out_of_memory
    elseif type(failure) == "string" then
        for _, ending in pairs(LACKS_HEAP) do
            if ends_in(failure, ending) then
                return native.out_of_memory
            end
        end
        -- This file's functions take room on the stack, so Redis may have gone on.
        return ends_in(failure, "stack overflow") and native.unsupported
    end
end

-- An error that this file raises is at the script's line, as it would be from a function in C.
local function relocated(failure, line)
    return type(failure) == "string" and gsub(failure, "^prelude:%d+:", "user_script:" .. (line or "?") .. ":", 1)
        or failure
end

local function after_catch(is_ok, ...)
    if is_ok then
        return true, ...
    end
    local stop = stop_for((...))
    return false, stop and stop() or relocated((...), native.line())
end

local function after_pcall(is_ok, ...)
    local failure = ...
    if not is_ok and type(failure) == "table" and type(rawget(failure, "err")) == "string" then
        return false, rawget(failure, "err")
    end
    return after_catch(is_ok, ...)
end

-- Nothing can interrupt the handler of the error that stops a run, so `handler` is not given that one.
local function guarded(handler)
    return function(failure)
        if stop_for(failure) then
            return failure
        end
        local line = native.line()
        return (select(2, pcall(handler, relocated(failure, line), line)))
    end
end

-- Native functions

-- Each returns whether it succeeded, and then its results or a message.
local function raise(is_ok, ...)
    if not is_ok then
        error((...))
    end
    return ...
end

local function taking_few(call)
    return function(first, second, third, fourth)
        return raise(call(first, second, third, fourth))
    end
end

-- Rust can't hold thousands of Lua's values at once, so those pass as their count and a table.
local function taking_many(call)
    return function(...)
        return raise(call(select("#", ...), { ... }))
    end
end

local function unless_short_of_stack(is_ok, ...)
    if not is_ok then
        native.out_of_memory()
    end
    return ...
end

local function giving_many(call)
    return function(...)
        local count, values = call(...)
        return unless_short_of_stack(pcall(unpack, values, 1, count))
    end
end

local function wrap_each(library, wrapper)
    local wrapped = {}
    for name, call in pairs(library) do
        wrapped[name] = wrapper(call)
    end
    return wrapped
end

local bit, maths = wrap_each(native.bit, taking_many), wrap_each(native.random, taking_many)
for name, value in pairs(math) do
    maths[name] = maths[name] or value
end

local cjson = wrap_each(native.cjson, taking_few)
cjson.null = native.null
cjson.new, cjson.decode_invalid_numbers = native.unsupported, native.unsupported

local cmsgpack = wrap_each(wrap_each(native.cmsgpack, taking_few), giving_many)
cmsgpack.pack = taking_many(native.cmsgpack.pack)

local struct = wrap_each(native.struct, taking_few)
struct.pack, struct.unpack = taking_many(native.struct.pack), giving_many(struct.unpack)

-- Strings

local patterns = native.patterns
local strings = pick(string, "byte char dump format len lower reverse sub upper")
strings.find, strings.match = taking_few(patterns.find), taking_few(patterns.match)

function strings.gmatch(subject, pattern)
    raise(patterns.next(subject, pattern, math.huge))
    local at = 0
    local function advance(is_ok, after, ...)
        at = raise(is_ok, after)
        return ...
    end
    return function()
        return advance(patterns.next(subject, pattern, at))
    end
end
strings.gfind = strings.gmatch

function strings.gsub(subject, pattern, replacement, limit)
    local is_table, failed = type(replacement) == "table", nil
    local replace = is_table and function(capture) return replacement[capture] end or replacement
    -- An error would lose its type on the way through Rust. So it waits here, and a bad value ends the search.
    local function protected(...)
        local is_ok, result = pcall(replace, ...)
        failed = not is_ok and { result }
        return failed or result
    end
    local given = type(replace) == "function" and protected or replace
    local is_ok, result, count = patterns.gsub(subject, pattern, given, limit, is_table)
    if failed then
        error(failed[1], 0)
    end
    return raise(is_ok, result, count)
end

-- Copies of nothing take no memory, so that would not limit them.
function strings.rep(text, count)
    return string.rep(text, text == "" and tonumber(count) and 0 or count)
end

-- Tables

local tables = pick(table, "concat getn maxn setn")

-- A table with holes can have any length, so one that is walked in C must be able to fit the heap.
local function check_walk(list, first)
    local places = type(list) == "table" and #list - (first or 1) or 0
    if places > 4096 then
        native.hold(16 * places)
    end
end

function tables.insert(list, ...)
    if viewed[list] then
        refuse_write()
    elseif select("#", ...) == 2 then
        local at = tonumber((...)) or 1
        -- C would take only the low bits of a larger position.
        check_walk(list, math.abs(at) < 2 ^ 31 and at or -2 ^ 31)
    end
    table.insert(list, ...)
end

function tables.remove(list, at)
    check_walk(at and list)
    return table.remove(list, at)
end

-- These can be interrupted only inside a function of Lua's.
for name, walk in pairs(pick(table, "foreach foreachi")) do
    tables[name] = function(list, visit)
        return walk(viewed[list] or list, function(key, value)
            return visit(key, value)
        end)
    end
end

function tables.sort(list, is_before)
    check_walk(list)
    table.sort(list, is_before and function(a, b)
        return is_before(a, b)
    end or function(a, b)
        return a < b
    end)
end

-- Coroutines

local coroutines = pick(coroutine, "running status yield")

-- Each counts its own instructions, so many short ones would never be interrupted.
function coroutines.create(body)
    native.hold(0)
    return coroutine.create(body)
end

function coroutines.resume(...)
    return after_catch(coroutine.resume(...))
end

local function rethrow(is_ok, ...)
    if not is_ok then
        error((...), 0)
    end
    return ...
end

function coroutines.wrap(body)
    local thread = coroutines.create(body)
    return function(...)
        return rethrow(coroutines.resume(thread, ...))
    end
end

-- Redis's own table

local function fail(message)
    error({ err = "ERR " .. message })
end

local function only_string(...)
    return select("#", ...) == 1 and type((...)) == "string" and ...
end

local MISUSED = "ERR wrong number or type of arguments"

local redis = {
    LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
    REPL_NONE = 0, REPL_AOF = 1, REPL_SLAVE = 2, REPL_REPLICA = 2, REPL_ALL = 3,
    REDIS_VERSION = native.version, REDIS_VERSION_NUM = native.version_number,
    SERVER_NAME = "quorate",
}

-- A few words need no table.
local function command(...)
    local count = select("#", ...)
    if count > 32 then
        return native.call(true, count, { ... })
    end
    return native.call(false, ...)
end

function redis.call(...)
    return rethrow(command(...))
end

function redis.pcall(...)
    return (select(2, command(...)))
end

function redis.status_reply(...)
    local status = only_string(...)
    return status and { ok = status } or { err = MISUSED }
end

function redis.error_reply(...)
    local message = gsub(string.match(only_string(...) or MISUSED, "^%Z*"), "^%-", "")
    message = string.reverse((gsub(string.reverse(message), "^[\r\n]+", "")))
    return { err = find(message, " ", 1, true) and message or "ERR " .. message }
end

function redis.sha1hex(...)
    if select("#", ...) ~= 1 then
        fail("wrong number of arguments")
    end
    local value = ...
    return native.sha1hex((type(value) == "string" or type(value) == "number") and value or "")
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

-- The globals

local globals = pick(_G, "_VERSION assert error gcinfo getmetatable ipairs rawequal select tonumber tostring type")
for name, library in pairs({
    _G = globals, string = strings, table = tables, math = maths, coroutine = coroutines, os = { clock = native.clock },
    redis = redis, cjson = cjson, cmsgpack = cmsgpack, bit = bit, struct = struct,
}) do
    globals[name] = view(library)
end
globals.server = globals.redis

local function next_in_view(own, key)
    return next(viewed[own] or own, key)
end
globals.next = next_in_view

function globals.pairs(list)
    if viewed[list] then
        return next_in_view, list, nil
    end
    return pairs(list)
end

function globals.rawget(list, key)
    return rawget(viewed[list] or list, key)
end

for name, write in pairs(pick(_G, "rawset setmetatable")) do
    globals[name] = function(list, ...)
        if viewed[list] then
            refuse_write()
        end
        return write(list, ...)
    end
end

-- Lua has one message for too many values and for a lack of heap, and only the first is the script's own error.
function globals.unpack(...)
    local list, first, last = ...
    first = tonumber(first == nil and 1 or first)
    last = type(list) == "table" and tonumber(last == nil and #list or last)
    if not (first and last) then
        error("bad argument to 'unpack'")
    elseif math.modf(last) - math.modf(first) + 1 + select("#", ...) > 8000 then
        error("too many results to unpack")
    elseif not (math.abs(first) < 2 ^ 30 and math.abs(last) < 2 ^ 30) then
        -- Its count would overflow.
        native.unsupported()
    end
    return unless_short_of_stack(pcall(unpack, ...))
end

function globals.pcall(...)
    return after_pcall(pcall(...))
end

function globals.xpcall(body, handler)
    return after_catch(xpcall(body, guarded(function(failure)
        return handler(failure)
    end)))
end

-- The collector's settings would outlast the run.
function globals.collectgarbage(option)
    return (option == nil or option == "collect" or option == "count") and collectgarbage(option) or 0
end

setmetatable(globals, {
    __index = function(_, name)
        if name == "load" or name == "loadstring" then
            native.unsupported()
        end
        error("Script attempted to access nonexistent global variable '" .. tostring(name) .. "'", 2)
    end,
})
local of_strings = getmetatable("")
of_strings.__index, of_strings.__metatable = strings, view({ __index = globals.string })

-- Gives a failure's message with its code, and the script's line.
local describe = guarded(function(failure, line)
    local message = type(failure) ~= "table" and "ERR " .. tostring(failure) or rawget(failure, "err")
    return { type(message) == "string" and sub(message, 1, 4096) or "ERR unknown error", line }
end)

-- Returns true and the script's result, or false and what `describe` gives.
local function run(script, keys, arguments)
    globals.KEYS, globals.ARGV = keys, arguments
    local is_ok, result = after_catch(xpcall(script, describe))
    globals.KEYS, globals.ARGV = nil, nil
    return is_ok, result
end

return globals._G, run
