"""A cluster set up by hand, as docs/deployment.md says, with a relay in front of each server.

The relays change no byte. They know which of this script's
processes has dialled, so that single links can be cut or slowed.
"""

import contextlib
import json
import os
import queue
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

BIN = Path(os.environ.get("QUORATE_BIN", ".")).resolve()
CONTROL = "--control" in sys.argv


class Setup(Exception):
    pass


def need(holds, what):
    if not holds:
        raise Setup(what)


def wait_until(what, holds, limit=40, gap=0.05):
    began = time.monotonic()
    while not holds():
        need(time.monotonic() < began + limit, f"waited {limit} s until {what}")
        time.sleep(gap)


def eventually(holds, limit, gap=0.1):
    try:
        wait_until("", holds, limit, gap)
        return True
    except Setup:
        return False


def rust(name):
    need("FINDS_BIN" in os.environ, "set $FINDS_BIN")
    return str(Path(os.environ["FINDS_BIN"]).resolve() / name)


class Relay:
    def __init__(self, cluster, name, port, target):
        self.c, self.name, self.port, self.target = cluster, name, port, target
        self.listener = socket.create_server(("127.0.0.1", port), backlog=256)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, (_, port) = self.listener.accept()
            threading.Thread(target=self.join, args=(near, port), daemon=True).start()

    def join(self, near, port):
        link = (self.c.dialler(port, self.port), self.name)
        try:
            if link in self.c.cuts or link[0] is None:
                raise OSError
            far = socket.create_connection(("127.0.0.1", self.target))
        except OSError:
            return near.close()
        pair = (near, far)
        self.c.links.append((link, pair))
        for end in pair:
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if link in self.c.cuts:
            return close(pair)
        threading.Thread(
            target=self.pump, args=(far, near, "down", link, pair), daemon=True
        ).start()
        self.pump(near, far, "up", link, pair)

    def pump_late(self, source, sink, way, link, pair):
        """Hands each piece on after the cluster's delay, whatever the rate."""
        line = queue.SimpleQueue()

        def deliver():
            with contextlib.suppress(OSError):
                while (piece := line.get())[1]:
                    time.sleep(max(0, piece[0] - time.monotonic()))
                    sink.sendall(piece[1])
            close(pair)

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 14 if self.c.watch else 1 << 20):
                line.put((time.monotonic() + self.c.delays.get(self.name, 0), data))
                if self.c.watch:
                    self.c.watch(*link, way, len(data))
        line.put((0, b""))

    def pump(self, source, sink, way, link, pair):
        if self.c.delay and link[0].startswith("gateway"):
            return self.pump_late(source, sink, way, link, pair)
        try:
            while data := source.recv(1 << 14 if self.c.watch else 1 << 20):
                sink.sendall(data)
                if self.c.watch and self.c.watch(*link, way, len(data)) == "reset":
                    break
        except OSError:
            pass
        time.sleep(self.c.close_delay)
        close(pair)


def close(pair):
    for end in pair:
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Server:
    def __init__(self, cluster, name):
        self.c, self.name, self.port, self.metrics = cluster, name, cluster.port(), cluster.port()
        self.dir = cluster.root / "nodes" / name
        (self.dir / "run").mkdir(mode=0o700, parents=True)
        self.key = cluster.ok("keygen", self.dir / "node.key")
        self.proc, self.attack, self.tuning = None, None, ""
        self.relay = Relay(cluster, name, cluster.port(), self.port) if cluster.relayed else None

    def configure(self):
        (self.dir / "replica.toml").write_text(
            'key_file = "node.key"\nmap_file = "cluster.map"\ndata_dir = "data"\n'
            f'runtime_dir = "run"\nlisten = "127.0.0.1:{self.port}"\nmetrics = "127.0.0.1:{self.metrics}"\n{self.tuning}'
        )

    def metrics_page(self):
        return Resp.page(self, "metrics") or ""

    def install(self):
        shutil.copy(self.c.op / "cluster.map", self.dir / "cluster.map")
        self.configure()
        self.c.ok("format", "--config", self.dir / "replica.toml")
        return self

    def start(self, prefix=()):
        config = ["--config", self.dir / "replica.toml"]
        command = [self.c.quorate, "serve", *config]
        if self.attack:
            (self.dir / "attack.toml").write_text(
                "".join(f'[[step]]\nattack = "{name}"\n' for name in self.attack.split(","))
            )
            command = [
                BIN / "quorate-lab",
                "replica",
                *config,
                "--attack",
                self.dir / "attack.toml",
                "--rank",
                "0",
            ]
        self.proc = self.c.spawn([*prefix, *command], self.dir / "log", self.name)
        return self

    def tell(self, which):
        if self.proc and self.proc.poll() is None:
            self.proc.send_signal(which)

    def pause(self):
        self.tell(signal.SIGSTOP)

    def resume(self):
        self.tell(signal.SIGCONT)

    def kill(self, how=signal.SIGKILL):
        self.tell(how)
        self.proc.wait()

    def reboot(self):
        """What a reboot does to a stopped server."""
        shutil.rmtree(self.dir / "run")
        (self.dir / "run").mkdir(mode=0o700)

    def copy_disk(self):
        subprocess.run(["cp", "-a", self.dir / "data", self.dir / "copy"], check=True)

    def restore_disk(self):
        shutil.rmtree(self.dir / "data")
        (self.dir / "copy").rename(self.dir / "data")


