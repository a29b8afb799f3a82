"""Job queues whose jobs fill a hash. The jobs are large, so that a few are enough."""

import json
import logging
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import uuid
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest import mock

import celery  # type: ignore[import-untyped]
import dramatiq
import redis

HERE = Path(__file__).resolve().parent
BLOCKS = (HERE.parents[1] / "docs/redis-clients.md").read_text().split("```python\n")[1:]
DRAMATIQ_RECIPE, CELERY_RECIPE = (block.split("```")[0] for block in BLOCKS)
PADDING = "x" * 100_000


def eventually(holds: Callable[[], object]) -> None:
    end = time.monotonic() + 180
    while not holds():
        assert time.monotonic() < end
        time.sleep(0.05)


def set_quota(quota: str) -> None:
    operator = json.loads(Path(os.environ["MANIFEST"]).read_text())["operator_dir"]
    command = [os.environ["QUORATE"], "--json", "namespace"]
    usage = json.loads(subprocess.check_output([*command, "usage", "--dir", operator]))
    (namespace,) = (it["namespace"] for it in usage["namespaces"])
    subprocess.check_output([*command, "quota", namespace, quota, "--dir", operator])


class Backlog(unittest.TestCase):
    """Has a gateway whose timeout a busy machine does not reach."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        config = Path(json.loads(Path(os.environ["MANIFEST"]).read_text())["client_config"])
        patient = config.with_name("backlogs.toml")
        patient.touch(0o600)
        patient.write_text(f"timeout_ms = 25000\n{config.read_text()}")
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        quorate = [os.environ["QUORATE"], "--config", str(patient)]
        self.start([*quorate, "gateway", "--listen", address])
        self.url = f"redis://{address}"
        self.store: Any = self.enterContext(redis.Redis.from_url(self.url, socket_timeout=None))
        eventually(self.is_served)

    def is_served(self) -> bool:
        with suppress(redis.RedisError):
            return self.store.get("absent") is None
        return False

    def start(self, command: list[str], **environment: str) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(
            command, cwd=HERE, env=os.environ | environment, stderr=subprocess.DEVNULL
        )
        self.addCleanup(process.wait)
        self.addCleanup(process.terminate)
        return process


class Celery(Backlog):
    RECIPE = "quorate_celery:Transport"

    def setUp(self) -> None:
        super().setUp()
        (self.directory / "quorate_celery.py").write_text(CELERY_RECIPE)
        self.clear()
        self.addCleanup(self.clear)

    def clear(self) -> None:
        self.store.delete("celery", "unacked", "unacked_index", "taken", "done")

    def send(self, count: int, padding: str = PADDING, countdown: int = 0) -> None:
        with celery.Celery(broker=self.url) as app:
            for name in range(count):
                app.send_task("job", (name, padding), countdown=countdown)

    def worker(self, transport: str) -> "subprocess.Popen[bytes]":
        words = "celery -A backlog_jobs -q worker --concurrency 2"
        words += " --without-heartbeat --without-mingle --without-gossip"
        return self.start(
            [sys.executable, "-B", "-m", *words.split()],
            BACKLOG_URL=self.url,
            BACKLOG_TRANSPORT=transport,
            PYTHONPATH=str(self.directory),
        )

    def channel(self) -> Any:
        recipe: dict[str, Any] = {}
        exec(CELERY_RECIPE, recipe)  # noqa: S102
        connection = celery.Celery().connection(self.url, transport=recipe["Transport"])
        return self.enterContext(connection).default_channel

    def kept(self, transport: str, count: int, padding: str = PADDING) -> Any:
        """How many of these scheduled jobs are in the queue after a worker has taken them."""
        self.send(count, padding, countdown=3600)
        worker, index = self.worker(transport), "unacked_index" if transport == "redis" else "taken"
        eventually(lambda: worker.poll() is not None or self.store.zcard(index) == count)
        worker.terminate()
        worker.wait()
        return self.store.llen("celery") + self.store.zcard(index)

    def test_the_stock_broker_keeps_the_jobs_that_fit_its_hash(self) -> None:
        self.assertEqual(self.kept("redis", 7), 7)

    def test_known_issue_the_stock_broker_loses_a_job_once_its_hash_is_full(self) -> None:
        self.assertLess(self.kept("redis", 20), 20)

    def test_known_issue_the_recipe_loses_a_job_that_it_takes_in_a_full_namespace(self) -> None:
        # A first worker stores its queue's binding, and gives the job back.
        self.assertEqual(self.kept(self.RECIPE, 1, padding=""), 1)
        self.addCleanup(set_quota, "none")
        set_quota("1KiB")
        worker = self.worker(self.RECIPE)
        eventually(lambda: self.store.llen("celery") == 0)
        worker.terminate()
        worker.wait()
        self.assertEqual(self.store.llen("celery") + self.store.zcard("taken"), 0)

    def test_the_recipe_keeps_more(self) -> None:
        self.assertEqual(self.kept(self.RECIPE, 20), 20)
        self.assertEqual(self.store.llen("celery"), 20)

    def test_the_recipe_refuses_a_job_that_a_worker_could_not_note(self) -> None:
        channel = self.channel()

        def publish(size: int) -> None:
            message = channel.prepare_message("x" * (size * 3 // 4))
            channel.basic_publish(message, exchange="", routing_key="celery")

        with self.assertRaises(ValueError):
            publish(1_048_300)
        publish(999_000)
        taken = channel.basic_get("celery")
        self.assertEqual(self.store.exists(f"taken:{taken.delivery_tag}"), 1)
        taken.ack()
        self.assertEqual(self.store.exists("celery", "taken"), 0)

    def test_the_recipe_gives_a_job_back_while_another_is_acknowledged(self) -> None:
        self.send(2, padding="")
        channel = self.channel()
        rejected, finished = (channel.basic_get("celery") for _ in range(2))
        watch: Any = redis.client.Pipeline.watch

        def watch_and_yield(pipeline: Any, *keys: str) -> None:
            """In a gevent worker, another job's greenlet runs while this one awaits a reply."""
            watch(pipeline, *keys)
            other = threading.Thread(target=finished.ack)
            other.start()
            other.join()

        with mock.patch.object(redis.client.Pipeline, "watch", watch_and_yield):
            rejected.requeue()
        self.assertTrue(finished.acknowledged)
        queued = [json.loads(it)["headers"]["id"] for it in self.store.lrange("celery", 0, -1)]
        self.assertEqual(queued, [rejected.headers["id"]])
        keys = [f"taken:{it.delivery_tag}" for it in (rejected, finished)]
        self.assertEqual(self.store.exists("taken", *keys), 0)

    def test_the_recipe_takes_no_job_while_its_index_is_long(self) -> None:
        others = [str(uuid.uuid4()) for _ in range(20_000)]
        for first in range(0, len(others), 5000):
            self.store.zadd("taken", dict.fromkeys(others[first : first + 5000], time.time()))
        self.send(3)
        self.assertFalse(self.channel().qos.can_consume())
        worker = self.worker(self.RECIPE)
        self.store.zremrangebyrank("taken", 9000, -1)
        eventually(lambda: (self.store.scard("done"), self.store.zcard("taken")) == (3, 9000))
        self.assertIsNone(worker.poll())


