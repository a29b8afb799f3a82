"""Breaks a deployment in many ways at once. Each fault has a thread of its own, so they overlap.

At most f honest members of a group have lost data at any time.
"""

import itertools
import math
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from changes import Changes, spoil_blocks
from deployment import UNPLACED, Deployment, hosted_writes, wait_until_serving
from faults import Findings
from rig import Process, Replica, paused

MEAN_GAP = 1.5
# Every change and recovery must end so many seconds after the last fault began.
HEALING_LIMIT = 75
GATEWAY_TIMEOUT = 1.5
CLOCK_ERRORS = [-3600, -30, -1.5, -0.3, 0.3, 1.5, 30, 3600]


@dataclass
class Note:
    kind: str
    ports: list[int]
    began: float
    # Only a wrong clock has its end noted.
    ended: float = math.inf


class Nemesis:
    def __init__(
        self, deployment: Deployment, seed: int, stretch: float, sync_delays: Sequence[float]
    ) -> None:
        """`stretch` scales how long faults last. A slow disk's syncs take one of `sync_delays`."""
        self.deployment, self.cluster = deployment, deployment.cluster
        self.draw, self.stretch, self.sync_delays = random.Random(seed), stretch, sync_delays
        self.faults = deployment.shape.faults
        self.changes = Changes(deployment, self.draw)
        self.notes: list[Note] = []
        self.locks = deployment.locks

    def kinds(self) -> list[Callable[[], None]]:
        return [
            *[self.kill_server, self.outage, self.pause_servers, self.hiccup, self.slow_disks],
            *[self.reboot, self.blackout, self.wipe_disk, self.old_disk, self.damage_disk],
            *[self.cut_server, self.lossy_links, self.cut_gateway, self.cut_peers, self.cut_home],
            *[self.kill_gateway, self.stop_gateway, self.pause_gateway],
            *[self.restart_gateway] * 2,
            *[self.blink_gateway] * 3,
            *[self.replace, self.replace_twice, self.regroup, self.rotate, self.revoke],
            *[self.wrong_clock] * self.deployment.shape.has_clocks,
        ]

    def run(self, seconds: float) -> Findings:
        """Returns once the cluster has recovered, or has stalled."""
        end, deck = time.monotonic() + seconds, self.kinds()
        # The faults draw from another generator, so a seed fixes their kinds and times.
        schedule = random.Random(self.draw.getrandbits(64))
        kinds = (kind for _ in itertools.count() for kind in schedule.sample(deck, len(deck)))
        jobs: list[Future[None]] = []
        with ThreadPoolExecutor(100) as threads:
            while (gap := schedule.expovariate(1 / MEAN_GAP)) < end - time.monotonic():
                time.sleep(gap)
                jobs.append(threads.submit(next(kinds)))
            time.sleep(max(0, end - time.monotonic()))
            unfinished = wait(jobs, HEALING_LIMIT).not_done
            status = self.cluster.attempt("cluster", "status").stdout if unfinished else ""
            self.changes.given_up.set()
        for job in jobs:
            job.result()
        if unfinished:
            # Later steps of the stage may end it before it prints its findings.
            print(status, self.changes.last_error)
            yield "stall", "a change or a recovery has not ended"
        else:
            self.cluster.wait_until_voting(max(5, end + HEALING_LIMIT - time.monotonic()))

    def _note(self, kind: str, victims: Sequence[Process] = ()) -> Note:
        note = Note(kind, [it.port for it in victims], time.time())
        self.notes.append(note)
        with (self.cluster.root / "faults.log").open("a") as log:
            print(f"{note.began:.3f}", kind, *note.ports, file=log)
        return note

    def _nap(self, longest: float) -> None:
        draw = self.draw
        time.sleep(
            draw.choice([draw.uniform(0.05, 0.6), draw.uniform(0.3, longest * self.stretch)])
        )

    @contextmanager
    def _taking(self, kind: str, wanted: Sequence[Process]) -> Iterator[list[Process]]:
        """Gives those of the processes that run, and that no other fault has taken."""
        taken = [it for it in wanted if self.locks[it].acquire(blocking=False)]
        try:
            victims = [it for it in taken if it.must_run and not it.has_ended()]
            if victims:
                self._note(kind, victims)
            yield victims
        finally:
            for it in taken:
                self.locks[it].release()

    def _alone(self, subject: str, kind: str, action: Callable[[], None]) -> None:
        """Does nothing if another fault has the same subject."""
        if self.locks[subject].acquire(blocking=False):
            self._note(kind)
            action()
            self.locks[subject].release()

    def _servers(self) -> list[Process]:
        return [it.process for it in self.cluster.replicas if it.group != UNPLACED]

    def _honest_server(self) -> Replica:
        honest = [it for it in self.cluster.replicas if it.group != UNPLACED and not it.is_liar]
        return self.draw.choice(honest)

    def _group(self) -> list[Process]:
        return [it.process for it in self.deployment.group(self._honest_server().group)]

    def _some(self, group: list[Process], fewest: int, most: int) -> list[Process]:
        # A group is short of members while they are being replaced or removed.
        return self.draw.sample(group, min(len(group), self.draw.randint(fewest, most)))

    def _harmed(self, group: int) -> int:
        leaving = [it for it in self.deployment.former if not it.process.has_ended()]
        servers = [it for it in [*self.cluster.replicas, *leaving] if it.group == group]
        return sum(it.name in self.deployment.harmed for it in servers)

    def _crash(
        self,
        kind: str,
        wanted: Sequence[Process],
        meanwhile: Callable[[Replica], None] | None = None,
    ) -> None:
        servers = {it.process: it for it in self.cluster.replicas}
        with self._taking(kind, [it for it in wanted if it in servers]) as victims:
            for it in victims:
                it.kill()
            if meanwhile:
                for it in victims:
                    meanwhile(servers[it])
            self._nap(2)
            for it in victims:
                it.start()
                # A server that has left the map may end once it has handed over its keys.
                it.must_run = servers[it] in self.cluster.replicas

    def kill_server(self) -> None:
        self._crash("kill server", [self._honest_server().process])

    def outage(self) -> None:
        self._crash("outage", self._some(self._group(), self.faults + 1, 3 * self.faults + 1))

    def reboot(self) -> None:
        self._crash("reboot", [self._honest_server().process], Replica.clear_runtime_dir)

    def blackout(self) -> None:
        number = self._honest_server().group
        if not self._harmed(number):
            group = [it.process for it in self.deployment.group(number)]
            self._crash("blackout", group, Replica.clear_runtime_dir)

    def _harm(self, kind: str, spoil: Callable[[Replica], None]) -> None:
        server = self._honest_server()
        with self.locks["harm"]:
            if self._harmed(server.group) >= self.faults or server.name in self.deployment.harmed:
                return
            self.deployment.harmed.add(server.name)

        def meanwhile(_: Replica) -> None:
            spoil(server)
            if self.draw.random() < 0.5:
                server.clear_runtime_dir()

        self._crash(kind, [server.process], meanwhile)
        self.changes.wait_until_healed(server)

    def wipe_disk(self) -> None:
        def wipe(server: Replica) -> None:
            shutil.rmtree(server.data_dir)
            server.data_dir.mkdir()

        self._harm("wipe disk", wipe)

    def old_disk(self) -> None:
        def copy(source: Path, target: Path) -> None:
            subprocess.run(["cp", "-a", "--sparse=always", source, target], check=True)

        def put_back(server: Replica) -> None:
            old = server.data_dir.with_name("old")
            if not old.exists():
                copy(server.data_dir, old)
                server.process.start()
                time.sleep(self.draw.uniform(1, 9))
                server.process.must_run = server in self.cluster.replicas
                server.process.kill()
            shutil.rmtree(server.data_dir)
            copy(old, server.data_dir)

        self._harm("old disk", put_back)

    def damage_disk(self) -> None:
        self._harm("damage disk", lambda server: spoil_blocks(server, self.draw))

    def pause_servers(self) -> None:
        wanted = self._some(self._group(), 1, self.faults + 1)
        with self._taking("pause servers", wanted) as victims, paused(victims):
            self._nap(5)

    def hiccup(self) -> None:
        """A whole group answers late, but mostly in time."""
        with self._taking("hiccup", self._group()) as victims, paused(victims):
            time.sleep(self.draw.uniform(0.5, 0.9) * GATEWAY_TIMEOUT)

    def slow_disks(self) -> None:
        draw, group = self.draw, self._group()
        wanted = draw.choice([group, self._some(group, 1, 3 * self.faults + 1)])
        delay, is_even = draw.choice(self.sync_delays), draw.random() < 0.6
        with self._taking("slow disks", wanted) as victims, ExitStack() as tracers:
            for it in victims:
                micros = int(1e6 * delay * (1 if is_even else draw.uniform(0.3, 1.3)))
                strace = ["strace", "-qq", "-o", os.devnull, "-e", "trace=fdatasync,fsync"]
                strace += ["-e", f"inject=fdatasync,fsync:delay_enter={micros}"]
                if thread := disk_thread(it):
                    tracer = tracers.enter_context(subprocess.Popen([*strace, "-p", thread]))
                    tracers.callback(tracer.terminate)
            time.sleep(draw.uniform(1, 3) + 3 * delay)

    def _cut(
        self,
        kind: str,
        victim: Process,
        peers: list[Process],
        verdict: str = "",
        longest: float = 3,
    ) -> None:
        """Cuts the victim off from most of its peers, in one direction or both."""
        verdict = verdict or self.draw.choice(["drop", "drop", "reject with tcp reset"])
        others = [it for it in peers if it is not victim and self.draw.random() < 0.8]
        sent, received = [(victim, it) for it in others], [(it, victim) for it in others]
        pairs = self.draw.choice([sent, received, sent + received])
        rules = [rule for pair in pairs for rule in self.deployment.rules_against(*pair, verdict)]
        self._note(kind, [victim])
        with self.deployment.firewall.applying(rules):
            self._nap(longest)

    def cut_server(self) -> None:
        self._cut(
            "cut server", self._honest_server().process, self._servers() + self.cluster.gateways
        )

    def lossy_links(self) -> None:
        peers, verdict = self._servers() + self.cluster.gateways, "numgen random mod 100 < 20 drop"
        self._cut("lossy links", self._honest_server().process, peers, verdict)

    def cut_gateway(self) -> None:
        peers = self.draw.choice([self._group(), self._servers()])
        self._cut("cut gateway", self.draw.choice(self.cluster.gateways), peers)

    def cut_peers(self) -> None:
        self._cut("cut peers", self.draw.choice(self.deployment.writers), self.deployment.writers)

    def cut_home(self) -> None:
        writers, servers = self.deployment.writers, self._servers()
        before = {it: hosted_writes(it) for it in writers}
        time.sleep(0.4)
        gains = {it: hosted_writes(it) - before[it] for it in writers}
        home = max(writers, key=gains.__getitem__)
        if gains[home] > 0:
            peers = self.draw.choice([self._group(), servers, writers, servers + writers])
            self._cut("cut home", home, peers, longest=7)

    def _end_gateway(self, kind: str, how: signal.Signals) -> None:
        with self._taking(kind, [self.draw.choice(self.cluster.gateways)]) as victims:
            for it in victims:
                it.kill(how)
                self._nap(2)
                it.start()
                wait_until_serving(it)

    def kill_gateway(self) -> None:
        self._end_gateway("kill gateway", signal.SIGKILL)

    def stop_gateway(self) -> None:
        self._end_gateway("stop gateway", signal.SIGTERM)

    def restart_gateway(self) -> None:
        with self._taking(
            "restart gateway", [self.draw.choice(self.deployment.writers)]
        ) as victims:
            for it in victims:
                it.signal(signal.SIGUSR2)
                time.sleep(4)

    def pause_gateway(self) -> None:
        wanted = [self.draw.choice(self.cluster.gateways)]
        with self._taking("pause gateway", wanted) as victims, paused(victims):
            self._nap(5)

    def blink_gateway(self) -> None:
        """A gateway freezes for less than its timeout."""
        wanted = [self.draw.choice(self.deployment.writers)]
        with self._taking("blink gateway", wanted) as victims, paused(victims):
            time.sleep(self.draw.choice([0.06, 0.13, 0.2, 0.3, 0.5, 0.9, 1.2]))

    def wrong_clock(self) -> None:
        victim = self.draw.choice(self.draw.choice([self.cluster.gateways, self._servers()]))
        clock = self.deployment.clocks[victim.port]
        # Only one clock is wrong at a time.
        with self.locks["clocks"]:
            note = self._note("wrong clock", [victim])
            clock.set_error(self.draw.choice(CLOCK_ERRORS))
            time.sleep(self.draw.uniform(1.2, 5))
            clock.set_error(0)
            time.sleep(2.2)
            note.ended = time.time()

    def _change_servers(self, kind: str, change: Callable[[Replica], None], daring: float) -> None:
        """`daring` is the chance that it begins while a server is harmed."""
        if not self.deployment.harmed or self.draw.random() < daring:
            self._alone("servers", kind, lambda: change(self._honest_server()))

    def replace(self) -> None:
        self._change_servers("replace", self.changes.replace, daring=0.3)

    def replace_twice(self) -> None:
        self._change_servers("replace twice", self.changes.replace_twice, daring=0)

    def regroup(self) -> None:
        self._change_servers("regroup", self.changes.regroup, daring=0.3)

    def rotate(self) -> None:
        self._alone("keys", "rotate", self.changes.rotate)

    def revoke(self) -> None:
        def renew_and_revoke() -> None:
            old = self.deployment.credential
            self.changes.renew_credential()
            for it in self.deployment.writers:
                with self.locks[it]:
                    if not it.has_ended():
                        it.signal(signal.SIGHUP)
            self._nap(3)
            self.changes.revoke(old)

        self._alone("keys", "revoke", renew_and_revoke)


def disk_thread(server: Process) -> str | None:
    """A server that has only just started has none."""
    for task in Path(f"/proc/{server.pid}/task").iterdir():
        with suppress(OSError):
            if (task / "comm").read_text() == "disk\n":
                return task.name
    return None
