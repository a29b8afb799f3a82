"""Release 0.4.1 calls an intact store damaged, and says to empty it. Neither release can be changed.

Trigger: 0.5.0 wrote that store, and no later release has opened it.
--control has this release open it first.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, Cluster, verdict, wait_until

cluster = Cluster(Path(os.environ["QUORATE_0_5_0"]))
cluster.run("put", "key", "value")
if CONTROL:
    cluster.upgrade()
    cluster.wait_until_all_vote()
replica = cluster.replicas[0]
replica.stop(signal.SIGTERM)
replica.start(os.environ["QUORATE_0_4_1"], *replica.words)
wait_until("it exits", lambda: replica.child.poll() is not None)
last = replica.log().splitlines()[-1]
verdict("empty" in last, last)
