"""On a Unix socket, one caller that is slow to read a reply makes SIGUSR2 fail the others' writes.

Trigger: a worker has yet to read the reply to its GET.
--control has it read its reply and close.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import CONTROL, Cluster, Process, Redis, Reply, errors, verdict, wait_until

ADDRESS = str(Path("socket").absolute())


def write(number: int) -> Reply:
    time.sleep(0.1 + number / 10)
    try:
        return Redis(ADDRESS)("SET", number, 1)
    except ConnectionError:
        return None


gateway = Process(Cluster(), "gateway", "gateway", "--listen", f"unix:{ADDRESS}")
wait_until("the gateway listens", lambda: "gateway listening" in gateway.log())
worker = Redis(ADDRESS)
worker.insist("SET", "warm", 1)
worker.send([("GET", "warm")])
time.sleep(1)
gateway.child.send_signal(signal.SIGUSR2)
if CONTROL:
    worker.read()
    worker.socket.shutdown(2)
with ThreadPoolExecutor(20) as pool:
    failed = errors(pool.map(write, range(20)))
verdict(bool(failed), f"{len(failed)} of 20 SETs failed: {failed[:1]}")
