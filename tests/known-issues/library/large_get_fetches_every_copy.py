"""A 1 MiB value can't be read over a 10 Mbit/s link, though the link carries it in under a second.

Trigger: plain use, no fault. `quorate get` of a 1 MiB value, from the default group of ten replicas, over 10 Mbit/s.
What happens: the value is late by the hedge of a few milliseconds, so the client asks all ten members for the whole record. The copies
share the link, none ends within 5 s, and the get exits with 3 every time.
Right: the get succeeds.
--control: the value has 100 KiB.
"""

import subprocess

from lib_library import *

with cluster("--faults", "3") as c:
    quorate, relays, results = (
        [program("QUORATE_BIN", "quorate"), "--config", c.config],
        Relays(c),
        [],
    )
    if subprocess.run(
        [*quorate, "put", "large", "--file", "-"],
        input=b"v" * (100 << 10 if CONTROL else 1 << 20),
        capture_output=True,
    ).returncode:
        setup_failed("the put failed")
    time.sleep(1)
    relays.uplink = relays.downlink = 10_000_000 // 8
    for _ in range(3):
        before = relays.carried[1]
        results.append(
            (
                subprocess.run([*quorate, "get", "large"], capture_output=True).returncode,
                (relays.carried[1] - before) >> 10,
            )
        )
        time.sleep(1)
print("exit code and KiB received:", results)
failed = sum(code != 0 for code, _ in results)
conclude(
    failed and f"{failed} of 3 gets timed out, after receiving {results[0][1]} KiB for one value",
    "all three gets succeeded",
)
