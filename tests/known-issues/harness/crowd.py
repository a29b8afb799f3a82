"""Crowds of Redis callers that send nothing again."""

import math
import multiprocessing
import resource
import selectors
import socket
import time
from collections import Counter, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

from harness import PATIENCE, Command, Gateway, encode, need

FORK = multiprocessing.get_context("fork")
# The guide's payment, less its checks.
PAYMENT = """
    if redis.call('GET', KEYS[1]) then return 'paid' end
    redis.call('DECRBY', KEYS[2], 1)
    redis.call('INCRBY', KEYS[3], 1)
    redis.call('SET', KEYS[1], '1 ' .. KEYS[3])
    redis.call('RPUSH', KEYS[4], cjson.encode({order = KEYS[1], change = -1}))
    redis.call('RPUSH', KEYS[5], cjson.encode({order = KEYS[1], change = 1}))
    return 'paid'
"""
GREETING = encode([("CLIENT", "SETINFO", "LIB-NAME", "crowd")])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def payment(payer: str, payee: str) -> Command:
    keys = (f"{kind}/{name}" for kind in ("balance", "history") for name in (payer, payee))
    return ("EVAL", PAYMENT, 5, f"order/{payer}/{time.monotonic_ns()}", *keys)


def end_of_reply(data: bytes, at: int) -> int:
    """Raises ValueError if the reply has yet to end."""
    end, kind = data.index(b"\r\n", at) + 2, data[at : at + 1]
    size = int(data[at + 1 : end]) if kind in b"$*" else -1
    if kind == b"$" and size >= 0:
        return data.index(b"\r\n", end + size) + 2
    for _ in range(size):
        end = end_of_reply(data, end)
    return end


class Call(NamedTuple):
    """One request. `sent` counts from the crowd's start, and `error` is its first."""

    sent: float
    took: float
    error: str


class Calls(list[Call]):
    def sent_in(self, first: float, last: float = math.inf) -> "Calls":
        return Calls(call for call in self if first <= call.sent < last)

    def failed(self) -> int:
        return sum(bool(call.error) for call in self)

    def served(self) -> int:
        return len(self) - self.failed()

    def slower_than(self, seconds: float) -> int:
        return sum(call.took > seconds for call in self)

    def __str__(self) -> str:
        causes = Counter(call.error[:80] for call in self if call.error).most_common(2)
        return f"{self.failed()} of {len(self)} failed {causes or ''}".strip()


@dataclass
class Caller:
    number: int
    port: int
    link: socket.socket
    unread: bytes = b""
    owed: int = 0
    sent: float = 0
    error: str = ""


class Crowd:
    """A process of callers, each of which sends `request(its number)` and awaits the replies.

    They are dealt to the gateways. With a `rate` they send so many requests a second in all.
    """

    def __init__(
        self,
        request: Callable[[int], Sequence[Command]],
        gateways: Sequence[Gateway],
        callers: int,
        seconds: float,
        rate: float = math.inf,
    ) -> None:
        self.request, self.seconds, self.rate = request, seconds, rate
        self.ports = [gateways[number % len(gateways)].port for number in range(callers)]
        self.results, self.report = FORK.Pipe(False)
        FORK.Process(target=self.run, daemon=True).start()
        self.report.close()
        self.start: float = self.results.recv()

    def wait(self) -> Calls:
        calls: Calls = self.results.recv()
        return calls

    def dial(self, number: int, port: int) -> Caller:
        link = socket.create_connection(("127.0.0.1", port), PATIENCE)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sendall(GREETING)
        need(link.recv(100) == b"+OK\r\n", "the gateway refused a caller")
        caller = Caller(number, port, link)
        self.selector.register(link, selectors.EVENT_READ, caller)
        return caller

    def run(self) -> None:
        self.selector = selectors.DefaultSelector()
        self.free = deque(self.dial(*place) for place in enumerate(self.ports))
        self.start, self.calls, begun = time.monotonic(), Calls(), 0.0
        self.report.send(self.start)
        while (now := self.now()) < self.seconds or len(self.free) < len(self.ports):
            need(now < self.seconds + PATIENCE, "a caller got no reply")
            while self.free and begun < now * self.rate and now < self.seconds:
                self.send(self.free.popleft())
                begun += 1
            if not self.free and self.rate < math.inf:
                begun = max(begun, now * self.rate)
            for key, _ in self.selector.select(0.002):
                self.receive(key.data)
        self.report.send(self.calls)

    def now(self) -> float:
        return time.monotonic() - self.start

    def send(self, caller: Caller) -> None:
        commands = self.request(caller.number)
        caller.owed, caller.sent, caller.error = len(commands), self.now(), ""
        with suppress(ConnectionError):
            caller.link.sendall(encode(commands))

    def receive(self, caller: Caller) -> None:
        data, at = b"", 0
        with suppress(ConnectionError):
            data = caller.link.recv(1 << 16)
        if not data:
            return self.replace(caller)
        data = caller.unread + data
        with suppress(ValueError):
            while caller.owed:
                start, at = at, end_of_reply(data, at)
                caller.owed -= 1
                if data[start] == ord("-") and not caller.error:
                    caller.error = data[start + 1 : at - 2].decode()
            self.calls.append(Call(caller.sent, self.now() - caller.sent, caller.error))
            self.free.append(caller)
        caller.unread = data[at:]

    def replace(self, closed: Caller) -> None:
        self.selector.unregister(closed.link)
        closed.link.close()
        if closed.owed:
            self.calls.append(Call(closed.sent, self.now() - closed.sent, closed.error or "closed"))
        else:
            self.free.remove(closed)
        self.free.append(self.dial(closed.number, closed.port))
