"""A home whose machine is full."""

import os
import random
import subprocess

from harness import CONTROL, Command, Home, Lab, metric, need, shell
from harness.crowd import Calls, Crowd, payment


def request(_: int) -> list[Command]:
    return [payment(str(random.randrange(50_000)), "shop")]


def pay_through_a_crowded_home() -> Calls:
    """Three gateways take 1,000 payments a second for 20 s. Their home has one core."""
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    cluster = Lab(2)
    gateways = [Home(cluster) for _ in range(4)]
    Crowd(request, gateways, 100, 3, rate=100).wait()
    gateways.sort(key=lambda gateway: metric(gateway.metrics, "hosted"))
    home = gateways.pop()
    need(metric(home.metrics, "hosted"), "there is no home")
    shell(f"taskset --all-tasks --pid --cpu-list {core} {home.child.pid} >/dev/null")
    for _ in range(0 if CONTROL else 8):
        subprocess.Popen(["taskset", "--cpu-list", str(core), "sh", "-c", "while :; do :; done"])
    return Crowd(request, gateways, 1500, 20, rate=1000).wait()
