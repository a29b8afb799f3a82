"""SIGUSR2 cuts off the reply to an LPOP that its caller is slow to read, and the jobs are lost.

Trigger: one reply is more than the socket holds. Another is all in the socket, and reads follow it.
--control sends no signal.
"""

import signal
import time
from contextlib import suppress

from harness import CONTROL, Cluster, Gateway, verdict

JOB = b"x" * 100_000

gateway = Gateway(Cluster(), is_patient=True)
workers = {jobs: gateway.connect() for jobs in (70, 5)}
for jobs, worker in workers.items():
    for _ in range(jobs):
        worker.store([("RPUSH", jobs, JOB)])
    worker.send([("LPOP", jobs, jobs)])
    worker.file.peek(1)
time.sleep(0.5)
workers[5].send([("GET", "other")])
time.sleep(0.5)
if not CONTROL:
    gateway.child.send_signal(signal.SIGUSR2)
time.sleep(3)
workers[5].send([("GET", "other")])
cut = set(workers)
for jobs, worker in workers.items():
    with suppress(ConnectionError):
        if worker.read() == [JOB] * jobs:
            cut.remove(jobs)
verdict(bool(cut), f"the pops of so many jobs were cut off: {cut}")
