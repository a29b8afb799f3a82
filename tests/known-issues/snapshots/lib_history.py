"""A cluster made by the deployment guide's commands, in a network and mount namespace of its own."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BIN = Path(os.environ["QUORATE_BIN"])
Q = str(BIN / "quorate")
CONTROL = "--control" in sys.argv


class SetupFailed(Exception):
    pass


def isolate():
    """Runs this script again in new namespaces, so that its rules, mounts and ports touch nobody else."""
    if os.environ.get("HISTORY_ISOLATED") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "-n", "-m", sys.executable, "-uB", *sys.argv],
            {**os.environ, "HISTORY_ISOLATED": "1"},
        )
    sh("ip", "link", "set", "lo", "up")


def sh(*words, **more):
    ran = subprocess.run([str(w) for w in words], capture_output=True, text=True, **more)
    if ran.returncode:
        raise SetupFailed(f"{words}: {ran.stdout}{ran.stderr}")
    return ran.stdout.strip()


def skewed(seconds):
    if not seconds:
        return []
    return [
        "env",
        f"LD_PRELOAD={next(Path('/usr/lib').glob('*/faketime/libfaketimeMT.so.1'))}",
        f"FAKETIME={seconds:+.3f}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
    ]


class Proc:
    def __init__(self, name, command, log, port=0):
        self.name, self.command, self.log, self.port = name, command, log, port
        self.child = None

    def start(self):
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen(
                [str(c) for c in self.command], stdout=log, stderr=log, stdin=subprocess.DEVNULL
            )
        return self

    def alive(self):
        return self.child and self.child.poll() is None

    def signal(self, which):
        if self.alive():
            self.child.send_signal(which)

    def kill(self):
        self.signal(signal.SIGKILL)
        if self.child:
            self.child.wait()


class Cluster:
    def __init__(self, root, skew=lambda: 0):
        self.root, self.f, self.skew, self.nodes, self.procs, self.port = (
            Path(root),
            1,
            skew,
            [],
            [],
            2000,
        )

    def q(self, *words, timeout=120):
        return subprocess.run(
            [Q, *map(str, words)], cwd=self.root, capture_output=True, text=True, timeout=timeout
        )

    def must(self, *words):
        return sh(Q, *words, cwd=self.root)

    def take_port(self):
        self.port += 1
        return self.port

    def add(self, name, command, port=0):
        self.procs.append(Proc(name, command, self.root / f"{name}.log", port))
        return self.procs[-1]

    def create(self):
        (self.root / "run").mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=6g", "none", self.root / "run")
        self.must("keygen", "--operator", "operator.key")
        for _ in range(3 * self.f + 1):
            self.new_node()
        self.write_list()
        self.must("cluster", "create")
        for node in self.nodes:
            self.install(node)
        self.must("namespace", "create", "app.owner")
        self.wait_voting(60)

    def status(self):
        try:
            return json.loads(self.q("--json", "cluster", "status").stdout)
        except ValueError:
            return {"nodes": [], "groups": []}

    def members(self):
        return [n for n in self.nodes if n.listed]

    def new_node(self, provider=None):
        node = self.add(f"node-{len(self.nodes)}", [], self.take_port())
        node.home, node.run = self.root / node.name, self.root / "run" / node.name
        node.data = self.root / "run" / f"{node.name}-data"
        node.home.mkdir()
        node.data.mkdir()
        node.run.mkdir(mode=0o700)
        node.key, node.provider = (
            self.must("keygen", node.home / "node.key"),
            provider or f"p{len(self.nodes) % 4}",
        )
        node.listed = True
        self.nodes.append(node)
        return node

    def write_list(self):
        (self.root / "servers.toml").write_text(
            f"faults = {self.f}\n"
            + "".join(
                f'[[server]]\nname = "{n.name}"\nprovider = "{n.provider}"\naddress = "127.0.0.1:{n.port}"\nkey = "{n.key}"\n'
                for n in self.members()
            )
        )

    def install(self, node):
        shutil.copy(self.root / "cluster.map", node.home)
        config, port = node.home / "replica.toml", node.port
        config.write_text(
            f'key_file = "node.key"\nmap_file = "cluster.map"\ndata_dir = "{node.data}"\nruntime_dir = "{node.run}"\nlisten = "127.0.0.1:{port}"\n'
        )
        self.must("format", "--config", config)
        node.command = [*skewed(self.skew()), Q, "serve", "--config", config]
        node.start()

    def wait_voting(self, limit):
        end = time.time() + limit
        while True:
            status = self.status()
            states = {n["name"]: n["state"] for n in status["nodes"]}
            if all(states.get(n.name) == "voting" for n in self.members()):
                return
            if time.time() > end:
                raise SetupFailed(
                    "not all vote: "
                    + json.dumps(
                        [
                            [n["name"], n["state"], n["problem"], n["waits_for"]]
                            for n in status["nodes"]
                            if n["state"] != "voting"
                        ]
                    )
                )
            time.sleep(0.3)

    def credential(self, name, role="writer", more=""):
        self.must(
            "namespace", "issue", f"{name}.credential", "--owner", "app.owner", "--role", role
        )
        (self.root / f"{name}.toml").write_text(
            f'map_file = "cluster.map"\ncredential_file = "{name}.credential"\n{more}'
        )
        return self.root / f"{name}.toml"

    def listening(self, proc):
        for _ in range(400):
            with contextlib.suppress(OSError):
                socket.create_connection(("127.0.0.1", proc.port)).close()
                return proc
            time.sleep(0.025)
        raise SetupFailed(f"{proc.name} did not start: {proc.log.read_text()[-500:]}")

    def gateway(self, name, config, more=()):
        port = self.take_port()
        return self.listening(
            self.add(
                name,
                [
                    *skewed(self.skew()),
                    Q,
                    "--config",
                    config,
                    "gateway",
                    "--listen",
                    f"127.0.0.1:{port}",
                    *more,
                ],
                port,
            ).start()
        )

    def close(self):
        for p in self.procs:
            p.kill()
        subprocess.run(["umount", "-l", self.root / "run"], capture_output=True)


class Refused(str):
    """An error reply."""


class Link:
    """A bare RESP connection, which never sends anything again."""

    def __init__(self, port, timeout=40):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def write(self, *commands):
        self.socket.sendall(
            "".join(
                f"*{len(c)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in c)
                for c in commands
            ).encode()
        )

    def line(self):
        line = self.file.readline().decode()
        if not line.endswith("\n"):
            raise ConnectionError("closed")
        return line

    def read(self):
        line = self.line()
        kind, rest = line[0], line[1:-2]
        if kind in "$*" and rest == "-1":
            return None
        if kind == "$":
            if len(data := self.file.read(int(rest) + 2)) < int(rest) + 2:
                raise ConnectionError("closed")
            return data[:-2].decode()
        if kind == "*":
            return [self.read() for _ in range(int(rest))]
        return Refused(rest) if kind == "-" else int(rest) if kind == ":" else rest

    def send(self, *commands):
        self.write(*commands)
        return [self.read() for _ in commands]

    def __call__(self, *words):
        return self.send(words)[0]


def run(script, **options):
    """Gives `script` a cluster. It returns (has the fault shown, what it saw)."""
    isolate()
    cluster = Cluster(tempfile.mkdtemp(prefix="history-"), **options)
    try:
        cluster.create()
        shown, text = script(cluster)
    except Exception:
        traceback.print_exc()
        print("set-up failed")
        sys.exit(2)
    finally:
        cluster.close()
        shutil.rmtree(cluster.root, ignore_errors=True)
    print(("FAULT: " if shown else "RIGHT: ") + text)
    sys.exit(int(shown))
