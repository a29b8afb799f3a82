"""On a full quota, read-only transactions and transactions that only delete are refused.

Trigger: a namespace is past its quota. Four counters are being raised by INCR, which works. A client reads ten counters
with MULTI / GET ... / EXEC (a `snapshot`), and then deletes ten large keys with MULTI / DEL ... / EXEC, which is what a
redis-py `pipeline()` sends.
Happens: both get "NOTAPPLIED ... the namespace has reached its quota", since the hidden status record would grow.
Right: on a full quota reads and deletes work (docs/quotas.md).
--control: no quota.
"""

import json
import threading
import time

from lib_txn import CONTROL, Cluster, Err, SetupFailed, run


def main():
    with Cluster() as cluster:
        link, stop = cluster.connect(), threading.Event()
        counters, large = [f"counter/{n}" for n in range(10)], [f"large/{n}" for n in range(20)]
        [link.must("SET", key, 1) for key in counters]
        [link.must("SET", key, "x" * 100_000) for key in large]
        if not CONTROL:
            usage = json.loads(cluster.cli("--json", "namespace", "usage").stdout)["namespaces"][0]
            cluster.cli("namespace", "quota", usage["namespace"], "500KB")
            time.sleep(1)
            if not isinstance(link.do("SET", "new", 1), Err):
                raise SetupFailed("the namespace is not full")

        def count(key):
            own = cluster.connect()
            while not stop.is_set():
                own.do("INCR", key)

        threads = [threading.Thread(target=count, args=(key,)) for key in counters[:4]]
        [thread.start() for thread in threads]
        reads = [link.multi(*[("GET", key) for key in counters]) for _ in range(200)]
        stop.set()
        [thread.join() for thread in threads]
        deleted = link.multi(*[("DEL", key) for key in large[:10]])
    refused = [it for it in reads if isinstance(it, Err) and "quota" in it]
    if refused or isinstance(deleted, Err):
        return (
            True,
            f"{len(refused)} of 200 snapshots were refused for the quota; the transaction of DELs got: {deleted}",
        )
    return False, "no snapshot was refused, and the transaction of DELs worked"


run(main)
