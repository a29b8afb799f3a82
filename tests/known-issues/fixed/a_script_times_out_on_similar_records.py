"""A script that reads a list of 28,000 records always fails.

Trigger: the records differ only in their ids. Lua hashes 32 bytes of a string, so they collide.
--control gives each another body of the same length.
"""

import json
import os

from harness import CONTROL, Cluster, Gateway, verdict

COUNT, SOURCE = 28_000, "return #redis.call('LRANGE', KEYS[1], 0, -1)"
cluster = Cluster()
writer = Gateway(cluster, is_patient=True).connect()
bodies = (os.urandom(200).hex() if CONTROL else "x" * 400 for _ in range(COUNT))
jobs = [
    json.dumps({"id": 100_000 + n, "kind": "newsletter", "body": body})
    for n, body in enumerate(bodies)
]
for at in range(0, COUNT, 100):
    writer.store([("RPUSH", "jobs", *jobs[at : at + 100])])
gateway = Gateway(cluster)
replies = [gateway.connect("redis-py")("EVAL", SOURCE, 1, "jobs") for _ in range(3)]
verdict(all("still running" in str(reply) for reply in replies), f"three tries gave {replies}")
