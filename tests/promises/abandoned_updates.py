"""Abandons more updates than a namespace has room for, and checks that it recovers by itself."""

import argparse
import itertools
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import LARGE_VALUE, Cluster, Failure, Link, Reply, directory, require, running, wait_until

LOADERS = 40
LOADER_KEYS = 10_000
LOADS = 3
KILLS = 6
IN_FLIGHT = 200
RECOVERY_LIMIT = 30.0
PROBES = itertools.count()


def updates_work(cluster: Cluster) -> bool:
    """Whether every gateway saves new updates, both small and large."""
    for gateway in cluster.gateways:
        probe, link = next(PROBES), Link(gateway)
        if not link.succeeds([("INCR", f"probe/{probe}/{n}") for n in range(100)]):
            return False
        if not link.succeeds([("SETNX", f"probe/{probe}", LARGE_VALUE)]):
            return False
    return True


def pipe_increments(cluster: Cluster, loader: int) -> int:
    """Returns how many of the loader's increments were answered with a count."""
    gateway = cluster.gateways[loader % len(cluster.gateways)]
    lines = "".join(f"INCR piped/{loader}/{n}\r\n" for n in range(LOADER_KEYS))
    command = ["redis-cli", "-h", gateway.host, "-p", str(gateway.port), "--pipe"]
    ran = subprocess.run(command, input=lines, capture_output=True, text=True, check=False)
    counts = re.search(r"errors: (\d+), replies: (\d+)", ran.stdout)
    require(counts and int(counts[2]) == LOADER_KEYS, f"a loader ended with: {ran.stdout[-200:]}")
    with (cluster.root / f"loader-{loader}.errors").open("a") as errors:
        errors.write(ran.stderr)
    return LOADER_KEYS - int(counts[1] if counts else 0)


def flood(cluster: Cluster) -> None:
    saved = [0] * LOADERS
    for _ in range(LOADS):
        with ThreadPoolExecutor(LOADERS) as threads:
            answered = list(threads.map(lambda n: pipe_increments(cluster, n), range(LOADERS)))
        saved = [sum(pair) for pair in zip(saved, answered)]
        took = wait_until("updates work", lambda: updates_work(cluster), RECOVERY_LIMIT)
        print(f"{sum(answered)} piped increments were saved; updates worked {took:.1f} s later")
    link, unknown = Link(cluster.gateways[0]), 0
    for loader in range(LOADERS):
        doubts = (cluster.root / f"loader-{loader}.errors").read_text().count("UNKNOWN ")
        replies = link.insist([("GET", f"piped/{loader}/{n}") for n in range(LOADER_KEYS)])
        counts = [int(reply) for reply in replies if isinstance(reply, bytes)]
        require(max(counts, default=0) <= LOADS, f"loader {loader} had an increment applied twice")
        require(
            saved[loader] <= sum(counts) <= saved[loader] + doubts,
            f"loader {loader} has {sum(counts)}, with {saved[loader]} saved and {doubts} unknown",
        )
        unknown += doubts
    print(f"the counters agree with {sum(saved)} saved and {unknown} unknown increments")


def abandon_large_updates(cluster: Cluster, prefix: str) -> dict[str, Reply]:
    """Kills a gateway that has many large updates in flight, and returns their replies."""
    gateway, keys = cluster.gateways[0], [f"{prefix}/{n}" for n in range(IN_FLIGHT)]
    wait_until("the gateway serves", lambda: Link(gateway).succeeds([("GET", prefix)]))
    with ThreadPoolExecutor(IN_FLIGHT) as threads:
        calls = [threads.submit(Link(gateway).send, [("SETNX", key, LARGE_VALUE)]) for key in keys]
        time.sleep(0.3)
        gateway.kill()
    gateway.start()
    return {key: call.result()[0] for key, call in zip(keys, calls)}


def check_large_updates(cluster: Cluster, replies: dict[str, Reply]) -> int:
    """Returns how many of unknown outcome have taken effect."""
    link, late = Link(cluster.gateways[0]), 0
    for key, reply in replies.items():
        [value] = link.insist([("GET", key)])
        allowed: dict[Reply, list[Reply]] = {
            1: [LARGE_VALUE],
            Failure.NOT_APPLIED: [None],
            Failure.UNKNOWN: [None, LARGE_VALUE],
        }
        require(value in allowed.get(reply, []), f"{key} contradicts SETNX's reply, {reply!r}")
        late += reply is Failure.UNKNOWN and value is not None
    return late


def kill_gateways(cluster: Cluster) -> None:
    replies: dict[str, Reply] = {}
    for kill in range(KILLS):
        replies |= abandon_large_updates(cluster, f"large/{kill}")
    took = wait_until("updates work", lambda: updates_work(cluster), RECOVERY_LIMIT)
    unknown = sum(reply is Failure.UNKNOWN for reply in replies.values())
    late = check_large_updates(cluster, replies)
    print(f"{late} of {unknown} unknown large updates landed; updates worked {took:.1f} s later")


def swap_next_door(cluster: Cluster, config: tuple[str, str], stop: threading.Event) -> list[float]:
    """Each swap of the other namespace must succeed. Returns their times, the shortest last."""
    times: list[float] = []
    cluster.run(*config, "put", "count", "0")
    while not stop.wait(0.05):
        began = time.monotonic()
        cluster.run(*config, "cas", "count", str(len(times) + 1), "--expect", str(len(times)))
        times.append(time.monotonic() - began)
    return sorted(times, reverse=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    args = parser.parse_args()
    binaries, stop = args.binaries.resolve(), threading.Event()
    options = ["--faults", "1", "--liars", "1", "--gateways", "2"]
    with directory(binaries, args.dir) as root, running(binaries, root, *options) as cluster:
        with ThreadPoolExecutor(1) as thread:
            neighbour = thread.submit(swap_next_door, cluster, cluster.add_namespace("other"), stop)
            try:
                kill_gateways(cluster)
                flood(cluster)
            finally:
                stop.set()
        times = neighbour.result()
        print(f"another namespace saved all {len(times)} swaps; the slowest took {times[0]:.2f} s")


if __name__ == "__main__":
    main()
