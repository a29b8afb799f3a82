"""redis-py and ioredis while the replicas or the gateway are paused."""

import json
import os
import signal
import socket
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

HOST = "127.0.0.1"
MANIFEST = json.loads(Path(os.environ["MANIFEST"]).read_text())
PORTS = [int(gateway["address"].split(":")[1]) for gateway in MANIFEST["gateways"]]
# As loaders do, it looks at no reply.
LOADER = """
const client = new (require("ioredis"))({ host: "127.0.0.1", port: process.argv[1] });
client.on("ready", () => console.log("ready"));
process.stdin.once("data", async () => {
  const pipeline = client.pipeline();
  for (let key = 0; key < 1000; key++) pipeline.set(`loaded:${key}`, 1);
  await pipeline.exec();
  process.exit();
});
"""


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

    def test_a_pipeline_of_ioredis_is_saved_after_a_stall(self) -> None:
        replicas, pipe = [node["pid"] for node in MANIFEST["nodes"][:2]], subprocess.PIPE
        command = ["node", "-e", LOADER, str(PORTS[0])]
        with subprocess.Popen(command, stdin=pipe, stdout=pipe) as loader:
            assert loader.stdout
            loader.stdout.readline()
            send(replicas, signal.SIGSTOP)
            resume = threading.Timer(2.5, send, [replicas, signal.SIGCONT])
            resume.start()
            loader.communicate(b"\n", timeout=120)
            resume.join()
        with redis.Redis(HOST, PORTS[0]) as client:
            self.assertEqual(client.exists(*(f"loaded:{key}" for key in range(1000))), 1000)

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
