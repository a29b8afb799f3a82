"""Blocking pops across gateways, and stock job queues through a gateway that is killed."""

import importlib
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import unittest
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from pauses import send as signal_all
from restarts import MANIFEST, Gateway, restart_in_place

PORTS = [int(gateway["address"].split(":")[1]) for gateway in MANIFEST["gateways"]]


def connect(port: int) -> Any:
    never = Retry(NoBackoff(), 0)
    return redis.Redis("127.0.0.1", port, decode_responses=True, retry=never, socket_timeout=None)


def eventually(holds: Callable[[], object]) -> None:
    end = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < end
        time.sleep(0.05)


class Pops(unittest.TestCase):
    def test_each_element_goes_to_one_caller(self) -> None:
        run = uuid.uuid4()
        source, other, scores, moved = (f"{run}/{name}" for name in "abcd")
        pops: list[Callable[[Any], Any]] = [
            lambda client: client.blpop(source, 1),
            lambda client: client.brpop([other, source], 1),
            lambda client: [source, client.blmove(source, moved, 1)],
            lambda client: [source, client.brpoplpush(other, moved, 1)],
            lambda client: client.bzpopmin(scores, 1),
            lambda client: client.bzpopmax([f"{run}/none", scores], 1),
        ]
        taken: list[str] = []
        unknown: list[Exception] = []

        def consume(place: int) -> None:
            with connect(PORTS[place // len(pops) % 2]) as client:
                while not client.exists(f"{run}/end") or client.exists(source, other, scores):
                    try:
                        reply = pops[place % len(pops)](client)
                        taken.extend(reply[1:2] if reply and reply[1] else [])
                    except redis.ResponseError as error:
                        self.assertRegex(str(error), "^(NOTAPPLIED|UNKNOWN)")
                        unknown.extend([error] * str(error).startswith("UNKNOWN"))

        with ThreadPoolExecutor(24) as pool, connect(PORTS[0]) as client:
            consumers = [pool.submit(consume, place) for place in range(24)]
            sent: list[str] = []
            try:
                for burst in range(20):
                    time.sleep(random.random() / 5)
                    names = [f"{burst}.{it}" for it in range(15)]
                    both = client.pipeline().rpush(source, *names[:5]).rpush(other, *names[5:10])
                    both.zadd(scores, dict.fromkeys(names[10:], 1)).execute()
                    sent += names
            finally:
                client.set(f"{run}/end", 1)
            for consumer in consumers:
                consumer.result()
        self.assertEqual(len(taken), len(set(taken)))
        self.assertLessEqual(set(taken), set(sent))
        self.assertLessEqual(len(sent) - len(taken), len(unknown))


class Queues(unittest.TestCase):
    jobs: Any
    gateway: Gateway

    @classmethod
    def setUpClass(cls) -> None:
        cls.gateway = Gateway(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.addClassCleanup(cls.gateway.stop, signal.SIGKILL)
        os.environ["BROKER_PORT"] = str(cls.gateway.port)
        cls.jobs = importlib.import_module("jobs")

    def run_jobs(self, worker: str, send: Callable[[str, str], object]) -> None:
        """The gateway dies while one job runs and the worker waits for more."""
        command = [sys.executable, "-B", "-m", *worker.split()]
        process = subprocess.Popen(command, cwd=Path(__file__).parent)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        run, record = str(uuid.uuid4()), self.jobs.RECORD
        self.addCleanup(record.set, f"{run}/go", 1)
        for name in ["slow", *range(20)]:
            send(run, str(name))
        eventually(lambda: [record.scard(f"{run}/{it}") for it in ("begun", "done")] == [21, 20])
        self.gateway.restart(signal.SIGKILL)
        record.set(f"{run}/go", 1)
        for name in range(20, 40):
            send(run, str(name))
        eventually(lambda: record.scard(f"{run}/done") == 41)

    def test_celery(self) -> None:
        worker = "celery -A jobs -q worker --concurrency 2 --loglevel error"
        worker += " --without-heartbeat --without-mingle --without-gossip"
        self.run_jobs(worker, self.jobs.celery_job.delay)

    def test_celery_outlasts_stalls_and_graceful_restarts(self) -> None:
        worker = "celery -A jobs -q worker --concurrency 2 --loglevel error"
        worker += " --without-heartbeat --without-mingle --without-gossip"
        command = [sys.executable, "-B", "-m", *worker.split()]
        run, record = str(uuid.uuid4()), self.jobs.RECORD
        # They are recorded in a directory, since the stalls would fail their writes.
        done = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in range(300):
            self.jobs.celery_touch.delay(f"{done}/{name}")
        process = subprocess.Popen(command, cwd=Path(__file__).parent)
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)

        def wait_for_jobs(count: int) -> None:
            eventually(lambda: process.poll() is not None or len(os.listdir(done)) >= count)
            self.assertIsNone(process.poll())

        replicas = [node["pid"] for node in MANIFEST["nodes"][:2]]
        for pids in replicas, [self.gateway.process.pid], replicas:
            wait_for_jobs(min(300, len(os.listdir(done)) + 10))
            signal_all(pids, signal.SIGSTOP)
            time.sleep(3)
            signal_all(pids, signal.SIGCONT)
        wait_for_jobs(300)
        eventually(lambda: not record.exists("unacked"))
        restart_in_place(self.gateway.process.pid, self.gateway.path)
        self.jobs.celery_touch.delay(f"{done}/{run}")
        wait_for_jobs(301)

    def test_dramatiq(self) -> None:
        self.run_jobs("dramatiq jobs --processes 1 --threads 2", self.jobs.dramatiq_job.send)

    def test_known_issue_dramatiqs_stock_broker_fails_to_tidy_up(self) -> None:
        run = str(uuid.uuid4())
        self.jobs.RECORD.zadd(f"{run}:__heartbeats__", {"stopped": 1})
        options = {"url": self.jobs.URL, "namespace": run, "maintenance_chance": 1_000_000}
        stock = self.jobs.recipe["RedisBroker"](**options)
        with self.assertRaisesRegex(redis.ResponseError, "called from script: 'keys'"):
            stock.do_fetch("default", 1)

    def test_dramatiq_gives_back_a_dead_workers_job(self) -> None:
        queue, record, run = "default", self.jobs.RECORD, str(uuid.uuid4())
        dead = self.jobs.recipe["quorate_broker"](url=self.jobs.URL, namespace=run)
        message = dead.enqueue(self.jobs.dramatiq_job.message("run", "name"))
        self.assertEqual(dead.do_fetch(queue, 1), [message.encode()])
        # Many others have stopped before it.
        beats = f"{run}:__heartbeats__"
        record.zadd(beats, {dead.broker_id: 2} | {f"worker{it}": 1 for it in range(1100)})
        options = {"url": self.jobs.URL, "namespace": run, "maintenance_chance": 1_000_000}
        live = self.jobs.recipe["quorate_broker"](**options)
        for _ in range(5):
            live.do_fetch(f"{queue}.DQ", 1)
        self.assertEqual(live.do_fetch(queue, 1), [message.encode()])
        self.assertEqual(record.zrange(beats, 0, -1), [live.broker_id.encode()])


if __name__ == "__main__":
    unittest.main(warnings="ignore")
