"""Disks that 0.1.0 has filled take no delete after the upgrade, and docs/upgrading.md asks for no free space.

Trigger: 0.1.0 ($QUORATE_OLD_BIN), which keeps no reserve, is loaded until its disks are full, and then upgraded.
Right: "On a full disk, deletes, reads and recovery go on" (CHANGELOG.md).

--control loads half as much as fits.
"""

from lib_disks import *


def check(control):
    with Cluster(binary("QUORATE_OLD_BIN"), disk="48m") as cluster:
        redis, keys = (
            cluster.connect(cluster.gateway()),
            [f"k{n}" for n in range(220 if control else 500)],
        )
        saved = []
        for at in range(0, len(keys), 10):
            replies = redis.many([("SET", key, b"v" * 100_000) for key in keys[at : at + 10]])
            saved += [key for key, reply in zip(keys[at:], replies) if reply == b"OK"]
            if replies.count(b"OK") == 0:
                break
        for process in cluster.gateways + cluster.nodes:
            process.stop(signal.SIGTERM)
        cluster.bin = binary("QUORATE_BIN")
        for node in cluster.nodes:
            node.start()
        if eventually(lambda: cluster.attempt("del", saved[0]).returncode == 0, 20):
            return None, "deletes work"
        print(cluster.states(), "get:", cluster.attempt("get", saved[1]).returncode)
        return cluster.attempt("del", saved[0]).stderr.strip(), None


own_mounts()
main(check)
