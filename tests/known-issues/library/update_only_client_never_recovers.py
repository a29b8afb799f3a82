"""After a slow spell, a client that only makes updates stays throttled for good.

Trigger: a client whose only calls are updates (counters, compare-and-swaps). 4,000 workers each increment a key of their own once a second.
For 25 s the network is slow: its round trip goes from 20 ms to 300 ms. Then all is well again.
What happens: the flow controller's limit falls to 8 or fewer. At that size the client sends no batch that can raise it again, so
it runs at most 8 updates at a time, and refuses the others as overloaded, for as long as it lives. One get ends it.
Right: within 20 s of the spell's end, updates no longer fail.
--control: no slow spell.
"""

import json
import subprocess
import threading

from lib_library import *

with cluster() as c:
    relays = Relays(c, delay=0.01)
    load = c.spawn(
        [program("FINDS_BIN", "updates_only"), c.config, "4000", "100"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    seconds = []
    threading.Thread(
        target=lambda: [seconds.append(json.loads(line)) for line in load.stdout], daemon=True
    ).start()

    def measure(label, length):
        time.sleep(length)
        last = seconds[-length:]
        saved, failed = (
            sum(s["saved"] for s in last) // length,
            sum(s["failed"] for s in last) // length,
        )
        error = max(s["error"] for s in last)
        print(f"{label}: {saved} saved and {failed} failed a second {error}")
        return saved, failed, error

    time.sleep(2)
    before = measure("before", 3)
    if before[1] or not before[0]:
        setup_failed("the load fails with no fault")
    relays.delay = 0.01 if CONTROL else 0.15
    measure("the slow spell", 25)
    relays.delay = 0.01
    measure("0 to 20 s after", 20)
    after = measure("20 to 40 s after", 20)
    load.stdin.write("get\n")
    load.stdin.flush()
    time.sleep(4)
    measure("after one get", 3)
conclude(
    after[1]
    and f"40 s after the network was well again, the client saved {after[0]} updates a second (before: {before[0]}), "
    f"and {after[1]} a second failed: {after[2]}",
    f"the client saves {after[0]} updates a second, and none fails",
)
