"""A transaction finds a key expired, while its PTTL of another shows that deadline to be ahead.

Trigger: twelve keys expire 40 ms apart, 30 ms from the servers, and it reads them and writes one.
--control also reads TIME.
"""

import random
import time

from harness import CONTROL, Command, Gateway, Lab, transaction, verdict

caller, early = Gateway(Lab(30), is_patient=True).connect(), 0
for turn in range(12):
    first = int(1000 * time.time()) + 1000
    deadlines = {f"{turn}/{n}": first + 40 * n for n in [*range(12), 2500]}
    caller.store([("SET", key, 1, "PXAT", deadline) for key, deadline in deadlines.items()])
    time.sleep(max(0, (first - random.randrange(150)) / 1000 - time.time()))
    commands: list[Command] = [("PTTL", key) for key in deadlines]
    commands += [("INCR", turn), *[("TIME",)] * CONTROL]
    reply = caller.pipeline(transaction(*commands))[-1]
    assert isinstance(reply, list) and isinstance(reply[12], int), reply
    instant = first + 100_000 - reply[12]
    pairs = zip(deadlines.values(), reply, strict=False)
    early = max([early, *(deadline - instant for deadline, left in pairs if left == -2)])
verdict(early > 2, f"by a transaction's own time, a key was absent {early} ms before its deadline")
