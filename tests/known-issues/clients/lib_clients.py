"""Shared by the scripts in this folder: a cluster of real processes, a plain RESP client and a relay."""

import contextlib
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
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
    def __init__(self, cluster, options=(), config=None, listen=None):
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
            listen or f"127.0.0.1:{self.port}",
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
        self.root, self.gateways = tempfile.mkdtemp(prefix="drivers-"), []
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

    def gateway(self, *options, config=None, listen=None):
        self.gateways.append(Gateway(self, options, config, listen))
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


class Relay:
    """A TCP relay. What goes towards `port`, and its end, arrive `delay` seconds late."""

    def __init__(self, port):
        self.target, self.delay = port, 0.0
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for source, sink, delay in ((near, far, lambda: self.delay), (far, near, lambda: 0)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                threading.Thread(target=self.take, args=(source, line, delay), daemon=True).start()
                threading.Thread(target=self.give, args=(line, sink), daemon=True).start()

    @staticmethod
    def take(source, line, delay):
        data = True
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            line.put((time.monotonic() + delay(), data))

    @staticmethod
    def give(line, sink):
        with contextlib.suppress(OSError):
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)


class Program:
    """A client program that is led through its standard input, and reports in lines."""

    def __init__(self, command, **options):
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options
        )
        self.timer = threading.Timer(150, self.process.kill)
        self.timer.daemon = True
        self.timer.start()

    def line(self):
        line = self.process.stdout.readline()
        need(line, "the client program ended early")
        return line.strip()

    def go(self):
        self.process.stdin.write("\n")
        self.process.stdin.flush()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.timer.cancel()
        self.process.kill()
        self.process.wait()


def rust_program(name):
    path = os.path.join(os.environ.get("FINDS_BIN", ""), name)
    need(os.path.exists(path), "build rust/, and set FINDS_BIN")
    return path


@contextlib.contextmanager
def server():
    """The port of a gateway, or with --control that of a Valkey or Redis server from $PATH."""
    if not CONTROL:
        with Cluster() as cluster:
            yield cluster.gateway().ready().port
        return
    program, port = shutil.which("valkey-server") or shutil.which("redis-server"), free_port()
    need(program, "the control needs valkey-server or redis-server")
    with (
        tempfile.TemporaryDirectory() as directory,
        Program(
            [program, "--port", str(port), "--bind", "127.0.0.1", "--save", "", "--dir", directory]
        ) as it,
    ):
        while "Ready to accept" not in it.line():
            pass
        yield port
