"""Sends random pipelines to the gateway and to Valkey, and compares the replies' bytes.

Every command that the gateway lists as a read or a write must have been compared without an error.
It empties both servers.

Usage: differential.py GATEWAY_SOCKET VALKEY_SOCKET [SEED]
"""

import io
import random
import socket
import sys
from typing import NamedTuple

import families

PIPELINES = 1000
UNNAMED_PIPELINES = 250
KEYS = [b"differential:a", b"differential:b", b"\x00\r\n\xff", b""]
NUMBERS = [0, 1, -1, 2, 2**63 - 1, 2**63 - 2, 2**63, -(2**63), 1 - 2**63, -1 - 2**63]
VALUES = [b"%d" % number for number in NUMBERS] + b"|-0|+1|01| 1|1.0|x|NX|\r\n".split(b"|")
OTHERS = (
    b"PING,PING a,PING a b,ECHO a,ECHO,SELECT 0,EXEC,DISCARD,AUTH a,"
    b"AUTH default a,AUTH b a,AUTH a b c,HELLO 4,HELLO x,CLIENT,CLIENT GETNAME,"
    b"CLIENT SETNAME a,CLIENT SETNAME \n,CLIENT SETNAME,CLIENT SETINFO lib-ver 1,"
    b"CLIENT SETINFO z 1,CONFIG GET,CONFIG GET sav?,COMMAND INFO z,GET,GET a b,MGET,"
    b"DEL,EXISTS,SET a,INCR a b,INCRBY a,DECRBY a 1 2,MSET a,MSET a b c,UNWATCH,WATCH,TTL,"
    b"BLPOP a,BLPOP a -1,BRPOP a b x,BZPOPMIN a 1e300,BLMOVE a b UP LEFT 0,BLMPOP 0 0 a LEFT,"
    b"SETEX a 1,GETEX a EX,GETEX a PERSIST z,EXPIRE a"
).split(b",")
IN_TRANSACTIONS = b"PING,ECHO a,GET,SET a,MSET a b c,UNWATCH".split(b",")
# Times that have passed, are invalid, or are years away in every unit, so that no run sees one pass.
TIMES = b"0 -1 x 4000000000000 4000000001500".split()
UNITS = [b"EX", b"px", b"EXAT", b"PXAT"]
# Valkey lacks the first two, and differential_scripts.py has the others.
NOT_COMPARED = {b"SETTLE", b"ERASE", b"EVAL_RO", b"EVALSHA_RO"}


def expiry(chance: random.Random, key: bytes) -> list[list[bytes]]:
    """A command that may set a deadline, and those that show it, unless it depends on the clock."""
    time, unit, value = chance.choice(TIMES), chance.choice(UNITS), chance.choice(VALUES)
    guards = chance.choices([b"NX", b"xx", b"GT", b"LT", b"z"], k=chance.randrange(3))
    extra = chance.choices([b"NX", b"XX", b"GET", b"KEEPTTL", b"EX"], k=chance.randrange(2))
    absolute = [
        [chance.choice([b"EXPIREAT", b"PEXPIREAT"]), key, time, *guards],
        [b"SET", key, value, chance.choice(UNITS[2:]), chance.choice([time, b"1"]), *extra],
        [b"GETEX", key, *chance.choice([[], [b"PERSIST"], [b"PXAT", time], [b"EXAT", b"1"]])],
        [b"PERSIST", key],
    ]
    relative = [
        [chance.choice([b"EXPIRE", b"PEXPIRE"]), key, chance.choice([time, b"%d" % (2**63 - 1)])],
        [chance.choice([b"SETEX", b"PSETEX"]), key, time, value],
        [b"SET", key, value, unit, time, *extra],
        [b"GETEX", key, unit, time],
    ]
    if chance.random() < 0.3:
        return [chance.choice(relative), [b"PERSIST", key], [chance.choice([b"TTL", b"PTTL"]), key]]
    return [chance.choice(absolute), [chance.choice([b"EXPIRETIME", b"PEXPIRETIME"]), key]]


