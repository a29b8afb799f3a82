"""Records the lives of expiring keys through four gateways under faults, and checks their ends.

Each key is made once. Calls of many kinds then look at it around its deadline, and some of them
extend it. A few other keys are locks, which are taken with SET NX and never released. One gateway's
clock is wrong, and keeps jumping.
"""

import itertools
import math
import random
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from clock import Clock
from faults import judge, run_clients, stage
from rig import Cluster, Command, Failure, Link, require

CLIENTS = 12
LOCKS = 4
LEASE = 0.3
EXTENSION = 1.5
# No call that begins this long after a deadline may find the key.
GRACE = 4
# Commands give times in whole milliseconds.
ROUNDING = 0.001
# In seconds. The first two are within what clients tolerate.
CLOCK_ERRORS = [1.5, -1.5, 3600, 1.5, -1.5, -3600]
numbers = itertools.count()
# The keys to look at, with about when each expires. All clients share them.
recent: deque[tuple[str, float]] = deque(maxlen=64)


class Call(NamedTuple):
    key: str
    step: str
    began: float
    ended: float
    # Whether the key was there. For the steps "make" and "lock", whether it was written.
    result: bool | Failure
    lifetime: float
    command: str


class Client:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.links = [Link(gateway) for gateway in cluster.gateways]
        self.random = random.Random(seed)
        self.history: list[Call] = []
        self.clock_refusals = 0

    def call(self, key: str, step: str, command: Command, lifetime: float = 0) -> bool | Failure:
        atomic = self.random.random() < 0.2
        commands = [("MULTI",), command, ("EXEC",)] if atomic else [command]
        began = time.time()
        link = self.random.choice(self.links)
        reply: Any = link.send(commands)[-1]
        self.clock_refusals += reply is Failure.NOT_APPLIED and "clock" in link.last_error
        while isinstance(reply, list):
            reply = reply[0]
        if isinstance(reply, Exception):
            raise reply
        absent = -2 if command[0] == "PTTL" else 0
        result = reply if isinstance(reply, Failure) else reply not in (None, absent)
        self.history.append(Call(key, step, began, time.time(), result, lifetime, str(commands)))
        return result

    def step(self) -> None:
        draw = self.random.random()
        if draw < 0.04 or not recent:
            return self.make()
        if draw < 0.14:
            key = f"lock/{self.random.randrange(LOCKS)}"
            self.call(key, "lock", ("SET", key, 1, "NX", "PX", int(LEASE * 1000)), LEASE)
            return
        # Races are likeliest for the key whose deadline is nearest.
        keys, now = list(recent), time.time()
        key, _ = min(self.random.sample(keys, min(8, len(keys))), key=lambda it: abs(it[1] - now))
        if draw < 0.17:
            self.extend(key)
        else:
            self.look(key)

    def make(self) -> None:
        key, ms = f"login/{next(numbers)}", self.random.randint(50, 1000)
        ways: list[Command] = [
            ("SET", key, 1, "PX", ms),
            ("SET", key, 1, "NX", "PX", ms),
            ("PSETEX", key, ms, 1),
        ]
        recent.append((key, time.time() + ms / 1000))
        self.call(key, "make", self.random.choice(ways), ms / 1000)

    def extend(self, key: str) -> None:
        ms = int(EXTENSION * 1000)
        ways: list[Command] = [
            ("PEXPIRE", key, ms),
            ("GETEX", key, "PX", ms),
            ("SET", key, 2, "XX", "PX", ms),
        ]
        if self.random.random() < 0.1:
            self.call(key, "extend", ("SET", key, 3, "XX"), math.inf)
        else:
            self.call(key, "extend", self.random.choice(ways), EXTENSION)

    def look(self, key: str) -> bool | Failure:
        ways: list[Command] = [
            ("GET", key),
            ("MGET", key, "other"),
            ("EXISTS", key),
            ("PTTL", key),
            ("SET", key, self.random.randrange(1000), "XX", "KEEPTTL"),
        ]
        return self.call(key, "look", self.random.choice(ways))


Findings = Iterator[tuple[str, object]]


def by_key(history: list[Call]) -> dict[str, list[Call]]:
    keys = defaultdict(list)
    for call in sorted(history, key=lambda call: call.began):
        keys[call.key].append(call)
    return keys


def check(history: list[Call]) -> Findings:
    for key, calls in by_key(history).items():
        yield from check_lock(calls) if key.startswith("lock") else check_life(calls)


