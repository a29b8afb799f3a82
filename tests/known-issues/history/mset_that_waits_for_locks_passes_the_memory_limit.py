"""One MSET that waits for another's locks takes its gateway far past a connection's memory limit, with no fault and no read.

Trigger: two gateways have one connection each. Twice a second, both write the same 1,000 keys of 250 B with one MSET.
Right: a gateway grows by 64 MiB at most. The script allows twice that. --control gives each connection keys of its own.
"""

import collections
import re
import threading
import time

from lib_history import CONTROL, Link, run

KEYS, SECONDS, ALLOWED_MIB = 1000, 10, 128


def peak(gateway):
    return (
        int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{gateway.child.pid}/status").read())[1]) >> 10
    )


def script(c):
    config = c.credential("app")
    gateways = [c.gateway(f"gateway-{n}", config) for n in range(2)]
    for g in gateways:
        assert Link(g.port)("MSET", "a", 1, "b", 1) == "OK"
    idle, replies, end = [peak(g) for g in gateways], collections.Counter(), time.time() + SECONDS

    def write(side):
        link, turn = Link(gateways[side].port), 0
        while time.time() < end:
            time.sleep(0.5 - time.time() % 0.5)
            turn += 1
            replies[
                link(
                    "MSET",
                    *[
                        w
                        for n in range(KEYS)
                        for w in (f"{side * CONTROL}:{n}", f"{side}.{turn}".ljust(250, "x"))
                    ],
                )[:50]
            ] += 1

    threads = [threading.Thread(target=write, args=(side,)) for side in range(2)]
    [t.start() for t in threads]
    [t.join() for t in threads]
    print(dict(replies))
    assert replies["OK"], "no MSET succeeded"
    growth = [peak(g) - before for g, before in zip(gateways, idle)]
    return max(growth) > ALLOWED_MIB, f"with one connection each, the gateways grew by {growth} MiB"


run(script, groups=2)
