"""Fills a namespace past its quota, empties it and evicts it, while replicas and gateways fail."""

import argparse
import itertools
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from abandoned_updates import swap_next_door
from rig import Cluster, Command, Failure, Link, Reply, directory, require, running, wait_until

QUOTA = 16 << 20
OVERDRAFT = 32 << 20
VALUE = b"v" * 20_000
WRITERS = 6


def fill(cluster: Cluster, writer: int, stop: threading.Event) -> dict[str, Reply]:
    """Creates keys by puts or by updates, and returns each reply."""
    link, name = Link(cluster.gateways[writer % 2]), "SET" if writer < WRITERS // 2 else "SETNX"
    replies: dict[str, Reply] = {}
    for batch in itertools.count():
        keys = [f"{writer}/{batch}/{n}" for n in range(5)]
        replies |= zip(keys, link.send([(name, key, VALUE) for key in keys]))
        if stop.wait(0.1):
            break
    return replies


def check(cluster: Cluster, replies: dict[str, Reply]) -> list[str]:
    """Returns the keys that exist."""
    reads: list[Command] = [("GET", key) for key in replies]
    values = dict(zip(replies, Link(cluster.gateways[0]).insist(reads)))
    for key, reply in replies.items():
        if reply is not Failure.UNKNOWN:
            expected = None if reply is Failure.NOT_APPLIED else VALUE
            require(values[key] == expected, f"{key} contradicts its write's reply, {reply!r}")
    present = [key for key in values if values[key] is not None]
    stored = len(present) * len(VALUE)
    require(stored <= QUOTA + OVERDRAFT, f"the namespace holds {stored} bytes")
    return present


def overfill(cluster: Cluster) -> dict[str, Reply]:
    stop, draw = threading.Event(), random.Random(1)
    with ThreadPoolExecutor(WRITERS) as threads:
        jobs = [threads.submit(fill, cluster, writer, stop) for writer in range(WRITERS)]
        try:
            for _ in range(12):
                time.sleep(draw.uniform(0.3, 1))
                draw.choice(cluster.gateways).restart()
                draw.choice(cluster.replicas).process.restart()
        finally:
            stop.set()
    return {key: reply for job in jobs for key, reply in job.result().items()}


def stored_bytes(data_dir: Path) -> int:
    return sum(file.stat().st_size for file in data_dir.glob("*.log"))


def evict(cluster: Cluster, namespace: str) -> None:
    """One honest replica misses the order, and must not bring the namespace back."""
    absent = cluster.replicas[-1]
    absent.process.kill()
    order = ("namespace", "evict", namespace, "--destroy-data")
    wait_until("the eviction is taken", lambda: cluster.attempt(*order).returncode == 0)
    cluster.reboot(cluster.replicas)
    cluster.wait_until_voting()
    for command in [("get", "again"), ("put", "again", "1"), ("list",)]:
        ran = cluster.attempt(*command)
        require(ran.returncode == 2 and "evicted" in ran.stderr, f"after the eviction: {ran}")
    wait_until("the space returns", lambda: stored_bytes(absent.data_dir) < QUOTA)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--quota", default=f"{QUOTA >> 20}MiB", help="none must fail the run")
    args = parser.parse_args()
    binaries, stop = args.binaries.resolve(), threading.Event()
    options = ["--faults", "1", "--liars", "1", "--gateways", "2"]
    with directory(binaries, args.dir) as root, running(binaries, root, *options) as cluster:
        saved = json.loads(cluster.run("--json", "put", "first", "1"))
        namespace = saved["certificate"]["namespace"]
        other = cluster.add_namespace("other")
        cluster.run("namespace", "quota", namespace, args.quota)
        replies = overfill(cluster)
        outcomes = Counter(r.value if isinstance(r, Failure) else "saved" for r in replies.values())
        print(f"{len(check(cluster, replies))} keys exist after {dict(outcomes)}")

        with ThreadPoolExecutor(1) as thread:
            neighbour = thread.submit(swap_next_door, cluster, other, stop)
            try:
                check(cluster, replies)
                # Less than one value fits, and small keys use that up.
                values = [VALUE.decode()] + ["1"] * (len(VALUE) // 400)
                puts = [cluster.attempt("put", f"more{n}", it) for n, it in enumerate(values)]
                refused = [put.returncode == 3 and "quota" in put.stderr for put in puts]
                require(refused[0] and any(refused[1:]), "the quota is open")
                failed = [put.returncode != 0 for put in puts]
                require(failed == refused, "a put failed for another cause")
            finally:
                stop.set()
        swaps = len(neighbour.result())

        wiped = cluster.replicas[1]
        wiped.process.kill()
        for file in wiped.data_dir.iterdir():
            file.unlink()
        wiped.process.start()
        cluster.wait_until_voting()
        cluster.reboot(cluster.replicas)
        cluster.wait_until_voting()
        present = check(cluster, replies)
        link = Link(cluster.gateways[0])
        link.insist([("DEL", key) for key in present])
        took = wait_until("there is room", lambda: link.succeeds([("SET", "again", VALUE)]))
        print(f"there was room {took:.1f} s after {len(present)} deletes")

        link.insist([("SET", key, VALUE) for key in present[:500]])
        evict(cluster, namespace)
        require(cluster.run(*other, "get", "count") == str(swaps), "the other namespace is wrong")
        print("the evicted namespace stays out, and the other is whole")


if __name__ == "__main__":
    main()
