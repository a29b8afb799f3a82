"""In a full namespace, large overwrites get small transactions refused, though none adds anything.

Each of 16 callers replaces three values of 1 MB with MSET, and a bystander replaces two of 100
bytes. With --control there is no quota.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Cluster, Gateway, Reply, errors, verdict

CALLERS = 16
SMALL = ("MSET", "s1", "x" * 100, "s2", "x" * 100)


def overwrite(caller: int) -> None:
    redis = gateways[caller % 2].connect()
    while time.monotonic() < end:
        pairs = [(f"k{3 * caller + index}", os.urandom(1_000_000)) for index in range(3)]
        redis("MSET", *pairs[0], *pairs[1], *pairs[2])


cluster = Cluster()
with open("app.toml", "a") as config:
    config.write("timeout_ms = 8000\n")
gateways = [Gateway(cluster) for _ in range(3)]
bystander = gateways[2].connect()
for number in range(3 * CALLERS):
    bystander.insist("SET", f"k{number}", os.urandom(1_000_000))
bystander.insist(*SMALL)
if not CONTROL:
    usage = json.loads(cluster.run("--json", "namespace", "usage"))
    cluster.run("namespace", "quota", usage["namespaces"][0]["namespace"], "40MiB")
time.sleep(2)
end = time.monotonic() + 20
replies: list[Reply] = []
with ThreadPoolExecutor(CALLERS) as pool:
    writers = pool.map(overwrite, range(CALLERS))
    while time.monotonic() < end:
        replies.append(bystander(*SMALL))
        time.sleep(0.1)
    list(writers)
refused = [error for error in errors(replies) if "quota" in error]
verdict(bool(refused), f"{len(refused)} of {len(replies)} small MSETs were refused: {refused[:1]}")
