"""Runs scripts on the gateway and on Valkey, and compares the replies' bytes.

It sends each line of scripts.lua, and then differential.py's random pipelines with commands put
inside scripts.

Usage: differential_scripts.py GATEWAY_SOCKET VALKEY_SOCKET [SEED]
"""

import hashlib
import random
import re
import sys
from pathlib import Path

from differential import KEYS, Server, commands

PIPELINES = 150
# A script can't call these, and Valkey words that otherwise. A PERSIST that a read-only script
# refused would leave a TTL that depends on the clock.
UNSCRIPTED = b"AUTH CLIENT COMMAND CONFIG DISCARD EXEC HELLO MULTI PERSIST UNWATCH WATCH".split()
WRAPPERS = [
    b"return redis.call(unpack(ARGV))",
    b"return {redis.pcall(unpack(ARGV))}",
    b"redis.setresp(3) return redis.pcall(unpack(ARGV))",
    b"#!lua flags=no-writes\nreturn redis.pcall(unpack(ARGV))",
]
DIGEST = hashlib.sha1(b"return 7").hexdigest().encode()
MANAGEMENT = (
    b"SCRIPT,FLUSH|SCRIPT,EXISTS,D,x|EVALSHA,D,0|EVAL,return 7,0|EVALSHA_RO,D,0|SCRIPT,SHOW,D|"
    b"SCRIPT,FLUSH,async|SCRIPT,SHOW,D|MULTI|SCRIPT,LOAD,return 7|EVALSHA,D,0|EVALSHA,x,0|"
    b"EVAL,return 7,-1|EXEC|SCRIPT,EXISTS,D|SCRIPT,FLUSH,x|SCRIPT,KILL|SCRIPT|SCRIPT,LOAD|"
    b"SCRIPT,EXISTS|EVAL,x|EVAL,x,y|EVAL,x,2,a|EVAL,#!lua flags=x\n,0|EVAL,#!lua x\n,0|"
    b"COMMAND,GETKEYS,EVAL,x,1,a,b"
).split(b"|")


def same_wording(reply: bytes) -> bytes:
    """Leaves out a runtime error's text and line, and the note that says where an error was."""
    # Valkey's cast of the number 2^63 overflows on some processors.
    reply = reply.replace(b":-9223372036854775808", b":9223372036854775807")
    return re.sub(rb"(-ERR user_script:).*|(?<=.) script: .*(?=\r)", rb"\1", reply)


def check(servers: list[Server], pipeline: list[list[bytes]]) -> int:
    ours, theirs = (server.ask(pipeline) for server in servers)
    differences = [
        f"{words}:\nthe gateway said {our!r},\n      and Valkey {their!r}"
        for words, our, their in zip(pipeline, ours, theirs, strict=True)
        if words[0] != b"HELLO" and same_wording(our) != same_wording(their)
    ]
    if differences:
        sys.exit("\n".join(differences))
    return len(pipeline)


def scripted(chance: random.Random, words: list[bytes]) -> list[bytes]:
    """The command, or a script that calls it, and that may leave its keys undeclared."""
    if words[0].upper() in UNSCRIPTED or chance.random() < 0.3:
        return words
    keys = [word for word in words[1:] if word in KEYS] if chance.random() < 0.7 else []
    # A script of its own, since one that has always declared its keys may be refused if it stops.
    source = chance.choice(WRAPPERS) + b" -- %d" % chance.randrange(1 << 30)
    name = chance.choice([b"EVAL"] * 7 + [b"EVAL_RO"])
    return [name, source, b"%d" % len(keys), *keys, *words]


def main(gateway_path: str, valkey_path: str, seed: str = "0") -> None:
    chance, servers = random.Random(seed), [Server(gateway_path), Server(valkey_path)]
    lines = Path(__file__).with_name("scripts.lua").read_bytes().splitlines()
    listed = []
    for line in filter(lambda line: line and not line.startswith(b"--"), lines):
        listed += [[b"EVAL", line, b"2", b"a", b"b", b"10", b"x", b""], [b"MGET", b"a", b"b"]]
    listed += [[DIGEST if it == b"D" else it for it in line.split(b",")] for line in MANAGEMENT]
    compared = check(servers, [[b"CLIENT", b"SETINFO", b"LIB-NAME", b"differential"]])
    for protocol in [b"2", b"3"]:
        compared += check(servers, [[b"HELLO", protocol], [b"MSET", b"a", b"", b"b", b""], *listed])
    for _ in range(PIPELINES):
        pipeline = [scripted(chance, it) for it in commands(chance, chance.choice([1, 3, 10, 30]))]
        compared += check(servers, [[b"HELLO", chance.choice([b"2", b"3"])], *pipeline])
    print(f"{compared} replies of scripts matched")


if __name__ == "__main__":
    main(*sys.argv[1:])
