"""An MGET of 12 busy keys times out if four gateways have no homes, 20 ms from the servers.

Trigger: those keys get 80 increments a second, and each gateway locks them for its own reads.
--control reads other keys.
"""

import time

from harness import CONTROL, Gateway, Lab, verdict
from harness.crowd import Crowd

cluster = Lab(20)
gateways = [Gateway(cluster, options=["--no-homes"]) for _ in range(4)]
keys = range(12, 24) if CONTROL else range(12)
writers = Crowd(lambda caller: [("INCR", caller // 4 % 12)], gateways, 80, 24, rate=80)
time.sleep(4)
reads = Crowd(lambda _: [("MGET", *keys)], gateways, 4, 20, rate=8).wait()
writers.wait()
verdict(reads.failed() > reads.served() / 20, f"MGETs: {reads}")
