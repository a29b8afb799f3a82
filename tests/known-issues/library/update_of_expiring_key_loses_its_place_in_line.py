"""An update of a key that has a deadline is not given more time in a moving line.

Trigger: plain use, no fault. 150 clients with the default timeout each increment one key once, 100 ms from the replicas.
The key has a lifetime of a day.
What happens: the first prepare only finds the deadline. The real update is then started with a fixed 5 s, and most fail.
Right: docs/library.md, "Waiting in line": each gets 5 s anew while the line moves, so all succeed.
--control: the key has no deadline.
"""

import json
import subprocess

from lib_library import *

with cluster("--rtt", "100") as c:
    ran = subprocess.run(
        [program("FINDS_BIN", "line_on_key"), c.config, "150", "plain" if CONTROL else "ttl"],
        capture_output=True,
        text=True,
        timeout=110,
    )
if ran.returncode:
    setup_failed(ran.stderr)
print(ran.stdout.strip())
got = json.loads(ran.stdout)
conclude(
    got["saved"] < 150
    and f"{150 - got['saved']} of 150 updates failed in a moving line ({got['unknown']} unknown): {got['error']}",
    f"all 150 updates were saved, in {got['seconds']:.0f} s",
)
