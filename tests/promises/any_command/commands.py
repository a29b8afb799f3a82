"""Draws the commands that a cell's callers send."""

import itertools
import random
import time
from collections import deque
from collections.abc import Callable

from .history import Cell, Command, Key

# What the hot keys of one cell are used as. A list grows long, and a queue stays short.
THEMES = [
    ["string"] * 9 + ["number"],
    ["number"] * 3 + ["string"],
    ["list"] * 3 + ["string"],
    ["queue"] * 3 + ["string"],
    ["string", "string", "list", "number", "hash", "set", "zset", "queue"],
    ["anything"],
]
ANYTHING = ["string", "string", "number", "list", "list", "queue", "hash", "set", "zset"]


def new_cell(name: str, draw: random.Random) -> Cell:
    uses = draw.choices(draw.choice(THEMES), k=draw.choice([1, 2, 3, 4, 6, 8]))
    cold = draw.choice([0, 0, 0, 20, 45])
    return Cell(name, uses, len(uses) + cold, has_deadlines=draw.random() < 0.4, began=time.time())


class Shared:
    """What the callers of one cell have in common."""

    def __init__(self, cell: Cell, draw: random.Random) -> None:
        self.cell = cell
        # The share of writes that delete, rename or copy a key.
        self.roughness = draw.choice([0.02, 0.1, 0.3])
        self.numbers = itertools.count()
        self.recent = deque(["t"], maxlen=300)


