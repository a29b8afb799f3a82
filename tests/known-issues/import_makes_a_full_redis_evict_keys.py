"""`import --from` refuses a Redis that evicts keys, but only after it has evicted some for it.

Trigger: that Redis is at its `maxmemory`, so it must make room for the connection.
--control sets `noeviction` first, as the manual says.
"""

import os
import re
import socket
import subprocess

from harness import CONTROL, PORTS, Cluster, Redis, need, verdict, wait_until


def evicted() -> int:
    return int(re.findall(r"evicted_keys:(\d+)", str(source("INFO", "stats")))[0])


cluster, port = Cluster(), next(PORTS)
options = f"--port {port} --bind 127.0.0.1 --maxmemory 4mb --maxmemory-policy allkeys-lru"
subprocess.Popen(["valkey-server", *options.split()], stdout=subprocess.DEVNULL)
wait_until("Valkey listens", lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0)
source = Redis(port)
for turn in range(1 if CONTROL else 10):
    filled = evicted() + 2000
    while evicted() < filled:
        for _ in range(100):
            source("SET", os.urandom(8).hex(), "v" * 100)
    if CONTROL:
        source("CONFIG", "SET", "maxmemory-policy", "noeviction")
    before = evicted()
    ran = cluster.attempt("import", "--from", f"redis://127.0.0.1:{port}")
    need(CONTROL or "maxmemory" in ran.stderr, f"it was not refused: {ran.stderr}")
    if lost := evicted() - before:
        break
verdict(lost > 0, f"the source evicted {lost} keys")
