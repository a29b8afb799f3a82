"""Runs a stage's clients beside wallet traffic, on two groups that are broken in many ways.

The first group has three liars. Three of the four gateways forward to each other.
"""

import argparse
import copy
import json
import os
import random
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TypeVar

from rig import Cluster, Link, Replica, directory, paused, require, running

KINDS = [
    *["kill gateway", "pause gateway", "outage"] * 2,
    *["kill in outage", "kill replicas", "reboot", "flip a bit", "rotate"],
]
History = TypeVar("History")
# The rule that a history breaks, and what shows it.
Finding = tuple[str, object]
Findings = Iterator[Finding]


def arguments(description: str | None, duration: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=duration)
    return parser


@contextmanager
def stage(description: str | None, duration: int) -> Iterator[tuple[Cluster, argparse.Namespace]]:
    parser = arguments(description, duration)
    parser.add_argument("--attack", default="mixed")
    args = parser.parse_args()
    binaries = args.binaries.resolve()
    options = f"--faults 3 --groups 2 --liars 3 --attack {args.attack} --gateways 4"
    with (
        directory(binaries, args.dir) as root,
        running(binaries, root, *options.split()) as cluster,
    ):
        forward(cluster)
        yield cluster, args


def forward(cluster: Cluster) -> None:
    with ExitStack() as held:
        sockets = [held.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(3)]
        peers = [f"127.0.0.1:{each.getsockname()[1]}" for each in sockets]
    for gateway, own in zip(cluster.gateways, peers):
        gateway.command += ["--peer-listen", own, "--peers", ",".join(peers)]
        gateway.restart()
    for gateway in cluster.gateways:
        Link(gateway).insist([("SET", "ready", 1)])


def flip_bit(file: Path, offset: int) -> None:
    with file.open("r+b", buffering=0) as opened:
        byte = os.pread(opened.fileno(), 1, offset)[0]
        os.pwrite(opened.fileno(), bytes([byte ^ 1]), offset)


def flip_any_bit(replica: Replica, draw: random.Random) -> None:
    while True:
        file = draw.choice(replica.segments())
        try:
            if used := len(file.read_bytes().rstrip(b"\0")):
                return flip_bit(file, draw.randrange(used))
        except FileNotFoundError:
            # Compaction has retired it.
            continue


def afflict(cluster: Cluster, draw: random.Random, seconds: int, tally: Counter[str]) -> None:
    deadline = time.monotonic() + seconds
    honest = [[it for it in cluster.replicas if it.group == n and not it.is_liar] for n in (0, 1)]
    rotate = ("namespace", "rotate", *cluster.owner, "--keep", "client/dev.credential")
    with ThreadPoolExecutor(1) as background:
        rotation = None
        while time.monotonic() < deadline:
            for kind in draw.sample(KINDS, len(KINDS)):
                gateway, group = draw.choice(cluster.gateways), draw.choice(honest)
                victims = [replica.process for replica in draw.sample(group, 4)]
                match kind:
                    case "kill gateway":
                        gateway.restart()
                    case "pause gateway":
                        with paused([gateway]):
                            time.sleep(draw.uniform(0.2, 2))
                    case "outage":
                        with paused(victims):
                            time.sleep(draw.uniform(1.5, 2.2))
                    case "kill in outage":
                        with paused(victims):
                            time.sleep(0.3)
                            gateway.restart()
                    case "kill replicas":
                        for victim in victims:
                            victim.restart()
                    case "reboot":
                        cluster.reboot(draw.sample(group, 1))
                        cluster.wait_until_voting()
                    case "flip a bit":
                        for members in honest:
                            flip_any_bit(members[0], draw)
                    case "rotate":
                        if rotation and not rotation.done():
                            continue
                        rotation = background.submit(cluster.attempt, *rotate)
                tally[f"fault {kind}"] += 1
                time.sleep(draw.uniform(0.4, 1))
    cluster.wait_until_voting()
    if rotation and rotation.result().returncode != 0:
        cluster.run(*rotate)


def run_clients(
    cluster: Cluster, args: argparse.Namespace, steps: Sequence[Callable[[], None]]
) -> Counter[str]:
    """Repeats each step on a thread of its own until the faults are over, and counts the faults."""
    stop, tally = threading.Event(), Counter[str]()

    def repeat(step: Callable[[], None]) -> None:
        while not stop.is_set():
            step()

    bench = [str(cluster.binaries / "quorate-lab"), "bench", "--config", str(cluster.config)]
    bench += f"--keys 10000 --rate 10000 --duration {args.duration}".split()
    log = cluster.root / "wallet.log"
    with (
        log.open("wb") as output,
        subprocess.Popen(bench, stdout=output, stderr=output) as wallet,
        ThreadPoolExecutor(len(steps)) as threads,
    ):
        jobs = [threads.submit(repeat, step) for step in steps]
        try:
            # The wallet traffic loads its keys meanwhile.
            time.sleep(3)
            afflict(cluster, random.Random(args.seed), args.duration, tally)
        finally:
            stop.set()
    for job in jobs:
        job.result()
    require(wallet.returncode == 0, f"the wallet traffic failed: {log.read_text()}")
    return tally


def require_right(findings: Iterable[Finding], tally: Counter[str], cases: Sequence[str]) -> None:
    """The run must have broken no rule, and must have had each of `cases`."""
    wrong = list(findings)
    print(json.dumps(dict(sorted(tally.items())), indent=1))
    shown = Counter[str]()
    for rule, evidence in wrong:
        shown[rule] += 1
        if shown[rule] <= 3:
            print(f"{rule}: {evidence}")
    require(not wrong, str(dict(shown)))
    for case in cases:
        require(tally[case], f"the run proves nothing: it had no case of '{case}'")


def judge(
    history: History,
    check: Callable[[History], Findings],
    plants: Mapping[str, Callable[[History], None]],
    tally: Counter[str],
    cases: Sequence[str],
    troubles: Sequence[Finding] = (),
) -> None:
    """`check` must accept the history, and name each fault that `plants` puts in a copy of it.

    `troubles` is what went wrong outside the history, such as a crash.
    """
    require_right([*troubles, *check(history)], tally, cases)
    for rule, plant in plants.items():
        spoiled = copy.copy(history)
        plant(spoiled)
        require(any(rule == found for found, _ in check(spoiled)), f"the check missed '{rule}'")
    print("planted and found:", ", ".join(plants))
