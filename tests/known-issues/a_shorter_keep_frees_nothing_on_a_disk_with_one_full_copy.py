"""A backup's disk is full, and `backup --follow` can't go on, however short its `--keep` is.

Trigger: the disk has no room for a second copy of every key, and all points need the first.
--control gives it room for several.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, Cluster, Gateway, Process, eventually, shell, verdict

cluster = Cluster()
cluster.run("backup-key", "identity")
values = [("SET", n, os.urandom(10_000)) for n in range(500)]
Gateway(cluster, is_patient=True).connect().store(values)
shell(f"mkdir disk; mount -t tmpfs -o size={200 if CONTROL else 14}m tmpfs disk")
cluster.run("backup", "disk/points", "--recipient", "identity.pub")
first = list(Path("disk/points").glob("range-*"))
time.sleep(2)

following = "backup disk/points --recipient identity.pub --follow --every 500ms --keep 1s"
backup = Process(cluster, "backup", *following.split())
eventually(lambda: backup.child.poll() is not None or not any(map(Path.exists, first)), 60)
is_stuck = backup.child.poll() is not None and all(map(Path.exists, first))
verdict(is_stuck and "No space left" in backup.log(), backup.log())