def commands(chance: random.Random, count: int) -> list[list[bytes]]:
    """Single commands, commands on deadlines, and transactions of those."""
    chosen: list[list[bytes]] = []
    for _ in range(count):
        key, kind = chance.choice(KEYS), chance.random()
        if chance.random() < 0.7:
            chosen += families.commands(chance)
        elif kind < 0.25:
            chosen += expiry(chance, key)
        elif kind < 0.3:
            # Only a write that changes the value is sure to disturb a watch.
            change = [[b"SET", key, b"%d" % chance.randrange(1 << 30)]] * chance.randrange(2)
            watch = [[b"WATCH", key, chance.choice(KEYS)], *change] * chance.randrange(2)
            inner = [command(chance, IN_TRANSACTIONS) for _ in range(chance.randrange(4))]
            inner += expiry(chance, key) * chance.randrange(2)
            for _ in range(chance.randrange(6)):
                inner += families.commands(chance)
            chosen += [*watch, [b"MULTI"], *inner, chance.choice([[b"EXEC"]] * 5 + [[b"DISCARD"]])]
        else:
            chosen.append(command(chance, OTHERS))
    return chosen


def command(chance: random.Random, others: list[bytes]) -> list[bytes]:
    key, value = chance.choice(KEYS), chance.choice(VALUES)
    options = [[b"NX"], [b"xx"], [b"GET"], [b"KEEPTTL"], [b"IFEQ"], [b"ifeq", value], [b"z"]]
    chosen = [word for option in chance.choices(options, k=chance.randrange(4)) for word in option]
    keys = chance.choices(KEYS, k=chance.randint(1, 4))
    return chance.choice(
        [
            [b"SET", key, chance.choice(VALUES), *chosen],
            [b"set", key, chance.choice(VALUES), *chosen],
            [chance.choice([b"GET", b"INCR", b"DECR", b"GETDEL", b"STRLEN", b"TYPE"]), key],
            [chance.choice([b"APPEND", b"DELIFEQ"]), key, value],
            [chance.choice([b"MSET", b"MSETNX"]), *(word for key in keys for word in (key, value))],
            [chance.choice([b"INCRBY", b"DECRBY", b"SETNX", b"GETSET"]), key, value],
            [chance.choice([b"MGET", b"EXISTS", b"DEL", b"UNLINK"]), *keys],
            chance.choice(others).split(b" "),
        ]
    )


class Reply(NamedTuple):
    head: bytes
    items: list["Reply"]


def comparable(name: bytes, reply: Reply) -> Reply:
    """The reply without what Redis leaves to chance, or to its encodings."""
    head, items = reply
    if name in families.RANDOM:
        kind = head[:1] if head[:1] in b"$," and head != b"$-1\r\n" else head
        return Reply(kind, [comparable(name, item) for item in items])
    if name in families.UNORDERED and name.endswith(b"SCAN") and items:
        return Reply(head, [items[0], Reply(items[1].head, sorted(items[1].items))])
    if name == b"MEMORY" and head.startswith(b":"):
        return Reply(b":", [])
    if name == b"HGETALL":
        pairs = zip(items[::2], items[1::2], strict=True)
        return Reply(head, sorted(Reply(b"", list(pair)) for pair in pairs))
    return Reply(head, sorted(items)) if name in families.UNORDERED else reply


def has_same_scores(our: Reply, their: Reply) -> bool:
    """Valkey can spell a double with 17 digits where other digits, or fewer, are as right."""
    if our.items and our.head == their.head:
        return all(map(has_same_scores, our.items, their.items))
    texts = [
        it.head.removesuffix(b"\r\n").split(b"\n")[-1].removeprefix(b",") for it in (our, their)
    ]
    digits = texts[1].split(b"e")[0].replace(b".", b"").strip(b"-0")
    is_long = digits.isdigit() and len(digits) == 17 and our.head[0] == their.head[0]
    return our == their or (is_long and float(texts[0]) == float(texts[1]))


