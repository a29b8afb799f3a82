"""Shared by the scripts in this folder: a cluster of real processes, and a plain RESP client."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

BIN = os.environ.get("QUORATE_BIN", "")
CONTROL = "--control" in sys.argv


class SetupFailed(Exception):
    pass


class Err(str):
    """An error reply."""

    def __repr__(self):
        return f"Err({str(self)[:110]!r})"


def need(holds, what):
    if not holds:
        raise SetupFailed(what)


def wait_for(what, holds, limit=40.0):
    end = time.monotonic() + limit
    while not holds():
        need(time.monotonic() < end, f"timed out waiting until {what}")
        time.sleep(0.02)


def pack(commands):
    parts = []
    for words in commands:
        parts.append(b"*%d\r\n" % len(words))
        for word in words:
            word = word if isinstance(word, bytes) else str(word).encode()
            parts.append(b"$%d\r\n%s\r\n" % (len(word), word))
    return b"".join(parts)


class Conn:
    """Sends nothing again, and gives errors as Err."""

    def __init__(self, port, timeout=60):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def send(self, commands):
        self.socket.sendall(pack(commands))

    def read(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection ended")
        kind, rest = line[:1], line[1:-2]
        if kind == b"+":
            return rest.decode()
        if kind == b"-":
            return Err(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if kind == b"_" or rest == b"-1":
            return None
        if kind in b"$=":
            data = self.file.read(int(rest) + 2)
            if len(data) < int(rest) + 2:
                raise ConnectionError("the connection ended")
            return data[:-2]
        return [self.read() for _ in range(int(rest) * (2 if kind == b"%" else 1))]

    def pipeline(self, commands):
        self.send(commands)
        return [self.read() for _ in commands]

    def __call__(self, *words):
        return self.pipeline([words])[0]

    def insist(self, *words):
        """Repeats a command that is harmless to apply twice until it succeeds."""
        for _ in range(100):
            reply = self(*words)
            if not isinstance(reply, Err):
                return reply
            time.sleep(0.1)
        raise SetupFailed(f"{words[0]} keeps failing: {reply}")

    def close(self):
        self.file.close()
        self.socket.close()


_next_port = int(os.environ.get("PORT", "0"))


def free_port():
    global _next_port
    while True:
        with socket.socket() as probe:
            port = _next_port
            _next_port += bool(_next_port)
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
            return probe.getsockname()[1]


class Gateway:
    def __init__(self, cluster, options=(), config=None):
        self.port, self.metrics = free_port(), free_port()
        self.log = os.path.join(cluster.root, f"gateway-{self.port}.log")
        self.command = [
            os.path.join(BIN, "quorate"),
            "--config",
            config or cluster.config,
            "gateway",
        ]
        self.command += [
            "--listen",
            f"127.0.0.1:{self.port}",
            "--metrics",
            f"127.0.0.1:{self.metrics}",
            *options,
        ]
        self.start()

    def start(self):
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def page(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return opener.open(f"http://127.0.0.1:{self.metrics}/{path}", timeout=5).read().decode()
        except OSError:
            return None

    def metric(self, name):
        lines = (self.page("metrics") or "").splitlines()
        return sum(
            float(line.split()[-1]) for line in lines if line.startswith("quorate_gateway_" + name)
        )

    def ready(self):
        wait_for("a gateway is ready", lambda: self.page("readyz") is not None)
        return self

    def conn(self, **options):
        return Conn(self.port, **options)

    def signal(self, which):
        self.process.send_signal(which)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def memory(self, field="VmHWM"):
        with open(f"/proc/{self.process.pid}/status") as status:
            return next(int(line.split()[1]) for line in status if line.startswith(field)) // 1024


class Cluster:
    """Four honest replicas a group (f = 1). `rtt` is quorate-lab's network delay, in ms."""

    def __init__(self, rtt=0, options=()):
        need(os.path.exists(os.path.join(BIN, "quorate")), "set QUORATE_BIN")
        self.root, self.gateways = tempfile.mkdtemp(prefix="gw-"), []
        self.dir = os.path.join(self.root, "c")
        self.config = os.path.join(self.dir, "client", "client.toml")
        command = [os.path.join(BIN, "quorate-lab"), "cluster", "--dir", self.dir, "--faults", "1"]
        command += ["--base-port", "0", "--gateways", "0", *options]
        command += ["--rtt", str(rtt)] if rtt else []
        with open(os.path.join(self.root, "cluster.log"), "ab") as log:
            self.supervisor = subprocess.Popen(command, stdout=log, stderr=log)
        self.replicas = []

    def __enter__(self):
        try:
            manifest = os.path.join(self.dir, "dev.json")
            wait_for("the cluster is up", lambda: os.path.exists(manifest), 60)
            with open(manifest) as file:
                self.nodes = json.load(file)["nodes"]
            self.replicas = [os.pidfd_open(node["pid"]) for node in self.nodes]
        except BaseException:
            self.__exit__()
            raise
        return self

    def gateway(self, *options, config=None):
        self.gateways.append(Gateway(self, options, config))
        return self.gateways[-1]

    def signal_replicas(self, places, which):
        for place in places:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.replicas[place], which)

    def __exit__(self, *_):
        for gateway in self.gateways:
            gateway.kill()
        self.signal_replicas(range(len(self.replicas)), signal.SIGCONT)
        self.supervisor.terminate()
        self.supervisor.wait()
        clean = [os.path.join(BIN, "quorate"), "dev", "clean", "--dir", self.dir]
        subprocess.run(clean, capture_output=True, check=False)
        shutil.rmtree(self.root, ignore_errors=True)


def run(main):
    """`main` returns (is_fault, text)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_fault, text = main()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error!r}")
        sys.exit(2)
    print(("FAULT: " if is_fault else "RIGHT: ") + text)
    sys.exit(int(is_fault))


def forwarding_gateways(cluster, count):
    """Gateways that all have the same --peers, once each is linked to the others."""
    ports = [free_port() for _ in range(count)]
    peers = ",".join(f"127.0.0.1:{port}" for port in ports)
    gateways = [
        cluster.gateway("--peer-listen", f"127.0.0.1:{port}", "--peers", peers) for port in ports
    ]
    wait_until_linked(gateways)
    return gateways


def wait_until_linked(gateways):
    for gateway in gateways:
        gateway.ready()
    wait_for(
        "the gateways are linked",
        lambda: all(it.metric("peers") == len(gateways) - 1 for it in gateways),
    )
