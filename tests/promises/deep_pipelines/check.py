"""Checks that the operations took effect once, whole, and in an order that every caller saw."""

import itertools
import json
import math
from collections import Counter, defaultdict
from dataclasses import replace

from faults import Findings
from precedence import Precedence

from .history import (
    ID_BYTES,
    Balance,
    History,
    Operation,
    Order,
    Outcome,
    Prefix,
    Seen,
    Statement,
    checksum,
    first_balance,
)

# How far a script's TIME may be off, in seconds.
CLOCK_SLACK = 0.1


def check(history: History) -> Findings:
    yield from check_failed_pipelines(history.operations)
    checker = Checker(history)
    yield from checker.check_keys()
    yield from checker.check_payments()
    yield from checker.check_outcomes()
    yield from checker.check_reads()
    yield from checker.check_connections()
    yield from checker.check_late_writes()
    yield from checker.check_times()
    yield from checker.check_serial_order()


def check_failed_pipelines(operations: list[Operation]) -> Findings:
    """No write follows one of its pipeline that failed, even if it was not yet sent by then.

    A write that was sent alone is left out, since the gateway can't know of its pipeline.
    """
    failed: dict[str, Operation] = {}
    for it in sorted(operations, key=lambda it: it.id):
        if not it.writes and not it.order:
            continue
        if it.pipeline in failed and it.outcome == "ok":
            yield "write behind a failed one", (failed[it.pipeline], it)
        has_failed = it.error.startswith(("UNKNOWN", "NOTAPPLIED")) and "no room" not in it.error
        if has_failed and it.piece > 1:
            failed[it.pipeline] = it


def as_one_write(order: Order, tries: list[Operation]) -> Operation:
    """An order takes effect at most once, during one of its tries."""
    paid = [it for it in tries if it.verdict == "paid"]
    able = paid + [it for it in tries if it.is_in_doubt()]
    outcome: Outcome = "refused"
    if paid:
        outcome = "ok"
    elif able:
        outcome = "lost" if any(it.outcome == "lost" for it in able) else "unknown"
    return replace(
        tries[0],
        id=order.name,
        outcome=outcome,
        writes={order.payer: None, order.shop: None},
        began=min(it.began for it in able or tries),
        ended=min(it.ended for it in paid) if paid else max(it.ended for it in tries),
        # An order that was sent again has no one place among its connection's commands.
        connection=tries[0].connection if len(tries) == 1 else order.name,
    )


