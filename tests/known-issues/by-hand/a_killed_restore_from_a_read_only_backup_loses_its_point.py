"""A restore is killed, and `backup --keep` prunes its point, so that it can't be finished.

Trigger: it sees the backup through a read-only mount, and so can't leave the file that keeps it.
--control lets it write there.
"""

import json
import signal
import time
from pathlib import Path

from harness import CONTROL, Cluster, Gateway, Process, eventually, need, shell, verdict, wait_until

OPENING = ("--identity", "identity", "--signer", "app.cred")
cluster = Cluster()
cluster.run("backup-key", "identity")
Gateway(cluster, is_patient=True).connect().store([("SET", n, 1) for n in range(50_000)])
cluster.run("backup", "points", "--recipient", "identity.pub")
point = json.loads(cluster.run("--json", "check-backup", "points", *OPENING))["points"][-1]["time"]
shell(
    f"mkdir view; mount --bind points view; mount -o remount,bind,{'rw' if CONTROL else 'ro'} view"
)
cluster.add_namespace("new")
words = ("--config", "new-patient.toml", "restore", "view", "--at", point, *OPENING)
reader = Gateway(cluster, is_patient=True, namespace="new").connect()
restore = Process(cluster, "restore", *words)
wait_until("it writes", lambda: reader("EXISTS", *range(0, 50_000, 100)))
restore.stop()
need(restore.child.returncode == -signal.SIGKILL, "it ended too soon")

first = list(Path("points").glob("range-*"))
following = "backup points --recipient identity.pub --follow --every 200ms --keep 1s"
backup = Process(cluster, "backup", *following.split())
eventually(lambda: not any(part.exists() for part in first), 30)
time.sleep(1)
backup.stop(signal.SIGTERM)
again = cluster.attempt(*words)
verdict(again.returncode != 0, f"the next run exited with {again.returncode}: {again.stderr}")
