"""On disks that 0.1.0 left with about 3 MiB free, deletes in random order stop after the upgrade.

Trigger: they use up their room before any old segment is empty enough for compaction to move it.
Right: "On a full disk, deletes, reads and recovery go on" (CHANGELOG.md).

--control leaves 16 MiB free.
"""

import random

from lib_disks import *


def check(control):
    with Cluster(binary("QUORATE_OLD_BIN"), disk="48m") as cluster:
        keys = [f"k{n}" for n in range(12_000)]
        cluster.connect(cluster.gateway()).insist([("SET", key, b"v" * 2000) for key in keys])
        for process in cluster.gateways + cluster.nodes:
            process.stop(signal.SIGTERM)
        for node in cluster.nodes:
            disk = os.statvfs(node.disk)
            ballast = disk.f_bavail * disk.f_frsize - ((16 if control else 3) << 20)
            (node.disk / "other").write_bytes(bytes(ballast))
        cluster.upgrade(binary("QUORATE_BIN"))
        redis = cluster.connect(cluster.gateway())
        random.Random(1).shuffle(keys)
        for at in range(0, len(keys), 50):
            deletes = [("DEL", key) for key in keys[at : at + 50]]
            if not eventually(lambda: not any(isinstance(r, Err) for r in redis.many(deletes)), 20):
                return f"deletes stopped after {at} of {len(keys)}", None
        return None, "every key is deleted"


own_mounts()
main(check)
