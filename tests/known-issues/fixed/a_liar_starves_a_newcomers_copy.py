"""One liar of four makes the copy of its own replacement take about forty times as long.

Trigger: it keeps asking its peers for reports of namespaces that don't exist. Those are served at
once, but charged to the pace that all followers share.
--control leaves it honest.
"""

import json
import random
import time
from pathlib import Path

from harness import CONTROL, Cluster, Gateway, Process, Replica, eventually, need, verdict
from harness.crowd import Crowd
from harness.liars import corrupt, give_cue

KEYS = 500_000
cluster = Cluster()
corrupt(cluster.replicas[0], "short-pulls", 16_384)
cluster.wait_until_all_vote()
lines = (json.dumps({"key": f"key/{n}", "value": f"{n:0100}"}) + "\n" for n in range(KEYS))
Path("keys.jsonl").write_text("".join(lines))
cluster.run("import", "keys.jsonl")
Crowd(lambda _: [("SET", random.randrange(100_000), 1)], [Gateway(cluster)], 10, 60, rate=200)
time.sleep(2)
if not CONTROL:
    give_cue()
newcomer = Replica(cluster, "s4", cluster.enrol("s4"), None)
cluster.write_list(["s1", "s2", "s3", "s4"])
apply = Process(cluster, "apply", "cluster", "apply")
began = time.monotonic()
has_copied = eventually(lambda: newcomer.gauge("store_keys") >= KEYS, 30)
need(apply.child.poll() in (None, 0), f"`cluster apply` failed: {apply.log()}")
keys, seconds = newcomer.gauge("store_keys"), time.monotonic() - began
verdict(not has_copied, f"the newcomer has {keys:.0f} of {KEYS} keys after {seconds:.1f} s")
