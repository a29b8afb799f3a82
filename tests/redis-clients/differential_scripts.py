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

import families
from differential import Reply, Server, commands, results

Words = list[bytes]

PIPELINES = 150
# A script can't call these, and Valkey words that otherwise.
SESSION = b"AUTH CLIENT COMMAND CONFIG DISCARD EXEC HELLO MULTI UNWATCH WATCH".split()
SESSION += b"DBSIZE FLUSHALL FLUSHDB KEYS SCAN".split()
UNSTABLE = [*families.RANDOM, *families.UNORDERED, b"LCS", b"MEMORY"]
# Only the first leaves a reply in the shape that `results` can put in order.
WRAPPERS = [
    b"return redis.call(unpack(ARGV))",
    b"return {redis.pcall(unpack(ARGV))}",
    b"redis.setresp(3) return redis.pcall(unpack(ARGV))",
]
READ_ONLY = [(b"EVAL_RO", b" "), (b"EVAL", b"#!lua flags=no-writes\n")]
DIGEST = hashlib.sha1(b"return 7").hexdigest().encode()
MANAGEMENT = (
    b"SCRIPT,FLUSH|SCRIPT,EXISTS,D,x|EVALSHA,D,0|EVAL,return 7,0|EVALSHA_RO,D,0|SCRIPT,SHOW,D|"
    b"SCRIPT,FLUSH,async|SCRIPT,SHOW,D|MULTI|SCRIPT,LOAD,return 7|EVALSHA,D,0|EVAL,return 7,-1|"
    b"EXEC|EVALSHA,x,0|SCRIPT,EXISTS,D|SCRIPT,FLUSH,x|SCRIPT,KILL|SCRIPT|SCRIPT,LOAD|"
    b"SCRIPT,EXISTS|EVAL,x|EVAL,x,y|EVAL,x,2,a|EVAL,#!lua flags=x\n,0|EVAL,#!lua x\n,0|"
    b"COMMAND,GETKEYS,EVAL,x,1,a,b"
).split(b"|")


def same_wording(reply: Reply) -> Reply:
    """Leaves out a runtime error's text and line, and the note that says where an error was."""
    head = re.sub(rb"(^-ERR user_script:).*|(?<=.) script: .*(?=\r)", rb"\1", reply.head)
    # Valkey's cast of the number 2^63 overflows on some processors.
    head = head.replace(b":-9223372036854775808", b":9223372036854775807")
    return Reply(head, [same_wording(item) for item in reply.items])


def check(servers: list[Server], protocol: bytes, sent: list[Words], meant: list[Words]) -> int:
    """Sends commands, each of which stands for one that is `meant`."""
    replies = (server.ask([[b"HELLO", protocol], *sent])[1:] for server in servers)
    ours, theirs = (results(meant, [same_wording(it) for it in each]) for each in replies)
    for (words, our), (_, their) in zip(ours, theirs, strict=True):
        if our != their:
            sys.exit(f"{words}: the gateway said {our!r}, and Valkey {their!r}")
    return len(sent)


def scripted(chance: random.Random, words: Words) -> list[Words]:
    """The command, or a script that calls it, perhaps after one that may not write."""
    name = words[0].upper()
    if name in SESSION or chance.random() < 0.3:
        return [words]
    # Any word may be declared, and any key left out.
    keys = [word for word in words[1:] if chance.random() < 0.7]
    # A script of its own, since one that has always declared its keys may be refused if it stops.
    source = chance.choice(WRAPPERS[: 1 if name in UNSTABLE else None])
    source += b" -- %d" % chance.randrange(1 << 30)
    forms = [chance.choice(READ_ONLY)] * (chance.random() < 0.2) + [(b"EVAL", b"")]
    return [[form, shebang + source, b"%d" % len(keys), *keys, *words] for form, shebang in forms]


def main(gateway_path: str, valkey_path: str, seed: str = "0") -> None:
    chance, servers = random.Random(seed), [Server(gateway_path), Server(valkey_path)]
    lines = Path(__file__).with_name("scripts.lua").read_bytes().splitlines()
    listed = []
    for line in filter(lambda line: line and not line.startswith(b"--"), lines):
        listed += [[b"EVAL", line, b"2", b"a", b"b", b"10", b"x", b""], [b"MGET", b"a", b"b"]]
    listed += [[DIGEST if it == b"D" else it for it in line.split(b",")] for line in MANAGEMENT]
    servers[0].ask([[b"CLIENT", b"SETINFO", b"LIB-NAME", b"differential"]])
    servers[1].ask([[b"CONFIG", b"SET", b"zset-max-listpack-value", b"1000"]])
    listed.insert(0, [b"MSET", b"a", b"", b"b", b""])
    compared = sum(check(servers, protocol, listed, listed) for protocol in [b"2", b"3"])
    for _ in range(PIPELINES):
        plain = commands(chance, chance.choice([1, 3, 10, 30]))
        pairs = [(sent, words) for words in plain for sent in scripted(chance, words)]
        sent, meant = map(list, zip(*pairs, strict=True))
        compared += check(servers, chance.choice([b"2", b"3"]), sent, meant)
    print(f"{compared} replies of scripts matched")


if __name__ == "__main__":
    main(*sys.argv[1:])
