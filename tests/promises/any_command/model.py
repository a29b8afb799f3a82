"""A model of Redis's commands, in the forms in which the callers send them.

Each function does the command of its name, and returns the reply.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

from .history import PAD, Command
from .keyspace import SLACK, Keyspace, Value, WrongType
from .replies import AnyOrder, Anything, Milliseconds, Time

ERR, WRONGTYPE = "-ERR", "-WRONGTYPE"
Elements = tuple[str, ...]


def run(keys: Keyspace, command: Command) -> object:
    try:
        return COMMANDS[command[0]](keys, *command[1:])
    except WrongType:
        return WRONGTYPE


def run_all(keys: Keyspace, commands: tuple[Command, ...]) -> tuple[object, ...]:
    return tuple(run(keys, command) for command in commands)


def branch(
    keys: Keyspace, key: int, present: tuple[Command, ...], absent: tuple[Command, ...]
) -> object:
    return run_all(keys, present if keys.get(key) else absent)


def time(keys: Keyspace) -> Time:
    it = keys.operation
    return Time(it.began - it.skew - SLACK, it.ended + it.skew + SLACK)


# Strings


def size(text: str) -> int:
    return len(text) + (PAD - 1) * text.count("~")


def get(keys: Keyspace, key: int) -> Any:
    return keys.data(key, "string", None)


def mget(keys: Keyspace, *names: int) -> object:
    return tuple(it.data if it and it.kind == "string" else None for it in map(keys.get, names))


def append(keys: Keyspace, key: int, text: str) -> int:
    new = (get(keys, key) or "") + text
    keys.edit(key, "string", new)
    return size(new)


def incrby(keys: Keyspace, key: int, amount: int) -> object:
    old = get(keys, key) or "0"
    if not old.isdigit():
        return ERR
    keys.edit(key, "string", str(int(old) + amount))
    return int(old) + amount


def set_(keys: Keyspace, key: int, text: str, *options: Any) -> object:
    old = None
    if "GET" in options or "IFEQ" in options:
        old = keys.get(key, "string")
    elif {"NX", "XX", "KEEPTTL"} & {*options}:
        old = keys.get(key)
    shown = old.data if old and "GET" in options else None
    differs = "IFEQ" in options and (not old or old.data != options[1])
    if differs or ("NX" in options and old) or ("XX" in options and not old):
        return shown
    deadline = old.deadline if old and "KEEPTTL" in options else None
    if "PX" in options or "PXAT" in options:
        deadline = keys.new_deadline(*options[-2:])
    keys.put(key, Value("string", text, deadline))
    return shown if "GET" in options else "OK"


def mset(keys: Keyspace, *words: Any) -> str:
    for key, text in zip(words[::2], words[1::2]):
        keys.put(key, Value("string", text))
    return "OK"


def msetnx(keys: Keyspace, *words: Any) -> int:
    if exists(keys, *words[::2]):
        return 0
    mset(keys, *words)
    return 1


def getdel(keys: Keyspace, key: int) -> object:
    old = get(keys, key)
    delete(keys, key)
    return old


def getex(keys: Keyspace, key: int, option: str, amount: int = 0) -> object:
    old = get(keys, key)
    if option == "PERSIST":
        persist(keys, key)
    else:
        expire(option, keys, key, amount)
    return old


def delifeq(keys: Keyspace, key: int, text: str) -> int:
    return delete(keys, key) if get(keys, key) == text else 0


# Keys of any kind


def exists(keys: Keyspace, *names: int) -> int:
    return sum(bool(keys.get(key)) for key in names)


def type_(keys: Keyspace, key: int) -> str:
    value = keys.get(key)
    return value.kind if value else "none"


def delete(keys: Keyspace, *names: int) -> int:
    present = [key for key in dict.fromkeys(names) if keys.get(key)]
    for key in present:
        keys.put(key, None)
    return len(present)


def erase(keys: Keyspace, key: int) -> Anything:
    delete(keys, key)
    return Anything()


def settle(keys: Keyspace, key: int) -> object:
    match keys.get(key):
        case None:
            return None
        case Value("string", text):
            return text
        case Value("list", elements):
            return len(elements)
    return Anything()


def dump(keys: Keyspace, key: int) -> object:
    value = keys.get(key)
    return value and value.as_dump()


def copy(keys: Keyspace, source: int, target: int, option: str = "") -> object:
    if source == target:
        return ERR
    value = keys.get(source)
    if not value or (option != "REPLACE" and keys.get(target)):
        return 0
    keys.put(target, value)
    return 1


def rename(keys: Keyspace, source: int, target: int) -> str:
    value = keys.get(source)
    if not value:
        return ERR
    if source != target:
        keys.put(target, value)
        keys.put(source, None)
    return "OK"


def renamenx(keys: Keyspace, source: int, target: int) -> object:
    if not keys.get(source):
        return ERR
    if keys.get(target):
        return 0
    rename(keys, source, target)
    return 1


def expire(unit: str, keys: Keyspace, key: int, amount: int, option: str = "") -> int:
    value = keys.get(key)
    if not value or option == ("NX" if value.deadline else "XX"):
        return 0
    keys.put(key, value._replace(deadline=keys.new_deadline(unit, amount)))
    return 1


def persist(keys: Keyspace, key: int) -> int:
    value = keys.get(key)
    if not value or not value.deadline:
        return 0
    keys.put(key, value._replace(deadline=None))
    return 1


def pexpiretime(keys: Keyspace, key: int) -> Milliseconds | int:
    value = keys.get(key)
    if not value:
        return -2
    return value.deadline.as_reply() if value.deadline else -1


def pttl(keys: Keyspace, key: int) -> object:
    deadline, it = pexpiretime(keys, key), keys.operation
    if isinstance(deadline, int):
        return deadline
    return Milliseconds(
        max(0, deadline.low - it.ended - it.skew), deadline.high - it.began + it.skew
    )


# Lists


def elements(keys: Keyspace, key: int) -> Elements:
    found: Elements = keys.data(key, "list")
    return found


def push(end: str, keys: Keyspace, key: int, *added: str) -> int:
    old = elements(keys, key)
    keys.edit(key, "list", added[::-1] + old if end == "LEFT" else old + added)
    return len(old) + len(added)


def take(end: str, keys: Keyspace, key: int, count: int) -> Elements:
    old = elements(keys, key)
    if end == "LEFT":
        keys.edit(key, "list", old[count:])
        return old[:count]
    keys.edit(key, "list", old[:-count])
    return old[-count:][::-1]


def pop(end: str, keys: Keyspace, key: int, count: int | None = None) -> object:
    taken = take(end, keys, key, count or 1)
    if not taken:
        return None
    return taken if count else taken[0]


def blocking_pop(end: str, keys: Keyspace, *words: Any) -> object:
    *names, _timeout = words
    return next(((key, *taken) for key in names if (taken := take(end, keys, key, 1))), None)


def lmpop(keys: Keyspace, _keys: int, *words: Any) -> object:
    *names, end, _, count = words
    return next(((key, taken) for key in names if (taken := take(end, keys, key, count))), None)


def lmove(
    keys: Keyspace, source: int, target: int, start: str, end: str, _timeout: float = 0
) -> object:
    old = keys.get(source, "list")
    if not old:
        return None
    keys.get(target, "list")
    (moved,) = take(start, keys, source, 1)
    push(end, keys, target, moved)
    if source == target:
        keys.put(source, old._replace(data=elements(keys, source)))
    return moved


def lrange(keys: Keyspace, key: int, first: int, last: int) -> Elements:
    whole = elements(keys, key)
    return whole[first : last + 1 or None]


def lindex(keys: Keyspace, key: int, index: int) -> str | None:
    whole = elements(keys, key)
    return whole[index] if -len(whole) <= index < len(whole) else None


def lpos(keys: Keyspace, key: int, element: str) -> int | None:
    whole = elements(keys, key)
    return whole.index(element) if element in whole else None


def ltrim(keys: Keyspace, key: int, first: int, last: int) -> str:
    keys.edit(key, "list", lrange(keys, key, first, last))
    return "OK"


def lset(keys: Keyspace, key: int, index: int, element: str) -> str:
    if lindex(keys, key, index) is None:
        return ERR
    new = list(elements(keys, key))
    new[index] = element
    keys.edit(key, "list", tuple(new))
    return "OK"


def linsert(keys: Keyspace, key: int, side: str, pivot: str, element: str) -> int:
    old = elements(keys, key)
    if pivot not in old:
        return -1 if old else 0
    at = old.index(pivot) + (side == "AFTER")
    keys.edit(key, "list", (*old[:at], element, *old[at:]))
    return len(old) + 1


def lrem(keys: Keyspace, key: int, _all: int, element: str) -> int:
    old = elements(keys, key)
    keys.edit(key, "list", tuple(it for it in old if it != element))
    return old.count(element)


# Hashes, sets and sorted sets


def hset(keys: Keyspace, key: int, name: str, text: str) -> int:
    old = dict(keys.data(key, "hash"))
    keys.edit(key, "hash", tuple(sorted((old | {name: text}).items())))
    return int(name not in old)


def hincrby(keys: Keyspace, key: int, name: str, amount: int) -> int:
    new = int(dict(keys.data(key, "hash")).get(name, 0)) + amount
    hset(keys, key, name, str(new))
    return new


def hdel(keys: Keyspace, key: int, name: str) -> int:
    old = keys.data(key, "hash")
    new = tuple(pair for pair in old if pair[0] != name)
    keys.edit(key, "hash", new)
    return len(old) - len(new)


def sadd(keys: Keyspace, key: int, *members: str) -> int:
    old = {*keys.data(key, "set")}
    keys.edit(key, "set", tuple(sorted(old | {*members})))
    return len({*members} - old)


def srem(keys: Keyspace, key: int, *members: str) -> int:
    old = {*keys.data(key, "set")}
    keys.edit(key, "set", tuple(sorted(old - {*members})))
    return len({*members} & old)


def sunionstore(keys: Keyspace, target: int, *sources: int) -> int:
    union = tuple(sorted({member for key in sources for member in keys.data(key, "set")}))
    if union:
        keys.put(target, Value("set", union))
    else:
        delete(keys, target)
    return len(union)


def zadd(keys: Keyspace, key: int, score: int, new_member: str) -> int:
    keys.edit(key, "zset", tuple(sorted([*keys.data(key, "zset"), (score, new_member)])))
    return 1


def zpopmin(keys: Keyspace, key: int) -> tuple[str, ...]:
    old = keys.data(key, "zset")
    keys.edit(key, "zset", old[1:])
    return (old[0][1], str(old[0][0])) if old else ()


def bzpopmin(keys: Keyspace, *words: Any) -> object:
    *names, _timeout = words
    return next(((key, *taken) for key in names if (taken := zpopmin(keys, key))), None)


COMMANDS: dict[str, Callable[..., object]] = {
    "IF": branch,
    "EVAL": run_all,
    "DUMP": dump,
    "TIME": time,
    "PING": lambda _: "PONG",
    "GET": get,
    "STRLEN": lambda keys, key: size(get(keys, key) or ""),
    "MGET": mget,
    "APPEND": append,
    "INCRBY": incrby,
    "SET": set_,
    "MSET": mset,
    "MSETNX": msetnx,
    "GETDEL": getdel,
    "GETEX": getex,
    "DELIFEQ": delifeq,
    "EXISTS": exists,
    "TYPE": type_,
    "DEL": delete,
    "ERASE": erase,
    "SETTLE": settle,
    "COPY": copy,
    "RENAME": rename,
    "RENAMENX": renamenx,
    "PEXPIRE": partial(expire, "PX"),
    "PEXPIREAT": partial(expire, "PXAT"),
    "PERSIST": persist,
    "PEXPIRETIME": pexpiretime,
    "PTTL": pttl,
    "LPUSH": partial(push, "LEFT"),
    "RPUSH": partial(push, "RIGHT"),
    "LPOP": partial(pop, "LEFT"),
    "RPOP": partial(pop, "RIGHT"),
    "BLPOP": partial(blocking_pop, "LEFT"),
    "BRPOP": partial(blocking_pop, "RIGHT"),
    "LMPOP": lmpop,
    "LMOVE": lmove,
    "BLMOVE": lmove,
    "LLEN": lambda keys, key: len(elements(keys, key)),
    "LRANGE": lrange,
    "LINDEX": lindex,
    "LPOS": lpos,
    "LTRIM": ltrim,
    "LSET": lset,
    "LINSERT": linsert,
    "LREM": lrem,
    "HSET": hset,
    "HINCRBY": hincrby,
    "HDEL": hdel,
    "HGETALL": lambda keys, key: AnyOrder(keys.data(key, "hash"), are_pairs=True),
    "SADD": sadd,
    "SREM": srem,
    "SUNIONSTORE": sunionstore,
    "SMEMBERS": lambda keys, key: AnyOrder(keys.data(key, "set")),
    "ZADD": zadd,
    "ZPOPMIN": zpopmin,
    "BZPOPMIN": bzpopmin,
    "ZRANGE": lambda keys, key, _first, _last: tuple(it for _, it in keys.data(key, "zset")),
}
