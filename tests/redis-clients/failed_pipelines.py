"""A write of a pipeline fails while the rest is still on the network."""

import json
import signal
import socket
import subprocess
import sys
import threading
import time
import unittest
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

import redis

from pauses import HOST, MANIFEST, PORTS, send
from restarts import settings

# Each sends COMMANDS as one pipeline, repeats a SETTLE and an INCR until they succeed, and prints
# how often those failed.
PYTHON = """
import asyncio, inspect, json, redis, redis.asyncio
async def done(result):
    return await result if inspect.isawaitable(result) else result
async def failures(call):
    for failed in range(1000):
        try:
            await done(call())
            return failed
        except redis.RedisError:
            pass
async def main():
    client = MODULE.Redis(host="127.0.0.1", port=PORT, OPTIONS)
    pipe = client.pipeline(transaction=False)
    for command in COMMANDS:
        pipe.execute_command(*command)
    try:
        await done(pipe.execute(raise_on_error=False))
    except redis.RedisError:
        pass
    calls = [lambda: client.execute_command("SETTLE", "RUN/debit"), lambda: client.incr("RUN/next")]
    print(json.dumps([await failures(call) for call in calls]))
asyncio.run(main())
"""
NODE = """
(async () => {
  const client = CONNECT;
  await client.ping().catch(() => {});
  await PIPELINE.catch(() => {});
  const failures = async (command) => {
    for (let failed = 0; failed < 1000; failed++) {
      // With no offline queue, node-redis refuses each call at once while it connects.
      if (client.isReady === false) await new Promise((ready) => client.once("ready", ready));
      if (await CALL.then(() => true, () => false)) return failed;
    }
  };
  const counts = [await failures(["SETTLE", "RUN/debit"]), await failures(["INCR", "RUN/next"])];
  require("fs").writeSync(1, JSON.stringify(counts));
})().finally(() => process.exit());
"""
IOREDIS = NODE.replace("CALL", "client.call(...command)").replace(
    "CONNECT", 'new (require("ioredis"))({ port: PORT, OPTIONS }).on("error", () => {})'
)
NODE_REDIS = NODE.replace("CALL", "client.sendCommand(command)").replace(
    "CONNECT",
    """await require("redis").createClient({ url: "redis://127.0.0.1:PORT", OPTIONS })
    .on("error", () => {}).connect()""",
)
PHPREDIS = """
function connect() {
    $client = new Redis();
    $client->connect("127.0.0.1", PORT);
    OPTIONS;
    return $client;
}
$client = connect()->pipeline();
foreach (COMMANDS as $command) $client->rawCommand(...$command);
try { $client->exec(); } catch (RedisException) {}
$counts = [0, 0];
foreach ([["SETTLE", "RUN/debit"], ["INCR", "RUN/next"]] as $place => $command) {
    for (; $counts[$place] < 1000; $counts[$place]++) {
        try { $client->rawCommand(...$command); break; } catch (RedisException) {}
        if (!$client->isConnected()) $client = connect();
    }
}
echo json_encode($counts);
"""
UNAWAITED = "Promise.allSettled(COMMANDS.map((command) => CALL))"
# More than a socket holds, ahead of the last command. The library keeps the rest in its own queue.
PADDED = """COMMANDS.flatMap((it, place, all) =>
    place < all.length - 1 ? [it] : [...Array(300).fill(["PING", "x".repeat(100000)]), it])"""


class Caller(NamedTuple):
    interpreter: list[str]
    program: str
    # What the manual advises.
    options: str
    # Whether its writes wait out a stall, unless they are in a transaction.
    is_patient: bool = False


def callers() -> dict[str, Caller]:
    python, node = [sys.executable, "-c"], ["node", "-e"]
    for_python, for_ioredis = (settings(it, for_watch=False) for it in ("redis-py", "ioredis"))
    pipeline = """client.pipeline(COMMANDS.map((it) => ["call", ...it])).exec()"""
    plain = UNAWAITED.replace("CALL", "client.sendCommand(command)")
    for_node_redis = settings("node-redis", for_watch=False)
    return {
        "redis-py": Caller(python, PYTHON.replace("MODULE", "redis"), for_python),
        "redis-py asyncio": Caller(
            python,
            PYTHON.replace("MODULE", "redis.asyncio"),
            for_python.replace("redis.retry", "redis.asyncio.retry"),
        ),
        "ioredis": Caller(node, IOREDIS.replace("PIPELINE", pipeline), for_ioredis, True),
        "ioredis unawaited": Caller(
            node,
            IOREDIS.replace("PIPELINE", UNAWAITED.replace("CALL", "client.call(...command)")),
            for_ioredis,
            True,
        ),
        "node-redis": Caller(node, NODE_REDIS.replace("PIPELINE", plain), for_node_redis),
        "node-redis in bulk": Caller(
            node, NODE_REDIS.replace("PIPELINE", plain.replace("COMMANDS", PADDED)), for_node_redis
        ),
        "phpredis": Caller(["php", "-r"], PHPREDIS, "$client->" + settings("phpredis")),
    }


