"""Writers that are paused while they wait for a hot key block its updates for 100 ms or more each, one after another.

Trigger: 600 separate library clients increment one key, and their process is paused (SIGSTOP, as a frozen
container is). A gateway is then sent INCR of that key. All replicas are honest and healthy.

What happens: each replica still gives every paused waiter a whole turn, though their timeouts have long passed.
A newcomer joins the end of that line. So the key takes no update for about 45 s, and for minutes with
5,000 writers, and the error blames all four replicas.

Right: INCR works within 20 s. With --control the process is killed instead.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from lib_stress import Error, Link, SetUp, cluster, finish

WRITERS, LIMIT = int(os.environ.get("WRITERS", "600")), 20


def main(is_control):
    with cluster() as c:
        command = [
            Path(os.environ["FINDS_BIN"]) / "crowd",
            c.root / "client/client.toml",
            "hot",
            str(WRITERS),
        ]
        crowd = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        c.extra.append(crowd)
        if crowd.stdout.readline() != "running\n":
            raise SetUp("the writers did not start")
        crowd.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
        link, began, errors = Link(c.gateways[0].port), time.monotonic(), []
        while time.monotonic() < began + 90 and isinstance(reply := link.one("INCR", "hot"), Error):
            errors.append(reply)
        took = time.monotonic() - began
        print(*errors[-1:])
        return took > LIMIT, f"{len(errors)} INCRs failed in a row, over {took:.1f} s"


finish(main)
