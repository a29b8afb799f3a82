"""A group's removal passes the point of no return although its keys no longer fit, and strands them.

Trigger: `cluster apply` is interrupted while the change is copying. Clients fill the remaining
group's disks, and the command is run again.
--control leaves those writes out.
"""

import time

from harness import CONTROL, Cluster, Gateway, Process, errors, eventually, verdict, wait_until

cluster = Cluster(disk="80m", groups=2)
kept, gateway = cluster.group(0), Gateway(cluster, options=["--unordered-pipelines"])
Gateway(cluster, is_patient=True).connect().store([("SET", n, bytes(3000)) for n in range(10_000)])
cluster.begin_to_keep_only(kept)
wait_until("the copies are whole", lambda: all(it.gauge("store_keys") >= 10_000 for it in kept))
time.sleep(3)
for at in range(10_000, 10_000 if CONTROL else 34_000, 200):
    gateway.connect("redis-py").pipeline([("SET", at + n, bytes(3000)) for n in range(200)])
time.sleep(3)
apply = Process(cluster, "apply", "cluster", "apply")
if not eventually(lambda: apply.child.poll() == 0, 20):
    apply.stop()
    print(cluster.attempt("cluster", "abandon", "--timeout", "20s").stderr)
failed = errors(gateway.connect("redis-py").pipeline([("GET", n) for n in range(200)]))
verdict(bool(failed), f"{len(failed)} of 200 gets of saved keys failed: {failed[:1]}")
