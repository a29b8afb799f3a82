"""Breaks links, gateways and servers several times a second, above all at the busiest homes."""

import random
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import NamedTuple

from deployment import Deployment, hosted_writes, wait_until_serving
from rig import Process, paused

from .relay import Relay, Route

MEAN_GAP = 0.25
SPANS = [0.03, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2]


class Aim(NamedTuple):
    home: Process
    # The routes to it from one other gateway, or from all.
    routes: list[Route]
    # The home or one of those.
    victim: Process
    # The other gateway that has been a home least.
    bystander: Process
    seconds: float


class LinkFaults:
    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment, self.relay, self.draw = deployment, Relay(deployment), random.Random(seed)
        self.gateways = deployment.writers
        self.servers = [it.process for it in deployment.cluster.replicas]
        self.threads = ThreadPoolExecutor(20)
        self.jobs: list[Future[None]] = []
        # What the faults that still last have taken.
        self.busy: set[object] = set()
        self.hosted = Counter[Process]()
        self.tally = Counter[str]()

    def run(self, seconds: float) -> Counter[str]:
        weights: dict[Callable[[Aim], None], float] = {
            self.hold: 6,
            self.cut: 5,
            self.orphan: 3,
            self.vanish: 3,
            self.pause: 5,
            self.kill: 0.7,
            self.restart: 0.7,
            self.stop: 0.4,
            self.kill_server: 1.5,
            self.pause_servers: 1,
            self.deafen: 1,
            self.renew_credential: 0.15,
        }
        end = time.monotonic() + seconds
        with self.threads:
            while time.monotonic() < end:
                time.sleep(self.draw.expovariate(1 / MEAN_GAP))
                free = [it for it in self.gateways if it not in self.busy and not it.has_ended()]
                if len(free) >= 2:
                    (fault,) = self.draw.choices(list(weights), list(weights.values()))
                    fault(self._aim(free))
                    self.tally[f"fault {fault.__name__.replace('_', ' ')}"] += 1
        for job in self.jobs:
            job.result()
        return self.tally

    def _aim(self, free: list[Process]) -> Aim:
        draw, gains = self.draw, Counter[Process]()
        for it in free:
            hosted = hosted_writes(it)
            gains[it], self.hosted[it] = max(0, hosted - self.hosted[it]), hosted
        self.tally["hosted writes"] += gains.total()
        (home,) = draw.choices(free, [gains[it] + 1 for it in free])
        others = draw.sample([it for it in free if it is not home], len(free) - 1)
        routes = [Route(it, home) for it in others[: draw.choice([1, 1, len(others)])]]
        bystander = min(others, key=gains.__getitem__)
        return Aim(home, routes, draw.choice([home, others[0]]), bystander, draw.choice(SPANS))

    def _last(self, seconds: float, subject: object, state: AbstractContextManager[None]) -> None:
        """Keeps the subject in a state for a while, and returns at once."""

        def keep() -> None:
            with state:
                time.sleep(seconds)
            self.busy.remove(subject)

        self.busy.add(subject)
        self.jobs.append(self.threads.submit(keep))

    @contextmanager
    def _ended(self, process: Process, how: signal.Signals = signal.SIGKILL) -> Iterator[None]:
        process.kill(how)
        yield
        process.start()
        if process in self.gateways:
            wait_until_serving(process)

    def hold(self, aim: Aim) -> None:
        replies = self.draw.random() < 0.5
        for route in aim.routes:
            self.relay.hold(route, aim.seconds, replies)

    def cut(self, aim: Aim) -> None:
        for route in aim.routes:
            self.relay.cut(route)

    def orphan(self, aim: Aim) -> None:
        """Requests reach the home after their origins have lost the link."""
        for route in aim.routes:
            self.relay.hold(route, aim.seconds)
        time.sleep(0.01)
        for route in aim.routes:
            self.relay.cut(route, spares_home=True)

    def vanish(self, aim: Aim) -> None:
        """An origin's last consents reach the home after it has died."""
        self.relay.hold(Route(aim.bystander, aim.home), self.draw.uniform(0.03, 0.13))
        time.sleep(self.draw.uniform(0, 0.01))
        self._last(0.1, aim.bystander, self._ended(aim.bystander))

    def pause(self, aim: Aim) -> None:
        self._last(aim.seconds, aim.victim, paused([aim.victim]))

    def kill(self, aim: Aim) -> None:
        self._last(aim.seconds, aim.victim, self._ended(aim.victim))

    def stop(self, aim: Aim) -> None:
        self._last(0, aim.victim, self._ended(aim.victim, signal.SIGTERM))

    def restart(self, aim: Aim) -> None:
        aim.victim.signal(signal.SIGUSR2)
        self._last(2, aim.victim, nullcontext())

    def kill_server(self, aim: Aim) -> None:
        if self.busy.isdisjoint(self.servers):
            server = self.draw.choice(self.servers)
            self._last(aim.seconds, server, self._ended(server))

    def pause_servers(self, aim: Aim) -> None:
        free = [it for it in self.servers if it not in self.busy]
        for server in self.draw.sample(free, min(len(free), self.draw.choice([1, 2, 2, 3]))):
            self._last(aim.seconds, server, paused([server]))

    def deafen(self, aim: Aim) -> None:
        """The home can't reach a quorum of the servers."""
        deployment = self.deployment
        if deployment.firewall not in self.busy:
            servers = self.draw.sample(self.servers, self.draw.choice([2, 3, len(self.servers)]))
            rules = [
                rule for it in servers for rule in deployment.rules_against(aim.home, it, "drop")
            ]
            self._last(aim.seconds, deployment.firewall, deployment.firewall.applying(rules))

    def renew_credential(self, _: Aim) -> None:
        if self.busy.isdisjoint(self.gateways):
            self.deployment.use_credential(self.deployment.issue_credential())
            for it in self.draw.sample(self.gateways, len(self.gateways)):
                it.signal(signal.SIGHUP)
                time.sleep(self.draw.uniform(0, 0.1))
