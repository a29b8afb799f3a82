"""Disks that 0.1.0 has filled take no delete after the upgrade, and docs/upgrading.md asks for no free space.

Trigger: 0.1.0, which keeps no reserve, is loaded until its disks are full, and then upgraded.
Right: "On a full disk, deletes, reads and recovery go on" (CHANGELOG.md).

--control loads half as much as fits.
"""

import os
from pathlib import Path

from harness import CONTROL, Cluster, Gateway, eventually, verdict

cluster = Cluster(Path(os.environ["QUORATE_0_1_0"]), disk="48m")
gateway = Gateway(cluster)
redis, saved = gateway.connect(), []
for first in range(0, 220 if CONTROL else 500, 10):
    keys = [f"k{n}" for n in range(first, first + 10)]
    replies = redis.pipeline([("SET", key, b"v" * 100_000) for key in keys])
    saved += [key for key, reply in zip(keys, replies) if reply == b"OK"]
    if b"OK" not in replies:
        break
gateway.stop()
cluster.upgrade()
if eventually(lambda: cluster.attempt("del", saved[0]).returncode == 0, 20):
    verdict(False, "deletes work")
verdict(True, cluster.attempt("del", saved[0]).stderr.strip())
