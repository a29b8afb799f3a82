"""A pipeline of GETs fails on an idle cluster 40 ms away, while its keys reach their deadlines.

Trigger: 300 keys expire at 100 a second.
--control gives them another hour.
"""

import random
import time

from harness import CONTROL, Gateway, Lab, errors, verdict

cluster = Lab(40)
writer, gateway = Gateway(cluster, is_patient=True).connect(), Gateway(cluster)
gateway.connect().insist("GET", "warm")
for turn in range(3 if CONTROL else 15):
    first, keys = time.time() + 2.5, [f"session/{turn}/{n}" for n in range(300)]
    deadline = int(first * 1000) + 3_600_000 * CONTROL
    writer.store([("SET", key, "v", "PXAT", deadline + 10 * n) for n, key in enumerate(keys)])
    random.shuffle(keys)
    time.sleep(max(0, first - time.time()))
    if failed := errors(gateway.connect("redis-py").pipeline([("GET", key) for key in keys])):
        break
verdict(bool(failed), f"{len(failed)} of 300 GETs failed: {failed[:1]}")
