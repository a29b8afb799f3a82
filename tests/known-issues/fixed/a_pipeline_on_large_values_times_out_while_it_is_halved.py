"""A new connection's pipeline of EXPIREs fails on an idle cluster 40 ms away.

Trigger: its 200 keys hold 300 kB each. The gateway halves the pipeline until it fits one
transaction, and reads the values again for each half.
--control sends the same commands three at a time.
"""

import os

from harness import CONTROL, Gateway, Lab, errors, verdict

cluster, keys = Lab(40), [f"page/{n}" for n in range(200)]
writer, gateway = Gateway(cluster, is_patient=True).connect(), Gateway(cluster)
writer.store([("SET", key, os.urandom(300_000)) for key in keys])
gateway.connect().insist("GET", "warm")
for turn in range(3):
    redis, step = gateway.connect("redis-py"), 3 if CONTROL else len(keys)
    commands = [("EXPIRE", key, 3600 + turn) for key in keys]
    parts = (commands[at : at + step] for at in range(0, len(keys), step))
    if failed := errors(reply for part in parts for reply in redis.pipeline(part)):
        break
verdict(bool(failed), f"{len(failed)} of 200 EXPIREs failed: {failed[:1]}")
