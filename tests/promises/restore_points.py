"""Follows a namespace with a sharded backup under faults, and restores some of its points.

Each writer makes numbered transactions, so the writers' numbers give the whole of their keys.
A point must have exactly those keys, with every step that was saved by its time and no later one.
"""

import itertools
import json
import random
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta

from faults import judge, run_clients, stage
from rig import Cluster, Link, Process, require

WRITERS = 6
SHARDS = 2
RESTORES = 4
PREFIX = "steps/"
TOTAL = f"{PREFIX}total"
IDENTITY = ("--identity", "backup.key", "--signer", "client/dev.credential")
# A step that is sent again finds that its number has passed.
STEP = """
if (redis.call('GET', KEYS[1]) or '0') ~= ARGV[1] then return 0 end
for _, command in ipairs(cjson.decode(ARGV[2])) do redis.call(unpack(command)) end
return 1
"""
State = dict[str, str | list[str]]


def counter(writer: int) -> str:
    return f"{PREFIX}{writer}/step"


def commands(writer: int, step: int) -> list[list[str]]:
    draw, token, own = random.Random(f"{writer} {step}"), f"{step},", f"{PREFIX}{writer}/"
    first, second = (f"{own}{n}" for n in draw.sample(range(50), 2))
    choices = [["SET", first, token], ["DEL", second], ["RPUSH", f"{own}list", token * 100]]
    return [["SET", counter(writer), str(step)], ["INCR", TOTAL], *draw.sample(choices, 2)]


def model(steps: list[int]) -> State:
    strings = {TOTAL: str(sum(steps))} if any(steps) else {}
    lists: dict[str, list[str]] = {}
    for writer, last in enumerate(steps):
        for step in range(1, last + 1):
            for command in commands(writer, step):
                match command:
                    case ["SET", key, value]:
                        strings[key] = value
                    case ["DEL", key]:
                        strings.pop(key, None)
                    case ["RPUSH", key, value]:
                        lists.setdefault(key, []).append(value)
    return {**strings, **lists}


class Writer:
    def __init__(self, cluster: Cluster, number: int) -> None:
        self.number = number
        self.link = Link(cluster.gateways[number % len(cluster.gateways)])
        self.spans: list[tuple[float, float]] = []

    def step(self) -> None:
        done, began = len(self.spans), time.time()
        planned = commands(self.number, done + 1)
        keys = [command[1] for command in planned]
        self.link.insist([("EVAL", STEP, len(keys), *keys, done, json.dumps(planned))])
        self.spans.append((began, time.time()))


class Backup:
    def __init__(self, cluster: Cluster, draw: random.Random) -> None:
        cluster.run("backup-key", "backup.key")
        self.draw, self.kills, root = draw, 0, cluster.root
        command = [str(cluster.binaries / "quorate"), "--config", str(cluster.config), "backup"]
        command += [str(root / "points"), "--recipient", str(root / "backup.key.pub")]
        command += ["--follow", "--every", "2s", "--shard"]
        self.shards = [
            Process([*command, f"{n + 1}/{SHARDS}"], "none:0", root / f"backup-{n}.log")
            for n in range(SHARDS)
        ]

    def step(self) -> None:
        time.sleep(1)
        for shard in self.shards:
            if shard.has_ended() or self.draw.random() < 0.04:
                shard.kill()
                shard.start()
                self.kills += 1


@dataclass
class Point:
    time: float
    state: State


@dataclass
class History:
    spans: list[list[tuple[float, float]]]
    points: list[Point]


def restore(cluster: Cluster, config: tuple[str, str], time_us: int, shards: int) -> Point:
    at = datetime.fromtimestamp(0, UTC) + timedelta(microseconds=time_us)
    words = [*config, "restore", "points", *IDENTITY, "--at", f"{at:%Y-%m-%dT%H:%M:%S.%fZ}"]
    # A point may be from before the first write.
    words += ["--prefix", PREFIX, "--allow-unmatched"]
    words += ["--overwrite", "--allow-other-namespace", "--shard"]
    with ThreadPoolExecutor(shards) as threads:
        list(threads.map(lambda n: cluster.run(*words, f"{n + 1}/{shards}"), range(shards)))
    lines = map(json.loads, cluster.run(*config, "export", "-").splitlines())
    return Point(time_us / 1e6, {it["key"]: it.get("value", it.get("list")) for it in lines})


def check(history: History) -> Iterator[tuple[str, object]]:
    for point in history.points:
        steps = [int(str(point.state.get(counter(n), 0))) for n in range(WRITERS)]
        wanted = model(steps)
        if wrong := [
            key for key in wanted | point.state if wanted.get(key) != point.state.get(key)
        ]:
            yield "no instant's state", (point.time, wrong[:5])
        for step, spans in zip(steps, history.spans):
            if any(began > point.time for began, _ in spans[:step]):
                yield "later write", (point.time, step)
            if any(ended < point.time for _, ended in spans[step:]):
                yield "missing write", (point.time, step)


def tear(history: History) -> None:
    point = history.points[0]
    history.points = [replace(point, state=point.state | {TOTAL: "-1"})]


def predate(history: History) -> None:
    history.points = [replace(it, time=it.time - 5) for it in history.points]


def postdate(history: History) -> None:
    history.points = [replace(it, time=it.time + 5) for it in history.points]


PLANTS = {"no instant's state": tear, "later write": predate, "missing write": postdate}


def main() -> None:
    with stage(__doc__, duration=50) as (cluster, args):
        draw = random.Random(args.seed)
        writers = [Writer(cluster, number) for number in range(WRITERS)]
        backup = Backup(cluster, draw)
        try:
            tally = run_clients(cluster, args, [backup.step, *(it.step for it in writers)])
        finally:
            for shard in backup.shards:
                shard.kill()
        report = json.loads(cluster.run("--json", "check-backup", "points", *IDENTITY))
        times = [point["time_us"] for point in report["points"]]
        require(len(times) >= RESTORES, f"the backup made only {len(times)} points")
        config = cluster.add_namespace("restored")
        chosen = zip(draw.sample(times, RESTORES), itertools.cycle([1, 3]))
        points = [restore(cluster, config, time_us, shards) for time_us, shards in chosen]
    steps = sum(len(it.spans) for it in writers)
    tally += Counter({"steps": steps, "points": len(times), "killed backups": backup.kills})
    judge(History([it.spans for it in writers], points), check, PLANTS, tally, ["killed backups"])


if __name__ == "__main__":
    main()
