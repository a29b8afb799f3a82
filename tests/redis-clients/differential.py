"""Sends random pipelines to the gateway and to Valkey, and compares the replies' bytes.

Usage: differential.py GATEWAY_SOCKET VALKEY_SOCKET [SEED]
"""

import io
import random
import socket
import sys

PIPELINES = 1000
KEYS = [b"differential:a", b"differential:b", b"\x00\r\n\xff", b""]
NUMBERS = [0, 1, -1, 2, 2**63 - 1, 2**63 - 2, 2**63, -(2**63), 1 - 2**63, -1 - 2**63]
VALUES = [b"%d" % number for number in NUMBERS] + b"|-0|+1|01| 1|1.0|x|NX|\r\n".split(b"|")
OTHERS = (
    b"PING,PING a,PING a b,ECHO a,ECHO,SELECT 0,EXEC,DISCARD,AUTH a,"
    b"AUTH default a,AUTH b a,AUTH a b c,HELLO 4,HELLO x,CLIENT,CLIENT GETNAME,"
    b"CLIENT SETNAME a,CLIENT SETNAME \n,CLIENT SETNAME,CLIENT SETINFO lib-ver 1,"
    b"CLIENT SETINFO z 1,CONFIG GET,CONFIG GET sav?,COMMAND INFO z,GET,GET a b,MGET,"
    b"DEL,EXISTS,SET a,INCR a b,INCRBY a,DECRBY a 1 2"
).split(b",")


def command(chance: random.Random) -> list[bytes]:
    key, value = chance.choice(KEYS), chance.choice(VALUES)
    options = [[b"NX"], [b"xx"], [b"GET"], [b"KEEPTTL"], [b"IFEQ"], [b"ifeq", value], [b"z"]]
    chosen = [word for option in chance.choices(options, k=chance.randrange(4)) for word in option]
    keys = chance.choices(KEYS, k=chance.randint(1, 4))
    return chance.choice(
        [
            [b"SET", key, chance.choice(VALUES), *chosen],
            [b"set", key, chance.choice(VALUES), *chosen],
            [chance.choice([b"GET", b"INCR", b"DECR", b"GETDEL"]), key],
            [chance.choice([b"INCRBY", b"DECRBY", b"SETNX", b"GETSET"]), key, value],
            [chance.choice([b"MGET", b"EXISTS", b"DEL", b"UNLINK"]), *keys],
            chance.choice(OTHERS).split(b" "),
        ]
    )


class Server:
    def __init__(self, path: str) -> None:
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(30)
        self.socket.connect(path)
        self.replies: io.BufferedReader = self.socket.makefile("rb")

    def ask(self, commands: list[list[bytes]]) -> list[bytes]:
        parts = []
        for words in commands:
            parts.append(b"*%d\r\n" % len(words))
            parts.extend(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)
        self.socket.sendall(b"".join(parts))
        return [self.reply() for _ in commands]

    def reply(self) -> bytes:
        line = self.replies.readline()
        if line[:1] == b"$" and line != b"$-1\r\n":
            return line + self.replies.read(int(line[1:]) + 2)
        per_entry = {b"*": 1, b"%": 2}.get(line[:1])
        nested = int(line[1:]) * per_entry if per_entry else 0
        return line + b"".join(self.reply() for _ in range(nested))


def main(gateway_path: str, valkey_path: str, seed: str = "0") -> None:
    chance = random.Random(seed)
    servers = [Server(gateway_path), Server(valkey_path)]
    compared = 0
    for _ in range(PIPELINES):
        # HELLO's own reply names the server, so it is left out of the comparison.
        hello = [b"HELLO", chance.choice([b"2", b"3"])]
        commands = [command(chance) for _ in range(chance.choice([1, 3, 10, 100]))]
        ours, theirs = (server.ask([hello, *commands])[1:] for server in servers)
        for words, our, their in zip(commands, ours, theirs, strict=True):
            if our != their:
                sys.exit(f"{words}: the gateway said {our!r}, and Valkey {their!r}")
        compared += len(commands)
    print(f"{compared} replies matched")


if __name__ == "__main__":
    main(*sys.argv[1:])
