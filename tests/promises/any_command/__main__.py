"""Records pipelines of some sixty commands under overlapping faults, and checks them by a model.

The commands also overwrite, delete, rename, pop, block and expire. Each cell of keys must have one
serial order that agrees with every reply, with real time, with each connection's order, with
WATCH, with deadlines, with exports and the change stream, and with the rules for unknown outcomes.
Each group has f liars.
"""

import os
import pickle
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from callers import calling, process_pool
from deployment import Deployment, Shape, deployed
from faults import Finding, Findings, arguments, require_right
from nemesis import Nemesis
from rig import Link, require, wait_until

from . import hindsight
from .caller import Ports, run_cells
from .check import check
from .history import SECRET, Cell
from .plants import FAULTS, name_of, spoiled_cells, verdict_on
from .views import Exports, Stream

CELLS_AT_ONCE = 6


@contextmanager
def watching(exports: Exports, stream: Stream) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor(2) as threads:
        jobs = [threads.submit(exports.take_until, stop), threads.submit(stream.follow_until, stop)]
        try:
            yield
        finally:
            stop.set()
    for job in jobs:
        job.result()
    wait_until("an export succeeds", exports.take)
    stream.catch_up()


def plaintext(deployment: Deployment) -> Findings:
    for file in (deployment.cluster.root / "nodes").rglob("*"):
        if file.is_file() and SECRET.encode() in file.read_bytes():
            yield "plaintext", file


def record(nemesis: Nemesis, seed: int, duration: int) -> tuple[list[Cell], list[Finding]]:
    deployment, cluster = nemesis.deployment, nemesis.cluster
    reader = deployment.add_gateway(deployment.reader_config)
    ports, end = Ports([it.port for it in deployment.writers], reader.port), time.time() + duration
    lanes = [partial(run_cells, lane, seed, ports, end) for lane in range(CELLS_AT_ONCE)]
    exports, stream = Exports(deployment, seed), Stream(deployment, seed)
    with watching(exports, stream), calling(lanes, processes=2) as cells:
        troubles = list(nemesis.run(duration))
    last = deployment.add_gateway(str(cluster.config))
    link = Link(last)
    for cell in cells:
        cell.chains += exports.chains(cell) + stream.chains(cell)
        hindsight.read_all_keys(cell, last)
        hindsight.resolve_transactions(cell, link)
        hindsight.apply_notes(cell, nemesis.notes, cluster.gateways)
    return cells, [*troubles, *deployment.stop(), *plaintext(deployment)]


def count(cells: list[Cell]) -> Counter[str]:
    tally = Counter[str]()
    for it in (it for cell in cells for it in cell.operations()):
        tally[it.outcome] += 1
        if it.outcome == "ok":
            tally["export ok" if it.form == "block" and not it.port else f"{it.form} ok"] += 1
    return tally


def try_plants(pool: Executor, cells: list[Cell]) -> None:
    """No planted fault may pass, and each kind must be shown to be wrong at least once."""
    planted = list(spoiled_cells(cells))
    found = Counter[str]()
    for (name, cell), verdict in zip(planted, pool.map(verdict_on, [it for _, it in planted])):
        require(verdict != "right", f"the check missed '{name}' in cell {cell.name}")
        found[name] += verdict == "wrong"
    for name in map(name_of, FAULTS):
        require(found[name], f"the run proves nothing: no cell suited '{name}'")
    print("planted and found:", ", ".join(f"{name} ({times})" for name, times in found.items()))


def main() -> None:
    parser = arguments(__doc__, duration=50)
    parser.add_argument("--faults", type=int, required=True)
    args = parser.parse_args()
    # With so short a grace, servers drop deleted keys during the run.
    tuning = "grace_seconds = 2"
    shape = Shape(args.faults, groups=2, gateways=4, has_liars=True, has_clocks=True, tuning=tuning)
    with deployed(args.binaries, args.dir, shape) as deployment:
        nemesis = Nemesis(deployment, args.seed, stretch=0.6, sync_delays=[0.03, 0.15, 0.4, 1])
        cells, findings = record(nemesis, args.seed, args.duration)
    (args.dir / "cells.pickle").write_bytes(pickle.dumps(cells))
    tally = count(cells) + Counter(f"fault {it.kind}" for it in nemesis.notes)
    right: list[Cell] = []
    with process_pool(min(8, len(os.sched_getaffinity(0)))) as pool:
        for cell, (verdict, found) in zip(cells, pool.map(check, cells)):
            tally[f"cells {verdict}"] += 1
            findings += found
            if verdict == "right":
                right.append(cell)
        require_right(findings, tally, ["refused", "unknown", "watched ok", "line ok", "export ok"])
        require(len(right) >= 0.9 * len(cells), "the run proves little: many cells are undecided")
        try_plants(pool, right)


if __name__ == "__main__":
    main()
