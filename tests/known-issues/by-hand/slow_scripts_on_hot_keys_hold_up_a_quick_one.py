"""Ten callers whose scripts are slow hold up another's quick script, although they share no key.

Trigger: both of two gateways keep writing a key of each script, so the scripts go to one home.
There all of one gateway's callers share the workers of one connection.
--control leaves those writes out.
"""

import time

from harness import CONTROL, Cluster, Command, Home, need, transaction, verdict
from harness.crowd import Crowd

WORK = """
    local t = {}
    for i = 1, tonumber(ARGV[1]) do t[i % 400000 + 1] = i end
    return redis.call('INCR', KEYS[1])
"""


def work(key: str, rounds: int) -> list[Command]:
    return [("EVAL", WORK, 2, key, f"{key} too", rounds)]


def keep_hot(key: str) -> None:
    Crowd(lambda payer: transaction(("INCR", key), ("DECR", f"{key}/{payer}")), gateways, 4, 15)


cluster = Cluster()
gateways = [Home(cluster) for _ in range(2)]
for gateway in 3 * gateways:
    gateway.connect().insist("EVAL", WORK, 1, "first", 1)
if not CONTROL:
    for key in ["quick", *(f"slow/{n}" for n in range(10))]:
        keep_hot(key)
time.sleep(3)
origin = max(gateways, key=Home.sent_home)
need(CONTROL or origin.sent_home(), "there is no home")
for n in range(10):
    Crowd(lambda _: work(f"slow/{n}", 15_000_000), [origin], 1, 11)
    time.sleep(0.23)
calls = Crowd(lambda _: work("quick", 1), [origin], 1, 10, rate=50).wait()
late = calls.slower_than(0.25)
verdict(late > 4 or calls.failed() > 0, f"{late} quick calls took over 250 ms, and {calls}")
