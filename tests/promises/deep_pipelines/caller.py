"""A caller that sends pipelines, whole or in pieces, and reads their replies meanwhile."""

import random
import socket
import threading
import time
from contextlib import closing, suppress
from typing import Any

from bare import Connection, Error

from .history import Operation
from .plans import DEEP, Plan, Planner

# A gateway treats some libraries in ways of their own. The first caller has no name.
LIBRARIES = ["", "redis-py", "go-redis", "node-redis", "node-redis", "ioredis", "jedis", "redis-rs"]
DEEP_DEPTHS, SHALLOW_DEPTHS = [50, 300, 1500, 3000, 6000], [1, 1, 1, 2, 5, 20]


def send(connection: Connection, pieces: list[list[Plan]], pause: float, shuts: bool) -> None:
    with suppress(OSError):
        for piece in pieces:
            began = time.monotonic()
            for plan in piece:
                plan.operation.began, plan.operation.piece = began, len(piece)
                plan.operation.outcome = "lost"
            connection.send(command for plan in piece for command in plan.commands)
            if len(pieces) > 1:
                time.sleep(pause)
        if shuts:
            connection.socket.shutdown(socket.SHUT_WR)


def learn(connection: Connection, plan: Plan, replies: list[Any]) -> None:
    it = plan.operation
    it.ended = time.monotonic()
    if failure := connection.failure_in(replies[-1]):
        it.outcome = "unknown" if failure.startswith("UNKNOWN") else "refused"
        it.error = failure[:200]
    elif isinstance(replies[-1], Error):
        it.outcome, it.oddity = "refused", replies[-1][:200]
    else:
        try:
            it.outcome = "ok"
            plan.learn(replies)
        except (AttributeError, IndexError, TypeError, ValueError) as error:
            it.outcome, it.oddity = "unknown", f"{error!r} in {replies!r:.300}"


def call(number: int, seed: int, ports: list[int], end: float) -> list[Operation]:
    return Caller(number, seed, end).run(ports)


class Caller:
    def __init__(self, number: int, seed: int, end: float) -> None:
        self.draw, self.end = random.Random(f"{seed}/{number}"), end
        self.planner = Planner(number, self.draw)
        self.depths = DEEP_DEPTHS if number % 8 < 3 else SHALLOW_DEPTHS
        self.operations: list[Operation] = []

    def run(self, ports: list[int]) -> list[Operation]:
        while time.monotonic() < self.end:
            try:
                connection = Connection(self.draw.choice(ports), self.draw.choice(LIBRARIES))
            except OSError:
                time.sleep(0.05)
                continue
            name = next(self.planner.ids)
            with closing(connection):
                while self.pipeline(connection, name):
                    if time.monotonic() > self.end or self.draw.random() < 0.05:
                        break
        return self.operations

    def pipeline(self, connection: Connection, name: str) -> bool:
        """Returns whether the connection can be used again."""
        draw, depth = self.draw, self.draw.choice(self.depths)
        plans = self.planner.pipeline(depth)
        size = depth if draw.random() < 0.7 else depth // 8 + 1
        pieces = [plans[at : at + size] for at in range(0, depth, size)]
        # With the longest pause, some pieces are still on their way when an earlier one times out.
        pause, is_last = draw.choice([0.001, 0.03, 0.2, 0.7]), draw.random() < 0.03
        patience = min(time.monotonic() + draw.choice([5, 20, 20]), self.end + 4)
        sender = threading.Thread(target=send, args=(connection, pieces, pause, is_last))
        sender.start()
        try:
            for plan in plans:
                if time.monotonic() > patience:
                    raise TimeoutError("given up")
                learn(connection, plan, [connection.read() for _ in plan.commands])
        except OSError:
            is_last = True
            with suppress(OSError):
                connection.socket.shutdown(socket.SHUT_RDWR)
        sender.join()
        repeats = self.planner.repeats
        for it in (plan.operation for plan in plans if plan.operation.outcome != "unsent"):
            it.connection, it.pipeline = name, plans[0].operation.id
            self.operations.append(it)
            if it.order and (it.is_in_doubt() or draw.random() < 0.02) and len(repeats) < 300:
                repeats.append(it.order)
        if plans[-1].operation.outcome != "ok":
            time.sleep(0.05)
        time.sleep(draw.uniform(0, 0.02 if depth < DEEP else 0.4))
        return not is_last
