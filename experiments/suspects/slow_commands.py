"""Does a command outlast its timeout of 1.5 s, if servers stall again and again?"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Command, Gateway, transaction, verdict

cluster = Cluster()
gateways, end = [Gateway(cluster), Gateway(cluster)], time.monotonic() + 60
STRAY = "return redis.call('INCR', 'n' .. redis.call('INCR', KEYS[1]))"
SHAPES: dict[str, list[Command]] = {
    "SET": [("SET", "a", 1, "EX", 100)],
    "INCR": [("INCR", "b")],
    "MSET": [("MSET", "a", 1, "c", 2)],
    "MGET": [("MGET", *"abcdefghijklmnopqrstuvwxyz")],
    "RPUSH": [("RPUSH", "L", "x" * 20_000)],
    "SETTLE": [("SETTLE", "b")],
    "script": [("EVAL", STRAY, 1, "d")],
    "EXEC": transaction(("INCR", "b"), ("INCR", "e")),
    "pipeline": [("MSET", "a", 1, "f", 2), ("EVAL", STRAY, 1, "g"), ("SETTLE", "a")],
}


def call(case: tuple[str, str | None]) -> tuple[float, float]:
    """The longest that a call took, and the longest wait for one reply."""
    longest = silence = 0.0
    while time.monotonic() < end:
        link = random.choice(gateways).connect(case[1])
        began = last = time.monotonic()
        link.send(SHAPES[case[0]])
        for _ in SHAPES[case[0]]:
            link.read()
            silence, last = max(silence, time.monotonic() - last), time.monotonic()
        longest = max(longest, last - began)
        time.sleep(random.random() / 10)
    return longest, silence


cases = [(shape, library) for shape in SHAPES for library in (None, "redis-py", "ioredis")]
with ThreadPoolExecutor(len(cases)) as pool:
    results = pool.map(call, cases)
    while time.monotonic() < end:
        time.sleep(random.choice([0.02, 0.1, 1]))
        stalled = random.sample(cluster.replicas, 2)
        for replica in stalled:
            replica.pause()
        time.sleep(random.choice([0.7, 1.3, 2.8]))
        for replica in stalled:
            replica.resume()
slow = {case: took for case, took in zip(cases, results, strict=True) if took[0] > 1.8}
for case, (longest, silence) in slow.items():
    print(f"{case}: {longest:.2f} s, and {silence:.2f} s for one reply")
stated = [("EXEC", None), ("pipeline", "ioredis"), ("RPUSH", "ioredis")]
verdict(any(took[1] > 1.8 and case not in stated for case, took in slow.items()), "")
