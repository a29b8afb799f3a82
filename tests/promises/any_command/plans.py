"""Wraps commands into operations: alone, in MULTI, behind WATCH, or in a script."""

import json
import random
from typing import NamedTuple

from .commands import Commands, Shared
from .history import Cell, Command, Key, Operation, flatten, keys_of

INTERPRETER = """
    local function run(commands)
        local replies = {}
        for i, words in ipairs(commands) do
            if words[1] == 'IF' then
                replies[i] = run(redis.call('EXISTS', words[2]) == 1 and words[3] or words[4])
            else
                replies[i] = redis.pcall(unpack(words))
            end
        end
        return replies
    end
    return run(cjson.decode(ARGV[1]))
"""
# A tidy script declares all of its keys, a careless one mostly does, and a stray one has up to two.
SCRIPTS = ["tidy", "careless", "stray"]
WEIGHTS = {"single": 10, "multi": 2, "watch": 0.7, "tidy": 1.5, "careless": 0.7, "stray": 0.2}


class Plan(NamedTuple):
    operation: Operation
    # What is sent for it. The last reply is the operation's.
    requests: list[list[object]]


def single(cell: Cell, command: Command) -> Plan:
    return Plan(Operation("single", (command,)), [cell.to_wire(command)])


class Planner:
    def __init__(self, shared: Shared, draw: random.Random) -> None:
        self.cell, self.draw, self.commands = shared.cell, draw, Commands(shared, draw)

    def pipeline(self, depth: int, only_reads: bool) -> list[Plan]:
        """Each pipeline has its own mix."""
        self.commands.vary()
        weights = {
            kind: weight * self.draw.choice([0, 1, 1, 4]) for kind, weight in WEIGHTS.items()
        }
        weights["single"] += 0.01
        plans: list[Plan] = []
        for kind in self.draw.choices(list(weights), list(weights.values()), k=depth):
            self.commands.made.clear()
            plans += self.plan(kind, only_reads)
            plans[-1].operation.made = tuple(self.commands.made)
        return plans

    def plan(self, kind: str, only_reads: bool) -> list[Plan]:
        if kind == "single":
            return [single(self.cell, self.commands.command(only_reads, is_alone=True))]
        only_reads = only_reads or self.commands.chance(0.15)
        if kind in SCRIPTS:
            commands = self.some(3, only_reads)
            if self.commands.chance(0.4):
                branches = self.some(2, only_reads), self.some(2, only_reads)
                commands += (("IF", self.commands.key(), *branches),)
            request = self.script(kind, commands, only_reads)
            return [Plan(Operation("block", commands, is_script=True), [request])]
        multi = self.multi(only_reads)
        return [multi] if kind == "multi" else [*self.watch(multi.operation), multi]

    def some(self, most: int, only_reads: bool) -> tuple[Command, ...]:
        return tuple(self.commands.command(only_reads) for _ in range(self.draw.randint(1, most)))

    def multi(self, only_reads: bool) -> Plan:
        commands = list(self.some(4, only_reads))
        requests = [self.cell.to_wire(command) for command in commands]
        if self.commands.chance(0.1):
            at, inner = self.draw.randint(0, len(commands)), self.some(3, only_reads)
            commands.insert(at, ("EVAL", inner))
            requests.insert(at, self.script(self.draw.choice(SCRIPTS), inner, only_reads))
        return Plan(Operation("block", tuple(commands)), [["MULTI"], *requests, ["EXEC"]])

    def watch(self, guarded: Operation) -> list[Plan]:
        """Gives a WATCH for a transaction, and sometimes a read between the two."""
        keys = {
            Key(self.draw.randrange(self.cell.keys))
            if self.commands.chance(0.6)
            else self.commands.key()
            for _ in range(self.draw.choice([1, 1, 2]))
        }
        plans = [single(self.cell, ("WATCH", *keys))]
        guarded.form, guarded.watch = "watched", plans[0].operation
        guarded.watch.form = "watch"
        if self.commands.chance(0.5):
            plans.append(single(self.cell, self.commands.command(only_reads=True)))
        return plans

    def script(self, kind: str, commands: tuple[Command, ...], only_reads: bool) -> list[object]:
        draw, cell, chance = self.draw, self.cell, self.commands.chance
        keys = list(dict.fromkeys(key for each in flatten(commands) for key in keys_of(each)))
        name = "EVAL_RO" if only_reads and chance(0.5) else "EVAL"
        if name == "EVAL_RO" and chance(0.3):
            # A gateway has no key to lock for such a read, however busy its keys are.
            kind, keys = "stray", []
        elif kind == "stray" or (kind == "careless" and chance(0.05)):
            keys = keys[: draw.choice([0, 1, 1, 2])]
        # A gateway learns the habits of each source, so a comment makes some sources differ.
        variants = {
            "tidy": ["", "", cell.name, str(only_reads)],
            "careless": [cell.name],
            "stray": [""],
        }
        source = f"{INTERPRETER} -- {kind} {draw.choice(variants[kind])}"
        if chance(0.025):
            source = draw.choice(["for i = 1, 300000 do end", "redis.call('TIME')"]) + source
        return [name, source, len(keys), *map(cell.key, keys), json.dumps(cell.to_wire(commands))]
