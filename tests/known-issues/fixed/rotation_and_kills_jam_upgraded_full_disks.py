"""On disks that 0.2.0 filled, a rotation during which replicas were killed stopped gets and deletes.

It showed in three of ten runs.
Right: "On full disks, reads and deletes go on" (docs/promises.md).

--control leaves out the rotation.
"""

import os
import random
import time
from pathlib import Path

from harness import CONTROL, OWNER, Cluster, Err, Gateway, Process, verdict

cluster = Cluster(Path(os.environ["QUORATE_0_2_0"]), disk="100m")
gateway = Gateway(cluster)
redis, value = gateway.connect(), random.randbytes(60_000)
keys: list[str] = []
refusals = 0
while refusals < 12:
    batch = [f"k{random.random()}" for _ in range(100)]
    replies = redis.pipeline([("SET", key, value) for key in batch])
    saved = [key for key, reply in zip(batch, replies) if not isinstance(reply, Err)]
    keys, refusals = keys + saved, refusals + (not saved)
    time.sleep(0 if saved else 0.1)
gateway.stop()
cluster.upgrade()
cluster.wait_until_all_vote()

end, rotation = time.monotonic() + 60, None
while time.monotonic() < end:
    if not CONTROL and (rotation is None or rotation.child.poll() is not None):
        rotation = Process(cluster, "rotate", "namespace", "rotate", *OWNER, "--keep", "app.cred")
    time.sleep(0.5)
    if random.random() < 0.3:
        replica = random.choice(cluster.replicas)
        replica.stop()
        replica.start()
if rotation:
    rotation.stop()
for replica in cluster.replicas:
    replica.stop()
    replica.start()
time.sleep(20)

redis = Gateway(cluster).connect()
for command in ["GET", "DEL"] * 10:
    key = keys.pop(random.randrange(len(keys)))
    if not redis.succeeds([(command, key)], limit=5):
        verdict(True, f"{command} fails: {redis(command, key)!r}")
verdict(False, "gets and deletes go on")
