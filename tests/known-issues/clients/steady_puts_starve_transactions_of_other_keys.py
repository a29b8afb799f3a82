"""No fault: plain SETs of one key stop every transaction that reads it, and all that are merged with those.

A feed sends SET price 100 times a second. One connection sends MULTI / GET price / INCR total / EXEC, one at a time.
Four others send MULTI / INCR total / INCR orders:N / EXEC, and never touch the price.
--control: the feed writes with GETSET, an update. --snapshot: only MULTI / GET price / GET total / EXEC runs beside the feed.
"""

import collections
import sys
import threading
import time

from lib_clients import CONTROL, Cluster, Err, need, run

option = lambda name, default: (
    int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
)
RTT, RATE, SECONDS, SNAPSHOT = (
    option("--rtt", 10),
    option("--rate", 100),
    10,
    "--snapshot" in sys.argv,
)


def main():
    with Cluster(rtt=RTT) as cluster:
        gateway = cluster.gateway().ready()
        counts, end = collections.defaultdict(collections.Counter), time.monotonic() + SECONDS

        def feed(first):
            conn, began = gateway.conn(), time.monotonic()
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
        if SNAPSHOT:
            jobs += [(transact, ("snapshots", ("GET", "price"), ("GET", "total")))]
        else:
            jobs += [(transact, ("with the price", ("GET", "price"), ("INCR", "total")))]
            jobs += [
                (transact, ("others", ("INCR", "total"), ("INCR", f"orders:{n}"))) for n in range(4)
            ]
        threads = [threading.Thread(target=target, args=args) for target, args in jobs]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
        need(counts["feed"][True] > 100, "the feed runs")
        judged = counts["snapshots" if SNAPSHOT else "others"]
        return judged["ok"] < 0.7 * judged.total(), str(
            {who: dict(it) for who, it in counts.items()}
        )


run(main)