@contextmanager
def outage() -> Iterator[None]:
    replicas = [node["pid"] for node in MANIFEST["nodes"][:2]]
    send(replicas, signal.SIGSTOP)
    try:
        yield
    finally:
        send(replicas, signal.SIGCONT)


class Network:
    """It delays what its first connection sends from each `ECHO` on, until that is let through."""

    MARK = b"*2\r\n$4\r\nECHO\r\n"

    def __init__(self) -> None:
        self.listener = socket.create_server((HOST, 0))
        self.port: int = self.listener.getsockname()[1]
        self.parts = threading.Semaphore(0)
        self.has_failed = threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        mark: bytes | None = self.MARK
        while True:
            near, far = self.listener.accept()[0], socket.create_connection((HOST, PORTS[0]))
            for ends in (near, far, mark), (far, near, None):
                threading.Thread(target=self.relay, args=ends, daemon=True).start()
            mark = None

    def relay(self, source: socket.socket, sink: socket.socket, mark: bytes | None) -> None:
        try:
            while data := source.recv(65536):
                if b"-NOTAPPLIED" in data or b"-UNKNOWN" in data:
                    self.has_failed.set()
                first, *delayed = data.split(mark) if mark else [data]
                sink.sendall(first)
                for part in delayed:
                    self.parts.acquire()
                    sink.sendall(self.MARK + part)
        except OSError:
            # A sender whose socket is full would otherwise wait for ever.
            source.close()
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)


class Outcome(NamedTuple):
    # How often each of the pipeline's writes ran.
    first: int
    debit: int
    credit: int
    # How often a SETTLE and a write failed afterwards.
    failures: list[int]


def attempt(caller: Caller, options: str, stall: float = 60, delay: float = 2) -> Outcome:
    """The debit meets an outage, which ends once it has failed. The credit comes `delay` later."""
    run, network = str(uuid.uuid4()), Network()
    first, debit, credit = (["INCR", f"{run}/{it}"] for it in ("first", "debit", "credit"))
    failing = [["MULTI"], debit, ["EXEC"]] if caller.is_patient else [debit]
    commands = [first, ["ECHO", "1"], *failing, ["INCR", f"{run}/fee"], ["ECHO", "2"], credit]
    program = caller.program.replace("OPTIONS", options).replace("PORT", str(network.port))
    program = program.replace("COMMANDS", json.dumps(commands)).replace("RUN", run)
    with (
        redis.Redis(HOST, PORTS[1]) as other,
        subprocess.Popen([*caller.interpreter, program], stdout=subprocess.PIPE) as process,
    ):
        while not other.exists(first[1]):
            assert process.poll() is None
            time.sleep(0.02)
        with outage():
            network.parts.release()
            network.has_failed.wait(stall)
        time.sleep(delay)
        network.parts.release()
        failures = json.loads(process.communicate(timeout=120)[0])
        counts = [int(other.execute_command("SETTLE", it[1]) or 0) for it in (first, debit, credit)]
    return Outcome(counts[0], counts[1], counts[2], failures)


class FailedPipelines(unittest.TestCase):
    def check(self, outcome: Outcome) -> None:
        self.assertEqual((outcome.first, outcome.credit), (1, 0), "a write ran twice or too late")
        self.assertLessEqual(outcome.debit, 1)
        self.assertLessEqual(set(outcome.failures), set(range(1000)), "it can write no more")

    def test_no_write_follows_a_failed_one_and_each_library_recovers(self) -> None:
        for library, caller in callers().items():
            with self.subTest(library):
                self.check(attempt(caller, caller.options))

    def test_a_short_pipeline_is_as_safe_under_the_defaults_of_node_redis(self) -> None:
        self.check(attempt(callers()["node-redis"], ""))

    def test_known_issue_ioredis_by_default_sends_the_rest_again(self) -> None:
        with self.assertRaisesRegex(AssertionError, "too late"):
            self.check(attempt(callers()["ioredis unawaited"], ""))


if __name__ == "__main__":
    unittest.main(warnings="ignore")
