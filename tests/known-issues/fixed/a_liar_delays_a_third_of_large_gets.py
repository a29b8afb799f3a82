"""One liar of four holds a third of all GETs of 8 kB for 850 ms, and is never ranked down.

Trigger: it answers each lookup at once, but defers its values, and sends one in each 20 ms.
--control leaves it honest.
"""

import os
import random
import time

from harness import CONTROL, Gateway, Lab, need, verdict
from harness.crowd import Crowd
from harness.liars import corrupt, give_cue

cluster = Lab(1, 1, 1, 7)
corrupt(cluster.take_over_first(), "late-values", 850)
Gateway(cluster, is_patient=True).connect().store(
    [("SET", n, os.urandom(8000)) for n in range(500)]
)
crowd = Crowd(lambda _: [("GET", random.randrange(500))], [Gateway(cluster)], 400, 27, rate=400)
time.sleep(2)
if not CONTROL:
    give_cue()
calls = crowd.wait().sent_in(17)
need(len(calls) > 2000, "the machine is too busy for this load")
slow = calls.slower_than(0.5)
verdict(slow > len(calls) / 20, f"from 15 s on, {slow} of {len(calls)} GETs took over 500 ms")
