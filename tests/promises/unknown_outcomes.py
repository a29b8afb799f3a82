"""Records what redis-py gets while writes end as unknown, and checks SETTLE and ERASE against it.

A counter has one bit field for each client that shares it. Only that client adds to the field, so
it knows the field's value exactly, apart from one increment whose outcome is unknown.
"""

import argparse
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from rig import (
    Cluster,
    Command,
    Failure,
    Link,
    Reply,
    directory,
    paused,
    require,
    running,
    wait_until,
)

FIELD_BITS = 15
# How many clients share each set of counters.
SHARING = (1, 1, 1, 4)
ERASERS = 2
BLOCK_KEYS = 50
# A client goes round its blocks, so that a key rests long enough for a late write to land.
BLOCKS = 60
STRANDED_BLOCKS = 5


class Event(NamedTuple):
    time: float
    key: str
    step: str
    reply: Reply


class Client:
    def __init__(self, cluster: Cluster, seed: int, prefix: str, field: int) -> None:
        self.links = [Link(gateway) for gateway in cluster.gateways]
        self.random, self.shift = random.Random(seed), field * FIELD_BITS
        self.blocks = [[f"{prefix}/{b}/{n}" for n in range(BLOCK_KEYS)] for b in range(BLOCKS)]
        self.history: list[Event] = []

    def send(self, step: str, name: str, keys: list[str], *rest: int) -> dict[str, Failure]:
        """Sends one command for each key through any gateway. Returns the failures."""
        commands: list[Command] = [(name, key, *rest) for key in keys]
        replies = self.random.choice(self.links).send(commands) if keys else []
        return self.record(step, keys, replies)

    def record(self, step: str, keys: list[str], replies: list[Reply]) -> dict[str, Failure]:
        self.history += (Event(time.time(), key, step, reply) for key, reply in zip(keys, replies))
        return {key: reply for key, reply in zip(keys, replies) if isinstance(reply, Failure)}

    def insist(self, step: str, name: str, keys: list[str]) -> None:
        deadline = time.monotonic() + 90
        while keys := list(self.send(step, name, keys)):
            require(time.monotonic() < deadline, f"{name} {keys[0]} failed for 90 s")

    def count(self, stop: threading.Event, settle: str) -> None:
        for keys in self.rounds(stop):
            failed = self.send("add", "INCRBY", keys, 1 << self.shift)
            self.insist("settle", settle, [k for k in failed if failed[k] is Failure.UNKNOWN])

    def log_in_and_out(self, stop: threading.Event, erase: str) -> None:
        for keys in self.rounds(stop):
            self.send("set", "SET", keys, 1)
            self.insist("erase", erase, keys)

    def rounds(self, stop: threading.Event) -> Iterator[list[str]]:
        while not stop.is_set():
            keys = self.random.choice(self.blocks)
            self.send("get", "GET", keys)
            yield keys

    def read_back(self) -> None:
        for keys in self.blocks:
            self.insist("get", "GET", keys)

    def check(self, tally: Counter[str]) -> list[str]:
        """Replays the history, and returns each reply that the promises rule out."""
        known: Counter[str] = Counter()
        wrong = []
        for event in self.history:
            _, key, step, reply = event
            tally["operations"] += 1
            if isinstance(reply, Failure):
                tally[f"{step} {reply.value}"] += 1
            elif step not in ("set", "erase"):
                seen = (int(reply or 0) >> self.shift) % (1 << FIELD_BITS)
                allowed = {"get": [0], "add": [1], "settle": [0, 1]}[step]
                if seen - known[key] not in allowed:
                    wrong.append(f"key {key}: {step} gave {seen} after {known[key]}, in {event}")
                elif step == "settle":
                    tally["settled as applied" if seen > known[key] else "settled as lost"] += 1
                known[key] = seen
        return wrong


def strand(
    cluster: Cluster, client: Client, keys: list[str], settle: str, is_ordered: bool
) -> None:
    """Leaves increments on one member of four, settles without it, and then reads with it.

    Random faults seldom do this, since a write that any member accepts soon spreads to the others.
    """
    holder, *others = [replica.process for replica in cluster.replicas]
    # After this the members can promise for a while without their disks.
    client.insist("settle", "SETTLE", keys)
    # An ordered pipeline would be one transaction, so there each increment has a connection of its own.
    parts = [[key] for key in keys] if is_ordered else [keys]
    gateway = cluster.gateways[0]
    links = [Link(gateway) for _ in parts]
    require(all(link.succeeds([("PING",)]) for link in links), "the gateway is down")
    with ThreadPoolExecutor(len(keys)) as threads:
        # The gateway then reads them all at once.
        with paused([gateway]):
            sent = [
                threads.submit(it.send, [("INCRBY", key, 1) for key in part])
                for it, part in zip(links, parts)
            ]
            time.sleep(0.1)
            for other in others:
                other.crash_at_next_write()
        wait_until("three members have crashed", lambda: all(it.has_ended() for it in others))
        gateway.restart()
    failed = client.record("add", keys, [reply for each in sent for reply in each.result()])
    unknown = [key for key, failure in failed.items() if failure is Failure.UNKNOWN]
    with paused([holder]):
        for other in others:
            other.kill()
            other.start()
        client.insist("settle", settle, unknown)
        others[0].kill()
    client.insist("get", "GET", keys)
    others[0].start()
    cluster.wait_until_voting()


