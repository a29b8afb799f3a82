"""Once a backlog forms, a merchant's payments keep failing at 60% of the load that it has served.

Trigger: each also counts toward its payer's limit for the minute, and the servers pause for a
second. One counter that expires fails all the payments that were merged with it.
--control gives the counters a day.
"""

import math
import random
import time

from harness import CONTROL, Command, Gateway, Lab, transaction, verdict
from harness.crowd import Crowd, payment

PAYERS, DAY = 20_000, 86_400_000


def crowd(name: str, window: int, callers: int, seconds: int, rate: float = math.inf) -> Crowd:
    def request(_: int) -> list[Command]:
        payer = f"{name}{random.randrange(PAYERS)}"
        count, limit = ("INCR", f"limit/{payer}"), ("PEXPIRE", f"limit/{payer}", window, "NX")
        return transaction(count, limit, payment(payer, f"{name}-shop"))

    lifetimes = enumerate(3000 + random.randrange(window) for _ in range(PAYERS))
    writer.store([("SET", f"limit/{name}{n}", 0, "PX", lifetime) for n, lifetime in lifetimes])
    return Crowd(request, [gateway], callers, seconds, rate)


cluster = Lab(2)
gateway, writer = Gateway(cluster), Gateway(cluster, True, ["--no-homes"]).connect()
most = crowd("a", DAY, 1000, 6).wait().sent_in(1).served() / 5
steady = crowd("b", DAY if CONTROL else 60_000, 6000, 31, rate=0.6 * most)
time.sleep(5)
cluster.pause(1)
calls = steady.wait().sent_in(11)
verdict(calls.failed() > len(calls) / 100, f"at {0.6 * most:.0f} a second, {calls}")
