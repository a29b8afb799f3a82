"""Replicas, set up as docs/deployment.md says, and a Redis client that sends nothing again.

`run` gives each script its own network, processes, mounts and working directory, so nothing here
looks for a free port or cleans up.
"""

import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

QUORATE = Path(os.environ["QUORATE_BIN"], "quorate")
CONTROL = "--control" in sys.argv
PATIENCE = 90
BUG_SHOWED = 42
OWNER = ("--owner", "app.owner", "--map", "cluster.map")
PORTS = itertools.count(7400)


class Err(str):
    """An error reply."""


Word = str | bytes | int
Command = Sequence[Word]
Reply = Err | bytes | int | list["Reply"] | None


def verdict(has_shown: bool, detail: str) -> NoReturn:
    """Ends the script. An exception exits with 1, so it can't pass for the bug."""
    print(detail)
    sys.exit(BUG_SHOWED if has_shown else 0)


def need(holds: object, otherwise: str) -> None:
    if not holds:
        raise RuntimeError(otherwise)


def eventually(holds: Callable[[], object], limit: float) -> bool:
    end = time.monotonic() + limit
    while not holds():
        if time.monotonic() > end:
            return False
        time.sleep(0.02)
    return True


def wait_until(what: str, holds: Callable[[], object]) -> None:
    need(eventually(holds, PATIENCE), f"waited {PATIENCE} s until {what}")


class Redis:
    def __init__(self, port: int) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=PATIENCE)
        self.file = self.socket.makefile("rb")

    def send(self, commands: Sequence[Command]) -> None:
        parts = []
        for command in commands:
            words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
            parts += [b"*%d\r\n" % len(words), *(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)]
        self.socket.sendall(b"".join(parts))

    def read(self) -> Reply:
        line = self.file.readline()
        need(line, "the gateway closed the connection")
        match line[:1], line[1:-2]:
            case b"$" | b"*", b"-1":
                return None
            case b"$", size:
                return self.file.read(int(size) + 2)[:-2]
            case b"*", count:
                return [self.read() for _ in range(int(count))]
            case b":", number:
                return int(number)
            case b"-", error:
                return Err(error.decode())
            case _, text:
                return text

    def pipeline(self, commands: Sequence[Command]) -> list[Reply]:
        self.send(commands)
        return [self.read() for _ in commands]

    def __call__(self, *words: Word) -> Reply:
        return self.pipeline([words])[0]

    def succeeds(self, commands: Sequence[Command], limit: float) -> bool:
        """Whether all succeed together, if they are sent again for so many seconds."""
        return eventually(
            lambda: not any(isinstance(reply, Err) for reply in self.pipeline(commands)), limit
        )

    def insist(self, *words: Word) -> Reply:
        """Repeats a command that is harmless to apply twice, until it succeeds."""
        end = time.monotonic() + PATIENCE
        while isinstance(reply := self(*words), Err):
            need(time.monotonic() < end, f"{words[0]!r} keeps failing: {reply}")
            time.sleep(0.02)
        return reply


class Process:
    def __init__(self, cluster: "Cluster", name: str, *words: str) -> None:
        self.cluster, self.name, self.words = cluster, name, words
        self.start()

    def start(self, *other_command: str) -> None:
        with open(f"{self.name}.log", "ab") as log:
            command = other_command or (str(self.cluster.program), *self.words)
            self.child = subprocess.Popen(command, stdout=log, stderr=log)

    def pause(self) -> None:
        self.child.send_signal(signal.SIGSTOP)
        os.waitpid(self.child.pid, os.WUNTRACED)

    def resume(self) -> None:
        self.child.send_signal(signal.SIGCONT)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.child.send_signal(how)
        self.child.wait()


class Gateway(Process):
    def __init__(
        self, cluster: "Cluster", is_patient: bool = False, options: Sequence[str] = ()
    ) -> None:
        """A patient gateway gives each command a minute, so that a busy machine fails none."""
        self.port = next(PORTS)
        config = "patient.toml" if is_patient else "app.toml"
        words = ["--config", config, "gateway", "--listen", f"127.0.0.1:{self.port}"]
        super().__init__(cluster, f"gateway{self.port}", *words, *options)
        wait_until("the gateway listens", self.listens)

    def listens(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def connect(self) -> Redis:
        return Redis(self.port)


class Replica(Process):
    def __init__(self, cluster: "Cluster", name: str, port: int, disk: str | None) -> None:
        self.disk, self.runtime_dir = Path(f"{name}-disk"), Path(f"{name}-run")
        self.port = port
        self.disk.mkdir()
        if disk:
            mount = ["mount", "-t", "tmpfs", "-o", f"size={disk}", "tmpfs", str(self.disk)]
            subprocess.run(mount, check=True)
        Path(f"{name}.toml").write_text(
            f'key_file = "{name}.key"\nmap_file = "cluster.map"\ndata_dir = "{self.disk}/data"\n'
            f'runtime_dir = "{self.runtime_dir}"\nlisten = "127.0.0.1:{port}"\n'
        )
        cluster.run("format", "--config", f"{name}.toml")
        super().__init__(cluster, name, "serve", "--config", f"{name}.toml")

    def fill_disk(self, leaving: int = 0) -> None:
        """Another program takes the free space."""
        disk = os.statvfs(self.disk)
        ballast = bytes(disk.f_bavail * disk.f_frsize - leaving)
        with open(self.disk / "ballast", "ab", buffering=0) as file:
            file.write(ballast)


class Cluster:
    """With `disk`, each replica has a disk of that size."""

    def __init__(
        self, program: Path = QUORATE, disk: str | None = None, faults: int = 1, groups: int = 1
    ) -> None:
        self.program = program
        ports = {f"s{n}": next(PORTS) for n in range(groups * (3 * faults + 1))}
        self.run("keygen", "--operator", "operator.key")
        servers = (
            f'[[server]]\nname = "{name}"\nprovider = "{name}"\naddress = "127.0.0.1:{port}"\n'
            f'key = "{self.run("keygen", f"{name}.key")}"\n'
            for name, port in ports.items()
        )
        Path("servers.toml").write_text(f"faults = {faults}\n" + "".join(servers))
        self.run("cluster", "create")
        self.replicas = [Replica(self, name, port, disk) for name, port in ports.items()]
        self.run("namespace", "create", "app.owner")
        self.run("namespace", "issue", "app.cred", "--owner", "app.owner", "--role", "writer")
        config = 'map_file = "cluster.map"\ncredential_file = "app.cred"\n'
        Path("app.toml").write_text(config)
        Path("patient.toml").write_text(config + "timeout_ms = 60000\n")
        self.wait_until_all_vote()

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        environment = {**os.environ, "QUORATE_CONFIG": "app.toml", "QUORATE_DIR": "."}
        command = [str(self.program), *words]
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    def run(self, *words: str) -> str:
        ran = self.attempt(*words)
        need(ran.returncode == 0, f"quorate {' '.join(words)}: {ran.stdout}{ran.stderr}")
        return ran.stdout.strip()

    def wait_until_all_vote(self) -> None:
        def vote() -> bool:
            status = json.loads(self.attempt("--json", "cluster", "status").stdout or "{}")
            states = [node["state"] for node in status.get("nodes", [])]
            return bool(states) and {"voting", "disk_full"} >= set(states)

        wait_until("all replicas vote", vote)

    def upgrade(self) -> None:
        for replica in self.replicas:
            replica.stop(signal.SIGTERM)
        self.program = QUORATE
        for replica in self.replicas:
            replica.start()
