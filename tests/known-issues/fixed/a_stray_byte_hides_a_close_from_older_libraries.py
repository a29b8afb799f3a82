"""A library gets a lone `-` ahead of a restart's close, though it then never finds the close.

Trigger: busy callers give the names and versions of valkey-py, and of redis-py before 8.2.
--control has them give no name.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, Gateway, Redis, verdict

RELEASES = [("redis-py", "6.4.0"), ("redis-py", "8.1.0"), ("valkey-py", "6.2.0")]


def gets_stray_byte(caller: Redis) -> bool:
    while True:
        caller.send([("INCR", caller.socket.fileno())])
        if not (line := caller.file.readline()).endswith(b"\n"):
            return bool(line)


gateway = Gateway(Cluster(), is_patient=True)
callers = [gateway.connect(None if CONTROL else name) for name, _ in RELEASES]
for caller, (_, version) in zip(callers, RELEASES, strict=True):
    caller.store([("CLIENT", "SETINFO", "LIB-VER", version), ("SET", "warm", 1)])
with ThreadPoolExecutor(len(callers)) as pool:
    ends = pool.map(gets_stray_byte, callers)
    gateway.child.send_signal(signal.SIGUSR2)
    strays = sum(ends)
verdict(strays > 0, f"{strays} callers got a stray byte")
