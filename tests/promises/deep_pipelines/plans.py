"""Draws operations: the commands to send, and what to learn from their replies."""

import itertools
import random
import re
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from bare import Error
from rig import Command

from .history import ACCOUNTS, PAYERS, SHOPS, Balance, Operation, Order, Prefix, Statement, checksum

MANUAL = (Path(__file__).parents[3] / "docs/wallet.md").read_text()
PAYMENT: str = re.findall(r'register_script\("""(.*?)"""', MANUAL, re.DOTALL)[0]
BODY = """
    local sizes = {}
    for i = 2, #ARGV, 2 do
        if ARGV[i + 1] == 'write' then sizes[#sizes + 1] = redis.call('APPEND', ARGV[i], ARGV[1])
        else sizes[#sizes + 1] = redis.call('STRLEN', ARGV[i]) end
    end
"""
CLOCK = "local now = redis.call('TIME') "
TICK = "redis.call('GET', 'tick' .. now[1] .. math.floor(now[2] / 20000)) "
TIMED_END = "sizes[#sizes + 1] = now[1] * 1000000 + now[2] return sizes"
# A gateway learns the habits of each source, so no two kinds share one. A stray script declares
# only its first key.
SCRIPTS = {
    "script": f"{BODY} return sizes",
    "stray script": f"{BODY} return sizes -- stray",
    "reading script": f"{BODY} return sizes -- reading",
    "slow script": f"for i = 1, 400000 do end {BODY} return sizes",
    "timed script": CLOCK + BODY + TIMED_END,
    "stray timed script": CLOCK + TICK + BODY + TIMED_END,
}
WEIGHTS = {
    "pay": 10,
    "balances": 3,
    "statement": 1,
    "append": 6,
    "get": 3,
    "settle": 0.3,
    "mget": 3,
    "multi": 8,
    "watch": 1,
    "script": 4,
    "reading script": 1,
    "stray script": 0.5,
    "timed script": 1,
    "stray timed script": 0.3,
    "slow script": 0.1,
}
# These hold up what is behind them, so deep pipelines have few.
COSTLY = {"stray script", "stray timed script", "watch", "slow script", "settle"}
DEEP = 100
# The hot and warm logs are new after so many seconds, and the cold ones eight times as seldom.
PERIOD = 3
HOT_LOGS, WARM_LOGS, COLD_LOGS = 3, 60, 1500


class Plan(NamedTuple):
    operation: Operation
    commands: list[Command]
    # Takes the commands' replies, unless the last is an error.
    learn: Callable[[list[Any]], None]


def note_sizes(it: Operation, logs: Sequence[str], sizes: Sequence[int]) -> None:
    for log, size in zip(logs, sizes, strict=True):
        if not isinstance(size, int):
            raise TypeError("not a size")
        if log in it.writes:
            it.writes[log] = size
        else:
            it.reads[log] = Prefix(size)


def note_values(it: Operation, logs: Sequence[str], values: Sequence[str | None]) -> None:
    for log, value in zip(logs, values, strict=True):
        it.reads[log] = Prefix(len(value or ""), checksum(value or ""))


def transaction(it: Operation, logs: Sequence[str]) -> list[Command]:
    body = [("APPEND", log, it.id) if log in it.writes else ("STRLEN", log) for log in logs]
    return [("MULTI",), *body, ("EXEC",)]


