"""Compares the gateway with Valkey on lists that have many pages.

The commands come alone, in pipelines, inside MULTI and in scripts.

Usage: differential_lists.py GATEWAY_SOCKET VALKEY_SOCKET [SEED]
"""

import random
import sys

from differential import Server

PIPELINES = 400
KEYS = [b"long:a", b"long:b", b"long:c"]
CALL = b"return redis.pcall(unpack(ARGV))"
WALK = b"""
    local seen = {}
    for at = 0, redis.call('LLEN', KEYS[1]) - 1, tonumber(ARGV[1]) do
        seen[#seen + 1] = redis.call('LINDEX', KEYS[1], at):sub(1, 3)
    end
    for _ = 1, 70 do redis.call('LMOVE', KEYS[1], KEYS[2], 'LEFT', 'RIGHT') end
    return table.concat(seen)"""
# K is a key, E an element, M many, I an index, N a count, S a small number and D an end.
COMMON = (
    "RPUSH K E,LPUSH K E,RPUSH K M,LPUSH K M,RPUSHX K M,LPUSHX K M,LPOP K,RPOP K,LPOP K N,"
    "RPOP K N,LSET K I E,LINSERT K BEFORE E E,LINSERT K AFTER E E,LREM K S E,LINDEX K I,"
    "LRANGE K I I,LLEN K,LPOS K E RANK S COUNT N,LPOS K E RANK S MAXLEN N,LTRIM K N -1,"
    "LTRIM K 0 -70,LMOVE K K D D,RPOPLPUSH K K,LMPOP 2 K K D COUNT N,TYPE K,EXISTS K K,"
    "PEXPIREAT K 4000000000000,PERSIST K,PEXPIRETIME K,MGET K K"
)
RARE = "COPY K K REPLACE,COPY K K REPLACE,RENAME K K,RENAMENX K K,DEL K,LTRIM K I I"


def element(chance: random.Random) -> bytes:
    number = chance.randrange(chance.choice([3, 400, 400]))
    return b"%03d" % number + b"x" * (9000 if number == 399 else 100)


def fill(chance: random.Random, word: str, length: int) -> list[bytes]:
    if word in "EM":
        return [element(chance) for _ in range(1 if word == "E" else chance.randint(1, 200))]
    if word in "KD":
        return [chance.choice(KEYS if word == "K" else [b"LEFT", b"RIGHT"])]
    bounds = {"I": (-length - 2, length + 2), "N": (0, 60), "S": (-3, 3)}.get(word)
    return [b"%d" % chance.randint(*bounds) if bounds else word.encode()]


def command(chance: random.Random, length: int) -> list[bytes]:
    if chance.random() < 0.02:
        return [b"EVAL", WALK, b"2", *chance.sample(KEYS, 2), chance.choice([b"1", b"97"])]
    form = chance.choice((RARE if chance.random() < 0.04 else COMMON).split(","))
    words = [filled for word in form.split() for filled in fill(chance, word, length)]
    keys = sorted(set(words) & set(KEYS))
    return [b"EVAL", CALL, b"%d" % len(keys), *keys, *words] if chance.random() < 0.25 else words


def pipeline(chance: random.Random, length: int) -> list[list[bytes]]:
    chosen: list[list[bytes]] = []
    for _ in range(chance.choice([1, 1, 3, 10])):
        some = [command(chance, length) for _ in range(chance.randint(1, 4))]
        if chance.random() < 0.25:
            watch = [[b"WATCH", *KEYS]] * chance.randrange(2)
            some = [*watch, [b"MULTI"], *some, [b"EXEC"]]
        chosen += some
    return [*chosen, [b"LRANGE", chance.choice(KEYS), b"0", b"-1"]]


def main(gateway_path: str, valkey_path: str, seed: str = "0") -> None:
    chance, servers = random.Random(seed), [Server(gateway_path), Server(valkey_path)]
    for server in servers:
        server.ask([[b"CLIENT", b"SETINFO", b"LIB-NAME", b"differential"], [b"DEL", *KEYS]])
    compared, lengths = 0, [0]
    for _ in range(PIPELINES):
        commands = pipeline(chance, lengths[-1])
        ours, theirs = (server.ask(commands) for server in servers)
        for words, our, their in zip(commands, ours, theirs, strict=True):
            if our != their:
                sys.exit(f"{words!r:.300}: the gateway said {our!r:.300}, not {their!r:.300}")
        compared += len(commands)
        lengths.append(len(ours[-1].items))
    # A page has 19 of these elements.
    assert sum(length > 200 for length in lengths) > PIPELINES / 4, "few lists had ten pages"
    print(f"{compared} replies matched, on lists of up to {max(lengths)} elements")


if __name__ == "__main__":
    main(*sys.argv[1:])
