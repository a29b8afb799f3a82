"""In a full namespace, keys that a crashed gateway had locked can't be deleted with `DEL`, or updated.

Trigger: a namespace is at its quota. Its application goes on sending `MSET`s that grow nothing, and the
gateway is killed and started again.

What happens: a transaction locks its keys while it opens an entry in a status record. The entry is
refused for lack of room, and the locks are not. Aborting such a transaction must create that status
record, which is refused as growth. So the locks stay for as long as the namespace is full, and `DEL` of
those keys fails with "no room" every time.

Right: a dead client's lock is aborted within 10 s (docs/transactions.md), and `DEL` works in a full
namespace (docs/quotas.md).

--control sets no quota.
"""

import random
import threading

from lib_disks import *

KEYS = 400


def check(control):
    with Cluster(binary("QUORATE_BIN")) as cluster:
        gateway = cluster.gateway()
        redis = cluster.connect(gateway)
        redis.insist([("SET", f"k{n}", "0") for n in range(KEYS)])
        redis.insist([("SET", f"bulk{n}", b"v" * 1000) for n in range(2000)])
        namespace = json.loads(cluster.run("--json", "put", "first", "1"))["certificate"][
            "namespace"
        ]
        if not control:
            cluster.run("namespace", "quota", namespace, "1MiB")

        def transact(own):
            try:
                while True:
                    one, other = random.sample(range(KEYS), 2)
                    own("MSET", f"k{one}", "1", f"k{other}", "1")
            except OSError:
                pass

        for _ in range(3):
            threads = [
                threading.Thread(target=transact, args=[cluster.connect(gateway)])
                for _ in range(16)
            ]
            for thread in threads:
                thread.start()
            time.sleep(0.5)
            gateway.stop()
            for thread in threads:
                thread.join()
            gateway.start()
        redis, left = cluster.connect(gateway), [f"k{n}" for n in range(KEYS)]
        time.sleep(11)
        for _ in range(3):
            replies = dict(zip(left, redis.many([("DEL", key) for key in left], 100)))
            left = [key for key in left if isinstance(replies[key], Err)]
            if not left:
                return None, "every key was deleted"
            time.sleep(3)
        return (
            f"over 20 s after the crash, DEL fails for {len(left)} of {KEYS} keys: {replies[left[0]]}",
            None,
        )


main(check)
