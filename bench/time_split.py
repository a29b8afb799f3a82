#!/usr/bin/env python3
"""Shows where the machines' time goes in a run of bench/full-size.

time_split.py record OUT      Samples this machine into OUT/samples until it is stopped. Needs root.
time_split.py report OUT...   Prints each phase from all machines' directories.
"""

import json
import math
import os
import re
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

LOOKS_A_SECOND = 20
ROLES = {"serve": "replica", "replica": "liar", "gateway": "gateway"}
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
# What a sleeping thread waits for, by the kernel function in which it sleeps.
WAITS = {"ep_poll": "messages", "do_epoll_wait": "messages", "futex": "threads"}
THREAD_STATES = ["running", "for a core", "disk", "messages", "threads"]


def processes() -> dict[Path, str]:
    """The directory and role of each of Quorate's processes."""
    found = {}
    for path in Path("/proc").glob("[0-9]*"):
        try:
            program, *words = (path / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if Path(program).name.startswith("quorate"):
            found[path] = next(
                (ROLES[word] for word in words if word in ROLES), "callers"
            )
    return found


def machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    hertz = os.sysconf("SC_CLK_TCK")
    counters = {name: int(count) / hertz for name, count in zip(CPU_FIELDS, ticks)}
    disks = [
        path.read_text().split() for path in Path("/sys/block").glob("[nsvx]*/stat")
    ]
    counters["disk busy"] = max((int(disk[9]) / 1000 for disk in disks), default=0)
    counters["disk bytes"] = sum(int(disk[6]) * 512 for disk in disks)
    return counters


def record(out: Path) -> None:
    totals: dict[str, float] = defaultdict(float)
    last: dict[str, float] = {}

    def advance(name: str, source: Path, value: float) -> None:
        key = f"{source} {name}"
        totals[name] += value - last.get(key, 0)
        last[key] = value

    with (out / "samples").open("a", buffering=1) as samples:
        while True:
            began = time.time()
            threads = {}
            for process, role in processes().items():
                try:
                    user, system = (
                        (process / "stat").read_text().rsplit(")")[1].split()[11:13]
                    )
                    advance(
                        f"user {role}", process, int(user) / os.sysconf("SC_CLK_TCK")
                    )
                    advance(
                        f"system {role}",
                        process,
                        int(system) / os.sysconf("SC_CLK_TCK"),
                    )
                    for task in (
                        (process / "task").iterdir() if role != "callers" else []
                    ):
                        name = re.sub(
                            r"[-\d]+$", "", (task / "comm").read_text().strip()
                        )
                        threads[task] = name = f"{role}/{name}"
                        ran, queued, _ = (task / "schedstat").read_text().split()
                        advance(f"{name}|running", task, int(ran) / 1e9)
                        advance(f"{name}|for a core", task, int(queued) / 1e9)
                except OSError:
                    continue
            sample = {
                "time": began,
                "cores": os.cpu_count(),
                **machine_counters(),
                **totals,
            }
            print(json.dumps(sample), file=samples)
            looked = time.time()
            while looked < began + 1:
                time.sleep(1 / LOOKS_A_SECOND)
                before, looked = looked, time.time()
                for task, name in threads.items():
                    if wait := waits_for(task):
                        totals[f"{name}|{wait}"] += looked - before


def waits_for(task: Path) -> str | None:
    try:
        state = (task / "stat").read_text().rsplit(")")[1].split()[0]
        if state != "S":
            return "disk" if state == "D" else None
        function = (task / "wchan").read_text()
    except OSError:
        return None
    return next((wait for part, wait in WAITS.items() if part in function), "threads")


@dataclass
class Machine:
    directory: Path
    samples: list[dict[str, float]]
    phases: dict[str, tuple[float, float]]

    @staticmethod
    def load(directory: Path) -> "Machine":
        lines = (directory / "samples").read_text().split("\n")[:-1]
        path = directory / "phases"
        rows = (
            [line.split() for line in path.read_text().splitlines()]
            if path.exists()
            else []
        )
        phases = {name: (float(start), float(end)) for name, start, end in rows}
        return Machine(directory, [json.loads(line) for line in lines], phases)

    def rates(self, start: float, end: float) -> dict[str, float]:
        """Each counter's growth in a second, which for a time is a number of cores or threads."""
        first, last = (
            min(self.samples, key=lambda it: abs(it["time"] - at))
            for at in (start, end)
        )
        seconds = max(last["time"] - first["time"], 1)
        rates = {
            name: (value - first.get(name, 0)) / seconds for name, value in last.items()
        }
        return defaultdict(float, rates, cores=last["cores"])


def shares(rates: dict[str, float]) -> dict[str, float]:
    """The percentages of a machine's cores."""
    user, system = (
        sum(rate for name, rate in rates.items() if name.startswith(f"{mode} "))
        for mode in ("user", "system")
    )
    busy = sum(rates[name] for name in ("user", "nice", "system", "irq", "softirq"))
    cores = {
        "computing": user,
        "in the kernel": system,
        "other processes": max(busy - user - system, 0),
        "stolen": rates["steal"],
        "idle on disk": rates["iowait"],
        "idle": rates["idle"],
    }
    return {name: 100 * count / rates["cores"] for name, count in cores.items()}


def show(values: dict[str, float], places: int = 0) -> str:
    return ", ".join(f"{name} {value:.{places}f}" for name, value in values.items())


def spread(values: list[float]) -> list[float]:
    """The median, the 90th percentile and the greatest."""
    return [
        sorted(values)[math.ceil(share * len(values)) - 1] for share in (0.5, 0.9, 1)
    ]


def show_spread(values: list[float]) -> str:
    return "/".join(f"{value:.0f}" for value in spread(values))


def report_machines(kind: str, rates: dict[str, dict[str, float]]) -> None:
    each = {name: shares(rate) for name, rate in rates.items()}
    names = next(iter(each.values()))
    print(
        f"  {kind}, %: {show({name: mean(it[name] for it in each.values()) for name in names})}"
    )
    for name in sorted(each, key=lambda name: each[name]["idle"])[:2]:
        print(f"    busiest, {name}: {show(each[name])}")
    cores: dict[str, float] = defaultdict(float)
    threads = defaultdict(list)
    for rate in rates.values():
        for name in {name.split("|")[0] for name in rate if "|" in name}:
            threads[name].append(
                {state: rate[f"{name}|{state}"] for state in THREAD_STATES}
            )
        for role in [*ROLES.values(), "callers"]:
            cores[role] += rate[f"user {role}"] + rate[f"system {role}"]
    print(
        f"    cores in all: {show({role: count for role, count in cores.items() if count}, 1)}"
    )
    disk = [(rate["disk busy"], rate["disk bytes"]) for rate in rates.values()]
    print(
        f"    disk: {mean(it[0] for it in disk):.0%} busy, {mean(it[1] for it in disk) / 1e6:.1f} MB/s"
    )
    for name, states in sorted(threads.items()):
        means = {state: mean(it[state] for it in states) for state in THREAD_STATES}
        if means["running"] >= 0.01:
            print(
                f"    {name}: {show(means, 2)}; at most {max(it['running'] for it in states):.2f}"
            )


def report_requests(phase: str, machines: list[Machine]) -> None:
    rows = defaultdict(list)
    for machine in machines:
        for path in machine.directory.glob(f"{phase}-*.json"):
            for kind, row in json.loads(path.read_text())["latency"].items():
                millis = [(row[at] or math.inf) / 1000 for at in ("p50_us", "p99_us")]
                rows[kind].append((millis[1], millis[0], machine.directory.name))
    for kind, row in sorted(rows.items()):
        p99, p50 = (
            show_spread([it[0] for it in row]),
            show_spread([it[1] for it in row]),
        )
        print(f"  {kind}, ms by machine: p50 {p50}, p99 {p99}, worst on {max(row)[2]}")


def report(directories: list[Path]) -> None:
    machines = [Machine.load(directory) for directory in directories]
    gateways = [machine for machine in machines if machine.phases]
    servers = [machine for machine in machines if not machine.phases]
    print(
        "Figures with slashes are the median machine's, the 90th percentile and the last."
    )
    for phase, (start, _) in gateways[0].phases.items():
        ends = {
            it.directory.name: it.phases[phase][1]
            for it in gateways
            if phase in it.phases
        }
        half, most, last = (end - start for end in spread(list(ends.values())))
        print(
            f"\n{phase}: {half:.1f}/{most:.1f}/{last:.1f} s, last {max(ends, key=ends.__getitem__)}"
        )
        report_requests(phase, gateways)
        for kind, group in [("servers", servers), ("gateways", gateways)]:
            if group:
                rates = {
                    it.directory.name: it.rates(start, start + most) for it in group
                }
                report_machines(kind, rates)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", out]:
            record(Path(out))
        case ["report", *outs] if outs:
            report([Path(out) for out in outs])
        case _:
            sys.exit(__doc__)