def check_lock(calls: list[Call]) -> Findings:
    for one, other in itertools.combinations((it for it in calls if it.result is True), 2):
        if max(other.ended - one.began, one.ended - other.began) < LEASE - ROUNDING:
            yield "lock held twice", (one, other)


def check_life(calls: list[Call]) -> Findings:
    (made,) = (it for it in calls if it.step == "make")
    found = [it for it in calls if it.result is True]
    if made.result is False or (found and made.result is Failure.NOT_APPLIED):
        yield "wrong outcome", (made, found[:1])
    if not found:
        return
    born = min(it.ended for it in found)
    gone = [it for it in calls if it.result is False and it.began > born]
    # Any write that no saved write followed may have set the last deadline.
    writes = [it for it in calls if it.lifetime and it.result in (True, Failure.UNKNOWN)]
    last_start = max((it.began for it in writes if it.result is True), default=0)
    final = [it for it in writes if it.result is not True or it.ended >= last_start]
    if last_start > made.began:
        final = [it for it in final if it is not made]
    earliest = min((it.began + it.lifetime for it in final), default=0)
    latest = max((it.ended + it.lifetime for it in writes), default=0)
    for it in gone:
        if it.ended < earliest - ROUNDING:
            yield "expired early", (it, writes)
    first_gone = min((it.ended for it in gone), default=math.inf)
    for it in found:
        if it.began > first_gone:
            yield "came back", (it, min(gone, key=lambda it: it.ended))
        if it.began >= latest + GRACE:
            yield "outlived its deadline", (it, writes)


def plant(spoil: Callable[[Call], list[Call]]) -> Callable[[list[Call]], None]:
    """Adds calls to the life of a key that was saved and never extended."""

    def add(history: list[Call]) -> None:
        for calls in by_key(history).values():
            made, *others = (it for it in calls if it.lifetime)
            slack = made.began + made.lifetime - made.ended
            if made.step == "make" and made.result is True and not others and slack > 0.1:
                return history.extend(spoil(made))

    return add


def look_at(made: Call, delay: float, found: bool) -> Call:
    return Call(made.key, "look", made.ended + delay, made.ended + delay + 0.001, found, 0, "")


PLANTS = {
    "expired early": plant(lambda it: [look_at(it, 0.09, False)]),
    "came back": plant(lambda it: [look_at(it, 1.1, False), look_at(it, 1.2, True)]),
    "outlived its deadline": plant(lambda it: [look_at(it, it.lifetime + GRACE + 0.01, True)]),
    "wrong outcome": plant(
        lambda it: [
            it._replace(key="refused", result=Failure.NOT_APPLIED),
            look_at(it._replace(key="refused"), 0, True),
        ]
    ),
    "lock held twice": plant(
        lambda it: [look_at(it._replace(key="lock"), n, True) for n in (0, 0.2)]
    ),
}


def spoil_clock(cluster: Cluster) -> Callable[[], None]:
    """Returns a step that makes the clock of the gateway that does not forward jump."""
    clock = Clock(cluster.root / "clock")
    errors = itertools.cycle(CLOCK_ERRORS)

    def jump() -> None:
        clock.set_error(next(errors))
        time.sleep(2)

    gateway = cluster.gateways[-1]
    gateway.command[:0] = clock.prefix
    gateway.restart()
    return jump


def main() -> None:
    with stage(__doc__, duration=25) as (cluster, args):
        draw = random.Random(args.seed)
        clients = [Client(cluster, draw.getrandbits(64)) for _ in range(CLIENTS)]
        tally = run_clients(cluster, args, [spoil_clock(cluster), *(it.step for it in clients)])
        tally["refused for the clock"] = sum(client.clock_refusals for client in clients)
        history = [call for client in clients for call in client.history]
        time.sleep(EXTENSION + GRACE)
        keys, began = [it.key for it in history if it.step == "make"], time.time()
        link = Link(cluster.gateways[0])
        for key, reply in zip(keys, link.insist([("GET", key) for key in keys])):
            history.append(Call(key, "last look", began, time.time(), reply is not None, 0, "GET"))
        held = link.insist([("EXISTS", f"lock/{lock}") for lock in range(LOCKS)])
        require(not any(held), "a lock outlived its lease")
        (cluster.root / "history").write_text("".join(f"{call}\n" for call in history))
    tally += Counter(f"{it.step} {getattr(it.result, 'value', it.result)}" for it in history)
    cases = ["extend True", "extend False", "look UNKNOWN", "lock True", "last look True"]
    judge(history, check, PLANTS, tally, [*cases, "refused for the clock"])


if __name__ == "__main__":
    main()
