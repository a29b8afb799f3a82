"""A cluster made by the deployment guide's commands, in a network and mount namespace of its own, with links that can be slowed or cut."""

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

BIN, FINDS = Path(os.environ["QUORATE_BIN"]), Path(os.environ.get("FINDS_BIN", "."))
Q = str(BIN / "quorate")
CONTROL = "--control" in sys.argv


def now():
    return time.monotonic_ns() // 1000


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


def empty(path):
    for p in Path(path).iterdir():
        shutil.rmtree(p) if p.is_dir() else p.unlink()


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
    """Each has a group id of its own, by which a cut picks its packets."""

    gids = iter(range(5000, 5400))

    def __init__(self, name, command, log, port=0):
        self.name, self.command, self.log, self.port = name, command, log, port
        self.gid, self.child, self.expected = next(Proc.gids), None, False

    def start(self):
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen(
                [str(c) for c in self.command],
                stdout=log,
                stderr=log,
                stdin=subprocess.DEVNULL,
                group=self.gid,
            )
        self.expected = True
        return self

    def alive(self):
        return self.child and self.child.poll() is None

    def signal(self, which):
        if self.alive():
            self.child.send_signal(which)

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)

    def kill(self):
        self.expected = False
        self.signal(signal.SIGKILL)
        if self.child:
            self.child.wait()


class Cluster:
    def __init__(self, root, faults=1, groups=1, attack=None, links=False, skew=lambda: 0, liars=0):
        self.root, self.f, self.groups, self.attack, self.links, self.skew = (
            Path(root),
            faults,
            groups,
            attack,
            links,
            skew,
        )
        self.liars = liars or faults
        self.nodes, self.procs, self.port, self.rules, self.lock = (
            [],
            [],
            2000,
            {},
            threading.RLock(),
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
        for _ in range(self.groups * (3 * self.f + 1)):
            self.new_node()
        self.write_list()
        self.must("cluster", "create")
        ranks = {}
        for node in self.placed():
            rank = ranks[node.group] = ranks.get(node.group, -1) + 1
            self.install(node, rank if self.attack and rank < self.liars else None)
        self.must("namespace", "create", "app.owner")
        self.wait_voting(60)
        self.set_rules(0, [])

    def status(self):
        try:
            return json.loads(self.q("--json", "cluster", "status").stdout)
        except ValueError:
            return {"nodes": [], "groups": []}

    def placed(self):
        groups = {n["name"]: n["group"] for n in self.status()["nodes"]}
        for node in self.members():
            node.group = groups.get(node.name, node.group)
        return self.members()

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
        node.listed, node.group, node.liar, node.harmed = True, None, False, False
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

    def install(self, node, rank=None):
        shutil.copy(self.root / "cluster.map", node.home)
        config, port = node.home / "replica.toml", node.port + 10000 * self.links
        config.write_text(
            f'key_file = "node.key"\nmap_file = "cluster.map"\ndata_dir = "{node.data}"\nruntime_dir = "{node.run}"\nlisten = "127.0.0.1:{port}"\n'
        )
        if self.links:
            self.add(
                f"link-{node.name}", [FINDS / "history_link", node.port, port, node.home / "link"]
            ).start()
        self.must("format", "--config", config)
        node.liar = rank is not None
        node.command = [
            *skewed(self.skew()),
            *(
                [BIN / "quorate-lab", "replica", "--attack", self.attack, "--rank", rank]
                if node.liar
                else [Q, "serve"]
            ),
            "--config",
            config,
        ]
        node.start()

    def slow(self, node, delay=0, jitter=0, rate=0):
        (node.home / "link").write_text(f"{delay} {jitter} {rate}")

    def wait_voting(self, limit):
        end = time.time() + limit
        while True:
            status = self.status()
            states = {n["name"]: n["state"] for n in status["nodes"]}
            if all(n.liar or states.get(n.name) == "voting" for n in self.members()):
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

    def agent(self, name, config):
        port = self.take_port()
        return self.listening(
            self.add(
                name, [*skewed(self.skew()), FINDS / "history_agent", config, port], port
            ).start()
        )

    def set_rules(self, tag, rules):
        with self.lock:
            self.rules[tag] = rules
            marks = ", ".join(f"{gid} : {gid}" for gid in range(5000, 5400))
            body = f"ct state new ct mark set meta skgid map {{ {marks} }}\n" + "\n".join(
                r for rs in self.rules.values() for r in rs
            )
            sh(
                "nft",
                "-f",
                "-",
                input="flush ruleset\ntable inet t {\nchain o {\ntype filter hook output priority 0;\n"
                + body
                + "\n}\n}\n",
            )

    @staticmethod
    def blocks(a, b):
        """Drops what a sends to b, whichever of them dialled."""
        return ([f"ct mark {a.gid} tcp dport {b.port} drop"] if b.port else []) + (
            [f"ct mark {b.gid} tcp sport {a.port} drop"] if a.port else []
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

    def ask(self, **request):
        """For history_agent."""
        self.socket.sendall(json.dumps(request).encode() + b"\n")
        return json.loads(self.line())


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
