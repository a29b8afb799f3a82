"""`backup --follow --every 5s` adds few restore points or none, while the cluster serves its writes.

Trigger: 40,000 writes a second, at a round trip of 30 ms. No round of the backup fits its hold.
--control writes a hundredth as much.
"""

import os
import random
import time

from harness import CONTROL, Gateway, Lab, Process, need, verdict, wait_until
from harness.crowd import Crowd


def added() -> int:
    return backup.log().count("Added the restore point")


cluster, value = Lab(30), os.urandom(300)
cluster.run("backup-key", "identity")
words = "backup points --recipient identity.pub --follow --every 5s"
backup = Process(cluster, "backup", *words.split())
wait_until("it adds a point while all is quiet", added)
gateways = [Gateway(cluster, options=["--unordered-pipelines"]) for _ in range(2)]
crowd = Crowd(
    lambda _: [("SET", random.randrange(10**6), value) for _ in range(100)],
    gateways,
    100,
    seconds=65,
    rate=4 if CONTROL else 400,
)
time.sleep(5)
before = added()
rate, skipped = crowd.wait().served() * 100 // 65, backup.log().count("Skipped a restore point")
need(backup.child.poll() is None, f"the backup has ended: {backup.log()}")
detail = f"at {rate} writes a second, it added {added() - before} points and skipped {skipped}"
verdict(added() - before < 3, detail)
