"""Writes sessions and idempotency keys for ten graces, beside three liars, and sees them dropped.

Records, disk and memory must level off, and then return to the live keys' size. More keys then die
around a power cut, a rebuild and a move, and none may come back.
"""

import argparse
import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import NamedTuple

from rig import Cluster, Command, Link, Replica, directory, require, running, wait_until

ACCOUNTS = {f"account/{n}": str(n).encode() * 100 for n in range(2000)}
# The gateways' roster is a record too.
LIVE_RECORDS = len(ACCOUNTS) + 1
# An ordered pipeline is a transaction, which leaves one of these hidden records for good.
STATUS_RECORDS = 256
SESSION = b"s" * 1000
GRACES = 10
# A store keeps a segment or two of garbage, and an allocator some free pages.
DISK_SLACK = 24 << 20
MEMORY_SLACK = 64 << 20
numbers = itertools.count()


class Size(NamedTuple):
    """The most that an honest replica has."""

    records: int
    disk: int
    index_bytes: int
    memory: int

    def __str__(self) -> str:
        return (
            f"{self.records} records, {self.disk >> 20} MiB of log, "
            f"{self.index_bytes >> 10} KiB of index, {self.memory >> 20} MiB of memory"
        )


def honest(cluster: Cluster) -> list[Replica]:
    return [replica for replica in cluster.replicas if not replica.is_liar]


def records(cluster: Cluster) -> int | None:
    """Adds up the groups' fullest honest replicas, if all of those answer."""
    liars = {replica.name for replica in cluster.replicas if replica.is_liar}
    most: dict[int, int] = {}
    for node in json.loads(cluster.attempt("--json", "status").stdout)["nodes"]:
        if node["name"] not in liars:
            if node.get("records") is None:
                return None
            most[node["group"]] = max(node["records"], most.get(node["group"], 0))
    return sum(most.values())


def log_bytes(replica: Replica) -> int:
    total = 0
    for segment in replica.data_dir.glob("*.log"):
        # Compaction may retire it.
        with suppress(FileNotFoundError):
            total += segment.stat().st_blocks * 512
    return total


