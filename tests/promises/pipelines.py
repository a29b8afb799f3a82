"""Records pipelines of appends to different keys under faults, and checks each connection's order.

A writer numbers its appends, and sends none again. What took effect of a pipeline must be its
beginning, and a reader of all of a writer's keys must never see an append without the earlier ones.
"""

import itertools
import random
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from faults import judge, run_clients, stage
from rig import Cluster, Command, Failure, Link, Reply, require

WRITERS = 8
READERS = 3
KEYS = 12
DEPTHS = [2, 5, 40]
# Each writer moves to new keys this often, in seconds, so that the values stay small.
PERIOD = 5
# The number of a writer, and a period.
Owner = tuple[int, int]


@dataclass
class History:
    pipelines: list[tuple[Owner, dict[int, Reply]]]
    views: list[tuple[Owner, list[int]]]
    applied: dict[Owner, list[int]]


def keys(owner: Owner) -> list[str]:
    return [f"order/{owner[0]}/{owner[1]}/{n}" for n in range(KEYS)]


def period() -> int:
    return int(time.monotonic() / PERIOD)


def numbers_in(values: object) -> list[int]:
    assert isinstance(values, list)
    return sorted(int(number) for value in values for number in (value or b"").split())


class Client:
    def __init__(self, cluster: Cluster, number: int, seed: int, history: History) -> None:
        self.number, self.draw, self.history = number, random.Random(seed), history
        self.link = Link(cluster.gateways[number % len(cluster.gateways)])
        self.numbers = itertools.count()

    def write(self) -> None:
        owner = (self.number, period())
        numbers = list(itertools.islice(self.numbers, self.draw.choice(DEPTHS)))
        commands: list[Command] = [
            ("APPEND", self.draw.choice(keys(owner)), f"{number} ") for number in numbers
        ]
        replies = self.link.send(commands)
        self.history.pipelines.append((owner, dict(zip(numbers, replies))))
        if Failure.UNKNOWN in replies:
            # If the connection was lost, the next one is not ordered behind these.
            self.link.insist([("SETTLE", key) for key in keys(owner)])

    def read(self) -> None:
        owner = (self.draw.randrange(WRITERS), period())
        [reply] = self.link.send([("MGET", *keys(owner))])
        if not isinstance(reply, Failure):
            self.history.views.append((owner, numbers_in(reply)))


def check(history: History) -> Iterator[tuple[str, object]]:
    counts = {owner: Counter(numbers) for owner, numbers in history.applied.items()}
    for owner, replies in history.pipelines:
        effects = [counts[owner][number] for number in replies]
        if max(effects) > 1:
            yield "applied twice", (owner, replies, effects)
        if effects != sorted(effects, reverse=True):
            yield "write behind a failed one", (owner, replies, effects)
        for reply, effect in zip(replies.values(), effects):
            if reply != Failure.UNKNOWN and (reply == Failure.NOT_APPLIED) == bool(effect):
                yield "wrong outcome", (owner, replies, effects)
    for owner, seen in history.views:
        if seen != history.applied.get(owner, [])[: len(seen)]:
            yield "seen out of order", (owner, seen[-5:])


def first_saved(history: History) -> tuple[Owner, int]:
    """The first append of a pipeline that was saved whole."""
    return next(
        (owner, min(replies))
        for owner, replies in history.pipelines
        if not any(isinstance(reply, Failure) for reply in replies.values())
    )


def double(history: History) -> None:
    owner, number = first_saved(history)
    history.applied = history.applied | {owner: [*history.applied[owner], number]}


def lose(history: History) -> None:
    owner, number = first_saved(history)
    history.applied = history.applied | {owner: [n for n in history.applied[owner] if n != number]}


def overtake(history: History) -> None:
    history.views = [(owner, seen[1:]) for owner, seen in history.views]


PLANTS = {
    "applied twice": double,
    "wrong outcome": lose,
    "write behind a failed one": lose,
    "seen out of order": overtake,
}


def main() -> None:
    history = History([], [], {})
    with stage(__doc__, duration=25) as (cluster, args):
        draw = random.Random(args.seed)
        clients = [
            Client(cluster, number, draw.getrandbits(64), history)
            for number in range(WRITERS + READERS)
        ]
        steps = [it.write if it.number < WRITERS else it.read for it in clients]
        tally = run_clients(cluster, args, steps)
        link = Link(cluster.gateways[0])
        for owner in {owner for owner, _ in history.pipelines}:
            history.applied[owner] = numbers_in(link.insist([("GET", key) for key in keys(owner)]))
    require(history.views, "no read succeeded")
    for _, replies in history.pipelines:
        tally.update(it.value if isinstance(it, Failure) else "saved" for it in replies.values())
    tally["views"] = len(history.views)
    judge(history, check, PLANTS, tally, ["saved", "NOTAPPLIED", "UNKNOWN"])


if __name__ == "__main__":
    main()
