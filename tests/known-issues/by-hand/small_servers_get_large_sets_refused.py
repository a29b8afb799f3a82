"""Servers of 512 MiB get some SETs of 500 kB refused as overload, with no fault.

A hundred callers of one gateway each set their own key, one call at a time.
With --control the servers have 16 GiB. On cores that others share, that can fail a few too.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, Gateway, Reply, errors, verdict

CALLERS, VALUE = 100, os.urandom(500_000)


def write(caller: int) -> list[Reply]:
    redis, replies = gateway.connect("redis-py"), []
    while time.monotonic() < end:
        replies.append(redis("SET", f"k{caller}", VALUE))
    return replies


cluster = Cluster()
for number, replica in enumerate(cluster.replicas):
    replica.stop(signal.SIGTERM)
    with open(f"s{number}.toml", "a") as config:
        config.write(f"[tuning]\nmemory_bytes = {(16384 if CONTROL else 512) << 20}\n")
    replica.start()
    cluster.wait_until_all_vote()
gateway = Gateway(cluster)
gateway.connect().insist("SET", "warm", 1)
end = time.monotonic() + 5
with ThreadPoolExecutor(CALLERS) as pool:
    replies = [reply for each in pool.map(write, range(CALLERS)) for reply in each]
failed = errors(replies)
verdict(bool(failed), f"{len(failed)} of {len(replies)} SETs failed: {failed[:1]}")
