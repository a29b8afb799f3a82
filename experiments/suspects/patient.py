"""Does a write that waits out a stall take effect after its UNKNOWN, once its caller has half-closed?

Each push spills a long list, and so becomes a transaction. The stall begins at a random moment of that.
"""

import random
import socket
import time
from collections import Counter

from harness import Cluster, Err, Gateway, verdict

cluster = Cluster()
gateways, counts = [Gateway(cluster), Gateway(cluster)], Counter[str]()
for round_ in range(16):
    keys = [f"list{round_}-{n}" for n in range(12)]
    other = gateways[round_ % 2].connect()
    for key in keys:
        other.insist("RPUSH", key, *["x" * 100] * 400)
    links = [gateways[0].connect("ioredis") for _ in keys]
    stalled = random.sample(cluster.replicas, 2)
    for link, key in zip(links, keys, strict=True):
        link.send([("RPUSH", key, *["y" * 100] * 400), ("PING",)])
        time.sleep(random.random() / 500)
    for replica in stalled:
        replica.pause()
    time.sleep(random.choice([0.2, 1.4, 2.5]))
    for link in links:
        link.socket.shutdown(socket.SHUT_WR)
    replies = [link.read() for link in links]
    for replica in stalled:
        replica.resume()
    before = [other.insist("LLEN", key) for key in keys] if round_ % 4 > 1 else None
    for key in keys:
        while str(other("SETTLE", key)).startswith(("UNKNOWN", "NOTAPPLIED")):
            pass
    settled = [other.insist("LLEN", key) for key in keys]
    time.sleep(2)
    for number, (key, reply) in enumerate(zip(keys, replies, strict=True)):
        length = other.insist("LLEN", key)
        code = reply.split()[0] if isinstance(reply, Err) else "saved"
        counts[f"{code}, {'applied' if length == 800 else 'not applied'}"] += 1
        counts["before the settle"] += bool(before and before[number] != length)
        counts["wrong"] += length != settled[number]
        counts["wrong"] += code != "UNKNOWN" and (code == "saved") != (length == 800)
verdict(counts["wrong"] > 0, str(dict(counts)))
