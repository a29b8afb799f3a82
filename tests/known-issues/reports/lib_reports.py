"""Shared by the scripts in this folder: a cluster of real processes, RESP, and network faults."""

import contextlib
import glob
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

BIN = Path(os.environ.get("QUORATE_BIN", "."))
CONTROL = "--control" in sys.argv


class SetUp(Exception):
    """The script's own set-up failed."""


class Err(str):
    """An error reply."""

    def __repr__(self):
        return f"Err({str(self)[:150]!r})"


def need(holds, what):
    if not holds:
        raise SetUp(what)


def wait_until(holds, limit, gap=0.05):
    end = time.monotonic() + limit
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(gap)
    return True


def pack(commands):
    out = []
    for words in commands:
        out.append(b"*%d\r\n" % len(words))
        for word in words:
            word = word if isinstance(word, bytes) else str(word).encode()
            out.append(b"$%d\r\n%s\r\n" % (len(word), word))
    return b"".join(out)


class Conn:
    """A RESP2 connection that sends nothing twice."""

    def __init__(self, port, timeout=60, sock=None):
        self.socket = sock or socket.create_connection(("127.0.0.1", port), timeout=timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def send(self, commands):
        self.socket.sendall(pack(commands))

    def read(self):
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the connection ended")
        kind, rest = line[:1], line[1:-2]
        if kind in b"+-:":
            return {b"+": str, b"-": Err, b":": int}[kind](rest.decode(errors="replace"))
        if rest == b"-1":
            return None
        if kind == b"*":
            return [self.read() for _ in range(int(rest))]
        data = self.file.read(int(rest) + 2)
        if len(data) < int(rest) + 2:
            raise ConnectionError("the connection ended")
        return data[:-2]

    def pipeline(self, commands):
        self.send(commands)
        return [self.read() for _ in commands]

    def __call__(self, *words):
        return self.pipeline([words])[0]

    def insist(self, *words):
        """Repeats a command that is harmless to apply twice until it succeeds."""
        for _ in range(40):
            reply = self(*words)
            if not isinstance(reply, Err):
                return reply
            time.sleep(0.1)
        raise SetUp(f"{words[0]} keeps failing: {reply}")

    def close(self):
        self.file.close()
        self.socket.close()


_port = int(os.environ.get("PORT", "0"))
_next = _port and _port + 40


def free_port():
    global _next
    while True:
        with socket.socket() as probe:
            port, _next = _next, _next + bool(_next)
            with contextlib.suppress(OSError):
                probe.bind(("127.0.0.1", port))
                return probe.getsockname()[1]


def page(port, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://127.0.0.1:{port}/{path}", timeout=5).read().decode()
    except OSError:
        return None


class Process:
    def __init__(self, command, log, pid=None, env=None):
        self.command, self.log, self.env, self.child, self.pid = command, Path(log), env, None, pid
        self.pidfd = os.pidfd_open(pid) if pid else None

    def start(self):
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log, env=self.env)
        self.pid = self.child.pid
        self.pidfd = os.pidfd_open(self.pid)
        return self

    def has_ended(self, wait=0):
        return bool(select.select([self.pidfd], [], [], wait)[0])

    def signal(self, which):
        if not self.has_ended():
            signal.pidfd_send_signal(self.pidfd, which)

    def kill(self, which=9):
        self.signal(which)
        self.has_ended(None)
        return self.child.wait() if self.child else None


class Gateway(Process):
    def ready(self):
        need(
            wait_until(lambda: page(self.metrics, "readyz"), 30),
            "a gateway did not get ready: " + self.log.read_text(),
        )
        return self

    def conn(self, **options):
        return Conn(self.port, **options)

    def metric(self, name):
        lines = (page(self.metrics, "metrics") or "").splitlines()
        return sum(
            float(line.split()[-1]) for line in lines if line.startswith("quorate_gateway_" + name)
        )


class Cluster:
    """Four honest replicas a group (f = 1), started by `quorate dev`, with no gateway."""

    def __init__(self, *options, faults=1):
        need((BIN / "quorate").exists(), "set QUORATE_BIN")
        self.top = Path(tempfile.mkdtemp(prefix="reports-")).resolve()
        self.dir, self.nodes, self.others = self.top / "c", [], []
        self.config = self.dir / "client/client.toml"
        command = [
            BIN / "quorate",
            "dev",
            "--dir",
            self.dir,
            "--faults",
            str(faults),
            "--gateways",
            "0",
        ]
        self.supervisor = Process(
            [*command, "--base-port", str(_port), *options], self.top / "dev.log"
        ).start()

    def __enter__(self):
        try:
            need(
                wait_until((self.dir / "dev.json").exists, 40),
                "no cluster: " + self.supervisor.log.read_text(),
            )
            self.manifest = json.loads((self.dir / "dev.json").read_text())
            for entry in self.manifest["nodes"]:
                node = Process(entry["command"], entry["log"], entry["pid"])
                node.name, node.port = entry["name"], int(entry["address"].split(":")[1])
                node.data, node.runtime = Path(entry["data_dir"]), Path(entry["runtime_dir"])
                self.nodes.append(node)
        except BaseException:
            self.__exit__()
            raise
        return self

    def gateway(self, *options, config=None, env=None, prefix=()):
        port, metrics = free_port(), free_port()
        command = [*prefix, BIN / "quorate", "--config", config or self.config, "gateway"]
        command += ["--listen", f"127.0.0.1:{port}", "--metrics", f"127.0.0.1:{metrics}", *options]
        gateway = Gateway(command, self.top / f"gateway-{port}.log", env=env)
        gateway.port, gateway.metrics = port, metrics
        self.others.append(gateway.start())
        return gateway

    def run(self, *words, timeout=60, env=None, **more):
        env = {
            **(env or os.environ),
            "QUORATE_DIR": str(self.dir / "operator"),
            "QUORATE_CONFIG": str(self.config),
        }
        command = [BIN / "quorate", *map(str, words)]
        return subprocess.run(
            command, cwd=self.top, env=env, capture_output=True, text=True, timeout=timeout, **more
        )

    def must(self, *words, **options):
        done = self.run(*words, **options)
        need(done.returncode == 0, f"{words[:2]} exited with {done.returncode}: {done.stderr}")
        return done.stdout

    def states(self):
        done = self.run("--json", "cluster", "status")
        return {node["name"]: node["state"] for node in json.loads(done.stdout)["nodes"]}

    def all_vote(self):
        return set(self.states().values()) == {"voting"}

    def __exit__(self, *_):
        for process in self.others + self.nodes:
            process.kill()
        self.supervisor.kill(signal.SIGTERM)
        subprocess.run([BIN / "quorate", "dev", "clean", "--dir", self.dir], capture_output=True)
        if os.environ.get("KEEP"):
            print("kept", self.top)
        else:
            shutil.rmtree(self.top, ignore_errors=True)


def own_network(mtu=1500):
    """Starts the script again in a network namespace of its own, which has only loopback."""
    if os.environ.get("REPORTS_OWN_NETWORK") != os.readlink("/proc/self/ns/net"):
        enter = 'REPORTS_OWN_NETWORK=$(readlink /proc/self/ns/net) exec "$@"'
        flags = "-n" if os.geteuid() == 0 else "-rn"
        os.execvp("unshare", ["unshare", flags, "sh", "-c", enter, "sh", sys.executable, *sys.argv])
    subprocess.run(
        ["ip", "link", "set", "lo", "up", "mtu", str(mtu), "gso_max_segs", "1"], check=True
    )


def drop(*matches):
    """Replaces this namespace's firewall with rules that drop the packets that match."""
    need(
        os.environ.get("REPORTS_OWN_NETWORK") == os.readlink("/proc/self/ns/net"),
        "not in its own network",
    )
    rules = "".join(f"{match} drop\n" for match in matches)
    script = f"flush ruleset\ntable inet faults {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Clock:
    """A wall clock of its own for the processes that get `env`. Their monotonic clock is untouched."""

    def __init__(self, file):
        library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        need(library, "install faketime")
        self.file = Path(file)
        self.set(0)
        self.env = {**os.environ, "LD_PRELOAD": library[0], "FAKETIME_TIMESTAMP_FILE": str(file)}
        self.env.update(FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="1")

    def set(self, seconds):
        new = self.file.with_suffix(".new")
        new.write_text(f"{seconds:+}\n")
        new.rename(self.file)


def finish(main):
    """`main` returns (whether the bug showed, a sentence)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, sentence = main()
    except Exception as error:
        traceback.print_exc()
        print(f"SET-UP FAILED: {error!r}")
        sys.exit(2)
    print(("FAULT: " if shown else "RIGHT: ") + sentence)
    sys.exit(int(bool(shown)))
