"""Three liars of ten make transactions time out, in a cluster with 200 idle namespaces.

Trigger: they answer no client, and tell one honest server of 128 head starts in each namespace.
That server goes over all of those at every tick.
--control does the same with no head starts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, Gateway, transaction, verdict
from harness.crowd import Crowd
from harness.liars import corrupt, give_cue


def add_tenant(number: int) -> None:
    cluster.add_namespace(f"tenant{number}")
    cluster.run("--config", f"tenant{number}-patient.toml", "put", "key", "value")


cluster = Cluster(faults=3)
for replica in cluster.replicas[:3]:
    corrupt(replica, "head-starts", 0 if CONTROL else 128)
cluster.wait_until_all_vote()
with ThreadPoolExecutor(4) as pool:
    list(pool.map(add_tenant, range(200)))
gateway = Gateway(cluster)
gateway.connect().insist("SET", "key", "value")
time.sleep(2)
give_cue()
time.sleep(5)
calls = Crowd(lambda _: transaction(("INCR", "a"), ("DECR", "b")), [gateway], 1, 15, rate=20).wait()
verdict(calls.failed() > len(calls) / 10, f"of the transactions, {calls}")
