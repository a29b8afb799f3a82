"""redis-py while the replicas or the gateway are paused. It sends again what it gave up on."""

import json
import os
import signal
import socket
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

HOST = "127.0.0.1"
MANIFEST = json.loads(Path(os.environ["MANIFEST"]).read_text())
PORTS = [int(gateway["address"].split(":")[1]) for gateway in MANIFEST["gateways"]]


def send(pids: list[int], which: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, which)


class Balanced(redis.Connection):
    """Reconnects to the second gateway, as it would through a load balancer."""

    def _connect(self) -> socket.socket:
        connected: socket.socket = super()._connect()  # type: ignore[no-untyped-call]
        self.port = PORTS[1]
        return connected


class Pauses(unittest.TestCase):
    def test_an_outage_is_reported_before_a_client_sends_again(self) -> None:
        # Jedis's timeout, which is the shortest of the stock clients'.
        client = self.enterContext(redis.Redis(HOST, PORTS[0], socket_timeout=2))
        keys = [f"{self.id()}:{index}" for index in range(20)]
        replicas = [node["pid"] for node in MANIFEST["nodes"][:2]]
        send(replicas, signal.SIGSTOP)
        resume = threading.Timer(3.5, send, [replicas, signal.SIGCONT])
        resume.start()
        self.addCleanup(resume.join)
        with ThreadPoolExecutor(len(keys)) as threads:
            calls = [threads.submit(client.incr, key) for key in keys]
        for call in calls:
            with self.assertRaisesRegex(redis.ResponseError, "^(NOTAPPLIED|UNKNOWN) "):
                call.result()
        resume.join()
        self.assertLessEqual(set(client.mget(keys)), {None, b"1"})

    def test_a_write_that_was_given_up_does_not_replace_a_newer_one(self) -> None:
        pool = redis.ConnectionPool(
            Balanced, host=HOST, port=PORTS[0], retry=redis.Redis().get_retry()
        )
        client, key = self.enterContext(redis.Redis.from_pool(pool)), self.id()
        client.set(key, "first")
        frozen = [MANIFEST["gateways"][0]["pid"]]
        send(frozen, signal.SIGSTOP)
        try:
            client.set(key, "older")
            client.set(key, "newer")
        finally:
            send(frozen, signal.SIGCONT)
        with redis.Redis(HOST, PORTS[0]) as thawed:
            self.assertEqual({thawed.get(key) for _ in range(100)}, {b"newer"})


if __name__ == "__main__":
    unittest.main(warnings="ignore")
