"""With values near 1 MiB, full disks of under 128 MiB lack the room to finish open updates.

Trigger: a burst of overwrites of 1 MB on disks of 32 MiB that are full.
Right: "On a full disk, deletes, reads and recovery go on" (CHANGELOG.md).

--control leaves the burst out.
"""

from lib_disks import *


def check(control):
    with Cluster(binary("QUORATE_BIN"), disk="32m") as cluster:
        gateway = cluster.gateway()
        redis, keys = cluster.connect(gateway), [f"k{n}" for n in range(20)]
        redis.insist([("SET", key, b"v" * 1_000_000) for key in keys], step=1)
        cluster.fill_disks()
        callers = [cluster.connect(gateway) for _ in keys]
        for burst in range(0 if control else 12):
            for caller, key in zip(callers, keys):
                caller.send([("SET", key, bytes([burst]) * 1_000_000)])
            for caller in callers:
                caller.read()
        for key in keys:
            if not eventually(lambda: not isinstance(redis("DEL", key), Err), 30):
                return f"DEL {key} still fails after 30 s: {redis('DEL', key)}", None
        return None, "every key is deleted"


own_mounts()
main(check)
