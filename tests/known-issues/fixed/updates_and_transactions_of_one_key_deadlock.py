"""Twelve callers on three gateways lose nearly all of their rate, in waits of 250 ms.

Trigger: scripts of one key and of two write the same key, and one call in twenty reads an
undeclared key, so that none goes to a home. An attempt then queues behind an update of its own
client, which waits for that attempt.
--control has every call use two keys.
"""

import random

from harness import CONTROL, Cluster, Command, Gateway, need, verdict
from harness.crowd import Crowd

ONE = "if ARGV[1] == '1' then redis.call('GET', 'settings') end redis.call('INCR', KEYS[1])"
TWO = f"{ONE} redis.call('DECR', KEYS[2])"


def request(share_of_strays: float) -> list[Command]:
    strays = int(random.random() < share_of_strays)
    if CONTROL or random.random() < 0.5:
        return [("EVAL", TWO, 2, "a", "b", strays)]
    return [("EVAL", ONE, 1, "a", strays)]


cluster = Cluster()
gateways = [Gateway(cluster) for _ in range(3)]
before = len(Crowd(lambda _: request(0), gateways, 12, 3).wait().sent_in(1)) // 2
need(before > 100, "the machine is too busy for this load")
calls = Crowd(lambda _: request(0.05), gateways, 12, 7).wait().sent_in(1)
after, stalled = len(calls) // 6, calls.slower_than(0.25) / len(calls)
detail = f"{before} calls a second, and then {after}, of which {stalled:.0%} took over 250 ms"
verdict(stalled > 0.05 and after < before / 4, detail)
