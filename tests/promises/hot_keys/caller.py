"""A caller that adds tokens to hot keys through one gateway, and ends each write in doubt."""

import itertools
import random
import time
from contextlib import closing, suppress

from bare import Connection, Error, transaction_in
from rig import Command

from .history import Read, Record, Settled, Write, is_list, tokens_in

# A stray script does not declare its second key.
KINDS = ["append", "renew", "push", "exec", "script", "small script", "stray script"]
# Keys are new after so many seconds, so that they are often hot while absent.
PERIOD = 3
FAR_DEADLINE = 4_000_000_000_000
ONE = "return redis.call('APPEND', KEYS[1], ARGV[1])"
BOTH = "return {redis.call('APPEND', KEYS[1], ARGV[1]), redis.call('APPEND', KEYS[2], ARGV[1])}"
STRAY = "return {redis.call('APPEND', KEYS[1], ARGV[1]), redis.call('APPEND', ARGV[2], ARGV[1])}"


def request(kind: str, token: str, draw: random.Random) -> tuple[list[str], list[Command]]:
    """Gives the keys of a write, and its commands."""
    period = int(time.time() / PERIOD)
    own, left, right = f"{kind}/{period}", f"left/{period}", f"right/{period}"
    match kind:
        case "append":
            key = draw.choice([own] * 5 + [left])
            return [key], [("APPEND", key, token)]
        case "renew":
            deadline = FAR_DEADLINE + int(time.time() * 1000) % 10**9
            return [own], [("APPEND", own, token), ("PEXPIREAT", own, deadline)]
        case "push":
            return [f"list/{period}"], [("RPUSH", f"list/{period}", token)]
        case "exec":
            return [left, right], [
                ("MULTI",),
                ("APPEND", left, token),
                ("APPEND", right, token),
                ("EXEC",),
            ]
        case "script":
            return [left, right], [("EVAL", BOTH, 2, left, right, token)]
        case "small script":
            key = draw.choice([own, left])
            return [key], [("EVAL", ONE, 1, key, token)]
        case _:
            return [own, f"{own}/other"], [("EVAL", STRAY, 1, own, token, f"{own}/other")]


def call(number: int, seed: int, port: int, ports: list[int], end: float) -> list[Record]:
    return Caller(number, seed, port, ports).run(end)


class Caller:
    def __init__(self, number: int, seed: int, port: int, ports: list[int]) -> None:
        self.draw, self.port, self.ports = random.Random(f"{seed}/{number}"), port, ports
        self.library = "tester" if number % 3 else ""
        self.kinds = [KINDS[number % len(KINDS)]] * 4 + [it for it in KINDS if it != "stray script"]
        self.tokens = (f"{number:02x}{n:06x}" for n in itertools.count())
        self.records: list[Record] = []
        self.batch: list[Write] = []

    def run(self, end: float) -> list[Record]:
        while time.monotonic() < end:
            self.batch = []
            try:
                with closing(Connection(self.port, self.library)) as connection:
                    name = next(self.tokens)
                    while time.monotonic() < end and self.pipeline(connection, name):
                        pass
            except OSError:
                # The gateway has died, or runs nothing more of that connection.
                elsewhere = self.draw.choice([it for it in self.ports if it != self.port])
                with suppress(OSError), closing(Connection(elsewhere)) as other:
                    self.settle(other, [it for it in self.batch if it.outcome == "lost"])
                time.sleep(0.05)
        return self.records

    def pipeline(self, connection: Connection, name: str) -> bool:
        """Returns whether the connection can be used again."""
        draw, kind = self.draw, ""
        self.batch = []
        requests: list[list[Command]] = []
        for _ in range(draw.choice([1, 1, 1, 1, 2, 5])):
            kind = draw.choice(self.kinds) if not kind or draw.random() < 0.3 else kind
            token, ahead = next(self.tokens), [it.token for it in self.batch]
            keys, commands = request(kind, token, draw)
            self.batch.append(
                Write(token, kind, keys, name, bool(self.library), ahead, time.monotonic())
            )
            requests.append(commands)
        self.records += self.batch
        connection.send(itertools.chain(*requests))
        if draw.random() < 0.01:
            self.give_up(connection)
            return False
        for it, commands in zip(self.batch, requests):
            replies = [connection.read() for _ in commands]
            it.reply, it.ended = replies[-1 if it.kind == "exec" else 0], time.monotonic()
        for it in self.batch:
            if it.outcome == "UNKNOWN":
                self.end_unknown(it)
        if draw.random() < 0.15:
            key, began = draw.choice(self.batch[0].keys), time.monotonic()
            size = connection.call("LLEN" if is_list(key) else "STRLEN", key)
            if not isinstance(size, Error):
                self.records.append(Read(key, tokens_in(key, size), began, time.monotonic()))
        return True

    def give_up(self, connection: Connection) -> None:
        """Ends the batch as the manual says. That does not end a script with undeclared keys."""
        time.sleep(self.draw.uniform(0, 0.01))
        with closing(Connection(self.port)) as other:
            if other.call("CLIENT", "KILL", "ID", connection.id) == 1:
                self.settle(other, [it for it in self.batch if it.kind != "stray script"])

    def end_unknown(self, it: Write) -> None:
        with suppress(OSError), closing(Connection(self.draw.choice(self.ports))) as other:
            transaction = transaction_in(it.reply)
            if not transaction:
                self.settle(other, [it])
            elif not isinstance(answer := other.call("QUORATE.RESOLVE", transaction), Error):
                it.has_committed = answer == 1

    def settle(self, connection: Connection, writes: list[Write]) -> None:
        for it in writes:
            for key in it.keys:
                value = connection.call("SETTLE", key)
                if not isinstance(value, Error):
                    size = (value or 0) if is_list(key) else len(value or "")
                    self.records.append(Settled(key, tokens_in(key, size), it.token))
