"""An update that was in flight at a restore replaces a write that was saved after it.

A gateway that increments keys is paused. The disks are restored, and another gateway settles each key and
sets it to a million. The first gateway goes on. No key may fall below that. --control leaves the restore out.
"""

import threading
import time

from harness import CONTROL, Cluster, Gateway, verdict, wait_until

MILLION = 10**6
cluster = Cluster()
first, second = Gateway(cluster, is_patient=True), Gateway(cluster).connect()


def lost_writes(keys: list[str]) -> list[str]:
    stop = threading.Event()

    def count(key: str) -> None:
        redis = first.connect()
        while not stop.is_set():
            redis("INCR", key)

    def value(key: str) -> int:
        reply = second.insist("GET", key)
        return int(reply) if isinstance(reply, bytes) else 0

    threads = [threading.Thread(target=count, args=(key,), daemon=True) for key in keys]
    for thread in threads:
        thread.start()
    wait_until("the counters run", lambda: value(keys[-1]))
    cluster.copy_disks()
    copied = value(keys[-1])
    wait_until("the counters leave the copy behind", lambda: value(keys[-1]) > copied + 50)
    first.pause()
    stop.set()
    cluster.reboot(from_copies=not CONTROL)
    for key in keys:
        second.insist("SETTLE", key)
        second.insist("SET", key, MILLION)
    first.resume()
    for thread in threads:
        thread.join()
    time.sleep(1)
    return [key for key in keys if value(key) < MILLION]


# The pause must meet an update between its two phases, which nearly every round does.
for number in range(1 if CONTROL else 8):
    if lost := lost_writes([f"{number}:{n}" for n in range(24)]):
        verdict(True, f"in round {number}, {len(lost)} of 24 keys lost their saved SET")
verdict(False, "no key lost its SET")
