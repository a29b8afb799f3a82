"""One large update over a slow link makes every later call of that client fail, for good.

Trigger: plain use, no fault. The only writer reaches the default group of ten replicas over a link of 10 Mbit/s each way. It
creates one 1 MiB value, which ends as unknown after 5 s. After that it only gets a small key.
What happens: every replica sends the writer the whole proposal for adoption every 2 s, whether or not the last copy has left.
That is 42 Mbit/s. The queue never drains, the adoption never ends, and every get times out.
Right: the gets work again. The script allows 70 s, which is twice what the link needs to carry the value from and to each replica twice.
--control: the value has 400 KiB, which the link carries within the timeout.
"""

import json
import subprocess

from lib_library import *

with cluster("--faults", "3") as c:
    relays = Relays(c)
    relays.uplink = relays.downlink = 10_000_000 // 8
    size = 400 << 10 if CONTROL else 1 << 20
    ran = subprocess.run(
        [program("FINDS_BIN", "one_put_then_gets"), c.config, str(size), "95", "create"],
        capture_output=True,
        text=True,
        timeout=115,
    )
    carried, relays.uplink, relays.downlink = relays.carried[1], None, None
    stored = subprocess.run(
        [program("QUORATE_BIN", "quorate"), "--config", c.config, "get", "--raw", "large"],
        capture_output=True,
    )
if ran.returncode:
    setup_failed(ran.stderr)
put, *gets = map(json.loads, ran.stdout.splitlines())
late = [get for get in gets if get["at"] >= 70]
failed = [get for get in late if get["error"]]
print(
    put,
    f"\nanother client reads {len(stored.stdout)} bytes; the replicas sent the client {carried >> 20} MiB",
)
print(f"{sum(bool(get['error']) for get in gets)} of {len(gets)} gets failed; the last: {gets[-1]}")
conclude(
    failed
    and f"over 70 s after one create, {len(failed)} of {len(late)} small gets failed, and the replicas have sent {carried >> 20} MiB: {failed[-1]['error'][:70]}",
    f"all {len(late)} gets after 70 s succeeded",
)
