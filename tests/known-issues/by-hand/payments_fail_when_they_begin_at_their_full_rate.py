"""Payments to a busy merchant fail in their first seconds, at a rate that is served later.

Trigger: they begin at once through 16 new gateways, which have yet to agree on a home.
--control first pays the merchant at a tenth of that rate.
"""

import random

from harness import CONTROL, Command, Gateway, Lab, need, verdict
from harness.crowd import Crowd, payment


def request(_: int) -> list[Command]:
    return [payment(str(random.randrange(50_000)), "shop")]


cluster = Lab(30)
for start in range(1, 4 if CONTROL else 11):
    gateways = [Gateway(cluster) for _ in range(16)]
    for gateway in gateways:
        gateway.connect().insist("GET", "warm")
    if CONTROL:
        Crowd(request, gateways, 100, 5, rate=60).wait()
    calls = Crowd(request, gateways, 1000, 8, rate=600).wait()
    need(not calls.sent_in(4).failed(), "the machine is too busy for this load")
    if calls.failed():
        break
    for gateway in gateways:
        gateway.stop()
verdict(calls.failed() > 0, f"at start {start}, {calls}")
