"""Replicas, set up as docs/deployment.md says, and a Redis client that sends nothing again.

`run` gives each script its own network, processes, mounts and working directory, so nothing here
looks for a free port or cleans up.
"""

import itertools
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import NoReturn

QUORATE = Path(os.environ["QUORATE_BIN"], "quorate")
CONTROL = "--control" in sys.argv
PATIENCE = 90
BUG_SHOWED = 42
OWNER = ("--owner", "app.owner", "--map", "cluster.map")
ENVIRONMENT = {**os.environ, "QUORATE_CONFIG": "app.toml", "QUORATE_DIR": "."}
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


def shell(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


def errors(replies: Iterable[Reply]) -> list[Err]:
    return [reply for reply in replies if isinstance(reply, Err)]


def encode(commands: Sequence[Command]) -> bytes:
    parts = []
    for command in commands:
        words = [word if isinstance(word, bytes) else str(word).encode() for word in command]
        parts += [b"*%d\r\n" % len(words), *(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)]
    return b"".join(parts)


def transaction(*commands: Command) -> list[Command]:
    return [("MULTI",), *commands, ("EXEC",)]


def metric(port: int, name: str) -> float:
    """The sum of the metrics whose names contain `name`."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = opener.open(f"http://127.0.0.1:{port}/metrics", timeout=PATIENCE).read().decode()
    lines = (line.split() for line in page.splitlines() if line.startswith("quorate"))
    return sum(float(words[-1]) for words in lines if name in words[0])


class Redis:
    def __init__(self, address: int | str, library: str | None = None) -> None:
        """The address is a port or a Unix socket. The gateway treats callers by their library."""
        is_port = isinstance(address, int)
        self.socket = socket.socket(socket.AF_INET if is_port else socket.AF_UNIX)
        self.socket.settimeout(PATIENCE)
        self.socket.connect(("127.0.0.1", address) if isinstance(address, int) else address)
        self.file = self.socket.makefile("rb")
        if library:
            self("CLIENT", "SETINFO", "LIB-NAME", library)

    def send(self, commands: Sequence[Command]) -> None:
        self.socket.sendall(encode(commands))

    def read(self) -> Reply:
        if not (line := self.file.readline()):
            raise ConnectionError("the gateway closed the connection")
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

    def store(self, commands: Sequence[Command]) -> list[Reply]:
        """Sends commands that must succeed, a few hundred at a time."""
        parts = (commands[at : at + 500] for at in range(0, len(commands), 500))
        replies = [reply for part in parts for reply in self.pipeline(part)]
        need(not errors(replies), f"the set-up's commands failed: {errors(replies)[:1]}")
        return replies


class Process:
    def __init__(self, cluster: "Cluster", name: str, *words: str) -> None:
        self.cluster, self.name, self.words = cluster, name, words
        self.start()

    def start(self, *other_command: str) -> None:
        with open(f"{self.name}.log", "ab") as log:
            command = other_command or (str(self.cluster.program), *self.words)
            self.child = subprocess.Popen(command, stdout=log, stderr=log, env=ENVIRONMENT)

    def log(self) -> str:
        return Path(f"{self.name}.log").read_text(errors="replace")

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
        self,
        cluster: "Cluster",
        is_patient: bool = False,
        options: Sequence[str] = (),
        namespace: str = "app",
    ) -> None:
        """A patient gateway gives each command a minute, so that a busy machine fails none."""
        self.port = next(PORTS)
        config = f"{namespace}-patient.toml" if is_patient else f"{namespace}.toml"
        words = ["--config", config, "gateway", "--listen", f"127.0.0.1:{self.port}"]
        super().__init__(cluster, f"gateway{self.port}", *words, *options)
        wait_until("the gateway listens", self.listens)

    def listens(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def connect(self, library: str | None = None) -> Redis:
        return Redis(self.port, library)


class Home(Gateway):
    """A gateway with metrics, and with a known port for other gateways."""

    def __init__(self, cluster: "Cluster", *options: str) -> None:
        self.metrics, self.peer_port = next(PORTS), next(PORTS)
        options += ("--metrics", f"127.0.0.1:{self.metrics}")
        super().__init__(
            cluster, options=(*options, "--peer-listen", f"127.0.0.1:{self.peer_port}")
        )

    def sent_home(self) -> float:
        return metric(self.metrics, "sent_home")


class Replica(Process):
    def __init__(self, cluster: "Cluster", name: str, port: int, disk: str | None) -> None:
        self.disk, self.runtime_dir = Path(f"{name}-disk"), Path(f"{name}-run")
        self.port, self.metrics = port, next(PORTS)
        self.disk.mkdir()
        if disk:
            mount = ["mount", "-t", "tmpfs", "-o", f"size={disk}", "tmpfs", str(self.disk)]
            subprocess.run(mount, check=True)
        Path(f"{name}.toml").write_text(
            f'key_file = "{name}.key"\nmap_file = "cluster.map"\ndata_dir = "{self.disk}/data"\n'
            f'runtime_dir = "{self.runtime_dir}"\nlisten = "127.0.0.1:{port}"\n'
            f'metrics = "127.0.0.1:{self.metrics}"\n'
        )
        cluster.run("format", "--config", f"{name}.toml")
        super().__init__(cluster, name, "serve", "--config", f"{name}.toml")

    def gauge(self, name: str) -> float:
        """It is 0 while the replica does not listen."""
        try:
            return metric(self.metrics, f"quorate_replica_{name}")
        except OSError:
            return 0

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
        self.program, self.faults = program, faults
        self.entries: dict[str, str] = {}
        self.run("keygen", "--operator", "operator.key")
        ports = {f"s{n}": self.enrol(f"s{n}") for n in range(groups * (3 * faults + 1))}
        self.write_list(ports)
        self.run("cluster", "create")
        self.replicas = [Replica(self, name, port, disk) for name, port in ports.items()]
        self.add_namespace("app")
        self.wait_until_all_vote()

    def enrol(self, name: str) -> int:
        """Makes a server's key and its entry for the list of servers, and returns its port."""
        port = next(PORTS)
        self.entries[name] = (
            f'[[server]]\nname = "{name}"\nprovider = "{name}"\naddress = "127.0.0.1:{port}"\n'
            f'key = "{self.run("keygen", f"{name}.key")}"\n'
        )
        return port

    def write_list(self, names: Iterable[str]) -> None:
        entries = "".join(self.entries[name] for name in names)
        Path("servers.toml").write_text(f"faults = {self.faults}\n{entries}")

    def add_namespace(self, name: str) -> None:
        owner = f"{name}.owner"
        self.run("namespace", "create", owner)
        self.run("namespace", "issue", f"{name}.cred", "--owner", owner, "--role", "writer")
        config = f'map_file = "cluster.map"\ncredential_file = "{name}.cred"\n'
        Path(f"{name}.toml").write_text(config)
        Path(f"{name}-patient.toml").write_text(config + "timeout_ms = 60000\n")

    def attempt(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.program), *words]
        return subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, check=False)

    def run(self, *words: str) -> str:
        ran = self.attempt(*words)
        need(ran.returncode == 0, f"quorate {' '.join(words)}: {ran.stdout}{ran.stderr}")
        return ran.stdout.strip()

    def states(self) -> set[str]:
        status = json.loads(self.attempt("--json", "cluster", "status").stdout or "{}")
        return {node["state"] for node in status.get("nodes", [])}

    def wait_until_all_vote(self) -> None:
        wait_until("all replicas vote", lambda: set() < self.states() <= {"voting", "disk_full"})

    def upgrade(self) -> None:
        for replica in self.replicas:
            replica.stop(signal.SIGTERM)
        self.program = QUORATE
        for replica in self.replicas:
            replica.start()


class Lab(Cluster):
    """Four replicas of `quorate-lab cluster`, each behind a relay that adds its round trip."""

    def __init__(self, *round_trips_ms: int) -> None:
        self.program = QUORATE
        trips = ",".join(map(str, (round_trips_ms * 4)[:4]))
        words = f"cluster --dir lab --faults 1 --gateways 0 --base-port 0 --provider-rtts {trips}"
        with open("lab.log", "ab") as log:
            subprocess.Popen([f"{QUORATE}-lab", *words.split()], stdout=log, stderr=log)
        wait_until("the cluster serves", Path("lab/dev.json").exists)
        self.nodes = json.loads(Path("lab/dev.json").read_text())["nodes"]
        for name in ("operator.key", "cluster.map"):
            shutil.copy(f"lab/operator/{name}", name)
        self.add_namespace("app")

    def pause(self, seconds: float) -> None:
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(seconds)
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGCONT)

    def take_over_first(self) -> Process:
        """Restarts the first replica as a child of this script."""
        node = self.nodes[0]
        ending = os.pidfd_open(node["pid"])
        os.kill(node["pid"], signal.SIGKILL)
        select.select([ending], [], [])
        return Process(self, node["name"], *node["command"][1:])
