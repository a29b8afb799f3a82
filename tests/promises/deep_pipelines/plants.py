"""Faults that the checker must find, each under the name of the rule that it breaks."""

import itertools
import math
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from .history import ID_BYTES, SHOPS, Balance, History, Operation

SHOP = SHOPS[0]


def saved(history: History, kind: str) -> list[Operation]:
    return [it for it in history.operations if it.kind == kind and it.outcome == "ok"]


def change(history: History, old: Operation, **changes: Any) -> None:
    history.operations = [replace(it, **changes) if it is old else it for it in history.operations]


def changing(kind: str, **changes: Any) -> Callable[[History], None]:
    return lambda history: change(history, saved(history, kind)[0], **changes)


def cut_last_append(history: History) -> None:
    """Takes the last write of a log away, if it was one of a transaction's several."""
    log = next(
        log
        for it in saved(history, "multi")
        for log in it.writes
        if len(it.writes) > 1 and history.logs[log].endswith(it.id)
    )
    history.logs = history.logs | {log: history.logs[log][:-ID_BYTES]}


def appending(text: Callable[[Operation], str]) -> Callable[[History], None]:
    def plant(history: History) -> None:
        it = saved(history, "append")[0]
        history.logs = history.logs | {log: history.logs[log] + text(it) for log in it.writes}

    return plant


def lose_payment(history: History) -> None:
    history.entries = history.entries | {SHOP: history.entries[SHOP][:-1]}


def lose_receipts(history: History) -> None:
    history.receipts = dict.fromkeys(history.receipts, "")


def add_stale_balance(history: History) -> None:
    """Only real time rules this read out."""
    began = max(it.ended for it in saved(history, "pay")) + 1
    read = Operation("planted", "balances", began=began, ended=began, outcome="ok")
    read.reads = {SHOP: Balance(0)}
    history.operations = [*history.operations, read]


def fail_before_saved_write(history: History) -> None:
    """The two were sent in different pieces of a pipeline."""
    it = saved(history, "append")[0]
    failed = replace(it, id="0", piece=2, began=0, outcome="refused", error="NOTAPPLIED")
    history.operations = [*history.operations, failed]


def two_appends(history: History) -> tuple[Operation, Operation]:
    """Two saved appends to one log, the second of which was sent after the first's reply."""
    appends = sorted(saved(history, "append"), key=lambda it: list(it.writes.items()))
    return next(
        (first, second)
        for first, second in itertools.pairwise(appends)
        if first.writes.keys() == second.writes.keys() and first.ended < second.began
    )


def land_late(history: History) -> None:
    change(history, two_appends(history)[1], outcome="unknown", began=-math.inf, ended=0)


def add_overtaking_read(history: History) -> None:
    """A read that was sent together with a payment, and behind it, does not show it."""
    paid = next(
        it for it in saved(history, "pay") if it.verdict == "paid" and is_sent_once(history, it)
    )
    assert paid.order
    reads = {paid.order.shop: Balance(0)}
    read = replace(paid, id=f"{paid.id} planted", order=None, reads={**reads})
    history.operations = [*history.operations, read]


def is_sent_once(history: History, payment: Operation) -> bool:
    return sum(it.order == payment.order for it in history.operations) == 1


PLANTS: dict[str, Callable[[History], None]] = {
    "write behind a failed one": fail_before_saved_write,
    "applied twice": appending(lambda it: it.id),
    "invented write": appending(lambda _: "x" * ID_BYTES),
    "partly applied": cut_last_append,
    "saved write lost": cut_last_append,
    "refused write applied": changing("append", outcome="refused"),
    "balance without its history": lose_payment,
    "receipt without its history": lose_receipts,
    "read of what never was": changing("balances", reads={SHOP: Balance(-1)}),
    "out of its connection's order": add_overtaking_read,
    "unknown write behind a later saved one": land_late,
    "time outside its call": changing("append", time=-1.0),
    "no serial order": add_stale_balance,
}
