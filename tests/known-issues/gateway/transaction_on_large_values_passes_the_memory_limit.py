"""A transaction that deletes large values takes the gateway past 64 MiB for one connection.

Trigger: 200 keys of 1 MB each, and `MULTI`, `DEL` of all of them, `EXEC`: a request of 2 KB that writes no value.
That is what docs/gateway.md advises for an atomic DEL, and what redis-py's default pipeline sends.

What happens: the transaction is refused once its keys hold 32 MiB, but it has several copies of each value by then,
outside the gateway's budget.

What is right: it commits or is refused, with the connection holding about 64 MiB at most (docs/limits.md).

--control sends the DEL without MULTI.
"""

import os
import time

from lib_gateway import CONTROL, Cluster, run

KEYS = [f"blob{n}" for n in range(200)]


def main():
    with Cluster() as cluster:
        loader = cluster.gateway().ready().conn()
        for key in KEYS:
            loader.insist("SET", key, os.urandom(1_000_000))
        gateway = cluster.gateway().ready()
        conn = gateway.conn()
        conn.insist("SET", "warm", 1)
        before, delete = gateway.memory(), ("DEL", *KEYS)
        reply = conn.pipeline([delete] if CONTROL else [("MULTI",), delete, ("EXEC",)])[-1]
        time.sleep(3)
        growth = gateway.memory() - before
        print(f"the reply: {reply!r}")
        return growth > 80, f"one connection made the gateway's peak memory grow by {growth} MiB"


run(main)
