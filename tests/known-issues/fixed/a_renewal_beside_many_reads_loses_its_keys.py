"""A transaction that renews two keys in time finds them expired, 100 ms from the servers.

Trigger: it also reads 40 other keys.
--control reads 10.
"""

import time

from harness import CONTROL, Gateway, Lab, need, transaction, verdict

cluster = Lab(100)
caller = Gateway(cluster, is_patient=True).connect()
others = [f"other/{n}" for n in range(10 if CONTROL else 40)]
caller.store([("SET", key, 1) for key in others])
lost = 0
for turn in range(6):
    keys, deadline = [f"lock/{turn}", f"owner/{turn}"], time.time() + 3
    caller.store([("SET", key, 1, "PXAT", int(1000 * deadline)) for key in keys])
    need(time.time() < deadline - 1, "the machine is too busy")
    time.sleep(deadline - 0.45 - time.time())
    caller.pipeline(transaction(*(("PEXPIRE", key, 90_000) for key in keys), ("MGET", *others)))
    lost += caller.insist("EXISTS", *keys) == 0
verdict(lost > 3, f"{lost} of 6 renewals that came 450 ms early lost their keys")
