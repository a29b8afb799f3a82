"""A DEL that is within its limit of 128 MiB always fails on an idle cluster 40 ms away.

Trigger: it has 120 keys of 1 MiB, which are read in waves of 4 MiB, one after another.
--control has 20 such keys.
"""

import time

from harness import CONTROL, Gateway, Lab, Reply, verdict

cluster, keys = Lab(40), [f"picture/{n}" for n in range(20 if CONTROL else 120)]
Gateway(cluster, is_patient=True).connect().store([("SET", key, bytes(1 << 20)) for key in keys])
gateway = Gateway(cluster)
replies: list[Reply] = []
while len(replies) < 3 and len(keys) not in replies:
    time.sleep(1)
    replies.append(gateway.connect("redis-py")("DEL", *keys))
verdict(len(keys) not in replies, f"the tries gave {replies}")