class Planner:
    def __init__(self, caller: int, draw: random.Random) -> None:
        self.draw = draw
        self.ids = (f"{caller:02x}{n:06x}" for n in itertools.count())
        # Orders to send again.
        self.repeats: list[Order] = []
        self.period, self.heat, self.warmth = 0, 0.0, 0.0

    def pipeline(self, depth: int) -> list[Plan]:
        """Each pipeline has its own mix of kinds, and its own shares of hot and warm logs."""
        draw = self.draw
        self.period = int(time.monotonic() / PERIOD)
        self.heat, self.warmth = draw.choice([0, 0.02, 0.2, 0.6]), draw.choice([0, 0.1, 0.4])
        weights = {
            kind: weight
            * draw.choice([0, 0, 0, 0, 0.1] if kind in COSTLY and depth >= DEEP else [0, 0, 1, 8])
            for kind, weight in WEIGHTS.items()
        }
        weights["pay"] += 0.01
        planners = {
            "pay": self.pay,
            "balances": self.balances,
            "statement": self.statement,
            "append": self.append,
            "get": self.get,
            "settle": self.get,
            "mget": self.mget,
            "multi": self.multi,
            "watch": self.watch,
        } | dict.fromkeys(SCRIPTS, self.script)
        kinds = draw.choices(list(weights), list(weights.values()), k=depth)
        return [planners[kind](Operation(next(self.ids), kind)) for kind in kinds]

    def log(self) -> str:
        chance = self.draw.random()
        if chance < self.heat:
            return f"log{self.period}.{self.draw.randrange(HOT_LOGS)}"
        if chance < self.heat + self.warmth:
            return f"log{self.period}.{self.draw.randrange(HOT_LOGS, WARM_LOGS)}"
        return f"log{self.period // 8}.cold{self.draw.randrange(COLD_LOGS)}"

    def logs(self) -> list[str]:
        (count,) = self.draw.choices([2, 3, 5, self.draw.choice([20, 40, 150])], [60, 20, 5, 1])
        return list(dict.fromkeys(self.log() for _ in range(count)))

    def shop(self) -> str:
        return SHOPS[min(len(SHOPS), int(self.draw.paretovariate(1))) - 1]

    def choose_writes(self, it: Operation, logs: list[str]) -> None:
        it.writes = {log: None for log in logs if log == logs[0] or self.draw.random() < 0.7}

    def pay(self, it: Operation) -> Plan:
        new = Order(it.id, self.draw.choice(PAYERS), self.shop(), self.draw.randint(1, 99))
        it.order = order = self.repeats.pop() if self.repeats else new
        keys = [
            f"{part}/{who}" for part in ("balance", "history") for who in (order.payer, order.shop)
        ]

        def learn(replies: list[Any]) -> None:
            (it.verdict,) = replies
            if it.verdict not in ("paid", "too little"):
                raise ValueError("not a verdict")

        return Plan(it, [("EVAL", PAYMENT, 5, f"order/{order.name}", *keys, order.cents)], learn)

    def balances(self, it: Operation) -> Plan:
        others = self.draw.choices(ACCOUNTS, k=self.draw.choice([0, 1, 3, 3, 3, 30]))
        accounts = list(dict.fromkeys([self.shop(), *others]))
        name = "MGET" if len(accounts) > 1 else "GET"

        def learn(replies: list[Any]) -> None:
            values = replies[0] if name == "MGET" else replies
            for account, value in zip(accounts, values, strict=True):
                it.reads[account] = Balance(int(value))

        return Plan(it, [(name, *(f"balance/{account}" for account in accounts))], learn)

    def statement(self, it: Operation) -> Plan:
        account = self.draw.choice([self.shop(), self.draw.choice(ACCOUNTS)])
        commands: list[Command] = [
            ("MULTI",),
            ("GET", f"balance/{account}"),
            ("LLEN", f"history/{account}"),
            ("LRANGE", f"history/{account}", -self.draw.choice([1, 20, 200]), -1),
            ("EXEC",),
        ]

        def learn(replies: list[Any]) -> None:
            cents, length, tail = replies[-1]
            it.reads[account] = Statement(int(cents), length, len(tail), checksum("".join(tail)))

        return Plan(it, commands, learn)

    def append(self, it: Operation) -> Plan:
        log = self.log()
        it.writes = {log: None}
        return Plan(it, [("APPEND", log, it.id)], lambda replies: note_sizes(it, [log], replies))

    def get(self, it: Operation) -> Plan:
        log = self.log()
        return Plan(it, [(it.kind.upper(), log)], lambda replies: note_values(it, [log], replies))

    def mget(self, it: Operation) -> Plan:
        logs = self.logs()
        return Plan(it, [("MGET", *logs)], lambda replies: note_values(it, logs, replies[0]))

    def multi(self, it: Operation) -> Plan:
        logs = self.logs()
        self.choose_writes(it, logs)
        return Plan(it, transaction(it, logs), lambda replies: note_sizes(it, logs, replies[-1]))

    def watch(self, it: Operation) -> Plan:
        """Only WATCH makes its read a part of the transaction."""
        watched = self.log()
        logs = [log for log in self.logs() if log != watched] or [watched]
        self.choose_writes(it, logs)

        def learn(replies: list[Any]) -> None:
            if replies[-1] is None:
                it.outcome = "refused"
                return
            note_sizes(it, logs, replies[-1])
            if not isinstance(replies[1], Error):
                it.reads[watched] = Prefix(replies[1])

        return Plan(it, [("WATCH", watched), ("STRLEN", watched), *transaction(it, logs)], learn)

    def script(self, it: Operation) -> Plan:
        logs = self.logs()[: self.draw.choice([1, 99, 99, 99])]
        if it.kind != "reading script":
            self.choose_writes(it, logs)
        declared = logs[:1] if "stray" in it.kind else logs
        steps = [word for log in logs for word in (log, "write" if log in it.writes else "read")]

        def learn(replies: list[Any]) -> None:
            (sizes,) = replies
            if "timed" in it.kind:
                it.time = sizes.pop() / 1e6 - (time.time() - time.monotonic())
            note_sizes(it, logs, sizes)

        return Plan(
            it, [("EVAL", SCRIPTS[it.kind], len(declared), *declared, it.id, *steps)], learn
        )
