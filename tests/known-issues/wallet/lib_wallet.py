"""A cluster set up by hand, as docs/deployment.md says, from $QUORATE_BIN's programs. It starts from lib_operator.py."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BIN = Path(os.environ.get("QUORATE_BIN", ".")).resolve()
FINDS = Path(os.environ.get("FINDS_BIN", ".")).resolve()
Q = str(BIN / "quorate")
CONTROL = "--control" in sys.argv


class Setup(Exception):
    pass


def http(port, path):
    """Returns the status (None if nothing answers) and the page."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}{path}", timeout=3
        ) as page:
            return page.status, page.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""


def metrics(port):
    lines = (
        line.rsplit(" ", 1) for line in http(port, "/metrics")[1].splitlines() if line[:1] != "#"
    )
    return {name: float(value) for name, value in lines}


class Process:
    proc = None

    def alive(self):
        return self.proc is not None and self.proc.poll() is None

    def signal(self, which):
        if self.alive():
            self.proc.send_signal(which)

    def stop(self, which=15):
        self.signal(which)
        return self.proc.wait(60)

    def kill(self):
        return self.stop(signal.SIGKILL)


class Server(Process):
    def __init__(self, cluster, name):
        self.c, self.name, self.port, self.metrics = cluster, name, cluster.port(), cluster.port()
        self.dir = cluster.root / "nodes" / name
        self.dir.mkdir(parents=True)
        (self.dir / "run").mkdir(mode=0o700)
        self.key, self.attack = cluster.ok("keygen", str(self.dir / "node.key")), None

    def install(self):
        shutil.copy(self.c.op / "cluster.map", self.dir / "cluster.map")
        (self.dir / "replica.toml").write_text(
            'key_file = "node.key"\nmap_file = "cluster.map"\ndata_dir = "data"\nruntime_dir = "run"\n'
            f'listen = "127.0.0.1:{self.port}"\nmetrics = "127.0.0.1:{self.metrics}"\n'
        )
        self.c.ok("format", "--config", str(self.dir / "replica.toml"))
        return self

    def start(self):
        config = ["--config", str(self.dir / "replica.toml")]
        command = [Q, "serve", *config]
        if self.attack:
            command = [
                str(BIN / "quorate-lab"),
                "replica",
                *config,
                "--attack",
                self.attack,
                "--rank",
                "0",
            ]
        self.proc = self.c.spawn(command, self.dir / "log")
        return self

    def forget(self, *folders):
        """Empties "run" for a reboot, and "data" too for a lost disk."""
        for folder in folders:
            shutil.rmtree(self.dir / folder, ignore_errors=True)
            (self.dir / folder).mkdir(mode=0o700)


class Gateway(Process):
    def __init__(self, cluster, config, *options):
        self.c, self.config, self.options = cluster, config, options
        self.port, self.metrics = cluster.port(), cluster.port()
        self.log = cluster.root / f"gateway-{self.port}.log"

    def start(self, ready=True):
        self.proc = self.c.spawn(
            [
                Q,
                *self.config,
                "gateway",
                "--listen",
                f"127.0.0.1:{self.port}",
                "--metrics",
                f"127.0.0.1:{self.metrics}",
                *self.options,
            ],
            self.log,
        )
        wait_until(
            "the gateway is ready",
            lambda: http(self.metrics, "/readyz")[0] in ((200,) if ready else (200, 503)),
            20,
        )
        return self

    def link(self):
        return Resp(self.port)

    def renew(self, credential):
        """Puts a credential in place of the old file, sends SIGHUP, and returns the log's verdict."""
        place = (
            self.c.root
            / re.search(r'credential_file = "(.*)"', (self.c.root / self.config[1]).read_text())[1]
        )
        shutil.copy(self.c.root / credential, place)
        verdicts = lambda: re.findall(
            r".*(?:using the new credential|keeping the old credential|credential has not changed).*",
            self.log.read_text(),
        )
        before = len(verdicts())
        self.signal(signal.SIGHUP)
        wait_until("the gateway has read its credential", lambda: len(verdicts()) > before, 20)
        return verdicts()[-1]