class Dramatiq(Backlog):
    def setUp(self) -> None:
        super().setUp()
        logging.disable()
        self.recipe: dict[str, Any] = {}
        exec(DRAMATIQ_RECIPE, self.recipe)  # noqa: S102
        self.run_id = str(uuid.uuid4())
        self.tried: set[int] = set()
        self.done: set[int] = set()
        self.is_up = threading.Event()

    def actor(self, kind: str, backoff: int) -> Any:
        def job(name: int, _padding: str) -> None:
            self.tried.add(name)
            if not self.is_up.is_set():
                raise ConnectionError
            self.done.add(name)

        broker = self.recipe[kind](url=self.url, namespace=self.run_id, maintenance_chance=0)
        return dramatiq.actor(broker=broker, min_backoff=backoff, max_backoff=backoff)(job)

    def worker(self, actor: Any) -> dramatiq.Worker:
        worker = dramatiq.Worker(actor.broker, worker_threads=2, worker_timeout=100)
        worker.start()
        self.addCleanup(worker.stop)
        return worker

    def stored(self) -> Any:
        return sum(self.store.hlen(f"{self.run_id}:default{end}.msgs") for end in ("", ".DQ"))

    def fail_each_once(self, actor: Any, count: int) -> None:
        worker = self.worker(actor)
        for name in range(count):
            actor.send(name, PADDING)
            eventually(lambda: len(self.tried) > name)  # noqa: B023
        worker.stop()

    def test_the_stock_broker_keeps_the_retries_that_fit_its_hash(self) -> None:
        self.fail_each_once(self.actor("RedisBroker", 3_600_000), 9)
        self.assertEqual(self.stored(), 9)

    def test_known_issue_the_stock_broker_drops_retries_once_its_hash_is_full(self) -> None:
        self.fail_each_once(self.actor("RedisBroker", 3_600_000), 15)
        self.assertLess(self.stored(), 15)

    def test_the_recipe_keeps_the_retries_that_find_no_room(self) -> None:
        actor = self.actor("quorate_broker", 3_600_000)
        self.fail_each_once(actor, 15)
        self.assertEqual(self.stored(), 15)
        self.is_up.set()
        self.worker(actor)
        eventually(lambda: len(self.done) == 5 and self.stored() == 10)

    def test_the_recipe_keeps_the_dead_letters_that_find_no_room_and_frees_the_queue(self) -> None:
        actor = self.actor("quorate_broker", 100)
        # Three fill a hash. A worker that stops has dealt with each job that it has run.
        for names in range(3), range(3, 6):
            for name in names:
                actor.send_with_options(args=(name, 3 * PADDING), max_retries=0)
            worker = self.worker(actor)
            eventually(lambda: self.tried.issuperset(names))  # noqa: B023
            worker.stop()
        self.assertEqual(self.stored(), 0)
        hashed = self.store.hvals(f"{self.run_id}:default.XQ.msgs")
        keys = set(self.store.scan_iter(f"{self.run_id}:default.XQ:*", count=1000))
        letters = [json.loads(it)["args"] for it in hashed + self.store.mget(keys)]
        self.assertCountEqual(letters, [[name, 3 * PADDING] for name in range(6)])
        self.assertEqual(len(keys), 3)
        for key in keys:
            self.assertAlmostEqual(self.store.pttl(key), actor.broker.dead_message_ttl, delta=3.6e6)
        self.is_up.set()
        actor.send(6, 3 * PADDING)
        self.worker(actor)
        eventually(lambda: self.done == {6} and self.stored() == 0)

    def test_known_issue_the_recipe_drops_a_pipelines_next_step_if_its_queue_is_full(self) -> None:
        first = self.actor("quorate_broker", 100)
        step = first.message_with_options(args=(1, PADDING), pipe_ignore=True)
        step = step.copy(queue_name="unserved")
        for _ in range(10):
            first.broker.enqueue(step)
        self.is_up.set()
        worker = dramatiq.Worker(first.broker, queues={"default"}, worker_timeout=100)
        worker.start()
        self.addCleanup(worker.stop)
        steps: Any = dramatiq.pipeline([first.message(0, ""), step], broker=first.broker)
        steps.run()
        eventually(lambda: self.done and self.stored() == 0)
        self.assertEqual(self.store.hlen(f"{self.run_id}:unserved.msgs"), 10)

    def test_the_recipe_refuses_a_producer_and_runs_every_job_that_it_has_accepted(self) -> None:
        actor = self.actor("quorate_broker", 100)
        for name in range(10):
            actor.send(name, PADDING)
            actor.send_with_options(args=(10 + name, PADDING), delay=1)
        with self.assertRaisesRegex(redis.ResponseError, "^NOTAPPLIED"):
            actor.send(20, PADDING)
        self.is_up.set()
        self.worker(actor)
        eventually(lambda: len(self.done) == 20 and self.stored() == 0)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