class Checker:
    """Each check uses what the earlier ones have worked out."""

    def __init__(self, history: History) -> None:
        self.history = history
        # The ids of each key's writes, in order, and how many writes it had after each.
        self.writers = {
            log: [value[at : at + ID_BYTES] for at in range(0, len(value), ID_BYTES)]
            for log, value in history.logs.items()
        }
        # Each balance that an account has had.
        self.sums: dict[str, list[int]] = {}
        for account, texts in history.entries.items():
            entries = [json.loads(text) for text in texts]
            self.writers[account] = [it["order"].removeprefix("order/") for it in entries]
            changes = (int(it["change"]) for it in entries)
            self.sums[account] = list(itertools.accumulate(changes, initial=first_balance(account)))
        self.places = {
            key: {writer: at + 1 for at, writer in enumerate(writers)}
            for key, writers in self.writers.items()
        }
        self.counts_by_balance = {
            account: {cents: count for count, cents in enumerate(sums)}
            for account, sums in self.sums.items()
        }
        # All operations by their ids, with one for all tries of an order.
        self.operations = {it.id: it for it in history.operations if not it.order}
        # Those that were answered or took effect, in the order in which each caller sent them.
        self.effective: dict[str, Operation] = {}
        # How many writes of each key an operation has read.
        self.views: defaultdict[str, dict[str, int]] = defaultdict(dict)
        self.graph = Precedence()

    def check_keys(self) -> Findings:
        for key, writers in self.writers.items():
            if len(self.places[key]) < len(writers):
                yield "applied twice", (key, Counter(writers).most_common(1))
            self.graph.add_sequence(writers)
        for account, sums in self.sums.items():
            if sums[-1] != self.history.balances[account] or sums[-1] < 0:
                yield (
                    "balance without its history",
                    (account, sums[-1], self.history.balances[account]),
                )

    def check_payments(self) -> Findings:
        tries: defaultdict[Order, list[Operation]] = defaultdict(list)
        for it in self.history.operations:
            if it.order:
                tries[it.order].append(it)
        for order, own in tries.items():
            self.operations[order.name] = as_one_write(order, own)
            has_receipt = self.history.receipts[order.name] == f"{order.cents} balance/{order.shop}"
            if has_receipt != (order.name in self.places[order.payer]):
                yield "receipt without its history", order
            place, sums = self.places[order.shop].get(order.name), self.sums[order.shop]
            if place and sums[place] - sums[place - 1] != order.cents:
                yield "wrong amount", order
            for it in own:
                if it.verdict == "too little":
                    yield from self.check_declined(order, it)

    def check_declined(self, order: Order, it: Operation) -> Findings:
        """It must follow the payment that left too little."""
        sums = self.sums[order.payer]
        count = next((at for at, cents in enumerate(sums) if cents < order.cents), None)
        if count is None:
            yield "declined with enough money", it
            return
        declined = replace(it, id=f"{it.id} declined")
        self.operations[declined.id] = declined
        self.graph.add_sequence([self.writers[order.payer][count - 1], declined.id])

    def check_outcomes(self) -> Findings:
        for it in self.history.operations:
            if it.oddity:
                yield "odd reply", it
        for key, writers in self.writers.items():
            for writer in writers:
                if writer not in self.operations or key not in self.operations[writer].writes:
                    yield "invented write", (key, writer)
        for _, it in sorted(self.operations.items()):
            applied = [it.id in self.places[key] for key in it.writes]
            if any(applied) and not all(applied):
                yield "partly applied", it
            if it.outcome == "ok" and not all(applied):
                yield "saved write lost", it
            if it.outcome == "refused" and any(applied):
                yield "refused write applied", it
            if it.outcome == "ok" or any(applied):
                self.effective[it.id] = it
            for key, size in it.writes.items():
                if it.outcome == "ok" and size not in (
                    None,
                    ID_BYTES * self.places[key].get(it.id, -1),
                ):
                    yield "wrong place", (key, self.places[key].get(it.id), it)

    def count_seen(self, key: str, seen: Seen) -> int | None:
        """How many writes the key had when it looked so, if it ever did."""
        match seen:
            case Prefix(size, digest):
                value = self.history.logs[key]
                fits = size % ID_BYTES == 0 and size <= len(value)
                is_right = fits and (digest is None or digest == checksum(value[:size]))
                return size // ID_BYTES if is_right else None
            case Balance(cents):
                return self.counts_by_balance[key].get(cents)
            case Statement(cents, length, tail, digest):
                entries = "".join(self.history.entries[key][length - tail : length])
                fits = self.counts_by_balance[key].get(cents) == length
                return length if fits and digest == checksum(entries) else None

    def check_reads(self) -> Findings:
        for it in self.effective.values():
            for key, seen in it.reads.items() if it.outcome == "ok" else ():
                count = self.count_seen(key, seen)
                if count is None:
                    yield "read of what never was", (key, it)
                else:
                    self.views[it.id][key] = count
                    self.graph.add_read(it.id, self.writers[key], count)

    def check_connections(self) -> Findings:
        """A connection's commands take effect in order. A cycle shows it for different keys."""
        sent: defaultdict[str, list[str]] = defaultdict(list)
        last: dict[tuple[str, str], tuple[float, Operation]] = {}
        for it in self.effective.values():
            sent[it.connection].append(it.id)
            positions = {key: count + 0.5 for key, count in self.views[it.id].items()}
            positions |= {
                key: self.places[key][it.id] for key in it.writes if it.id in self.places[key]
            }
            for key, position in positions.items():
                reached, earlier = last.get((it.connection, key), (0, it))
                is_bound = it.outcome == "ok" and (earlier.outcome == "ok" or key in it.writes)
                if is_bound and position < reached:
                    yield "out of its connection's order", (key, earlier, it)
                last[it.connection, key] = position, it
        for ids in sent.values():
            self.graph.add_sequence(ids)

    def check_late_writes(self) -> Findings:
        """A saved write ends those of its key that were answered UNKNOWN before it began."""
        for key, writers in self.writers.items():
            latest_start = -math.inf
            for it in filter(None, map(self.effective.get, writers)):
                if it.outcome == "unknown" and it.ended < latest_start:
                    yield "unknown write behind a later saved one", (key, it)
                if it.outcome == "ok":
                    latest_start = max(latest_start, it.began)

    def check_times(self) -> Findings:
        for it in self.effective.values():
            if it.time is None:
                continue
            if not it.began - CLOCK_SLACK <= it.time <= it.ended + CLOCK_SLACK:
                yield "time outside its call", it
            written = [(key, self.places[key].get(it.id, 1) - 1) for key in it.writes]
            for key, count in [*self.views[it.id].items(), *written]:
                writer = self.effective.get(self.writers[key][count - 1]) if count else None
                if writer and writer.began > it.time + CLOCK_SLACK:
                    yield "write from a script's future", (key, writer, it)

    def check_serial_order(self) -> Findings:
        for it in self.effective.values():
            self.graph.add_span(it.id, it.began, it.ended if it.outcome == "ok" else math.inf)
        if cycle := self.graph.cycle():
            yield "no serial order", [self.operations.get(str(node)) for node in cycle[:12]]