class Cluster:
    OWNER = ("--owner", "ns.owner", "--map", "op/cluster.map")

    def __init__(self, faults=1, groups=1):
        self.root = Path(tempfile.mkdtemp(prefix="wallet-"))
        self.op = self.root / "op"
        self.op.mkdir()
        self.faults, self.size, self.groups = faults, 3 * faults + 1, groups
        self.children, self.servers, self.listed = [], {}, []
        self.next_port = int(os.environ.get("PORT", "0"))

    def __enter__(self):
        try:
            self.ok("keygen", "--operator", "op/operator.key")
            self.listed = [self.new_server() for _ in range(self.size * self.groups)]
            self.write_list()
            self.ok("cluster", "create")
            shutil.copy(self.op / "cluster.map", self.root / "first.map")
            self.namespace = self.ok("namespace", "create", "ns.owner")
            for server in self.listed:
                server.install().start()
            self.wait_healthy()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)

    def port(self):
        if self.next_port:
            self.next_port += 1
            return self.next_port - 1
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            return probe.getsockname()[1]

    def env(self):
        return {"QUORATE_DIR": "op", "TMPDIR": str(self.root), "PATH": os.environ["PATH"]}

    def spawn(self, command, log, stdin=subprocess.DEVNULL):
        with open(self.root / log, "ab") as out:
            child = subprocess.Popen(
                command, cwd=self.root, env=self.env(), stdin=stdin, stdout=out, stderr=out
            )
        self.children.append(child)
        return child

    def execute(self, command, timeout=100):
        return subprocess.run(
            command,
            cwd=self.root,
            env=self.env(),
            input="",
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
        )

    def run(self, *words, timeout=100, program=Q):
        """Returns the exit code (None after the timeout), and the output and errors together."""
        try:
            ran = self.execute([program, *words], timeout)
        except subprocess.TimeoutExpired as late:
            return None, ((late.stdout or b"") + (late.stderr or b"")).decode(errors="replace")
        return ran.returncode, (ran.stdout + ran.stderr).strip()

    def ok(self, *words, timeout=100, program=Q):
        ran = self.execute([program, *words], timeout)
        if ran.returncode:
            raise Setup(f"{' '.join(words)}: exit {ran.returncode}: {ran.stdout}{ran.stderr}")
        return ran.stdout.strip()

    def new_server(self):
        name = f"s{len(self.servers)}"
        self.servers[name] = Server(self, name)
        return self.servers[name]

    def newcomers(self, count):
        return [self.new_server().install().start() for _ in range(count)]

    def write_list(self):
        text = f"faults = {self.faults}\n"
        for s in self.listed:
            text += f'\n[[server]]\nname = "{s.name}"\nprovider = "p{int(s.name[1:]) % 4}"\naddress = "127.0.0.1:{s.port}"\nkey = "{s.key}"\n'
        (self.op / "servers.toml").write_text(text)

    def apply(self, listed, *options, timeout=100):
        self.listed = list(listed)
        self.write_list()
        return self.run("cluster", "apply", *options, timeout=timeout)

    def members(self):
        found = {}
        for group, name in re.findall(r'# group (\d+)\nname = "(\w+)"', self.ok("cluster", "show")):
            found.setdefault(int(group), []).append(self.servers[name])
        return found

    def wait_healthy(self, limit=40):
        wait_until(
            "the cluster is healthy",
            lambda: self.run("cluster", "status", "--strict")[0] == 0,
            limit,
        )

    def issue(self, name, role="writer", *options, owner="ns.owner", extra=""):
        self.ok("namespace", "issue", f"{name}.cred", "--owner", owner, "--role", role, *options)
        return self.config(name, name, extra)

    def config(self, name, credential, extra=""):
        (self.root / f"{name}.toml").write_text(
            f'map_file = "first.map"\ncredential_file = "{credential}.cred"\n{extra}'
        )
        return ("--config", f"{name}.toml")

    def gateway(self, name, credential, *options):
        """A gateway with a copy of the credential, as on a machine of its own."""
        shutil.copy(self.root / f"{credential}.cred", self.root / f"{name}-copy.cred")
        return Gateway(self, self.config(name, f"{name}-copy"), *options).start()


class Err(str):
    """An error reply."""


class Resp:
    """A Redis connection that sends nothing again."""

    def __init__(self, port):
        self.port, self.sock = port, None

    def read(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest
        if kind == b"-":
            return Err(rest.decode())
        if kind == b":":
            return int(rest)
        if int(rest) < 0:
            return None
        if kind == b"$":
            return self.file.read(int(rest) + 2)[:-2]
        return [self.read() for _ in range(int(rest))]

    def pipe(self, commands):
        try:
            if not self.sock:
                self.sock = socket.create_connection(("127.0.0.1", self.port))
                self.file = self.sock.makefile("rb")
        except OSError:
            time.sleep(0.05)
            return [Err("NOTAPPLIED no connection")] * len(commands)
        out, replies = [], []
        for command in commands:
            words = [w if isinstance(w, bytes) else str(w).encode() for w in command]
            out.append(
                b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)
            )
        try:
            self.sock.sendall(b"".join(out))
            for _ in commands:
                replies.append(self.read())
        except OSError:
            self.sock = None
        return replies + [Err("UNKNOWN connection lost")] * (len(commands) - len(replies))

    def call(self, *words):
        return self.pipe([words])[0]

    def insist(self, commands, limit=60):
        replies, began = [Err("")] * len(commands), time.monotonic()
        while left := [i for i, r in enumerate(replies) if isinstance(r, Err)]:
            if time.monotonic() > began + limit:
                raise Setup(
                    f"{len(left)} commands keep failing: {commands[left[0]][:2]} {replies[left[0]]}"
                )
            for at in range(0, len(left), 1000):
                for i, reply in zip(
                    left[at : at + 1000], self.pipe([commands[i] for i in left[at : at + 1000]])
                ):
                    replies[i] = reply
        return replies


def wait_until(what, holds, limit=40):
    began = time.monotonic()
    while not holds():
        if time.monotonic() > began + limit:
            raise Setup(f"waited {limit} s until {what}")
        time.sleep(0.05)


def main(test):
    """`test` returns (True, words) if the bug shows, and (False, words) if not."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_fault, words = test()
    except Exception:
        traceback.print_exc()
        print("SETUP FAILED")
        sys.exit(2)
    print(("FAULT: " if is_fault else "RIGHT: ") + words)
    sys.exit(int(is_fault))
