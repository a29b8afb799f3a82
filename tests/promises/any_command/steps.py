"""Works out, before the search, what bounds each operation's place in a serial order."""

import math
from bisect import bisect
from collections import defaultdict
from dataclasses import dataclass, field, replace

from .history import Chain, Operation, tokens

# These write their key whatever it holds, unless they answer with an error.
ALWAYS_WRITE = {"APPEND", "INCRBY", "LPUSH", "RPUSH", "ZADD", "HINCRBY"}
# These can change a key in one state and not in another, with the same reply.
SILENT_WRITES = {"LTRIM", "ERASE", "SUNIONSTORE", "GETEX", "LSET", "HSET"}
# How many of the later writes of a key are made to wait for an unknown one.
ENDERS = 12
# For a token or a number, the last place in each chain whose reply shows it.
Witnesses = dict[str, dict[int, int]]


@dataclass(slots=True)
class Step:
    # If its outcome is unknown, this copy ends at the last time at which it can take effect.
    operation: Operation
    answered: float
    # It must be placed before anything that begins after this.
    due: float = math.inf
    # The unknown operations that it ends, as (chain, place). They must be placed or dropped first.
    ends: list[tuple[int, int]] = field(default_factory=list)
    # If it changes nothing where it fits, it changes nothing anywhere, so one place is enough.
    fits_anywhere: bool = False
    # It lies between a WATCH and an EXEC that ran.
    is_guarded: bool = False
    # Its outcome is unknown, but it has surely taken effect.
    was_seen: bool = False


def surely_written(it: Operation) -> list[int]:
    """The keys that a successful operation has written, whatever they held."""
    keys: list[int] = []
    for command, reply in it.answers():
        if isinstance(reply, str) and reply.startswith("-"):
            continue
        match command:
            case "MSET", *words:
                keys += words[::2]
            case ("SET", key, _) | ("SETTLE" | "ERASE", key):
                keys.append(key)
            case name, key, *_ if name in ALWAYS_WRITE or it.name == "DEL":
                keys.append(key)
    return keys


def surely_locked(it: Operation) -> set[int]:
    """The keys without which an operation can't take effect."""
    if it.is_script or it.form == "watched":
        return set()
    return {each[1] for each in it.commands if each[0] in {*ALWAYS_WRITE, "SET", "MSET", "DEL"}}


def shown_by(it: Operation) -> set[str]:
    """The tokens and numbers that the keys must have held for a successful operation."""
    shown = tokens(it.reply)
    for command, reply in it.answers():
        if command[0] == "INCRBY" and isinstance(reply, int):
            shown.add(str(reply - command[2]))
        elif command[0] == "GET" and reply and reply.isdigit():
            shown.add(reply)
    return shown


def prepare(chains: list[Chain]) -> tuple[list[list[Step]], Witnesses]:
    def matters(it: Operation) -> bool:
        return it.outcome == "ok" or (it.outcome == "unknown" and it.writes())

    steps = [[Step(it, it.ended) for it in chain if matters(it)] for chain in chains]
    steps = [chain for chain in steps if chain]
    witnesses: Witnesses = defaultdict(dict)
    saved: dict[Operation, Step] = {}
    writers: defaultdict[int, list[Step]] = defaultdict(list)
    for number, chain in enumerate(steps):
        for place, step in enumerate(chain):
            it = step.operation
            if it.outcome == "ok":
                saved[it] = step
                step.fits_anywhere = not it.guards and not SILENT_WRITES & {c[0] for c in it.flat()}
                for shown in shown_by(it):
                    witnesses[shown][number] = place
                for key in surely_written(it):
                    writers[key].append(step)
    for own in writers.values():
        own.sort(key=lambda step: step.operation.began)

    def enders(it: Operation) -> list[Step]:
        """A saved write of a key ends the unknown ones that were answered before it began."""
        found = [saved[settle] for key, settle in it.settles.items() if key in surely_locked(it)]
        for key in surely_locked(it):
            first = bisect(writers[key], it.ended, key=lambda step: step.operation.began)
            found += writers[key][first : first + ENDERS]
        return found

    for number, chain in enumerate(steps):
        due, is_guarded = math.inf, False
        for place, step in reversed(list(enumerate(chain))):
            it = step.operation
            if it.form in ("watch", "watched"):
                is_guarded = it.form == "watched" and it.outcome == "ok"
            if it.outcome == "unknown":
                for ender in enders(it):
                    ender.ends.append((number, place))
                    due = min(due, ender.answered)
                step.operation = replace(it, ended=due)
                step.was_seen = it.has_committed or any(token in witnesses for token in it.made)
            due = min(due, step.operation.ended)
            step.due, step.is_guarded = due, is_guarded
    return steps, witnesses
