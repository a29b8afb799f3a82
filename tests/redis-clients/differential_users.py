"""Gives the gateway and Valkey the same random users, and compares which commands each refuses.

Usage: differential_users.py GATEWAY_SOCKET VALKEY_SOCKET USERS_FILE GATEWAY_PID [SEED]

The gateway must have been started with that file, which this overwrites.
"""

import hashlib
import os
import random
import signal
import sys
import time
from pathlib import Path
from typing import Any

import redis

USERS = 60
KEYS = ["a/1", "b/1", "c"]
PATTERNS = ["*", "a/*", "b/?", "[ab]/1", "c", "*1"]
# These show what a key holds, so Quorate wants the right to read it. Valkey lets a writer run them.
STRICTER = {"hexists", "hstrlen", "sismember", "delifeq"}
# They change the connection, are Quorate's own, or heed the user's patterns only here.
NOT_COMPARED = {"auth", "hello", "quit", "reset", "multi", "exec", "flushdb", "flushall"}
NOT_COMPARED |= {"client|reply", "client|tracking", "settle", "erase", "quorate.resolve"}
COUNTED = {"lmpop", "zmpop", "zunion", "zinter", "zdiff", "zintercard", "sintercard"}


def connect(path: str, user: str = "root") -> Any:
    client = redis.Redis(unix_socket_path=path, protocol=2, decode_responses=True)
    client.response_callbacks.clear()
    connection: Any = client.connection_pool.make_connection()
    connection.driver_info = None
    assert ask(connection, "AUTH", user, "pw") == "OK"
    return connection


def ask(connection: Any, *words: str) -> Any:
    connection.send_command(*words)
    try:
        return connection.read_response()
    except redis.ResponseError as error:
        return error


def rules(chance: random.Random, names: list[str], categories: list[str]) -> list[str]:
    keys = [chance.choice(["~", "%R~", "%W~", "%RW~"]) + p for p in chance.sample(PATTERNS, 3)]
    # Valkey refuses a pattern after one that gives everything.
    keys.sort(key=lambda rule: rule.endswith("~*"))
    commands = [f"{chance.choice('+-')}@{it}" for it in chance.sample(categories, 3)]
    commands += [chance.choice("+-") + name for name in chance.sample(names, 8)]
    chance.shuffle(commands)
    return [*keys, chance.choice(["+@all", "+@all", "-@all"]), *commands]


def request(chance: random.Random, name: str, arity: int) -> list[str]:
    """Words that name keys where the command expects them. What else is wrong with them does not matter."""
    first, second, third = (chance.choice(KEYS) for _ in range(3))
    match name:
        case _ if name in COUNTED:
            return [name, "2", first, second, "x"]
        case "zunionstore" | "zinterstore" | "zdiffstore":
            return [name, first, "2", second, third]
        case "eval" | "evalsha" | "eval_ro" | "evalsha_ro" | "blmpop" | "bzmpop":
            return [name, "x", "2", first, second, "x"]
        case "msetex":
            return [name, "2", first, "v", second, "v"]
        case "select":
            return [name, "0"]
        case "bitop":
            return [name, "or", first, second, third]
        case "set":
            return [name, first, "v", *chance.choice([[], ["GET"], ["NX"]])]
        case "mset" | "msetnx":
            return [name, first, "v", second, "v"]
    words = name.split("|")
    return words + chance.choices(KEYS, k=abs(arity) - len(words) + (arity < 0))


def refusal(reply: Any) -> str | None:
    return str(reply) if isinstance(reply, redis.exceptions.NoPermissionError) else None


def main() -> None:
    ours, theirs, path, pid = sys.argv[1:5]
    seed = int(sys.argv[5]) if len(sys.argv) > 5 else random.randrange(1 << 32)
    print("seed", seed)
    chance, gateway = random.Random(seed), connect(ours)
    valkey = connect(theirs, "default")

    categories = ask(gateway, "ACL", "CAT")
    assert sorted(categories) == sorted(ask(valkey, "ACL", "CAT"))
    members = {it: set(ask(gateway, "ACL", "CAT", it)) for it in categories}
    known = {name for names in members.values() for name in names}
    names = sorted(known - {"settle", "erase", "quorate.resolve"})
    for category, listed in members.items():
        assert listed & set(names) == set(ask(valkey, "ACL", "CAT", category)) & set(names), (
            category
        )
    arities = {it[0]: it[1] for it in ask(valkey, "COMMAND", "INFO", *names)}
    served = set(ask(gateway, "COMMAND", "LIST"))
    parents = {name.split("|")[0] for name in names if "|" in name}
    compared = [name for name in names if name.split("|")[0] in served]
    compared = [name for name in compared if name not in NOT_COMPARED | parents]

    # Any name of Valkey's must be taken in a rule, even if the gateway lacks the command.
    lines = ["user root on >pw ~* +@all"]
    lines += ["user every on " + " ".join(f"-{it}" for it in ask(valkey, "COMMAND", "LIST"))]
    for user in range(USERS):
        words = [f"u{user}", "reset", "on", "#" + hashlib.sha256(b"pw").hexdigest()]
        words += rules(chance, names, categories)
        words += [f"({' '.join(rules(chance, names, categories))})"] * (user % 3 == 0)
        assert ask(valkey, "ACL", "SETUSER", *words) == "OK", words
        # The gateway reads every other user as Valkey would save it.
        saved = next(it for it in ask(valkey, "ACL", "LIST") if it.startswith(f"user u{user} "))
        lines.append(saved if user % 2 else " ".join(["user", *words]))
    Path(path).write_text("\n".join(lines))
    os.kill(int(pid), signal.SIGHUP)
    for _ in range(600):
        try:
            connect(ours, f"u{USERS - 1}")
            break
        except redis.RedisError:
            time.sleep(0.1)

    refused = 0
    for user in range(USERS):
        both = [connect(ours, f"u{user}"), connect(theirs, f"u{user}")]
        for name in compared:
            words = request(chance, name, arities[name])
            own, expected = (refusal(ask(connection, *words)) for connection in both)
            is_stricter = name in STRICTER and own is not None and expected is None
            assert own == expected or is_stricter, (lines[2 + user], words, own, expected)
            refused += own is not None
    total = USERS * len(compared)
    assert total / 5 < refused < total * 4 / 5, (refused, total)
    print(f"{total} commands agree, of which {refused} were refused")


if __name__ == "__main__":
    main()
