"""Shared by the scripts in this folder: a cluster of real processes, and a RESP connection."""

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
from concurrent.futures import ThreadPoolExecutor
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
        self.pid, self.pidfd = entry["pid"], os.pidfd_open(entry["pid"])
        self.name, self.group = entry.get("name"), entry.get("group")
        if self.name:
            self.data, self.runtime = Path(entry["data_dir"]), Path(entry["runtime_dir"])
            self.config = self.data.parent / "replica.toml"

    def has_ended(self, wait=0):
        return bool(select.select([self.pidfd], [], [], wait)[0])

    def signal(self, which):
        if not self.has_ended():
            signal.pidfd_send_signal(self.pidfd, which)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.has_ended(None)
        if self.child:
            self.child.wait()

    def start(self):
        os.close(self.pidfd)
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.pid, self.pidfd = self.child.pid, os.pidfd_open(self.child.pid)

    def usage(self):
        """Resident MiB, and CPU seconds."""
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20, (
            int(fields[11]) + int(fields[12])
        ) / 100

    def wipe(self):
        for folder in (self.data, self.runtime):
            shutil.rmtree(folder)
            folder.mkdir(mode=0o700)


class Error(str):
    """An error reply."""


class Link:
    """A connection to a gateway. It sends nothing twice."""

    def __init__(self, port):
        self.port = port
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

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


class Cluster:
    def __init__(self, root):
        self.root, self.extra = root, []
        manifest = json.loads((root / "dev.json").read_text())
        self.nodes = [Process(node, node["log"]) for node in manifest["nodes"]]
        self.gateways = [
            Process(each, root / f"gateway-{at}.log")
            for at, each in enumerate(manifest["gateways"])
        ]

    def run(self, *words, timeout=100, config="client/client.toml"):
        env = {"QUORATE_DIR": "operator", "QUORATE_CONFIG": str(self.root / config)}
        env["TMPDIR"] = str(self.root)
        return subprocess.run(
            [BIN / "quorate", *words],
            cwd=self.root,
            env=env,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def must(self, *words, **options):
        done = self.run(*words, **options)
        if done.returncode:
            raise SetUp(f"{words} exited with {done.returncode}: {done.stderr}")
        return done.stdout.strip()

    def issue(self, name, role="writer", *options, owner="client/dev.owner"):
        """Writes NAME.cred, and returns the path of a configuration that uses it."""
        self.must("namespace", "issue", f"{name}.cred", "--owner", owner, "--role", role, *options)
        (self.root / f"{name}.toml").write_text(
            f'map_file = "{self.root}/operator/cluster.map"\ncredential_file = "{self.root}/{name}.cred"\n'
        )
        return f"{name}.toml"

    def states(self):
        return {
            n["name"]: n["state"] for n in json.loads(self.run("--json", "status").stdout)["nodes"]
        }

    def split_keys(self, group, count=200):
        """Writes some keys. Returns those of other groups, and those of this one."""
        link, names = Link(self.gateways[0].port), [f"k{n}" for n in range(count)]
        if any(
            isinstance(reply, Error) for reply in link.send([("SET", name, 0) for name in names])
        ):
            raise SetUp("the first writes failed")
        down = [node for node in self.nodes if node.group == group][-2:]
        [node.kill() for node in down]
        time.sleep(0.3)
        with ThreadPoolExecutor(count) as pool:
            failed = list(
                pool.map(lambda name: isinstance(Link(link.port).one("GET", name), Error), names)
            )
        [node.start() for node in down]
        self.await_voting()
        return [[name for name, bad in zip(names, failed) if bad == side] for side in (False, True)]

    def await_voting(self, limit=30):
        if not wait_until(lambda: set(self.states().values()) == {"voting"}, limit):
            raise SetUp(f"not all vote: {self.states()}")


@contextmanager
def cluster(*options, program=("quorate", "dev")):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    top = Path(tempfile.mkdtemp(prefix="stress-")).resolve()
    root, made = top / "c", None
    command = [
        BIN / program[0],
        program[1],
        "--dir",
        root,
        "--base-port",
        os.environ.get("PORT", "0"),
    ]
    if "--faults" not in options:
        command += ["--faults", "1"]
    with (top / "cluster.log").open("ab") as log:
        supervisor = subprocess.Popen([*command, *options], stdout=log, stderr=log)
    try:
        if not wait_until(lambda: "Ready" in (top / "cluster.log").read_text(), 40):
            raise SetUp("the cluster did not start: " + (top / "cluster.log").read_text())
        made = Cluster(root)
        yield made
    finally:
        for process in made.nodes + made.gateways if made else []:
            if process.child:
                process.kill()
            else:
                process.signal(signal.SIGCONT)
        for child in made.extra if made else []:
            child.kill()
            child.wait()
        supervisor.terminate()
        supervisor.wait()
        subprocess.run([BIN / "quorate", "dev", "clean", "--dir", root], capture_output=True)
        if os.environ.get("KEEP"):
            print("kept", top)
        else:
            shutil.rmtree(top)


def finish(main):
    """`main` takes whether this is the control, and returns (whether the bug showed, a sentence)."""
    try:
        shown, sentence = main("--control" in sys.argv)
    except (SetUp, OSError, subprocess.SubprocessError) as error:
        print(f"SET-UP FAILED: {error!r}")
        sys.exit(2)
    print(("FAULT: " if shown else "RIGHT: ") + sentence)
    sys.exit(1 if shown else 0)
