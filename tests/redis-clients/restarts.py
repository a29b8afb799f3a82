"""The manual's recipes, as they are written, through a gateway that dies or is restarted."""

import json
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import redis

ROOT = Path(__file__).resolve().parents[2]
MANIFEST = json.loads(Path(os.environ["MANIFEST"]).read_text())

# Each watches and reads a balance, waits for a line, and writes back 25 less.
REDIS_PY = """
import redis
with redis.Redis(host="127.0.0.1", port=PORT, OPTIONS).pipeline() as pipe:
    pipe.watch("balance")
    balance = int(pipe.get("balance"))
    print(balance, flush=True)
    input()
    pipe.multi()
    pipe.set("balance", balance - 25).execute()
"""
NODE = """
(async () => {
  const client = CONNECT;
  await client.watch("balance");
  const balance = Number(await client.get("balance"));
  require("fs").writeSync(1, `${balance}\\n`);
  WAIT;
  await client.multi().set("balance", balance - 25).exec();
})().finally(() => process.exit());
"""
# A program that blocks has not seen its connection end, and one that yields has time to reconnect.
BLOCK = """await new Promise((go) => setTimeout(go, 1));
  require("fs").readSync(0, Buffer.alloc(1))"""
YIELD = """await new Promise((go) => process.stdin.once("data", go));
  await new Promise((go) => setTimeout(go, 500))"""
IOREDIS = (
    'new (require("ioredis"))({ host: "127.0.0.1", port: PORT, OPTIONS }).on("error", () => {})'
)
NODE_REDIS = """await require("redis")
    .createClient({ url: "redis://127.0.0.1:PORT", OPTIONS }).on("error", () => {}).connect()"""
PHPREDIS = """
$client = new Redis();
$client->connect("127.0.0.1", PORT);
$client->OPTIONS;
$client->watch("balance");
$balance = $client->get("balance");
echo "$balance\\n";
fgets(STDIN);
$client->multi()->set("balance", $balance - 25)->exec();
"""
# Each has eight callers count until it reads a line, and prints how many answers they got.
COUNTING_REDIS_PY = """
import concurrent.futures, redis, threading
client, stop = redis.Redis(ADDRESS, OPTIONS), threading.Event()
def count(n):
    answers = 0
    while not stop.is_set():
        answers += 1
        assert client.incr(f"COUNTER{n}") == answers
    return answers
counts = concurrent.futures.ThreadPoolExecutor(8).map(count, range(8))
input()
stop.set()
print(sum(counts))
"""
COUNTING_ASYNCIO = """
import asyncio, redis.asyncio
async def count(client, stop, n):
    answers = 0
    while not stop.done():
        answers += 1
        assert await client.incr(f"COUNTER{n}") == answers
    return answers
async def main():
    client = redis.asyncio.Redis(ADDRESS, retry=None)
    stop = asyncio.create_task(asyncio.to_thread(input))
    print(sum(await asyncio.gather(*(count(client, stop, n) for n in range(8)))))
asyncio.run(main())
"""
COUNTING_IOREDIS = """
let stop = false;
process.stdin.once("data", () => (stop = true));
const count = async (_, n) => {
  const client = new (require("ioredis"))({ ADDRESS }).on("error", () => {});
  let answers = 0;
  while (!stop) require("assert").equal(await client.incr(`COUNTER${n}`), ++answers);
  return answers;
};
Promise.all(Array.from({ length: 8 }, count)).then((counts) => {
  require("fs").writeSync(1, `${counts.reduce((a, b) => a + b)}`);
  process.exit();
});
"""


def settings(library: str, for_watch: bool = True) -> str:
    """What the manual's table says to turn retries off with, and to set for WATCH."""
    rows = (ROOT / "docs/redis-clients.md").read_text().splitlines()
    cells = next(row for row in rows if row.startswith(f"| {library}")).split("|")
    return ", ".join(re.findall("`([^`]+)`", cells[3] + cells[4] * for_watch))


def restart_in_place(pid: int, address: str | tuple[str, int]) -> None:
    """Returns once the old run has closed an idle connection, and the new one answers."""
    for is_old in True, False:
        with socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET) as idle:
            idle.connect(address)
            idle.sendall(b"PING\r\n")
            assert idle.recv(64) == b"+PONG\r\n"
            if is_old:
                os.kill(pid, signal.SIGUSR2)
                idle.recv(64)


