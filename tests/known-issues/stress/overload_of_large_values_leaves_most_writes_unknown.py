"""Past capacity, puts of large values are not refused: nearly all end as UNKNOWN, and almost none as OK.

Trigger: plain use with no fault. The replicas are 250 ms away, so that the capacity is the same on any
machine: a client's 8 MiB of unfinished batches make about 150 puts of 200 KB a second. 400 connections
of one gateway each send a SET, wait for its reply, and send the next.

What happens: the flow controller counts operations and sees no queue at the replicas, so it admits all.
They wait in the outbox, which is first in, first out, and signs a put however little of its time is left.
So each is signed just before its deadline. It lasts for as long as the load does.

Right: the excess is refused as NOTAPPLIED, and few writes are unknown (docs/choosing-replicas.md).
With --control there are 60 connections, which is within capacity.
"""

import collections
import threading
import time

from lib_stress import Error, Link, SetUp, cluster, finish

VALUE, WARM_UP, SECONDS = b"v" * 200_000, 5, 15


def main(is_control):
    with cluster("--rtt", "250", program=("quorate-lab", "cluster")) as c:
        links = [Link(c.gateways[0].port) for _ in range(60 if is_control else 400)]
        if links[0].one("SET", "first", VALUE) != b"OK":
            raise SetUp("the first write failed")
        replies, began = [], time.monotonic()

        def write(number, link):
            time.sleep(2 * number / len(links))
            while time.monotonic() < began + SECONDS:
                reply = link.one("SET", f"k{number % 100}", VALUE)
                if WARM_UP < time.monotonic() - began < SECONDS:
                    replies.append(reply.split()[0] if isinstance(reply, Error) else "OK")
                if isinstance(reply, Error):
                    time.sleep(0.05)

        threads = [threading.Thread(target=write, args=each) for each in enumerate(links)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        count = collections.Counter(replies)
        said = ", ".join(f"{count[kind]} {kind}" for kind in ("OK", "NOTAPPLIED", "UNKNOWN"))
        return count["UNKNOWN"] > count[
            "OK"
        ] / 4, f"in {SECONDS - WARM_UP} s of steady load: {said}"


finish(main)
