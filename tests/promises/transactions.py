"""Records transactions through four gateways under faults, and checks strict serializability.

A ledger is a key to which operations only append their ids. So its last value gives the order of
its writes, and each read shows which of them came first. Each ledger has a balance beside it.
Triples are keys that only MSET writes, with one value for all three.
"""

import itertools
import math
import random
import time
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

from faults import Findings, judge, run_clients, stage
from precedence import Precedence
from rig import Cluster, Command, Failure, Link, wait_until

CLIENTS = 16
ID_BYTES = 8
# The clients all use one book of ledgers, and move to a new one this often.
BOOK_SECONDS = 2
BOOK_LEDGERS = 16
TRIPLES = 4
# These clients only transfer, in further books, so that each fault catches some commits.
PAYERS = 24
ids = itertools.count()


@dataclass
class Operation:
    kind: str
    id: bytes
    began: float
    ended: float = math.inf
    failure: Failure | None = None
    appends: list[str] = field(default_factory=list)
    # Where it was told that its id went.
    places: dict[str, int] = field(default_factory=dict)
    reads: dict[str, bytes] = field(default_factory=dict)
    moves: dict[str, int] = field(default_factory=dict)
    balances: dict[str, int] = field(default_factory=dict)
    triple: int | None = None
    transaction: str | None = None
    resolutions: list[bool] = field(default_factory=list)


def ledgers(book: int) -> list[str]:
    return [f"ledger/{book}/{n}" for n in range(BOOK_LEDGERS)]


def balance(ledger: str) -> str:
    return f"{ledger}/balance"


