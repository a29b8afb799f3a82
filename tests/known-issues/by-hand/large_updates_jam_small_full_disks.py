"""With values near 1 MiB, full disks of under 128 MiB lack the room to finish open updates.

Trigger: a burst of overwrites of 1 MB on disks of 32 MiB that are full.
Right: "On a full disk, deletes, reads and recovery go on" (CHANGELOG.md).

--control leaves the burst out.
"""

from harness import CONTROL, Cluster, Gateway, verdict

KEYS = [f"k{n}" for n in range(20)]

cluster = Cluster(disk="32m")
gateway = Gateway(cluster)
redis, callers = gateway.connect(), [gateway.connect() for _ in KEYS]
for key in KEYS:
    redis.insist("SET", key, b"v" * 1_000_000)
for replica in cluster.replicas:
    replica.fill_disk()
for burst in range(0 if CONTROL else 12):
    for caller, key in zip(callers, KEYS):
        caller.send([("SET", key, bytes([burst]) * 1_000_000)])
    for caller in callers:
        caller.read()
for key in KEYS:
    if not redis.succeeds([("DEL", key)], limit=30):
        verdict(True, f"DEL {key} still fails after 30 s: {redis('DEL', key)!r}")
verdict(False, "every key is deleted")
