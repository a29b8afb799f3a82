"""Readers that use one MGET stall 5,000 callers that increment eight of its keys.

Trigger: it has 17 keys, so each of eight gateways locks them itself, and not at their home.
--control reads one idle key fewer.
"""

import time

from harness import CONTROL, Gateway, Lab, need, verdict
from harness.crowd import Crowd

cluster, keys = Lab(10), range(16 if CONTROL else 17)
gateways = [Gateway(cluster) for _ in range(8)]
writers = Crowd(lambda caller: [("INCR", caller // 8 % 8)], gateways, 5000, 22)
time.sleep(7)
readers = Crowd(lambda _: [("MGET", *keys)], gateways, 1000, 16, rate=500)
calls, start = writers.wait(), readers.start - writers.start + 1
before, during = calls.sent_in(3, 6), calls.sent_in(start)
need(not before.failed(), "increments failed before the readers began")
kept = (during.served() / (22 - start)) / (before.served() / 3)
detail = f"increments kept {kept:.0%} of their rate, and {during}. Of the reads, {readers.wait()}"
verdict(during.failed() > 0 or kept < 0.5, detail)