def index_bytes(replica: Replica) -> int:
    address = tomllib.loads(Path(replica.process.command[-1]).read_text())["metrics"]
    with closing(HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics")
        page = connection.getresponse().read().decode()
    return int(
        float(re.findall(r"^quorate_replica_store_index_bytes\S* (\S+)", page, re.MULTILINE)[0])
    )


def memory(replica: Replica) -> int:
    assert replica.process.child
    status = Path(f"/proc/{replica.process.child.pid}/status").read_text()
    return int(re.findall(r"RssAnon:\s*(\d+)", status)[0]) << 10


def measure(cluster: Cluster) -> Size:
    replicas = honest(cluster)
    count = records(cluster)
    require(count is not None, "an honest replica does not answer")
    return Size(count or 0, *(max(map(it, replicas)) for it in (log_bytes, index_bytes, memory)))


def visit(link: Link, visitors: int) -> list[str]:
    """Each visitor logs in and pays. Half of them log out. Returns their keys, which all die."""
    keys: list[str] = []
    writes: list[Command] = []
    logouts: list[Command] = []
    for number in itertools.islice(numbers, visitors):
        session, payment = f"session/{number}", f"payment/{number}"
        # No deadline hides a value that returns after its delete.
        lifetime = ("EX", 2) if number % 2 else ()
        writes += [("SET", session, SESSION, *lifetime), ("SET", payment, 1, "NX", "EX", 2)]
        logouts += [] if lifetime else [("DEL", session)]
        keys += [session, payment]
    link.insist(writes)
    link.insist(logouts)
    return keys


def check(cluster: Cluster, dead: list[str]) -> None:
    link = Link(cluster.gateways[0])
    values = link.insist([("GET", key) for key in dead])
    back = [key for key, value in zip(dead, values) if value is not None]
    require(not back, f"{len(back)} keys came back, such as {back[:3]}")
    values = link.insist([("GET", key) for key in ACCOUNTS])
    require(values == list(ACCOUNTS.values()), "a live key has changed")


def wait_until_dropped(cluster: Cluster) -> float:
    hidden = 0 if "--unordered-pipelines" in cluster.gateways[0].command else STATUS_RECORDS
    counts = range(LIVE_RECORDS, LIVE_RECORDS + hidden + 1)
    return wait_until("only live keys are left", lambda: records(cluster) in counts, 180)


def level_off(cluster: Cluster, grace: int, rate: int) -> list[str]:
    link, dead, sizes = Link(cluster.gateways[0]), [], []
    link.insist([("SET", key, value) for key, value in ACCOUNTS.items()])
    before, began = measure(cluster), time.monotonic()
    print(f"live keys: {before}")
    for second in range(1, GRACES * grace + 1):
        dead += visit(link, rate // 2)
        time.sleep(max(0, began + second - time.monotonic()))
        if second % grace == 0:
            sizes.append(measure(cluster))
            print(f"{len(dead)} keys in {time.monotonic() - began:.0f} s: {sizes[-1]}")
    # With no drops, each would grow by 43% between the two.
    for part, *amounts in zip(Size._fields, *sizes):
        require(max(amounts[7:]) <= 1.25 * max(amounts[:7]), f"{part} did not level off")

    def has_shrunk() -> bool:
        now = measure(cluster)
        return (
            now.disk <= before.disk + DISK_SLACK
            and now.index_bytes <= 1.25 * before.index_bytes
            and now.memory <= before.memory + MEMORY_SLACK
        )

    took = wait_until_dropped(cluster)
    print(f"{took:.0f} s later: {measure(cluster)}")
    try:
        took = wait_until("disk and memory are given back", has_shrunk)
    finally:
        print(f"at last: {measure(cluster)}")
    print(f"they were given back {took:.0f} s after the drops")
    return dead


def system(*words: str | Path) -> None:
    subprocess.run(words, check=True)


def mount(replica: Replica) -> None:
    system("mount", "-o", "loop", replica.data_dir.with_suffix(".ext4"), replica.data_dir)


def move_to_images(cluster: Cluster) -> None:
    """Gives each honest replica a file system of its own, which can lose power, and metrics."""
    for replica in honest(cluster):
        replica.process.kill()
        image = replica.data_dir.with_suffix(".ext4")
        image.touch()
        os.truncate(image, 1 << 30)
        system("mkfs.ext4", "-q", "-d", replica.data_dir, image)
        mount(replica)
        config = Path(replica.process.command[-1])
        with socket.create_server(("127.0.0.1", 0)) as free:
            config.write_text(
                f'metrics = "127.0.0.1:{free.getsockname()[1]}"\n{config.read_text()}'
            )
        replica.process.start()
    cluster.wait_until_voting()


def cut_power(cluster: Cluster) -> None:
    for replica in honest(cluster):
        # On a plain directory this would stop the file system that holds it.
        require(replica.data_dir.is_mount(), f"nothing is mounted on {replica.data_dir}")
        system("xfs_io", "-x", "-c", "shutdown", replica.data_dir)
    for replica in honest(cluster):
        replica.process.kill()
        system("umount", replica.data_dir)
        mount(replica)
    cluster.reboot(honest(cluster))


def rebuild(cluster: Cluster) -> None:
    replica = honest(cluster)[0]
    replica.process.kill()
    for path in replica.data_dir.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    replica.process.start()


def move(cluster: Cluster) -> None:
    cluster.run("dev", "grow", "--dir", ".")


def survive(cluster: Cluster, fault: Callable[[Cluster], None], earlier: list[str]) -> None:
    """Strikes when some of a new wave of keys have been dropped, and the others are about to be."""
    dead = visit(Link(cluster.gateways[0]), 2000)
    most = LIVE_RECORDS + len(dead) * 3 // 4
    wait_until("drops begin", lambda: (records(cluster) or most) < most, 180)
    left = (records(cluster) or 0) - LIVE_RECORDS
    fault(cluster)
    cluster.wait_until_voting()
    check(cluster, earlier + dead)
    took = wait_until_dropped(cluster)
    check(cluster, earlier + dead)
    print(
        f"{fault.__name__} with {left} keys to drop: none came back, and all went in {took:.0f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--attack", default="mixed")
    parser.add_argument("--grace", type=int, default=8, help="in seconds")
    parser.add_argument("--rate", type=int, default=2000, help="keys a second")
    parser.add_argument("--unordered-pipelines", action="store_true", help="counts exactly")
    args = parser.parse_args()
    binaries = args.binaries.resolve()
    options = f"--faults 3 --liars 3 --attack {args.attack}"
    options += " --unordered-pipelines" * args.unordered_pipelines
    options += f" --replica-tuning grace_seconds={args.grace}"
    with (
        directory(binaries, args.dir) as root,
        running(binaries, root, *options.split()) as cluster,
    ):
        move_to_images(cluster)
        dead = level_off(cluster, args.grace, args.rate)
        check(cluster, dead)
        for fault in (cut_power, rebuild, move):
            survive(cluster, fault, dead[::11])
        listed = cluster.run("list").split()
        require(sorted(listed) == sorted(ACCOUNTS), "the listing is not that of the live keys")


if __name__ == "__main__":
    main()
