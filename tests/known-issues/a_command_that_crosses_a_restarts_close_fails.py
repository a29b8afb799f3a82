"""SIGUSR2 closes a busy connection just as its caller sends a command, which then never runs.

Trigger: callers send without checking their connections first, as ioredis does.
--control sends no signal.
"""

import signal
import time

from harness import CONTROL, Cluster, Gateway, verdict, wait_until
from harness.crowd import Crowd

gateway = Gateway(Cluster(), is_patient=True)
for restart in range(1, 3 if CONTROL else 20):
    crowd = Crowd(lambda caller: [("INCR", caller)], [gateway], 20, seconds=3)
    time.sleep(0.5)
    if not CONTROL:
        gateway.child.send_signal(signal.SIGUSR2)
        wait_until("it restarts", lambda: gateway.log().count("gateway listening") > restart)
    if crossed := sum(call.error == "closed" for call in crowd.wait()):
        break
verdict(crossed > 0, f"{crossed} commands crossed their connections' closes")
