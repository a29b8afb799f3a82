"""One liar of four makes `quorate changes` download a namespace's large values over and over.

Trigger: it adds 500 old values of 1 MB to each of its lists, with false fingerprints.
--control leaves it honest.
"""

import os
import time

from harness import CONTROL, Cluster, Gateway, Process, verdict, wait_until
from harness.liars import corrupt, give_cue


def megabytes_sent() -> float:
    return sum(replica.gauge("sent_bytes_total") for replica in cluster.replicas[1:]) / 1e6


cluster = Cluster()
corrupt(cluster.replicas[0], "false-tops")
cluster.wait_until_all_vote()
redis = Gateway(cluster, is_patient=True).connect()
for n in range(500):
    redis.store([("SET", f"large/{n}", os.urandom(500_000).hex())])
# They fall below the cursor.
time.sleep(20)
stream = Process(cluster, "stream", "changes", "--cursor", "cursor")
for name in ("first", "second"):
    time.sleep(5)
    redis.store([("SET", name, 1)])
    wait_until("the stream catches up", lambda: f'"{name}"' in stream.log())
if not CONTROL:
    give_cue()
before = megabytes_sent()
for n in range(150):
    redis.store([("SET", f"small/{n}", 1)])
    time.sleep(0.2)
sent = megabytes_sent() - before
# To read each of those values once would be fair.
verdict(sent > 1000, f"the honest servers sent {sent:.0f} MB for 150 small changes")
