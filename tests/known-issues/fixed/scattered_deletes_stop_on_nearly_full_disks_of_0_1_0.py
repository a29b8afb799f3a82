"""On disks that 0.1.0 left with about 3 MiB free, deletes in random order stopped after the upgrade.

Trigger: they used up their room before any old segment was empty enough for compaction to move it.
Right: "On a full disk, deletes, reads and recovery go on" (CHANGELOG.md).

--control leaves 16 MiB free.
"""

import os
import random
import signal
from pathlib import Path

from harness import CONTROL, PATIENCE, Cluster, Gateway, need, verdict

keys = [f"k{n}" for n in range(12_000)]
cluster = Cluster(Path(os.environ["QUORATE_0_1_0"]), disk="48m")
gateway = Gateway(cluster)
redis = gateway.connect()
for at in range(0, len(keys), 200):
    sets = [("SET", key, b"v" * 2000) for key in keys[at : at + 200]]
    need(redis.succeeds(sets, PATIENCE), "the load failed")
gateway.stop()
for replica in cluster.replicas:
    replica.stop(signal.SIGTERM)
    replica.fill_disk(leaving=(16 if CONTROL else 3) << 20)
cluster.upgrade()
cluster.wait_until_all_vote()
redis = Gateway(cluster).connect()
random.Random(1).shuffle(keys)
for at in range(0, len(keys), 50):
    if not redis.succeeds([("DEL", key) for key in keys[at : at + 50]], limit=20):
        verdict(True, f"deletes stopped after {at} of {len(keys)}")
verdict(False, "every key is deleted")
