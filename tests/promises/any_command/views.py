"""Exports and the change stream, which watch the whole namespace and become reads of each cell."""

import json
import math
import random
import subprocess
import threading
import time
from collections import defaultdict
from typing import Any, NamedTuple

from deployment import Deployment
from rig import require

from .history import Cell, Chain, Key, Operation

# A key as an export or the stream prints it.
Line = dict[str, Any]


def as_dump(cell: Cell, line: Line | None) -> tuple[str, object, int | None] | None:
    """Gives what the model's DUMP does."""
    if not line or line.get("deleted"):
        return None
    plain = cell.from_wire
    deadline = line["expires_at_us"] // 1000 if "expires_at_us" in line else None
    match line:
        case {"value": text}:
            return "string", plain(text), deadline
        case {"list": elements}:
            return "list", plain(elements), deadline
        case {"set": members}:
            return "set", tuple(sorted(plain(members))), deadline
        case {"hash": fields}:
            return "hash", tuple(sorted((name, plain(it)) for name, it in fields.items())), deadline
        case _:
            scores = line["sorted_set"].items()
            return "zset", tuple(sorted((int(score), plain(it)) for it, score in scores)), deadline


class Export(NamedTuple):
    began: float
    ended: float
    lines: dict[str, Line]


class Exports:
    """Each export must show all of a cell's keys at one instant."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.cluster, self.draw = deployment.cluster, random.Random(seed)
        self.configs = [deployment.reader_config, str(self.cluster.config)]
        self.taken: list[Export] = []

    def take_until(self, stop: threading.Event) -> None:
        while not stop.wait(self.draw.uniform(2, 6)):
            self.take()

    def take(self) -> bool:
        began = time.time()
        ran = self.cluster.attempt("--config", self.draw.choice(self.configs), "export", "-")
        if ran.returncode == 0:
            lines = {
                it["key"]: it for it in map(json.loads, ran.stdout.splitlines()) if "key" in it
            }
            self.taken.append(Export(began, time.time(), lines))
        return ran.returncode == 0

    def chains(self, cell: Cell) -> list[Chain]:
        """Those that ran beside the cell, and the last."""
        beside = [it for it in self.taken[:-1] if it.ended > cell.began and it.began < cell.ended]
        commands = tuple(("DUMP", Key(key)) for key in range(cell.keys))
        chains: list[Chain] = []
        for began, ended, lines in [*beside, self.taken[-1]]:
            reply = tuple(as_dump(cell, lines.get(cell.key(key))) for key in range(cell.keys))
            chains.append(
                [Operation("block", commands, began=began, ended=ended, outcome="ok", reply=reply)]
            )
        return chains


class Stream:
    """Keeps a copy of the namespace, as the manual says, from `changes --appends`.

    Each line must be a state that its key has had, none may go back, and the copy must end equal to
    the namespace.
    """

    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.root, self.draw = deployment.cluster.root, random.Random(seed)
        self.command = [str(deployment.cluster.binaries / "quorate"), "--config"]
        self.command += [deployment.reader_config, "changes", "--appends", "--cursor", "cursor"]
        self.copy: dict[str, Line] = {}
        # The states that each key has had in the copy, with the times at which they came.
        self.states: defaultdict[str, list[tuple[float, Line]]] = defaultdict(list)
        self.last_run = (0.0, math.inf)

    def follow_until(self, stop: threading.Event) -> None:
        """The stream is killed now and then, and goes on from its cursor."""
        while not stop.wait(0.1):
            self._follow(limit=self.draw.uniform(5, 25))

    def catch_up(self) -> None:
        """The first try may find that its cursor is refused."""
        began = time.time()
        has_finished = any(self._follow("--until-now", limit=60) for _ in range(2))
        require(has_finished, f"the change stream can't finish: see {self.root / 'stream.log'}")
        self.last_run = began, time.time()

    def _follow(self, *options: str, limit: float) -> bool:
        with (self.root / "stream.log").open("a+") as log:
            start = log.tell()
            command, pipe = [*self.command, *options], subprocess.PIPE
            with subprocess.Popen(command, cwd=self.root, stdout=pipe, stderr=log) as child:
                assert child.stdout
                killer = threading.Timer(limit, child.kill)
                killer.start()
                for text in child.stdout:
                    if text.endswith(b"\n"):
                        self._apply(json.loads(text))
                killer.cancel()
            log.seek(start)
            if child.returncode > 0 and "cursor" in log.read():
                (self.root / "cursor").unlink(missing_ok=True)
                self.copy.clear()
        return child.returncode == 0

    def _apply(self, line: Line) -> None:
        old = self.copy.get(line["key"], {})
        if "list_from" in line:
            line["list"] = old.get("list", [])[: line.pop("list_from")] + line["list"]
        if line != old:
            self.copy[line["key"]] = line
            self.states[line["key"]].append((time.time(), line))

    def chains(self, cell: Cell) -> list[Chain]:
        """One for each hot key. The cold keys share one, which has only their last states."""

        def read(key: int, began: float, ended: float, line: Line | None) -> Operation:
            commands, reply = (("DUMP", Key(key)),), as_dump(cell, line)
            return Operation("line", commands, began=began, ended=ended, outcome="ok", reply=reply)

        chains = [
            [read(key, 0, *it) for it in self.states[cell.key(key)]] for key in range(cell.hot)
        ]
        chains.append([])
        for key in range(cell.keys):
            line = self.copy.get(cell.key(key), {})
            # The copy may keep a key that has expired.
            if line.get("expires_at_us", math.inf) / 1e6 >= self.last_run[1]:
                chains[min(key, cell.hot)].append(read(key, *self.last_run, line))
        return chains
