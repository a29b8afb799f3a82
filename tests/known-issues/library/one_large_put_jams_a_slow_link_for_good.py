"""One large put over a slow link makes every later call of that client fail, for good.

Trigger: plain use, no fault. The client reaches the default group of ten replicas over a 10 Mbit/s uplink. It puts one 1 MiB value,
which needs 8.4 s of the link, and so ends as unknown after 5 s. After that it only gets a small key.
What happens: the replicas all save the put. But the client sends it again every 5 s, and has stopped listening for each copy's
votes before they come. The copies queue faster than the link drains, so the put stays in doubt and every get times out.
Right: the put is finished, and the gets work again. The script allows 60 s.
--control: the value has 400 KiB, which the link carries within the timeout.
"""

import json
import subprocess

from lib_library import *

with cluster("--faults", "3") as c:
    relays = Relays(c)
    relays.uplink = 10_000_000 // 8
    size = 400 << 10 if CONTROL else 1 << 20
    ran = subprocess.run(
        [program("FINDS_BIN", "one_put_then_gets"), c.config, str(size), "85", "put"],
        capture_output=True,
        text=True,
        timeout=110,
    )
    carried, relays.uplink = relays.carried[0], None
    stored = subprocess.run(
        [program("QUORATE_BIN", "quorate"), "--config", c.config, "get", "--raw", "large"],
        capture_output=True,
    )
if ran.returncode:
    setup_failed(ran.stderr)
put, *gets = map(json.loads, ran.stdout.splitlines())
late = [get for get in gets if get["at"] >= 60]
failed = [get for get in late if get["error"]]
print(
    put, f"\nanother client reads {len(stored.stdout)} bytes; the link carried {carried >> 20} MiB"
)
print(f"{sum(bool(get['error']) for get in gets)} of {len(gets)} gets failed; the last: {gets[-1]}")
conclude(
    failed
    and f"over 60 s after one put, {len(failed)} of {len(late)} small gets failed, and the link has carried {carried >> 20} MiB: {failed[-1]['error'][:70]}",
    f"all {len(late)} gets after 60 s succeeded",
)
