"""A pipeline of go-redis, which has one timeout in all, times out if its keys hold 6 MB.

Trigger: one of its keys is hot, so it goes to a home.
--control leaves that key's other writers out.
"""

import time

from harness import CONTROL, Gateway, Home, Lab, errors, need, transaction, verdict
from harness.crowd import Crowd

cluster = Lab(40)
gateways = [Home(cluster) for _ in range(2)]
loader, failures = Gateway(cluster, True, ["--unordered-pipelines"]).connect(), 0
for turn in range(3):
    keys = [f"page/{turn}/{number}" for number in range(60)]
    loader.store([("SET", key, "v" * 100_000) for key in keys])
    if not CONTROL:
        Crowd(lambda payer: transaction(("INCR", "hot"), ("DECR", payer)), gateways, 4, 4)
    time.sleep(2.5)
    origin = max(gateways, key=Home.sent_home)
    need(CONTROL or origin.sent_home(), "there is no home")
    commands = [("INCR", "hot"), *(("EXPIRE", key, 3600) for key in keys)]
    failures += bool(errors(origin.connect("go-redis(,go1.23.4)").pipeline(commands)))
verdict(failures > 1, f"{failures} of 3 pipelines failed")
