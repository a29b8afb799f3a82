"""Transactions that write one hot key and read another can time out.

Trigger: no fault. Two groups, two gateways and 120 connections run MULTI, INCR of one of four keys, GET of one of them,
INCR of their own key, and EXEC. Over 1% fail with "other transactions held or kept changing the keys".
--control: the GET is an INCRBY 0, so that every key is locked and no validation fails.
"""

import collections
import random

from lib_contention import *


def test():
    with Cluster(groups=2) as c:
        gateways = [
            c.gateway(c.issue(f"w{n}")) for n in range(int(os.environ.get("GATEWAYS", "2")))
        ]
        [it.insist("SET", "first", 1) for it in gateways]
        end, ends = time.monotonic() + 10, collections.Counter()

        def hot():
            return f"hot{random.randrange(4)}"

        def work(n):
            link = Resp(gateways[n % len(gateways)].port)
            while time.monotonic() < end:
                read = ("INCRBY", hot(), 0) if CONTROL else ("GET", hot())
                reply = link.pipe(
                    [("MULTI",), ("INCR", hot()), read, ("INCR", f"own{n}"), ("EXEC",)]
                )[-1]
                ends.update(["ok" if isinstance(reply, list) else reply[:60]])

        threads = [threading.Thread(target=work, args=(n,)) for n in range(120)]
        [it.start() for it in threads], [it.join() for it in threads]
        return ends["ok"] < 0.99 * sum(ends.values()), str(dict(ends))


main(test)
