"""After the upgrade from 0.1.0, a full namespace can't delete the small keys that 0.1.0 wrote.

Trigger: release 0.1.0 stores keys with 60 B values. The cluster is upgraded as docs/upgrading.md says,
and the namespace is at its quota (or, with --disk, the disks are full).

What happens: `quorate del`, `DEL` and `ERASE` of those keys fail as not applied, "no room". A delete is
now padded to 128 B, so it is larger than the unpadded record that it replaces, and counts as growth.
The value stays readable, and can't be removed.

Right: the deletes work, as they do for the same keys written by this release (docs/quotas.md).

--control writes the keys after the upgrade.
"""

from lib_disks import *

ON_DISK = "--disk" in sys.argv


def check(control):
    with Cluster(binary("QUORATE_OLD_BIN"), disk="32m" if ON_DISK else None) as cluster:

        def load():
            cluster.connect(cluster.gateway()).insist(
                [("SET", f"token/{n}", b"v" * 60) for n in range(5000)]
            )

        if not control:
            load()
        cluster.upgrade(binary("QUORATE_BIN"))
        if control:
            load()
        namespace = json.loads(cluster.run("--json", "put", "first", "1"))["certificate"][
            "namespace"
        ]
        if ON_DISK:
            time.sleep(2)
            cluster.fill_disks()
        else:
            cluster.run("namespace", "quota", namespace, "1MiB")
        time.sleep(1)
        wait(
            "the namespace is full",
            lambda: cluster.attempt("put", f"new{time.time()}", "1").returncode == 3,
        )
        redis, ran = cluster.connect(cluster.gateway()), cluster.attempt("del", "token/0")
        results = {
            "quorate del": ran.stderr.strip() if ran.returncode else "done",
            "DEL": redis("DEL", "token/1"),
            "ERASE": redis("ERASE", "token/2"),
        }
        print(results)
        left = [n for n in range(3) if redis.insist([("GET", f"token/{n}")]) != [None]]
        return (
            left
            and f"{len(left)} of 3 deletes were refused in a full namespace: {results['quorate del']}",
            "the deletes work",
        )


if ON_DISK:
    own_mounts()
main(check)
