"""Steady puts of one key stop the transactions that read it.

Trigger: no fault. A gateway of 0.2.0, whose SET is a put, sets a price 100 times a second. Another gateway runs
MULTI, GET price, GET total and EXEC, one at a time, and most of those time out.
--control: the feed writes with GETSET, an update.
"""

import collections
import os
import threading
import time

import lib_clients
from lib_clients import CONTROL, Cluster, Err, need, run

RTT, RATE, SECONDS = 10, 100, 10


def main():
    with Cluster(rtt=RTT) as cluster:
        gateway = cluster.gateway().ready()
        lib_clients.BIN, new = os.environ["QUORATE_PREVIOUS_BIN"], lib_clients.BIN
        feeder = cluster.gateway().ready()  # Its SET is a put.
        lib_clients.BIN = new
        counts, end = collections.defaultdict(collections.Counter), time.monotonic() + SECONDS

        def feed(first):
            conn, began = feeder.conn(), time.monotonic()
            for tick in range(first, RATE * (SECONDS + 2), 8):
                time.sleep(max(0, began + tick / RATE - time.monotonic()))
                if time.monotonic() > end + 2:
                    return
                counts["feed"][
                    not isinstance(conn("GETSET" if CONTROL else "SET", "price", tick), Err)
                ] += 1

        def transact(who, *commands):
            conn = gateway.conn()
            while time.monotonic() < end:
                reply = conn.pipeline([("MULTI",), *commands, ("EXEC",)])[-1]
                counts[who]["ok" if isinstance(reply, list) else str(reply)[:40]] += 1

        jobs = [(feed, (n,)) for n in range(8)]
        jobs += [(transact, ("snapshots", ("GET", "price"), ("GET", "total")))]
        threads = [threading.Thread(target=target, args=args) for target, args in jobs]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        need(counts["feed"][True] > 100, "the feed runs")
        judged = counts["snapshots"]
        return judged["ok"] < 0.7 * judged.total(), str(
            {who: dict(it) for who, it in counts.items()}
        )


run(main)
