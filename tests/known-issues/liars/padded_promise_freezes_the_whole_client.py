"""One faulty server freezes a gateway for seconds with each update, so that reads of other keys time out.

Trigger: the server answers a prepare with 35,000 made-up proposals (7 MB), and then 40,000 notices of
14 bytes each. One honest server is 60 ms away, as with a distant provider. One client sends INCR.

What happens: each notice makes the client decide the round again, which searches all those proposals
several times. The client takes in 256 KiB of a server's frames before it reads another's, and never
blames the sender. So its one thread is busy for seconds, and every command of every connection waits.

Right: reads and updates succeed, since three honest servers are up. With --control the server sends
the same promise, and no notices.
"""

import threading
import time

from lib_liars import Error, Link, Relay, cluster, finish

SECONDS = 20


def main(is_control):
    with cluster() as c:
        c.nodes[0].become_faulty("padded-promises", 35000, 0 if is_control else 40000)
        Relay(c.nodes[3]).delay = 0.03
        c.await_voting()
        end, results = time.monotonic() + SECONDS, {"GET": [], "INCR": []}

        def load(command, key, pause):
            link = Link(c.gateways[0].port)
            while (began := time.monotonic()) < end:
                reply = link.one(command, key)
                results[command].append((time.monotonic() - began, reply))
                time.sleep(pause)

        threads = [
            threading.Thread(target=load, args=a)
            for a in [("GET", "other", 0.01), ("INCR", "n", 0.2)]
        ]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        lost = 0
        for command, each in results.items():
            errors = [(took, reply) for took, reply in each if isinstance(reply, Error)]
            print(
                f"{command}: {len(each) - len(errors)} answered, {len(errors)} failed", errors[-1:]
            )
            lost += sum(took for took, _ in errors) if command == "GET" else 0
        return (
            lost > SECONDS / 4,
            f"GETs of another key spent {lost:.0f} of {SECONDS} s in timing out",
        )


finish(main)
