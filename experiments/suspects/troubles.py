"""Callers that run beside kills, restarts and pauses."""

import random
import signal
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Gateway


def beside_faults(
    cluster: Cluster,
    gateways: Sequence[Gateway],
    callers: Sequence[Callable[[threading.Event], object]],
    seconds: float,
) -> int:
    """Returns how many faults there were."""
    done, end, count = threading.Event(), time.monotonic() + seconds, 0
    with ThreadPoolExecutor(len(callers)) as pool:
        running = [pool.submit(caller, done) for caller in callers]
        while time.monotonic() < end:
            time.sleep(1)
            count += 1
            gateway, stalled = random.choice(gateways), random.sample(cluster.replicas, 2)
            match random.randrange(4):
                case 0:
                    gateway.stop()
                    gateway.start()
                case 1:
                    gateway.child.send_signal(signal.SIGUSR2)
                case fault:
                    paused = [gateway] if fault == 2 else stalled
                    for process in paused:
                        process.pause()
                    time.sleep(random.choice([0.3, 1.4, 2.8]))
                    for process in paused:
                        process.resume()
        done.set()
        for caller in running:
            caller.result()
    return count
