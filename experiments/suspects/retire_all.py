"""What would it cost to retire every connection whose write fails, and not only those that have pipelined?

A connection that begins with two pipelined reads is treated exactly so. Sixteen callers wait for each reply, and send
the next write after an error, through a stall of 2 s.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import redis
from harness import Cluster, Err, Gateway
from redis.backoff import NoBackoff
from redis.retry import Retry

cluster = Cluster()
gateway = Gateway(cluster)


def pooled(is_retired: bool, end: float, number: int) -> Counter[str]:
    client, counts = redis.Redis(port=gateway.port, retry=Retry(NoBackoff(), 0)), Counter[str]()
    if is_retired:
        pipe = client.pipeline(transaction=False)
        pipe.get("a")
        pipe.get("b")
        pipe.execute()
    while time.monotonic() < end:
        try:
            client.incr(f"n{number}")
        except redis.RedisError:
            counts["failed calls"] += 1
    return counts


def plain(is_retired: bool, end: float, number: int) -> Counter[str]:
    link, counts = gateway.connect(), Counter[str]()
    if is_retired:
        link.pipeline([("GET", "a"), ("GET", "b")])
    try:
        while time.monotonic() < end:
            counts["failed calls"] += isinstance(link("INCR", f"n{number}"), Err)
    except OSError:
        counts["ended for good"] += 1
    return counts


gateway.connect().insist("SET", "a", 1)
for caller in pooled, plain:
    for is_retired in False, True:
        with ThreadPoolExecutor(16) as pool:
            results = pool.map(partial(caller, is_retired, time.monotonic() + 6), range(16))
            time.sleep(2)
            for replica in cluster.replicas[:2]:
                replica.pause()
            time.sleep(2)
            for replica in cluster.replicas[:2]:
                replica.resume()
        print(caller.__name__, is_retired, dict(sum(results, Counter[str]())))