class Gateway:
    """A gateway behind a TCP balancer, whose address outlasts it."""

    def __init__(self, directory: str) -> None:
        self.path = f"{directory}/socket"
        self.lock = threading.Lock()
        # Once this passes in a reply, the gateway is killed, and the reply is lost.
        self.fatal_reply: bytes | None = None
        self.start()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port: int = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def start(self) -> None:
        command = [os.environ["QUORATE"], "--config", MANIFEST["client_config"], "gateway"]
        self.process = subprocess.Popen(
            [*command, "--listen", f"unix:{self.path}"], stderr=subprocess.DEVNULL
        )
        while self.process.poll() is None:
            with suppress(redis.RedisError), redis.Redis(unix_socket_path=self.path) as client:
                client.get("ready")
                return
            time.sleep(0.05)
        raise RuntimeError("the gateway did not start")

    def stop(self, how: signal.Signals) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def restart(self, how: signal.Signals) -> None:
        with self.lock:
            self.stop(how)
            self.start()

    def accept(self) -> None:
        while True:
            near, far = self.listener.accept()[0], socket.socket(socket.AF_UNIX)
            with self.lock:
                far.connect(self.path)
            for ends in (near, far), (far, near):
                threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                if self.fatal_reply and self.fatal_reply in data:
                    self.fatal_reply = None
                    self.restart(signal.SIGKILL)
                    break
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Restarts(unittest.TestCase):
    def setUp(self) -> None:
        self.gateway = Gateway(self.enterContext(tempfile.TemporaryDirectory()))
        self.addCleanup(self.gateway.stop, signal.SIGKILL)
        port = int(MANIFEST["gateways"][0]["address"].split(":")[1])
        self.other = self.enterContext(redis.Redis("127.0.0.1", port))

    def transfer_and_lose_the_reply(self, balance: int) -> None:
        """redis-py sends the script again, and must be told that the order is paid."""
        program = (ROOT / "README.md").read_text().split("```python\n")[1].split("```")[0]
        for old, new in [
            ("port=6380", f'host="127.0.0.1", port={self.gateway.port}'),
            ('"alice": 100', f'"alice": {balance}'),
            ("store.eval(", 'assert b"paid" == store.eval('),
        ]:
            self.assertIn(old, program)
            program = program.replace(old, new)
        self.gateway.fatal_reply = b"\r\npaid\r\n"
        subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
        self.assertIsNone(self.gateway.fatal_reply)

    def test_the_readmes_transfer_pays_once_though_its_reply_is_lost(self) -> None:
        self.transfer_and_lose_the_reply(100)
        self.assertEqual(self.other.mget("alice", "bob"), [b"75", b"25"])

    def test_the_readmes_transfer_declines_no_order_that_it_has_paid(self) -> None:
        self.transfer_and_lose_the_reply(25)
        self.assertEqual(self.other.mget("alice", "bob"), [b"0", b"25"])

    def test_no_library_commits_without_its_watch(self) -> None:
        recipes = [
            ("redis-py", [sys.executable, "-c"], REDIS_PY),
            ("phpredis", ["php", "-r"], PHPREDIS),
            *(
                (library, ["node", "-e"], NODE.replace("CONNECT", connect).replace("WAIT", wait))
                for library, connect in [("ioredis", IOREDIS), ("node-redis", NODE_REDIS)]
                for wait in [BLOCK, YIELD]
            ),
        ]
        for library, command, template in recipes:
            program = template.replace("PORT", str(self.gateway.port))
            command = [*command, program.replace("OPTIONS", settings(library))]
            with self.subTest(library, fault=None):
                self.assertEqual(self.withdraw(command, None), b"75")
            for how in signal.SIGTERM, signal.SIGKILL:
                with self.subTest(library, fault=how):
                    self.assertEqual(self.withdraw(command, how), b"1100")

    def test_a_restart_in_place_loses_and_doubles_no_call(self) -> None:
        """redis-py needs no retry for that. ioredis sends again what has crossed the close."""
        port = MANIFEST["gateways"][1]["address"].split(":")[1]
        over_tcp = partial(
            restart_in_place, MANIFEST["gateways"][1]["pid"], ("127.0.0.1", int(port))
        )
        over_unix = partial(restart_in_place, self.gateway.process.pid, self.gateway.path)
        python, path = [sys.executable, "-c"], repr(self.gateway.path)
        tcp, unix = f"host='127.0.0.1', port={port}", f"unix_socket_path={path}"
        recipes = [
            ("redis-py", python, COUNTING_REDIS_PY, tcp, over_tcp),
            ("redis-py-unix", python, COUNTING_REDIS_PY, unix, over_unix),
            ("asyncio", python, COUNTING_ASYNCIO, tcp, over_tcp),
            ("asyncio-unix", python, COUNTING_ASYNCIO, unix, over_unix),
            ("ioredis", ["node", "-e"], COUNTING_IOREDIS, f"path: {path}", over_unix),
        ]
        for library, command, template, address, restart in recipes:
            program = template.replace("COUNTER", library).replace("ADDRESS", address)
            program = program.replace("OPTIONS", settings("redis-py", for_watch=False))
            pipe = subprocess.PIPE
            with (
                self.subTest(library),
                subprocess.Popen([*command, program], stdin=pipe, stdout=pipe) as callers,
                ExitStack() as cleanup,
            ):
                cleanup.callback(callers.kill)
                for _ in range(5):
                    self.wait_for_calls(library, callers)
                    restart()
                self.wait_for_calls(library, callers)
                answered = int(callers.communicate(b"\n", timeout=60)[0])
                self.assertEqual((callers.returncode, answered), (0, self.counted(library)))

    def counted(self, library: str) -> int:
        """A read of all the busy keys at once would lock them, and could time out."""
        return sum(int(self.other.get(f"{library}{n}") or 0) for n in range(8))

    def wait_for_calls(self, library: str, callers: subprocess.Popen[bytes]) -> None:
        wanted, deadline = self.counted(library) + 50, time.monotonic() + 60
        while self.counted(library) < wanted:
            self.assertTrue(callers.poll() is None and time.monotonic() < deadline)
            time.sleep(0.02)

    def withdraw(self, command: list[str], restart: signal.Signals | None) -> object:
        """Returns the balance. With a restart, a deposit comes between the read and the write."""
        self.other.set("balance", 100)
        pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=quiet, text=True) as program:
            assert program.stdout
            self.assertEqual(program.stdout.readline(), "100\n")
            if restart:
                self.gateway.restart(restart)
                self.other.incrby("balance", 1000)
            program.communicate("\n", timeout=60)
        return self.other.get("balance")


if __name__ == "__main__":
    unittest.main(warnings="ignore")
