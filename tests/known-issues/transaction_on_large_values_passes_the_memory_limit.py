"""A transaction that deletes large values takes the gateway past 64 MiB for one connection.

Trigger: 200 keys of 1 MB each, and `MULTI`, `DEL` of all of them, `EXEC`: a request of 2 KB that writes no value.
That is what docs/gateway.md advises for an atomic DEL, and what redis-py's default pipeline sends.

What happens: the transaction is refused once its keys hold 32 MiB, but it has several copies of each value by then,
outside the gateway's budget.

What is right: it commits or is refused, with the connection holding about 64 MiB at most (docs/limits.md).

--control sends the DEL without MULTI.
"""

import os
from pathlib import Path

from harness import CONTROL, Cluster, Command, Gateway, eventually, verdict

KEYS = [f"blob{n}" for n in range(200)]


def peak_mebibytes(gateway: Gateway) -> int:
    status = Path(f"/proc/{gateway.child.pid}/status").read_text().split()
    return int(status[status.index("VmHWM:") + 1]) // 1024


cluster = Cluster()
loader = Gateway(cluster).connect()
for key in KEYS:
    loader.insist("SET", key, os.urandom(1_000_000))
gateway = Gateway(cluster, is_patient=True)
redis = gateway.connect()
redis.insist("SET", "warm", 1)
before = peak_mebibytes(gateway)
commands: list[Command] = [("MULTI",), ("DEL", *KEYS), ("EXEC",)]
# The peak depends on how many reads are under way at the refusal, so there are several rounds.
for _ in range(1 if CONTROL else 20):
    print(redis.pipeline(commands[1:2] if CONTROL else commands)[-1])
    if eventually(lambda: peak_mebibytes(gateway) - before > 80, limit=3):
        break
growth = peak_mebibytes(gateway) - before
verdict(growth > 80, f"one connection made the gateway's peak memory grow by {growth} MiB")
