"""Shared by the scripts in this folder: a cluster of real processes, and a RESP connection."""

import json
import os
import re
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

BIN = Path(os.environ.get("QUORATE_BIN", "."))


class SetUp(Exception):
    """The script's own set-up failed."""


def wait_until(holds, limit, gap=0.05):
    end = time.monotonic() + limit
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(gap)
    return True


class Process:
    def __init__(self, entry, log):
        self.command, self.log, self.child = entry["command"], Path(log), None
        self.port = int(entry["address"].split(":")[1])
        self.pid = entry["pid"]
        self.pidfd = os.pidfd_open(self.pid)
        self.name = entry.get("name")
        self.is_liar = entry.get("liar")
        if self.name:
            self.data, self.runtime = Path(entry["data_dir"]), Path(entry["runtime_dir"])

    def has_ended(self, wait=0):
        return bool(select.select([self.pidfd], [], [], wait)[0])

    def signal(self, which):
        if not self.has_ended():
            signal.pidfd_send_signal(self.pidfd, which)

    def kill(self, which=9):
        self.signal(which)
        self.has_ended(None)
        if self.child:
            self.child.wait()

    def start(self):
        os.close(self.pidfd)
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid = self.child.pid
        self.pidfd = os.pidfd_open(self.pid)

    def forget_boot(self):
        shutil.rmtree(self.runtime)
        self.runtime.mkdir(mode=0o700)

    def segments(self):
        return sorted(self.data.glob("*.v2.log"))


class Error(str):
    """An error reply."""


class Link:
    """A connection to a gateway. It sends nothing twice."""

    def __init__(self, gateway):
        self.port, self.socket = gateway.port, None

    def read(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            return None if rest == b"-1" else self.file.read(int(rest) + 2)[:-2]
        if kind == b"*":
            return None if rest == b"-1" else [self.read() for _ in range(int(rest))]
        return {b":": int, b"+": bytes, b"-": lambda text: Error(text.decode())}[kind](rest)

    def send(self, commands):
        if not self.socket:
            self.socket = socket.create_connection(("127.0.0.1", self.port), timeout=60)
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.file = self.socket.makefile("rb")
        out = []
        for command in commands:
            out.append(b"*%d\r\n" % len(command))
            for word in command:
                word = word if isinstance(word, bytes) else str(word).encode()
                out += [b"$%d\r\n" % len(word), word, b"\r\n"]
        self.socket.sendall(b"".join(out))
        return [self.read() for _ in commands]

    def one(self, *command):
        return self.send([command])[0]

    def insist(self, commands, limit=30, chunk=500):
        """Repeats each command until it succeeds, so each must be harmless to apply twice."""
        replies = [Error("unsent")] * len(commands)

        def attempt():
            left = [at for at, reply in enumerate(replies) if isinstance(reply, Error)]
            for start in range(0, len(left), chunk):
                places = left[start : start + chunk]
                for at, reply in zip(places, self.send([commands[at] for at in places])):
                    replies[at] = reply
            return not any(isinstance(reply, Error) for reply in replies)

        if not wait_until(attempt, limit):
            raise SetUp(next(reply for reply in replies if isinstance(reply, Error)))
        return replies


class Cluster:
    def __init__(self, root):
        self.root = root
        manifest = json.loads((root / "dev.json").read_text())
        self.nodes = [Process(node, node["log"]) for node in manifest["nodes"]]
        self.gateways = [
            Process(each, root / f"gateway-{at}.log")
            for at, each in enumerate(manifest["gateways"])
        ]

    def run(self, *words, timeout=60):
        env = {"QUORATE_DIR": "operator", "QUORATE_CONFIG": str(self.root / "client/client.toml")}
        return subprocess.run(
            [BIN / "quorate", *words],
            cwd=self.root,
            env=env,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def status(self):
        return json.loads(self.run("--json", "cluster", "status").stdout)

    def states(self):
        return {node["name"]: node["state"] for node in self.status()["nodes"]}

    def all_vote(self):
        states = self.states()
        return all(node.is_liar or states.get(node.name) == "voting" for node in self.nodes)


@contextmanager
def cluster(*options, keep=False):
    top = Path(tempfile.mkdtemp(prefix="replica-")).resolve()
    root, made = top / "c", None
    command = [
        BIN / "quorate-lab",
        "cluster",
        "--dir",
        root,
        "--base-port",
        os.environ.get("PORT", "0"),
    ]
    with (top / "cluster.log").open("ab") as log:
        supervisor = subprocess.Popen([*command, *options], stdout=log, stderr=log)
    try:
        if not wait_until((root / "dev.json").exists, 30):
            raise SetUp("the cluster did not start: " + (top / "cluster.log").read_text())
        made = Cluster(root)
        yield made
    finally:
        for process in made.nodes + made.gateways if made else []:
            if process.child:
                process.kill()
            else:
                process.signal(signal.SIGCONT)
        supervisor.terminate()
        supervisor.wait()
        subprocess.run([BIN / "quorate", "dev", "clean", "--dir", root], capture_output=True)
        if keep or os.environ.get("KEEP"):
            print("kept", top)
        else:
            shutil.rmtree(top)


class Relay:
    """Stands at a replica's address in the map, and limits each connection's replies to `rate`."""

    rate = None
    carried = 0

    def __init__(self, port, target):
        self.target, self.listener = target, socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for source, sink in [(near, far), (far, near)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.pump, args=(source, sink, source is far), daemon=True
                ).start()

    def pump(self, source, sink, is_reply):
        try:
            while data := source.recv(16384):
                sink.sendall(data)
                if is_reply and Relay.rate:
                    Relay.carried += len(data)
                    time.sleep(len(data) / Relay.rate)
        except OSError:
            pass
        for each in (source, sink):
            try:
                each.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def free_port(node):
    if "PORT" in os.environ:
        return node.port + 20
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def put_behind_relays(c, nodes):
    """Has each node listen on another port, with a relay at its address in the map."""
    for node in nodes:
        node.kill()
        config, port = node.data.parent / "replica.toml", free_port(node)
        config.write_text(
            re.sub(r"(?m)^listen = .*", f'listen = "127.0.0.1:{port}"', config.read_text())
        )
        Relay(node.port, port)
        node.start()
    if not wait_until(c.all_vote, 20):
        raise SetUp("the group does not vote behind the relays")


def flip_bit(file, at):
    with open(file, "r+b") as opened:
        opened.seek(at)
        byte = opened.read(1)
        opened.seek(at)
        opened.write(bytes([byte[0] ^ 1]))


def finish(main):
    """`main` takes whether this is the control, and returns (whether the bug showed, a sentence)."""
    try:
        shown, sentence = main("--control" in sys.argv)
    except (SetUp, OSError, subprocess.SubprocessError) as error:
        print(f"SET-UP FAILED: {error!r}")
        sys.exit(2)
    print(("FAULT: " if shown else "RIGHT: ") + sentence)
    sys.exit(1 if shown else 0)