class Client:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.links = [Link(gateway) for gateway in cluster.gateways]
        self.random = random.Random(seed)
        self.link = self.links[0]
        self.history: list[Operation] = []
        self.books: set[int] = set()

    def step(self) -> None:
        book = int(time.monotonic() / BOOK_SECONDS)
        writes = [self.transfer, self.watched, self.claim, self.append, self.mset]
        reads = [self.get, self.mget, self.snapshot, self.read_triple]
        (action,) = self.random.choices(writes + reads, [4, 3, 1, 2, 2, 6, 2, 2, 3])
        self.work(action, book)

    def pay(self) -> None:
        self.work(self.transfer, -self.random.randint(1, PAYERS))

    def work(self, action: Callable[[Operation, list[str]], None], book: int) -> None:
        self.books.add(book)
        done = self.run(action, self.random.sample(ledgers(book), BOOK_LEDGERS))
        if done.transaction and self.random.random() < 0.7:
            self.resolve(done)

    def run(self, action: Callable[[Operation, list[str]], None], keys: list[str]) -> Operation:
        self.link = self.random.choice(self.links)
        it = Operation(action.__name__, b"%07d," % next(ids), time.monotonic())
        action(it, keys)
        if it.failure is not Failure.UNKNOWN:
            it.ended = time.monotonic()
        self.history.append(it)
        return it

    def send(self, it: Operation, *commands: Command) -> Any:
        """Returns the last reply, or None if it is a failure."""
        reply = self.link.send(commands)[-1]
        if not isinstance(reply, Failure):
            return reply
        it.failure = reply
        if reply is Failure.UNKNOWN and "QUORATE.RESOLVE" in self.link.last_error:
            it.transaction = self.link.last_error.split()[-1]
        return None

    def execute(self, it: Operation, commands: list[Command]) -> Any:
        replies = self.send(it, ("MULTI",), *commands, ("EXEC",))
        if replies is None and not it.failure:
            it.kind, it.failure = f"{it.kind} (null)", Failure.NOT_APPLIED
        return replies

    def resolve(self, it: Operation) -> None:
        assert it.transaction
        (reply,) = self.random.choice(self.links).insist([("QUORATE.RESOLVE", it.transaction)])
        it.resolutions.append(reply == 1)
        it.ended = min(it.ended, time.monotonic())

    def plan_transfer(self, it: Operation, keys: list[str]) -> None:
        amount = self.random.randint(1, 100)
        it.appends, it.moves = keys[:2], {keys[0]: -amount, keys[1]: amount}

    def transfer(self, it: Operation, keys: list[str]) -> None:
        self.plan_transfer(it, keys)
        read = keys[2 : self.random.choice([2, 3])]
        commands: list[Command] = [("APPEND", key, it.id) for key in it.appends]
        commands += [("INCRBY", balance(key), amount) for key, amount in it.moves.items()]
        if replies := self.execute(it, commands + [("GET", key) for key in read]):
            it.places = {key: end - ID_BYTES for key, end in zip(it.appends, replies)}
            it.reads = {key: value or b"" for key, value in zip(read, replies[4:])}

    def watched(self, it: Operation, keys: list[str]) -> None:
        """Only WATCH protects this transfer, which also depends on a third ledger."""
        self.plan_transfer(it, keys)
        names = [*keys[:3], *map(balance, it.appends)]
        gets: list[Command] = [("GET", name) for name in names]
        replies: list[Any] = self.link.send([("WATCH", *names), *gets])
        if any(isinstance(reply, Failure) for reply in replies):
            it.failure = Failure.NOT_APPLIED
            self.link.connection.disconnect()
            return
        old = {name: value or b"" for name, value in zip(names, replies[1:])}
        commands: list[Command] = [("SET", key, old[key] + it.id) for key in it.appends]
        for key, amount in it.moves.items():
            commands.append(("SET", balance(key), int(old[balance(key)] or 0) + amount))
        if self.execute(it, commands):
            it.places = {key: len(old[key]) for key in it.appends}
            it.reads = {key: old[key] for key in keys[:3]}

    def claim(self, it: Operation, keys: list[str]) -> None:
        """Tries to be the first in two ledgers of the next book."""
        book = int(keys[0].split("/")[1]) + 1
        self.books.add(book)
        it.appends = self.random.sample(ledgers(book), 2)
        match self.send(it, ("MSETNX", it.appends[0], it.id, it.appends[1], it.id)):
            case 1:
                it.places = dict.fromkeys(it.appends, 0)
            case 0:
                it.kind, it.failure = "claim (taken)", Failure.NOT_APPLIED

    def append(self, it: Operation, keys: list[str]) -> None:
        it.appends = keys[:1]
        if end := self.send(it, ("APPEND", keys[0], it.id)):
            it.places = {keys[0]: end - ID_BYTES}

    def close(self, it: Operation, keys: list[str]) -> None:
        """Needs every lock of a book, so it fails if one is stuck."""
        it.appends = keys
        commands: list[Command] = [("APPEND", key, it.id) for key in keys]
        self.execute(it, commands + [("INCRBY", balance(key), 0) for key in keys])

    def get(self, it: Operation, keys: list[str]) -> None:
        value = self.send(it, ("GET", keys[0]))
        it.reads = {} if it.failure else {keys[0]: value or b""}

    def mget(self, it: Operation, keys: list[str]) -> None:
        keys = keys[: self.random.choice([2, 4, BOOK_LEDGERS])]
        self.note(it, keys, self.send(it, ("MGET", *keys, *map(balance, keys))))

    def snapshot(self, it: Operation, keys: list[str]) -> None:
        gets: list[Command] = [("GET", name) for name in [*keys, *map(balance, keys)]]
        self.note(it, keys, self.execute(it, gets))

    def note(self, it: Operation, keys: list[str], values: list[bytes | None] | None) -> None:
        if values:
            it.reads = {key: value or b"" for key, value in zip(keys, values)}
            it.balances = {key: int(value or 0) for key, value in zip(keys, values[len(keys) :])}

    def pick_triple(self, it: Operation) -> list[str]:
        it.triple = self.random.randrange(TRIPLES)
        return [f"triple/{it.triple}/{n}" for n in self.random.sample(range(3), 3)]

    def mset(self, it: Operation, _: list[str]) -> None:
        self.send(it, ("MSET", *(word for key in self.pick_triple(it) for word in (key, it.id))))

    def read_triple(self, it: Operation, _: list[str]) -> None:
        keys = self.pick_triple(it)
        values = self.send(it, ("MGET", *keys)) or []
        it.reads = {key: value or b"" for key, value in zip(keys, values)}

    def insist(self, action: Callable[[Operation, list[str]], None], keys: list[str]) -> None:
        wait_until(f"{action.__name__} works", lambda: not self.run(action, keys).failure)