class Cluster:
    OWNER = ("--owner", "ns.owner", "--map", "op/cluster.map")

    def __init__(self, groups=1, relayed=False, programs=BIN, attacks=None, faults=1, delay=0):
        # With `delay`, `delays` has the time each way between gateways and each relayed server.
        self.faults, self.delay, self.delays = faults, delay, {}
        self.groups, self.relayed, self.quorate, self.attacks = (
            groups,
            relayed,
            Path(programs).resolve() / "quorate",
            attacks or {},
        )
        self.root = Path(tempfile.mkdtemp(prefix="b4-"))
        self.op = self.root / "op"
        self.op.mkdir()
        self.children, self.servers, self.listed, self.own = [], {}, [], threading.local()
        self.next_port = int(os.environ.get("PORT", "0"))
        # `watch(dialler, server, "up" or "down", bytes)` may sleep, or return "reset".
        self.cuts, self.links, self.watch, self.close_delay = set(), [], None, 0

    def __enter__(self):
        try:
            self.ok("keygen", "--operator", "op/operator.key")
            self.listed = [self.new_server() for _ in range((3 * self.faults + 1) * self.groups)]
            self.write_list()
            self.ok("cluster", "create")
            for server in self.listed:
                server.attack = self.attacks.get(server.name)
                server.install().start()
            self.ok("namespace", "create", "ns.owner")
            self.wait_voting(*self.listed)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for _, child in self.children:
            if child.poll() is None:
                child.kill()
            child.wait()
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def port(self):
        while True:
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                try:
                    probe.bind(("127.0.0.1", self.next_port))
                    return probe.getsockname()[1]
                except OSError:
                    pass
                finally:
                    self.next_port += bool(self.next_port)

    def dialler(self, source, target):
        """The name of the child that owns this connection. It is "other" for a command, and None if it has gone."""
        loopback = socket.inet_aton("127.0.0.1") + bytes(12)
        query = struct.pack("BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF) + struct.pack(
            "!HH", source, target
        )
        query += 2 * loopback + struct.pack("III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
        with socket.socket(
            socket.AF_NETLINK, socket.SOCK_DGRAM, 4
        ) as diag:  # What `ss` asks, for this one connection.
            diag.send(struct.pack("IHHII", 16 + len(query), 20, 1, 0, 0) + query)
            answer = diag.recv(4096)
        inode = (
            struct.unpack_from("I", answer, 84)[0]
            if struct.unpack_from("H", answer, 4)[0] == 20
            else 0
        )
        if not inode:
            return None
        for name, child in list(self.children):
            try:
                for fd in os.listdir(f"/proc/{child.pid}/fd") if child.returncode is None else ():
                    try:
                        if os.readlink(f"/proc/{child.pid}/fd/{fd}") == f"socket:[{inode}]":
                            return name
                    except OSError:
                        pass
            except OSError:
                pass
        return "other"

    def cut(self, diallers, servers):
        """Connections that these dial to those are reset from now on."""
        self.cuts |= {(a.name, b.name) for a in diallers for b in servers}
        for link, pair in list(self.links):
            if link in self.cuts:
                close(pair)

    def heal(self, diallers, servers):
        self.cuts -= {(a.name, b.name) for a in diallers for b in servers}

    @property
    def stdout(self):
        """The output of this thread's last command."""
        return getattr(self.own, "stdout", "")

    def env(self):
        return {"QUORATE_DIR": "op", "TMPDIR": str(self.root), "PATH": os.environ["PATH"]}

    def spawn(self, command, log, name="other", **pipes):
        with open(self.root / log, "ab") as out:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out, **pipes}
            child = subprocess.Popen(
                list(map(str, command)), cwd=self.root, env=self.env(), **streams
            )
        self.children.append((name, child))
        return child

    def run(self, *words, timeout=100, given="", prefix=()):
        """Returns the exit code (None after the timeout), and the output and errors together."""
        try:
            ran = subprocess.run(
                [*prefix, self.quorate, *map(str, words)],
                cwd=self.root,
                env=self.env(),
                input=given,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=timeout,
            )
        except subprocess.TimeoutExpired as late:
            return None, ((late.stdout or b"") + (late.stderr or b"")).decode(errors="replace")
        self.own.stdout = ran.stdout.strip()
        return ran.returncode, (ran.stdout + ran.stderr).strip()

    def ok(self, *words, **options):
        code, said = self.run(*words, **options)
        need(code == 0, f"quorate {' '.join(map(str, words))[:200]}: exit {code}: {said}")
        return self.stdout

    def new_server(self):
        name = f"s{len(self.servers)}"
        self.servers[name] = Server(self, name)
        return self.servers[name]

    def write_list(self, listed=None):
        self.listed, text = listed or self.listed, f"faults = {self.faults}\n"
        for s in self.listed:
            provider = getattr(s, "provider", f"p{int(s.name[1:]) % 4}")
            text += (
                f'\n[[server]]\nname = "{s.name}"\nprovider = "{provider}"\n'
                f'address = "127.0.0.1:{(s.relay or s).port}"\nkey = "{s.key}"\n'
            )
        (self.op / "servers.toml").write_text(text)

    def members(self):
        found = {}
        for group, name in re.findall(r'# group (\d+)\nname = "(\w+)"', self.ok("cluster", "show")):
            found.setdefault(int(group), []).append(self.servers[name])
        return found

    def keys_by_group(self, link, count):
        """Slows group 1 for a moment, to tell which keys are in it."""
        found, saved = ([], []), self.delays
        self.delays = {s.name: 0.1 for s in self.members()[1]}

        def probe(key):
            own, times = Resp(link.port), []
            for _ in range(2):
                began = time.monotonic()
                own("GET", key)
                times.append(time.monotonic() - began)
            found[min(times) > 0.19].append(key)

        threads = [threading.Thread(target=probe, args=(f"k{n}",)) for n in range(count)]
        [it.start() for it in threads], [it.join() for it in threads]
        self.delays = saved
        return found

    def nodes(self):
        self.run("--json", "cluster", "status")
        return {node["name"]: node for node in json.loads(self.stdout or '{"nodes":[]}')["nodes"]}

    def state(self, server):
        return self.nodes().get(server.name, {}).get("state")

    def wait_voting(self, *servers, limit=40):
        def vote():
            nodes = self.nodes()
            return all(nodes.get(s.name, {}).get("state") == "voting" for s in servers)

        wait_until(f"{[s.name for s in servers]} vote", vote, limit)

    def issue(self, name, role="writer", extra="", owner="ns.owner"):
        self.ok("namespace", "issue", f"{name}.cred", "--owner", owner, "--role", role)
        (self.root / f"{name}.toml").write_text(
            f'map_file = "op/cluster.map"\ncredential_file = "{name}.cred"\n{extra}'
        )
        return ("--config", f"{name}.toml")

    def gateway(self, config, *options, name=None, prefix=()):
        port, metrics = self.port(), self.port()
        link = Resp(port)
        link.name, link.metrics = name or f"gateway{port}", metrics
        command = [
            *prefix,
            self.quorate,
            *config,
            "gateway",
            "--listen",
            f"127.0.0.1:{port}",
            "--metrics",
            f"127.0.0.1:{metrics}",
            *options,
        ]
        link.child = self.spawn(command, f"gateway-{port}.log", link.name)
        wait_until("the gateway listens", lambda: link("PING") == b"PONG", 20)
        return link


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

    def send(self, commands):
        if not self.sock:
            self.sock = socket.create_connection(("127.0.0.1", self.port), timeout=60)
            self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.file = self.sock.makefile("rb")
            self.send([("CLIENT", "SETINFO", "LIB-NAME", "b4")])
            self.read()
        out = []
        for command in commands:
            words = [w if isinstance(w, bytes) else str(w).encode() for w in command]
            out.append(
                b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)
            )
        self.sock.sendall(b"".join(out))

    def pipe(self, commands):
        replies = []
        try:
            self.send(commands)
            for _ in commands:
                replies.append(self.read())
        except OSError:
            self.sock = None
        return replies + [Err("LOST connection")] * (len(commands) - len(replies))

    def __call__(self, *words):
        return self.pipe([words])[0]

    def insist(self, *words, limit=30):
        return self.insist_all([words], limit)[0]

    def insist_all(self, commands, limit=60):
        replies, began = [Err("")] * len(commands), time.monotonic()
        while left := [i for i, r in enumerate(replies) if isinstance(r, Err)]:
            need(
                time.monotonic() < began + limit,
                f"{len(left)} commands keep failing: {commands[left[0]][:2]} {replies[left[0]]}",
            )
            for at in range(0, len(left), 1000):
                for i, reply in zip(
                    left[at : at + 1000], self.pipe([commands[i] for i in left[at : at + 1000]])
                ):
                    replies[i] = reply
        return replies

    def page(self, path):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://127.0.0.1:{self.metrics}/{path}", timeout=5).read().decode()
        except OSError:
            return None

    def metric(self, name):
        lines = (self.page("metrics") or "").splitlines()
        return sum(
            float(line.split()[-1]) for line in lines if line.startswith("quorate_gateway_" + name)
        )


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
