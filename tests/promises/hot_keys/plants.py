"""Faults that the checker must find, each under the name of the rule that it breaks."""

import math
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from bare import Error

from .history import History, Read, Record, Settled, Write

Plant = Callable[[History], None]


def saved(history: History) -> Write:
    """One from the middle of the run, which has two keys and is not the first in its pipeline."""
    suits = [it for it in history.writes() if it.outcome == "ok" and it.ahead and len(it.keys) > 1]
    return suits[len(suits) // 2]


def adding(*records: Callable[[Write], Record]) -> Plant:
    def plant(history: History) -> None:
        history.records = [*history.records, *(record(saved(history)) for record in records)]

    return plant


def changing(**changes: Any) -> Plant:
    def plant(history: History) -> None:
        old = saved(history)
        history.records = [replace(old, **changes) if it is old else it for it in history.records]

    return plant


def editing(edit: Callable[[list[str], str], list[str]]) -> Plant:
    def plant(history: History) -> None:
        it = saved(history)
        history.logs = history.logs | {it.keys[0]: edit(history.logs[it.keys[0]], it.token)}

    return plant


def reverse_logs(history: History) -> None:
    history.logs = {key: log[::-1] for key, log in history.logs.items()}


lose = editing(lambda log, token: [it for it in log if it != token])
REFUSAL = Error("NOTAPPLIED planted")
PLANTS: dict[str, Plant] = {
    "applied twice": editing(lambda log, token: [*log, token]),
    "partly applied": lose,
    "saved write lost or moved": lose,
    "refused write applied": changing(reply=REFUSAL),
    "false resolution": changing(has_committed=False),
    "unknown EXEC of an unnamed caller": changing(
        kind="exec", is_named=False, reply=Error("UNKNOWN")
    ),
    "write behind its SETTLE": adding(lambda it: Settled(it.keys[0], 0, it.token)),
    "write behind a failed one": adding(lambda it: replace(it, token=it.ahead[0], reply=REFUSAL)),
    "read of what was then lost": adding(lambda it: Read(it.keys[0], 10**9, 0, math.inf)),
    "out of its connection's order": reverse_logs,
    "against real time": adding(lambda it: Read(it.keys[0], 0, it.ended + 1, it.ended + 2)),
}
