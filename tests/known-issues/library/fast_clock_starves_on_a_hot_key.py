"""A client whose clock is ahead never gets a turn on a key that others keep updating.

Trigger: six clients increment one key in a loop, 10 ms from the replicas. A seventh does too, with a clock that is 10 s ahead.
What happens: lines are ordered by ballot, and a ballot is its client's clock. Every newcomer goes ahead of the seventh client, so all
its updates time out, while the others' take under a second.
Right: docs/library.md: updates "take turns, oldest first". The seventh client's updates succeed.
--control: its clock is right.
--inherited: the seventh's clock is right too. One `quorate cas` of another key, from a machine ten minutes ahead, ran 14 s before. The
seventh learns that lead from an update of a third key, and starves in the same way.
"""

import json
import subprocess

from lib_library import *

if not shutil.which("faketime"):
    setup_failed("faketime is needed")
with cluster("--rtt", "10") as c:
    loop = program("FINDS_BIN", "hot_key_loop")
    inherited, faked = "--inherited" in sys.argv, ["faketime", "-m", "--exclude-monotonic", "-f"]
    crowd = c.spawn(
        [loop, c.config, "6", "50" if inherited else "36"], stdout=subprocess.PIPE, text=True
    )
    time.sleep(2)
    command = [*faked, "+0" if CONTROL else "+10", loop, c.config, "1", "28"]
    if inherited:
        cas = [
            program("QUORATE_BIN", "quorate"),
            "--config",
            c.config,
            "cas",
            "elsewhere",
            "1",
            "--expect-absent",
        ]
        if subprocess.run(
            [*faked, "+0" if CONTROL else "+600", *cas], capture_output=True
        ).returncode:
            setup_failed("the cas failed")
        time.sleep(14)
        command = [loop, c.config, "1", "28", "third"]
    odd = subprocess.run(command, capture_output=True, text=True, timeout=60)
    crowd = json.loads(crowd.communicate()[0])
if odd.returncode or any(each["failed"] for each in crowd):
    setup_failed(f"{odd.stderr} {crowd}")
[odd] = json.loads(odd.stdout)
print("the six:", [(each["saved"], each["longest_ms"]) for each in crowd], "\nthe seventh:", odd)
conclude(
    odd["failed"]
    and f"the seventh client saved {odd['saved']} updates and {odd['failed']} timed out, while each other client saved {min(each['saved'] for each in crowd)} or more",
    f"the seventh client saved {odd['saved']} updates, and none failed",
)