def results(pipeline: list[list[bytes]], replies: list[Reply]) -> list[tuple[list[bytes], Reply]]:
    """Each command with its reply. Those that were queued come again with their parts of EXEC's."""
    found: list[tuple[list[bytes], Reply]] = []
    queued: list[list[bytes]] = []
    for words, reply in zip(pipeline, replies, strict=True):
        if words == [b"EXEC"] and reply.items:
            found += results(queued, reply.items)
        else:
            found.append((words, comparable(words[0].upper(), reply)))
        if reply.head == b"+QUEUED\r\n":
            queued.append(words)
        elif words in ([b"EXEC"], [b"DISCARD"]):
            queued = []
    return found


class Server:
    def __init__(self, path: str) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(30)
        self.socket.connect(path)
        self.replies: io.BufferedReader = self.socket.makefile("rb")

    def ask(self, commands: list[list[bytes]]) -> list[Reply]:
        parts = []
        for words in commands:
            parts.append(b"*%d\r\n" % len(words))
            parts.extend(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
        self.socket.sendall(b"".join(parts))
        return [self.reply() for _ in commands]

    def reply(self) -> Reply:
        line = self.replies.readline()
        if line[:1] == b"$" and line != b"$-1\r\n":
            return Reply(line + self.replies.read(int(line[1:]) + 2), [])
        per_entry = {b"*": 1, b"~": 1, b"%": 2}.get(line[:1])
        nested = max(0, int(line[1:])) * per_entry if per_entry else 0
        return Reply(line, [self.reply() for _ in range(nested)])


def compare(chance: random.Random, paths: list[str], is_named: bool, untried: set[bytes]) -> int:
    """Compares the replies on a new connection to each server, and returns their number."""
    servers = [Server(path) for path in paths]
    if is_named:
        for server in servers:
            assert server.ask([[b"CLIENT", b"SETINFO", b"LIB-NAME", b"differential"]]) == [
                Reply(b"+OK\r\n", [])
            ]
    compared = 0
    for number in range(PIPELINES if is_named else UNNAMED_PIPELINES):
        # HELLO's own reply names the server, so it is left out of the comparison.
        hello = [b"HELLO", chance.choice([b"2", b"3"])]
        pipeline = commands(chance, chance.choice([1, 3, 10, 100]))
        if number % 100 == 99:
            pipeline += families.listings(chance)
        if not is_named:
            # A caller with no name that writes in lower case has one timeout for a whole pipeline.
            pipeline = [[name.upper(), *arguments] for name, *arguments in pipeline]
        ours, theirs = (results(pipeline, it.ask([hello, *pipeline])[1:]) for it in servers)
        for (words, our), (_, their) in zip(ours, theirs, strict=True):
            is_sorted_set = words[0].upper().startswith((b"Z", b"BZ"))
            if our != their and not (is_sorted_set and has_same_scores(our, their)):
                sys.exit(f"{words}: the gateway said {our!r}, and Valkey {their!r}")
            if not our.head.startswith((b"-", b"+QUEUED")):
                untried.discard(words[0].upper())
        compared += len(pipeline)
    return compared


def main(gateway_path: str, valkey_path: str, seed: str = "0") -> None:
    chance, paths = random.Random(seed), [gateway_path, valkey_path]
    # In its other encoding, Valkey treats a negative offset otherwise, and ZSCAN pads scores.
    Server(valkey_path).ask([[b"CONFIG", b"SET", b"zset-max-listpack-value", b"1000"]])
    for path in paths:
        # Each try deletes as many keys as it has time for.
        assert any(Server(path).ask([[b"FLUSHALL"]])[0].head == b"+OK\r\n" for _ in range(20))
    [table] = Server(gateway_path).ask([[b"COMMAND"]])
    on_keys = (entry.items[0].head.split()[1] for entry in table.items if entry.items[2].items)
    untried = {name.upper() for name in on_keys} - NOT_COMPARED
    compared = sum(compare(chance, paths, is_named, untried) for is_named in (True, False))
    if untried:
        sys.exit(f"these commands were never compared: {sorted(untried)}")
    print(f"{compared} replies matched")


if __name__ == "__main__":
    main(*sys.argv[1:])