def check_stranded(binaries: Path, place: Path, settle: str, is_ordered: bool) -> list[str]:
    options = ["--faults", "1", "--liars", "0", "--gateways", "1"]
    options += [] if is_ordered else ["--unordered-pipelines"]
    with directory(binaries, place) as root, running(binaries, root, *options) as cluster:
        client = Client(cluster, 0, "stranded", 0)
        for keys in client.blocks[:STRANDED_BLOCKS]:
            strand(cluster, client, keys, settle, is_ordered)
    return client.check(Counter())


def afflict(
    cluster: Cluster,
    faults: int,
    seed: int,
    seconds: int,
    tally: Counter[str],
    erasers: list[Client],
) -> None:
    """Few faults catch a SET in flight, so it goes on until one has, for four times as long at most."""

    def is_over() -> bool:
        events = (event for client in erasers for event in client.history)
        has_case = any(it.step == "set" and it.reply is Failure.UNKNOWN for it in events)
        return time.monotonic() >= deadline + (0 if has_case else 3 * seconds)

    draw, deadline = random.Random(seed), time.monotonic() + seconds
    honest = [replica for replica in cluster.replicas if not replica.is_liar]
    kinds = ["kill gateway", "kill gateway", "pause gateway", "pause", "kill", "reboot", "rotate"]
    rotate = ("namespace", "rotate", *cluster.owner, "--keep", "client/dev.credential")
    with ThreadPoolExecutor(1) as background:
        rotation = None
        while not is_over():
            for kind in draw.sample(kinds, len(kinds)):
                gateway = draw.choice(cluster.gateways)
                victims = [replica.process for replica in draw.sample(honest, faults + 1)]
                match kind:
                    case "kill gateway":
                        gateway.restart()
                    case "pause gateway":
                        with paused([gateway]):
                            time.sleep(draw.uniform(0.1, 2))
                    case "pause":
                        with paused(victims):
                            time.sleep(draw.uniform(1, 2.5))
                            if draw.random() < 0.5:
                                gateway.restart()
                    case "kill":
                        with paused(victims):
                            time.sleep(draw.uniform(0.1, 2))
                            for victim in victims:
                                victim.restart()
                    case "reboot":
                        cluster.reboot(draw.sample(honest, 1))
                        cluster.wait_until_voting()
                    case "rotate":
                        if rotation and not rotation.done():
                            continue
                        rotation = background.submit(cluster.attempt, *rotate)
                tally[f"fault {kind}"] += 1
                time.sleep(draw.uniform(0.2, 0.8))
    cluster.wait_until_voting()
    if rotation and rotation.result().returncode != 0:
        cluster.run(*rotate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--faults", type=int, default=3)
    parser.add_argument("--attack", default="mixed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=45)
    parser.add_argument("--settle-with", default="SETTLE", help="GET must fail the run")
    parser.add_argument("--erase-with", default="ERASE", help="GET must fail the run")
    args = parser.parse_args()
    binaries, stop = args.binaries.resolve(), threading.Event()
    options = f"--faults {args.faults} --liars {args.faults} --attack {args.attack} --gateways 3"
    tally: Counter[str] = Counter()
    wrong: list[str] = []
    for name, is_ordered in [("stranded", True), ("stranded-unordered", False)]:
        place = args.dir.with_name(f"{args.dir.name}-{name}")
        wrong += check_stranded(binaries, place, args.settle_with, is_ordered)
    with (
        directory(binaries, args.dir) as root,
        running(binaries, root, *options.split()) as cluster,
    ):
        draw = random.Random(args.seed)
        counters = [
            Client(cluster, draw.getrandbits(64), f"counter-{number}", field)
            for number, sharing in enumerate(SHARING)
            for field in range(sharing)
        ]
        erasers = [Client(cluster, draw.getrandbits(64), f"login-{n}", 0) for n in range(ERASERS)]
        clients = counters + erasers
        with ThreadPoolExecutor(len(clients)) as threads:
            jobs = [threads.submit(each.count, stop, args.settle_with) for each in counters]
            jobs += [threads.submit(each.log_in_and_out, stop, args.erase_with) for each in erasers]
            try:
                afflict(cluster, args.faults, args.seed, args.duration, tally, erasers)
            finally:
                stop.set()
        for job in jobs:
            job.result()
        # Writers adopt what is still open after 2 s.
        time.sleep(5)
        for client in clients:
            client.read_back()

    wrong += [line for client in clients for line in client.check(tally)]
    print(json.dumps(dict(sorted(tally.items())), indent=1), *wrong[:10], sep="\n")
    for number, client in enumerate(clients if wrong else []):
        (root / f"history-{number}").write_text("".join(f"{each}\n" for each in client.history))
    erased = sum(line.startswith("key login") for line in wrong)
    require(not wrong, f"{len(wrong) - erased} wrong counts, and {erased} erased keys came back")
    for case in ["settled as applied", "settled as lost", "set UNKNOWN"]:
        require(tally[case], f"the run proves nothing: it had no case of '{case}'")


if __name__ == "__main__":
    main()
