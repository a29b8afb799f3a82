"""A cluster of real processes that a stage can break, and stock redis-py connections to it."""

import json
import os
import resource
import select
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from enum import Enum
from pathlib import Path
from signal import Signals
from typing import Any

import redis

RECOVERY_LIMIT = 90.0
LARGE_VALUE = b"v" * 1_000_000

Word = str | bytes | int
Command = tuple[Word, ...]


class Failure(Enum):
    NOT_APPLIED = "NOTAPPLIED"
    UNKNOWN = "UNKNOWN"


Reply = bytes | int | None | Failure


def require(holds: object, broken: str) -> None:
    if not holds:
        sys.exit(f"broken: {broken}")


def wait_until(what: str, holds: Callable[[], object], limit: float = RECOVERY_LIMIT) -> float:
    """Returns how many seconds it took."""
    began = time.monotonic()
    while not holds():
        require(time.monotonic() < began + limit, f"waited {limit:.0f} s until {what}")
        time.sleep(0.05)
    return time.monotonic() - began


def replace_file(file: Path, text: str) -> None:
    """A process that reads the file meanwhile gets the old text or the new."""
    draft = file.with_suffix(".draft")
    draft.write_text(text)
    draft.rename(file)


class Process:
    """A replica or gateway. Signals go through a pidfd, so they can't reach a reused id."""

    def __init__(
        self,
        command: list[str],
        address: str,
        log: Path,
        pid: int | None = None,
        group_id: int | None = None,
    ) -> None:
        self.command, self.log, self.group_id = command, log, group_id
        self.must_run, self.has_crashed = True, False
        self.host, port = address.split(":")
        self.port = int(port)
        self.child: subprocess.Popen[bytes] | None = None
        self.pid = self._spawn() if pid is None else pid
        self.pidfd = os.pidfd_open(self.pid)

    def _spawn(self) -> int:
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.command, stdout=log, stderr=log, group=self.group_id)
        return self.child.pid

    def has_ended(self, wait: float | None = 0) -> bool:
        return bool(select.select([self.pidfd], [], [], wait)[0])

    def signal(self, which: Signals) -> None:
        signal.pidfd_send_signal(self.pidfd, which)

    def release(self) -> None:
        """From now until its next start, its end is no crash."""
        self.has_crashed |= self.must_run and self.has_ended()
        self.must_run = False

    def crash_at_next_write(self) -> None:
        require(not self.has_ended(), f"a process ended by itself: see {self.log}")
        for limit in resource.RLIMIT_CORE, resource.RLIMIT_FSIZE:
            resource.prlimit(self.pid, limit, (0, 0))

    def kill(self, how: Signals = Signals.SIGKILL) -> None:
        self.release()
        if not self.has_ended():
            self.signal(how)
        self.has_ended(wait=None)
        if self.child:
            self.child.wait()

    def start(self) -> None:
        self.pid = self._spawn()
        # The descriptor keeps its number, so another thread never finds it closed.
        opened = os.pidfd_open(self.pid)
        os.dup2(opened, self.pidfd, inheritable=False)
        os.close(opened)
        self.must_run = True

    def restart(self) -> None:
        require(not self.has_ended(), f"a process ended by itself: see {self.log}")
        self.kill()
        self.start()


@contextmanager
def paused(processes: Sequence[Process]) -> Iterator[None]:
    for process in processes:
        process.signal(signal.SIGSTOP)
    yield
    for process in processes:
        process.signal(signal.SIGCONT)


class Link:
    """A connection to a gateway. It waits for each reply or a reset, and sends nothing again."""

    def __init__(self, gateway: Process) -> None:
        self.connection: Any = redis.Connection(  # type: ignore[no-untyped-call]
            host=gateway.host, port=gateway.port, socket_timeout=None, protocol=2
        )
        self.last_error = ""

    def send(self, commands: Sequence[Command]) -> list[Reply]:
        # As a pool does, it replaces a connection that the gateway has closed.
        try:
            self.connection.can_read()
        except redis.ConnectionError:
            self.connection.disconnect()
        try:
            self.connection.connect()
        except redis.ConnectionError:
            time.sleep(0.02)
            return [Failure.NOT_APPLIED] * len(commands)
        replies: list[Reply] = []
        try:
            self.connection.send_packed_command(self.connection.pack_commands(commands))
            for _ in commands:
                try:
                    replies.append(self.connection.read_response())
                except redis.exceptions.ExecAbortError:
                    replies.append(Failure.NOT_APPLIED)
                except redis.ResponseError as error:
                    self.last_error = str(error)
                    replies.append(Failure(str(error).split()[0]))
        except redis.ConnectionError as error:
            self.last_error = str(error)
            replies += [Failure.UNKNOWN] * (len(commands) - len(replies))
        return replies

    def succeeds(self, commands: Sequence[Command]) -> bool:
        return not any(isinstance(reply, Failure) for reply in self.send(commands))

    def insist(self, commands: Sequence[Command]) -> list[Reply]:
        """Repeats each command until it succeeds. Each must be harmless to apply twice."""
        replies: list[Reply] = [Failure.NOT_APPLIED] * len(commands)

        def attempt() -> bool:
            left = [at for at, reply in enumerate(replies) if isinstance(reply, Failure)]
            for start in range(0, len(left), 1000):
                places = left[start : start + 1000]
                for at, reply in zip(places, self.send([commands[at] for at in places])):
                    replies[at] = reply
            return not any(isinstance(reply, Failure) for reply in replies)

        wait_until(f"{len(commands)} commands succeed", attempt)
        return replies


