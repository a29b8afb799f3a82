"""One liar of four keeps `backup --follow` from adding restore points, at 100 writes a second.

Trigger: it adds 250 old values of 1 MB to each of its lists, with false fingerprints, and one
honest server is 40 ms away. So each round downloads those values again.
--control leaves it honest.
"""

import os
import random
import time

from harness import CONTROL, Gateway, Lab, Process, verdict, wait_until
from harness.crowd import Crowd
from harness.liars import corrupt, give_cue


def added() -> int:
    return backup.log().count("Added the restore point")


cluster = Lab(1, 1, 1, 40)
corrupt(cluster.take_over_first(), "false-tops")
cluster.run("backup-key", "identity")
redis = Gateway(cluster, is_patient=True).connect()
for n in range(250):
    redis.store([("SET", f"large/{n}", os.urandom(1_000_000))])
# They fall below the backup's floor.
time.sleep(20)
Crowd(lambda _: [("SET", random.randrange(1000), 1)], [Gateway(cluster)], 10, 300, rate=100)
words = "backup points --recipient identity.pub --follow --every 2s"
backup = Process(cluster, "backup", *words.split())
wait_until("it adds points before the lie", lambda: added() >= 2)
if not CONTROL:
    give_cue()
time.sleep(3)
before = added()
time.sleep(30)
verdict(added() - before < 7, f"it added {added() - before} of 15 points in 30 s")
