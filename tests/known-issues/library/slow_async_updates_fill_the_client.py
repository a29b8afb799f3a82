"""Finished update_async calls keep their places in the client, until it refuses every call.

Trigger: plain use, no fault. A client with a long timeout (ten minutes) runs 140,000 update_async calls whose
function takes 150 ms, never more than 4,000 at a time.
What happens: each call whose function outlasts 100 ms leaves a timer operation in flight until the call's deadline.
After about 131,072 calls the client refuses everything as "too many operations are in flight", even a get on an idle client.
Right: all calls succeed, and the idle client serves gets.
--control: the function returns at once.
"""

import json
import subprocess

from lib_library import *

with cluster() as c:
    ran = subprocess.run(
        [program("FINDS_BIN", "slow_async_updates"), c.config, "0" if CONTROL else "150"],
        capture_output=True,
        text=True,
        timeout=110,
    )
if ran.returncode:
    setup_failed(ran.stderr)
print(ran.stdout.strip())
got = json.loads(ran.stdout)
if not got["fresh_client_works"] or (got["saved"] < 132_000 and not got["idle_gets_failed"]):
    setup_failed("the cluster was too slow, or is down")
conclude(
    got["idle_gets_failed"]
    and f"after {got['saved']} finished calls, the idle client refused {got['idle_gets_failed']} of 10 gets: {got['error']}",
    f"{got['saved']} calls were saved, and the idle client serves gets",
)