def entries(value: bytes) -> list[bytes]:
    return [value[at : at + ID_BYTES] for at in range(0, len(value), ID_BYTES)]


def check(history: list[Operation]) -> Findings:
    yield from check_triples([it for it in history if it.triple is not None])
    history = [it for it in history if it.triple is None]
    by_id = {it.id: it for it in history}
    last = {
        key: it.reads[key] for it in sorted(history, key=lambda it: it.began) for key in it.reads
    }
    order = {key: entries(value) for key, value in last.items()}
    places: dict[bytes, dict[str, int]] = defaultdict(dict)
    sums = {key: [0] for key in order}
    for key, writers in order.items():
        for at, writer in enumerate(writers):
            if key in places[writer] or writer not in by_id or key not in by_id[writer].appends:
                yield "doubled or invented write", (key, writer)
                return
            places[writer][key] = at * ID_BYTES
            sums[key].append(sums[key][-1] + by_id[writer].moves.get(key, 0))
    # For each prefix of a ledger, the last place that its transactions took in each other ledger.
    needs: dict[str, list[dict[str, int]]] = {key: [{}] for key in order}
    for key, writers in order.items():
        for writer in writers:
            needs[key].append(needs[key][-1] | places[writer])
    for it in history:
        yield from check_outcome(it, places[it.id])
        if any(not last[key].startswith(value) for key, value in it.reads.items()):
            yield "read of what was never committed", it
            return
        if any(sums[key][len(it.reads[key]) // ID_BYTES] != n for key, n in it.balances.items()):
            yield "balance without its ledger", it
        if len(it.balances) == BOOK_LEDGERS and sum(it.balances.values()) != 0:
            yield "money not conserved", it
        if it.kind == "mget":
            for key, value in it.reads.items():
                for other, at in needs[key][len(value) // ID_BYTES].items():
                    if other in it.reads and len(it.reads[other]) <= at:
                        yield "half of a transaction", (key, other, at, it)
    yield from check_order([it for it in history if it.reads or places[it.id]], order)


def check_outcome(it: Operation, places: dict[str, int]) -> Findings:
    if places and len(places) != len(it.appends):
        yield "partly applied", (places, it)
    if it.appends and not it.failure and (not places or (it.places or places) != places):
        yield "saved write lost or moved", (places, it)
    if places and it.failure is Failure.NOT_APPLIED:
        yield "refused write applied", it
    if it.appends and any(committed != bool(places) for committed in it.resolutions):
        yield "false resolution", (places, it)


def check_order(history: list[Operation], order: dict[str, list[bytes]]) -> Findings:
    """Looks for a cycle among the ledgers' orders, the reads and real time."""
    graph = Precedence()
    for writers in order.values():
        graph.add_sequence(writers)
    for it in history:
        graph.add_span(it.id, it.began, it.ended)
        for key, value in it.reads.items():
            # MGET is not a snapshot, so each of its keys is read at an instant of its own.
            node = (it.id, key) if it.kind == "mget" else it.id
            graph.add_span(node, it.began, it.ended)
            graph.add_read(node, order[key], len(value) // ID_BYTES)
    if cycle := graph.cycle():
        yield "no serial order", cycle


def check_triples(history: list[Operation]) -> Findings:
    for triple in range(TRIPLES):
        own = [it for it in history if it.triple == triple]
        writes = {it.id: it for it in own if it.kind == "mset"}
        writes[b""] = Operation("mset", b"", -math.inf, -math.inf)
        for it in writes.values():
            if len(set(it.resolutions)) > 1:
                yield "false resolution", it
        saved = [it for it in writes.values() if not it.failure or any(it.resolutions)]
        saved.sort(key=lambda it: it.ended)
        latest_start = list(itertools.accumulate((it.began for it in saved), max))
        for it in (it for it in own if it.reads):
            value, *others = set(it.reads.values())
            write = writes.get(value)
            if others:
                yield "half of an MSET", it
            elif not write or write.failure is Failure.NOT_APPLIED or False in write.resolutions:
                yield "refused MSET applied", (it, write)
            elif (
                write.ended
                < latest_start[bisect_left(saved, it.began, key=lambda it: it.ended) - 1]
            ):
                yield "stale MSET", (it, write)


def plant(
    suits: Callable[[Operation], object], changes: Callable[[Operation], dict[str, Any]]
) -> Callable[[list[Operation]], None]:
    """Changes the middle one of the operations that suit."""

    def spoil(history: list[Operation]) -> None:
        places = [at for at, it in enumerate(history) if suits(it)]
        at = places[len(places) // 2]
        history[at] = replace(history[at], **changes(history[at]))

    return spoil


def saved(kind: str) -> Callable[[Operation], bool]:
    return lambda it: it.kind == kind and not it.failure


def with_first(values: dict[str, Any], new: object) -> dict[str, Any]:
    return values | {next(iter(values)): new}


def without_debit(it: Operation) -> dict[str, Any]:
    """Turns a transfer into an MGET that shows only its credit."""
    credit = it.appends[1]
    return {"kind": "mget", "reads": {it.appends[0]: b"", credit: it.reads[credit] + it.id}}


def add_stale_get(history: list[Operation]) -> None:
    """Only real time rules this get out."""
    close = next(filter(saved("close"), history))
    began, reads = close.ended + 1e-8, {close.appends[0]: b""}
    history.append(Operation("get", b"planted", began, began, reads=reads))


PLANTS = {
    "doubled or invented write": plant(saved("append"), lambda _: {"appends": []}),
    "partly applied": plant(saved("transfer"), lambda it: {"appends": [*it.appends, "other"]}),
    "saved write lost or moved": plant(
        lambda it: it.kind == "watched (null)", lambda _: {"failure": None}
    ),
    "refused write applied": plant(saved("transfer"), lambda _: {"failure": Failure.NOT_APPLIED}),
    "false resolution": plant(saved("transfer"), lambda _: {"resolutions": [False]}),
    "read of what was never committed": plant(
        saved("get"), lambda it: {"reads": with_first(it.reads, it.id)}
    ),
    "balance without its ledger": plant(
        saved("mget"), lambda it: {"balances": with_first(it.balances, 10**9)}
    ),
    "money not conserved": plant(
        saved("snapshot"), lambda it: {"balances": with_first(it.balances, 10**9)}
    ),
    "half of a transaction": plant(saved("watched"), without_debit),
    "no serial order": add_stale_get,
    "half of an MSET": plant(
        saved("read_triple"), lambda it: {"reads": with_first(it.reads, it.id)}
    ),
    "refused MSET applied": plant(
        saved("read_triple"), lambda it: {"reads": dict.fromkeys(it.reads, it.id)}
    ),
    "stale MSET": plant(
        saved("read_triple"), lambda it: {"reads": dict.fromkeys(it.reads, b""), "began": math.inf}
    ),
}


def main() -> None:
    with stage(__doc__, duration=40) as (cluster, args):
        draw = random.Random(args.seed)
        clients = [Client(cluster, draw.getrandbits(64)) for _ in range(CLIENTS + PAYERS)]
        steps = [it.step for it in clients[:CLIENTS]] + [it.pay for it in clients[CLIENTS:]]
        tally = run_clients(cluster, args, steps)
        history = [it for client in clients for it in client.history]
        auditor = Client(cluster, draw.getrandbits(64))
        # Resolving again, much later, must give the same answer.
        for it in history:
            if it.transaction:
                auditor.resolve(it)
                tally[f"resolved as {'committed' if it.resolutions[0] else 'aborted'}"] += 1
        for book in sorted(set().union(*(client.books for client in clients))):
            auditor.insist(auditor.close, ledgers(book))
            auditor.insist(auditor.snapshot, ledgers(book))
        for _ in range(10 * TRIPLES):
            auditor.insist(auditor.read_triple, [])
        history += auditor.history
        (cluster.root / "history").write_text("".join(f"{it}\n" for it in history))
    tally += Counter(f"{it.kind} {it.failure.value if it.failure else 'ok'}" for it in history)
    cases = ["transfer UNKNOWN", "watched ok", "claim ok", "mset ok", "mget ok"]
    tally["resolved"] = sum(bool(it.resolutions) for it in history)
    judge(history, check, PLANTS, tally, [*cases, "resolved"])


if __name__ == "__main__":
    main()
