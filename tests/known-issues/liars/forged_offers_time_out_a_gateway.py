"""With f faulty servers in each group, forged offers keep a gateway checking signatures until commands time out.

Trigger: 40 servers in four groups, f = 3, as in the brief. Three of each group send every client an offer of
2,000 abandoned proposals with wrong signatures, once a second. They are honest in all else.

What happens: the client's one thread checks each offer in a batch, then one by one, then one by one again:
about 170 ms for each server, every 2 s. The allowance is for each server, and nobody is blamed or logged,
so twelve of them take nearly all of its time. Commands end as UNKNOWN or NOTAPPLIED.

Right: no command fails. With --control the same servers send no offers.
"""

import threading
import time

from lib_liars import Error, Link, cluster, finish

SECONDS = 30


def main(is_control):
    with cluster("--faults", "3", "--groups", "4") as c:
        for group in range(4):
            for node in [node for node in c.nodes if node.group == group][:3]:
                node.become_faulty("honest" if is_control else "forged-offers")
        began, results = time.monotonic(), []

        def load(number):
            link, key = Link(c.gateways[0].port), f"k{number}"
            while (sent := time.monotonic()) < began + SECONDS:
                reply = link.one(*[("GET", key), ("SET", key, 1), ("INCR", key)][number % 3])
                if sent > began + 6:
                    results.append(reply)
                time.sleep(0.01)

        threads = [threading.Thread(target=load, args=(number,)) for number in range(24)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        errors = [reply for reply in results if isinstance(reply, Error)]
        print(*{error[:60] for error in errors}, sep="\n")
        return len(errors) * 200 > len(results), f"{len(errors)} of {len(results)} commands failed"


finish(main)