@dataclass
class Replica:
    name: str
    group: int
    process: Process
    is_liar: bool
    data_dir: Path
    runtime_dir: Path

    def segments(self) -> list[Path]:
        return sorted(self.data_dir.rglob("*.v2.log"))

    def clear_runtime_dir(self) -> None:
        """Does what a reboot of its machine would."""
        shutil.rmtree(self.runtime_dir)
        self.runtime_dir.mkdir(mode=0o700)


class Cluster:
    def __init__(self, binaries: Path, root: Path) -> None:
        self.binaries, self.root = binaries, root
        self.config = root / "client/client.toml"
        self.owner = ("--owner", "client/dev.owner", "--map", "operator/cluster.map")
        self.replicas: list[Replica] = []
        self.gateways: list[Process] = []

    def read_manifest(self) -> None:
        manifest = json.loads((self.root / "dev.json").read_text())
        self.replicas = [
            Replica(
                node["name"],
                node["group"],
                Process(node["command"], node["address"], Path(node["log"]), node["pid"]),
                node["liar"],
                Path(node["data_dir"]),
                Path(node["runtime_dir"]),
            )
            for node in manifest["nodes"]
        ]
        self.gateways = [
            Process(each["command"], each["address"], self.root / f"gateway-{at}.log", each["pid"])
            for at, each in enumerate(manifest["gateways"])
        ]

    def attempt(
        self, *words: str, given: str = "", limit: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        environment = {"QUORATE_DIR": "operator", "QUORATE_CONFIG": str(self.config)}
        command = [str(self.binaries / "quorate"), *words]
        return subprocess.run(
            command,
            cwd=self.root,
            env=environment,
            input=given,
            capture_output=True,
            text=True,
            timeout=limit,
            check=False,
        )

    def run(self, *words: str, given: str = "") -> str:
        ran = self.attempt(*words, given=given)
        require(ran.returncode == 0, f"quorate {' '.join(words)}: {ran.stdout}{ran.stderr}")
        return ran.stdout.strip()

    def issue(self, name: str, owner: str, role: str = "writer") -> tuple[str, str]:
        """Returns the options that make a command use the new credential."""
        self.run("namespace", "issue", f"{name}.credential", "--owner", owner, "--role", role)
        files = f'map_file = "operator/cluster.map"\ncredential_file = "{name}.credential"\n'
        (self.root / f"{name}.toml").write_text(files)
        return "--config", str(self.root / f"{name}.toml")

    def add_namespace(self, name: str) -> tuple[str, str]:
        self.run("namespace", "create", f"{name}.owner")
        return self.issue(name, f"{name}.owner")

    def status(self) -> list[dict[str, Any]]:
        """What `cluster status` says of each replica, if it says anything."""
        printed = self.attempt("--json", "cluster", "status").stdout
        return list(json.loads(printed)["nodes"]) if printed else []

    def wait_until_voting(self, limit: float = RECOVERY_LIMIT) -> float:
        def all_vote() -> bool:
            voting = {node["name"] for node in self.status() if node["state"] == "voting"}
            return all(replica.is_liar or replica.name in voting for replica in self.replicas)

        return wait_until("every honest replica votes", all_vote, limit)

    def reboot(self, replicas: Sequence[Replica]) -> None:
        for replica in replicas:
            replica.process.kill()
            replica.clear_runtime_dir()
        for replica in replicas:
            replica.process.start()


@contextmanager
def running(binaries: Path, root: Path, *options: str) -> Iterator[Cluster]:
    """Makes or resumes a cluster with `quorate-lab cluster`, and stops it on the way out."""
    root.mkdir(parents=True, exist_ok=True)
    (root / "dev.json").unlink(missing_ok=True)
    command = [str(binaries / "quorate-lab"), "cluster", "--dir", str(root), "--base-port", "0"]
    with root.with_suffix(".cluster.log").open("ab") as log:
        supervisor = subprocess.Popen([*command, *options], stdout=log, stderr=log)
    cluster = Cluster(binaries, root)
    try:
        wait_until("the cluster is ready", (root / "dev.json").exists)
        cluster.read_manifest()
        yield cluster
    finally:
        for process in [*cluster.gateways, *(replica.process for replica in cluster.replicas)]:
            if process.child:
                process.kill()
        supervisor.terminate()
        supervisor.wait()


@contextmanager
def directory(binaries: Path, root: Path) -> Iterator[Path]:
    """Deletes the cluster's runtime directories, which are outside `root`, on the way out."""
    try:
        yield root.resolve()
    finally:
        subprocess.run([binaries / "quorate", "dev", "clean", "--dir", root], check=False)