class Commands:
    def __init__(self, shared: Shared, draw: random.Random) -> None:
        self.shared, self.cell, self.draw = shared, shared.cell, draw
        # The tokens that were made since the list was last cleared.
        self.made: list[str] = []
        self.reading = self.blocking = 0.0

    def vary(self) -> None:
        self.reading = self.draw.choice([0.1, 0.3, 0.3, 0.8])
        self.blocking = self.draw.choice([0, 0, 0.3])

    def chance(self, share: float) -> bool:
        return self.draw.random() < share

    def pick(self, *choices: tuple[float, Callable[[], Command]]) -> Command:
        """Builds one of the commands, by their weights."""
        weights, builders = zip(*choices)
        command: Command = self.draw.choices(builders, weights)[0]()
        return command

    def token(self, *pads: int) -> str:
        token = f"t{next(self.shared.numbers):05x}"
        self.made.append(token)
        padded = token + "~" * self.draw.choice(pads or [0, 0, 0, 1])
        self.shared.recent.append(padded)
        return padded

    def old_token(self) -> str:
        recent = self.shared.recent
        return recent[-self.draw.randint(1, min(len(recent), self.draw.choice([2, 6, 40, 300])))]

    def key(self, use: str = "") -> Key:
        alike = [key for key, own in enumerate(self.cell.uses) if own == use]
        return Key(self.draw.choice(alike or range(self.cell.hot)))

    def many_keys(self) -> list[Key]:
        count = self.draw.choice([2, 2, 3, self.cell.keys])
        among = self.cell.keys if count > 3 else self.cell.hot
        return [Key(it) for it in self.draw.sample(range(among), min(count, among))]

    def end(self) -> str:
        return self.draw.choice(["LEFT", "RIGHT"])

    def index(self) -> int:
        return self.draw.choice([0, -1, self.draw.randint(-40, 40)])

    def command(self, only_reads: bool, is_alone: bool = False) -> Command:
        """Only a command that is alone, outside any MULTI or script, may block or settle."""
        cell, key = self.cell, self.key()
        use = cell.uses[key]
        other = self.key(use)
        if use == "anything":
            use = self.draw.choice(ANYTHING)
        if cell.keys > cell.hot and self.chance(0.12):
            key = Key(self.draw.randrange(cell.hot, cell.keys))
            return ("GET", key) if only_reads or self.chance(0.6) else ("APPEND", key, self.token())
        if only_reads or self.chance(self.reading):
            return self.read(use, key)
        if cell.has_deadlines and self.chance(0.15):
            return self.change_deadline(use, key)
        if self.chance(self.shared.roughness * (0.3 if use == "list" else 1)):
            return self.change_key(key, other, is_alone)
        return self.write(use, key, other, blocks=is_alone and self.chance(self.blocking))

    def read(self, use: str, key: Key) -> Command:
        choices: list[Command]
        if self.chance(0.1):
            choices = [("TIME",), ("TIME",), ("PING",)]
        elif self.chance(0.2):
            choices = [(name, *self.many_keys()) for name in ("MGET", "MGET", "EXISTS")]
            choices.append(("TYPE", key))
            if self.cell.has_deadlines:
                choices += [("PEXPIRETIME", key), ("PTTL", key)]
        elif use in ("list", "queue"):
            choices = [
                ("LLEN", key),
                ("LRANGE", key, 0, -1),
                ("LRANGE", key, -self.draw.choice([3, 30]), -1),
                ("LINDEX", key, self.index()),
                ("LPOS", key, self.old_token()),
            ]
        elif use == "string":
            choices = [("GET", key)] * 4 + [("STRLEN", key)]
        elif use == "zset":
            choices = [("ZRANGE", key, 0, -1)]
        else:
            choices = [({"number": "GET", "hash": "HGETALL", "set": "SMEMBERS"}[use], key)]
        return self.draw.choice(choices)

    def change_deadline(self, use: str, key: Key) -> Command:
        draw = self.draw
        unit, amount = draw.choice(["PX", "PXAT"]), draw.choice([15, 60, 200, 700, 60000])
        if unit == "PXAT":
            amount += int(time.time() * 1000) + draw.randrange(9)
        if use == "string" and self.chance(0.5):
            if self.chance(0.8):
                return (
                    "SET",
                    key,
                    self.token(),
                    *draw.choice([[], [], ["NX"], ["GET"]]),
                    unit,
                    amount,
                )
            return ("GETEX", key, unit, amount) if self.chance(0.5) else ("GETEX", key, "PERSIST")
        if self.chance(0.3 if use == "string" else 0.15):
            return "PERSIST", key
        name = "PEXPIRE" if unit == "PX" else "PEXPIREAT"
        return name, key, amount, *draw.choice([[], [], ["NX"], ["XX"]])

    def change_key(self, key: Key, other: Key, is_alone: bool) -> Command:
        choices: list[Command] = [("DEL", key), ("DEL", key), ("DEL", key, self.key())]
        choices += [(name, key, other) for name in ("RENAME", "RENAMENX", "COPY")]
        choices.append(("COPY", key, other, "REPLACE"))
        if is_alone:
            choices += [("SETTLE", key), ("ERASE", key)]
        return self.draw.choice(choices)

    def write(self, use: str, key: Key, other: Key, blocks: bool) -> Command:
        draw, token, old = self.draw, self.token, self.old_token
        match use:
            case "string":
                options = draw.choice(
                    [["NX"], ["XX"], ["GET"], ["GET"], ["KEEPTTL"], ["IFEQ", old()]]
                )
                return self.pick(
                    (45, lambda: ("APPEND", key, token())),
                    (17, lambda: ("SET", key, token(0, 0, 1, draw.choice([2, 30, 120, 120])))),
                    (20, lambda: ("SET", key, token(), *options)),
                    (5.3, lambda: ("MSET", key, token(), other, token())),
                    (2.7, lambda: ("MSETNX", key, token(), other, token())),
                    (5, lambda: ("GETDEL", key)),
                    (5, lambda: ("DELIFEQ", key, old())),
                )
            case "number":
                return self.pick(
                    (90, lambda: ("INCRBY", key, draw.randint(1, 999))),
                    (10, lambda: ("SET", key, str(draw.randrange(1, 10**9)))),
                )
            case "list":
                count = draw.choice([1, 1, 2, 3, 14])
                kept = draw.choice([(-150, -1), (0, 150), (1, -2), (-draw.randint(1, 99), -1)])
                side = draw.choice(["BEFORE", "AFTER"])
                return self.pick(
                    (50, lambda: self.push(key, [token(0, 1, 2) for _ in range(count)])),
                    (10, lambda: self.pop(key, other, blocks)),
                    (15, lambda: self.move(key, other, blocks)),
                    (5, lambda: self.pop_from_either(key, other)),
                    (7, lambda: ("LTRIM", key, *kept)),
                    (4, lambda: ("LSET", key, self.index(), token())),
                    (5, lambda: ("LINSERT", key, side, old(), token())),
                    (4, lambda: ("LREM", key, 0, old())),
                )
            case "queue":
                return self.pick(
                    (33, lambda: self.push(key, [token(0)])),
                    (27, lambda: self.pop(key, other, blocks)),
                    (35, lambda: self.move(key, other, blocks)),
                    (5, lambda: self.pop_from_either(key, other)),
                )
            case "hash":
                return self.pick(
                    (50, lambda: ("HINCRBY", key, "n", draw.randint(1, 99))),
                    (35, lambda: ("HSET", key, f"f{draw.randrange(4)}", token())),
                    (15, lambda: ("HDEL", key, f"f{draw.randrange(4)}")),
                )
            case "set":
                return self.pick(
                    (50, lambda: ("SADD", key, token())),
                    (40, lambda: ("SREM", key, old(), old(), old())),
                    (10, lambda: ("SUNIONSTORE", key, other, self.key("set"))),
                )
            case _:
                return self.pick(
                    (45, lambda: ("ZADD", key, draw.randrange(1000), token())),
                    (55, lambda: ("BZPOPMIN", key, other, 0.05) if blocks else ("ZPOPMIN", key)),
                )

    def wait(self) -> float:
        return self.draw.choice([0.01, 0.05, 0.2])

    def push(self, key: Key, elements: list[str]) -> Command:
        return self.draw.choice(["RPUSH", "RPUSH", "LPUSH"]), key, *elements

    def pop(self, key: Key, other: Key, blocks: bool) -> Command:
        name = self.draw.choice(["LPOP", "RPOP"])
        if blocks:
            return f"B{name}", *self.draw.choice([[key], [key, other]]), self.wait()
        return name, key, *self.draw.choice([[], [], [2], [9]])

    def move(self, key: Key, other: Key, blocks: bool) -> Command:
        words = (key, other, self.end(), self.end())
        return ("BLMOVE", *words, self.wait()) if blocks else ("LMOVE", *words)

    def pop_from_either(self, key: Key, other: Key) -> Command:
        return "LMPOP", 2, key, other, self.end(), "COUNT", self.draw.choice([1, 3, 12])
