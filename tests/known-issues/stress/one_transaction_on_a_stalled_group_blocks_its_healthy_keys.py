"""A transaction that has failed on a stalled group keeps its healthy keys from its gateway's other transactions.

Trigger: two replicas of group 1 (f = 1) are paused. One payment from a customer in group 1 to a merchant
in group 0 fails as NOTAPPLIED, as it should. Customers of group 0 then pay that merchant. Earlier, the
gateway has been through a few stalls of 1.2 s, which raise its patience; --fresh leaves those out.

What happens: the merchant's lock is removed at once, but the gateway's scheduler frees none of an attempt's
keys until all are cleaned up. It waits twenty times the patience for the stalled one: 5 s at least, and up to 100 s.

Right: the next payment between healthy keys works within one timeout. With --control the failing payment
is left out. Errors that name group 1 are not counted: they come from the choice of status record, another bug.
"""

import signal
import sys
import time

from lib_stress import Error, Link, SetUp, cluster, finish


def pay(link, payer, payee):
    return link.send([("MULTI",), ("DECR", payer), ("INCR", payee), ("EXEC",)])[-1]


def main(is_control):
    with cluster("--groups", "2", "--gateways", "10") as c:
        (merchant, customer, *healthy), sick = c.split_keys(1)
        down = [node for node in c.nodes if node.group == 1][:2]
        stall = lambda nodes, which: [node.signal(which) for node in nodes]

        # It needs a gateway whose status record is in group 0. The others show another bug.
        stall(down, signal.SIGSTOP)
        links = (Link(gateway.port) for gateway in c.gateways)
        works = lambda link: not isinstance(pay(link, healthy.pop(), healthy.pop()), Error)
        link = next(filter(works, links), None)
        stall(down, signal.SIGCONT)
        if not link:
            raise SetUp("no gateway can pay during the outage")
        time.sleep(2)

        for _ in range(0 if "--fresh" in sys.argv else 2):
            stall(c.nodes, signal.SIGSTOP)
            link.socket.sendall(f"MSET {healthy.pop()} 1 {healthy.pop()} 1\r\n".encode())
            time.sleep(1.2)
            stall(c.nodes, signal.SIGCONT)
            link.read()
            time.sleep(0.5)

        stall(down, signal.SIGSTOP)
        if not is_control and not isinstance(pay(link, sick[0], merchant), Error):
            raise SetUp("a payment from the stalled group worked")
        began, failures = time.monotonic(), 0
        while (
            isinstance(reply := pay(link, customer, merchant), Error)
            and time.monotonic() < began + 60
        ):
            failures, last = failures + ("group 1" not in reply), reply
        took = time.monotonic() - began
        if failures:
            print(last)
        return failures > 1, f"{failures} payments between healthy keys failed, over {took:.1f} s"


finish(main)
