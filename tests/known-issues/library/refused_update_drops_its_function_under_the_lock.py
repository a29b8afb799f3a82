"""An update that is refused as overloaded deadlocks the whole client, if dropping its function calls the client.

Trigger: the update's function owns a guard whose Drop starts a delete, without waiting for it. The client's byte budget is full.
What happens: the refused function is dropped while the submission queue's mutex is held. The call never returns, and the client's thread stops too.
Right: the update fails at once as not applied.
--control: the budget is not full.
"""

import subprocess

from lib_library import *

with cluster() as c:
    ran = subprocess.run(
        [
            program("FINDS_BIN", "guard_in_refused_update"),
            c.config,
            "10" if CONTROL else str(1 << 20),
        ],
        capture_output=True,
        text=True,
        timeout=60,
    )
if ran.returncode:
    setup_failed(ran.stderr)
conclude(
    ran.stdout.strip() == "hung" and "`update` had not returned after 15 s, with a timeout of 5 s",
    ran.stdout.strip(),
)
