"""An MGET that meets a transaction of 1,000 keys starts a million reads, which swamp the gateway.

Trigger: replicas are 40 ms away. One gateway gets an MSET of 1,000 tiny values once a second. Three connections of another
gateway read those keys with MGET, and a bystander there SETs a key of its own. There is no fault.
Happens: each of an MGET's 1,000 gets checks all 999 other keys by itself. The second gateway's memory passes 1 GiB, and
the bystander's commands fail as overloaded or time out.
Right: memory stays within 64 MiB a connection and 1 GiB in all, and no caller takes everything.
--control: the MSET writes 1,000 other keys.
"""

import threading
import time
from collections import Counter

from lib_txn import CONTROL, Cluster, Err, run

SECONDS, READERS = 40, 3


def main():
    with Cluster("--gateways", 2, "--rtt", 40, lab=True) as cluster:
        keys, stop = [f"price/{n}" for n in range(1000)], threading.Event()
        written = [f"other/{n}" for n in range(1000)] if CONTROL else keys
        tally = {name: Counter() for name in ["MSET", "MGET", "SET"]}

        def repeat(gateway, pause, command):
            link = cluster.connect(gateway)
            while not stop.is_set():
                words = command()
                reply = link.do(*words)
                tally[words[0]][reply if isinstance(reply, Err) else "ok"] += 1
                time.sleep(pause)

        def peak():
            with open(f"/proc/{cluster.gateways[1].entry['pid']}/status") as status:
                return next(
                    int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM")
                )

        loads = [
            (0, 1, lambda: ["MSET", *(word for key in written for word in (key, time.time()))])
        ]
        loads += [(1, 0.05, lambda: ["MGET", *keys])] * READERS + [
            (1, 0.01, lambda: ["SET", "own", 1])
        ]
        threads = [threading.Thread(target=repeat, args=load) for load in loads]
        [thread.start() for thread in threads]
        end = time.monotonic() + SECONDS
        while time.monotonic() < end and peak() <= 1024:
            time.sleep(0.1)
        stop.set()
        [thread.join() for thread in threads]
        megabytes = peak()
    for name, replies in tally.items():
        print(name, dict(replies))
    failed = sum(tally["SET"].values()) - tally["SET"]["ok"]
    text = f"the gateway's memory reached {megabytes} MiB with 4 connections, and {failed} of the bystander's SETs failed"
    return megabytes > 512, text


run(main)
