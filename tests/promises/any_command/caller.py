"""The callers of a cell, which send pipelines through any gateway and record what comes back."""

import itertools
import random
import socket
import time
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal

from bare import Connection, Error
from callers import in_threads

from .commands import Shared, new_cell
from .history import Cell, Chain, Operation, keys_of
from .plans import Plan, Planner, single

# A gateway treats some libraries in ways of their own. The first caller has no name.
LIBRARIES = ["", "redis-py", "redis-py", "go-redis", "node-redis", "ioredis", "redis-rs"]
DEPTHS = [[1], [1, 2, 3], [2, 5, 8], [5, 20, 40]]
# Unless it is settled, a write that was given up may still be at its gateway for so many seconds.
LINGERING = 90
Ending = Literal["read", "half-close", "give up"]
pieces = itertools.count(1)


@dataclass(frozen=True)
class Ports:
    writers: list[int]
    reader: int


class Session:
    """One connection at a time, and the chains of what was sent on them."""

    def __init__(self, cell: Cell, draw: random.Random) -> None:
        self.cell, self.draw = cell, draw
        self.chains: list[Chain] = [[]]
        self.connection: Connection | None = None
        self.port = 0

    def connect(self, port: int, library: str) -> Connection:
        self.port, self.connection = port, Connection(port, library)
        return self.connection

    def close(self) -> None:
        if self.connection:
            self.connection.close()
        self.connection = None
        # The next connection is not ordered behind a write that is still in doubt.
        latest = itertools.takewhile(lambda it: it.outcome != "ok", reversed(self.chains[-1]))
        if any(it.outcome == "unknown" and it.writes() for it in latest):
            self.chains.append([])

    def exchange(self, plans: list[Plan], parts: int = 1, ending: Ending = "read") -> None:
        """Sends the plans in so many pieces. If it gives up, it reads no reply."""
        connection, size = self.connection, -(-len(plans) // parts)
        assert connection
        sent: list[Operation] = []
        is_usable = ending == "read"
        try:
            for at in range(0, len(plans), size):
                if at:
                    time.sleep(self.draw.choice([0.0005, 0.004, 0.03]))
                sent += [plan.operation for plan in plans[at : at + size]]
                self._send(connection, plans[at : at + size])
            if ending == "half-close":
                connection.socket.shutdown(socket.SHUT_WR)
            if ending == "give up":
                time.sleep(self.draw.choice([0, 0.002, 0.02]))
                raise TimeoutError("given up")
            for it, requests in plans:
                self._learn(connection, it, [connection.read() for _ in requests][-1])
        except OSError as error:
            is_usable = False
            ended = time.time() + (LINGERING if isinstance(error, TimeoutError) else 0)
            for it in (it for it in sent if it.outcome == "unsent"):
                it.outcome, it.ended, it.error = "unknown", ended, repr(error)
        for it in sent:
            it.is_given_up = ending != "read"
            if it.watch:
                it.watch.guards = it.outcome in ("ok", "unknown")
        self.chains[-1] += sent
        if not is_usable:
            self.close()
        if ending == "give up":
            self._end_writes(connection.id, sent)

    def _send(self, connection: Connection, piece: list[Plan]) -> None:
        requests = [request for plan in piece for request in plan.requests]
        began, number, size = time.time(), next(pieces), sum(len(str(it)) for it in requests)
        for it, _ in piece:
            it.began, it.piece, it.piece_size = began, number, size
            it.port, it.library = self.port, connection.library
        connection.send(requests)

    def _learn(self, connection: Connection, it: Operation, reply: Any) -> None:
        it.ended = time.time()
        if failure := connection.failure_in(reply):
            it.outcome = "unknown" if failure.startswith("UNKNOWN") else "refused"
            it.error = str(failure)
        elif it.form == "watched" and reply is None:
            it.outcome = "refused"
        else:
            it.outcome, it.reply = "ok", self.cell.from_wire(reply)
            it.error = str(reply) if isinstance(reply, Error) else ""

    def _end_writes(self, old_id: int, given_up: list[Operation]) -> None:
        """CLIENT KILL ends what the gateway has not received, and SETTLE what it has."""
        self.connect(self.port, "").call("CLIENT", "KILL", "ID", old_id)
        keys = {
            key for it in given_up if it.writes() for each in it.flat() for key in keys_of(each)
        }
        plans = {key: single(self.cell, ("SETTLE", key)) for key in keys}
        if plans:
            self.exchange(list(plans.values()))
        settles = {key: plan.operation for key, plan in plans.items()}
        if all(it.outcome == "ok" for it in settles.values()):
            for it in given_up:
                it.ended, it.settles = time.time(), settles


def call(shared: Shared, seed: int, ports: Ports, end: float) -> list[Chain]:
    draw = random.Random(seed)
    session, planner, depths = (
        Session(shared.cell, draw),
        Planner(shared, draw),
        draw.choice(DEPTHS),
    )
    while time.time() < end:
        try:
            if not session.connection:
                session.connect(
                    draw.choice([ports.reader, *ports.writers * 2]), draw.choice(LIBRARIES)
                )
            depth, chance = draw.choice(depths), draw.random()
            ending: Ending = "read"
            if chance < 0.01:
                ending = "half-close"
            elif chance < 0.02 and depth < 9:
                ending = "give up"
            plans = planner.pipeline(depth, only_reads=session.port == ports.reader)
            session.exchange(plans, draw.choice([1, 1, 1, 2, 4]), ending)
            if draw.random() < 0.03:
                session.close()
            last = plans[-1].operation
            time.sleep(0.04 if last.error and last.outcome != "ok" else draw.uniform(0, 0.01))
        except OSError:
            session.close()
            time.sleep(0.03)
    session.close()
    return session.chains


def run_cells(lane: int, seed: int, ports: Ports, end: float) -> list[Cell]:
    """Runs cells one after the other, each for a few seconds."""
    draw = random.Random(f"{seed}/{lane}")
    cells: list[Cell] = []
    while time.time() < end:
        cell = new_cell(f"{lane}.{len(cells)}", draw)
        shared, own_end = Shared(cell, draw), min(end, cell.began + draw.choice([2, 4, 8]))
        seeds = [draw.getrandbits(64) for _ in range(draw.choice([3, 4, 6]))]
        cell.chains = in_threads([partial(call, shared, it, ports, own_end) for it in seeds])
        cell.ended = time.time()
        cells.append(cell)
    return cells
