"""A cluster in which each process has links and a clock of its own, and servers come and go."""

import itertools
import json
import re
import shutil
import threading
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from bare import Connection
from clock import Clock
from faults import Findings
from firewall import GROUP_IDS, Firewall
from rig import Cluster, Process, Replica, directory, replace_file, running, wait_until

FIRST_PORT = 1100
# A gateway's other two ports lie this far above the one for its callers.
PEER_OFFSET, METRICS_OFFSET = 1000, 2000
# The group of a server that is not yet in the map.
UNPLACED = -1
OWNER = "client/dev.owner"


@dataclass(frozen=True)
class Shape:
    faults: int
    groups: int
    gateways: int
    # Then f servers of each group lie, in ever new ways.
    has_liars: bool = False
    tuning: str = ""
    has_clocks: bool = False


def wait_until_serving(gateway: Process) -> None:
    def is_done() -> bool:
        try:
            Connection(gateway.port).close()
        except OSError:
            # A crash is reported at the end.
            return gateway.has_ended()
        return True

    wait_until(f"the gateway at port {gateway.port} answers", is_done)


def hosted_writes(gateway: Process) -> int:
    """How many writes it has run as their home since its start, or 0 if it does not answer."""
    url = f"http://{gateway.host}:{gateway.port + METRICS_OFFSET}/metrics"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            url, timeout=3
        ) as page:
            text = page.read().decode()
    except OSError:
        return 0
    return sum(map(int, re.findall(r"^quorate\w*hosted.* (\d+)$", text, re.MULTILINE)))


class Deployment:
    """Takes over a new cluster, and starts its processes again in its own way."""

    def __init__(self, cluster: Cluster, shape: Shape, firewall: Firewall) -> None:
        self.cluster, self.shape, self.firewall = cluster, shape, firewall
        self.ports, self.group_ids = itertools.count(FIRST_PORT), iter(GROUP_IDS)
        self.processes: list[Process] = []
        self.clocks: dict[int, Clock] = {}
        # A fault holds the lock of each process that it stops or signals.
        self.locks: defaultdict[object, threading.Lock] = defaultdict(threading.Lock)
        self.former: list[Replica] = []
        # The names of the servers that have lost data, and have not yet recovered.
        self.harmed: set[str] = set()
        self.server_list = cluster.root / "operator/servers.toml"
        self.entries = {
            it["name"]: it for it in tomllib.loads(self.server_list.read_text())["server"]
        }
        self.providers = list(dict.fromkeys(it["provider"] for it in self.entries.values()))
        self.runtime_root = cluster.replicas[0].runtime_dir.parent
        self.credentials = (f"writer-{n}" for n in itertools.count())
        self.credential = ""
        self.writers: list[Process] = []

    def start(self) -> None:
        cluster = self.cluster
        for number in range(self.shape.groups):
            for rank, it in enumerate(self.group(number)):
                it.process.kill()
                config = self._configure(it.name, it.process.port)
                it.is_liar = self._lies(rank)
                it.process = self._serve(config, it.process.port, rank)
        cluster.wait_until_voting()
        self.reader_config = cluster.issue("reader", OWNER, "reader")[1]
        self.use_credential(self.issue_credential())
        shared = str(cluster.root / "gateways.toml")
        self.writers = [self.add_gateway(shared) for _ in range(self.shape.gateways)]

    def group(self, number: int) -> list[Replica]:
        return [it for it in self.cluster.replicas if it.group == number]

    def _spawn(self, program: str, words: list[str], port: int, log: Path) -> Process:
        command = [str(self.cluster.binaries / program), *words]
        if self.shape.has_clocks:
            self.clocks[port] = Clock(self.cluster.root / f"{port}.clock")
            command[:0] = [*self.clocks[port].prefix, "NO_FAKE_STAT=1"]
        process = Process(command, f"127.0.0.1:{port}", log, group_id=next(self.group_ids))
        self.processes.append(process)
        return process

    def add_gateway(self, config: str) -> Process:
        port = next(self.ports)
        words = ["--config", config, "gateway", "--listen", f"127.0.0.1:{port}"]
        words += ["--metrics", f"127.0.0.1:{port + METRICS_OFFSET}"]
        if config != self.reader_config:
            words += ["--peer-listen", f"127.0.0.1:{port + PEER_OFFSET}"]
        gateway = self._spawn("quorate", words, port, self.cluster.root / f"gateway-{port}.log")
        self.cluster.gateways.append(gateway)
        wait_until_serving(gateway)
        return gateway

    def issue_credential(self) -> str:
        name = next(self.credentials)
        self.cluster.issue(name, OWNER)
        return name

    def use_credential(self, name: str) -> None:
        """The writers' gateways take it up when they next read their configuration."""
        root, self.credential = self.cluster.root, name
        replace_file(root / "gateways.toml", (root / f"{name}.toml").read_text())

    def _home(self, name: str) -> Path:
        return self.cluster.root / "nodes" / name

    def _configure(self, name: str, port: int) -> Path:
        shutil.copy(self.cluster.root / "operator/cluster.map", self._home(name))
        config = self._home(name) / "replica.toml"
        config.write_text(
            'key_file = "node.key"\nmap_file = "cluster.map"\ndata_dir = "data"\n'
            f'runtime_dir = "{self.runtime_root / name}"\nlisten = "127.0.0.1:{port}"\n'
            f"[tuning]\n{self.shape.tuning}\n"
        )
        return config

    def _lies(self, rank: int) -> bool:
        return self.shape.has_liars and rank < self.shape.faults

    def _serve(self, config: Path, port: int, rank: int) -> Process:
        program, words = "quorate", ["serve"]
        if self._lies(rank):
            program, words = "quorate-lab", ["replica", "--attack", "mixed", "--rank", str(rank)]
        log = config.with_suffix(".log")
        return self._spawn(program, [*words, "--config", str(config)], port, log)

    def add_server(self, provider: str, group: int, rank: int) -> Replica:
        """Starts and lists a new server. It lies if its rank in its group is below f."""
        name, port = f"node-{len(self.entries)}", next(self.ports)
        home, runtime_dir = self._home(name), self.runtime_root / name
        (home / "data").mkdir(parents=True)
        runtime_dir.mkdir(mode=0o700)
        key = self.cluster.run("keygen", str(home / "node.key"))
        self.entries[name] = {
            "name": name,
            "provider": provider,
            "address": f"127.0.0.1:{port}",
            "key": key,
        }
        config = self._configure(name, port)
        self.cluster.run("format", "--config", str(config))
        process = self._serve(config, port, rank)
        server = Replica(name, group, process, self._lies(rank), home / "data", runtime_dir)
        self._list([*self.cluster.replicas, server])
        return server

    def remove_server(self, server: Replica) -> None:
        """Takes it off the list, and leaves it running."""
        server.process.release()
        self.former.append(server)
        self._list([it for it in self.cluster.replicas if it is not server])

    def _list(self, servers: list[Replica]) -> None:
        self.cluster.replicas = servers
        lines = [f"faults = {self.shape.faults}"]
        for server in servers:
            lines.append("[[server]]")
            lines += [
                f"{name} = {json.dumps(it)}" for name, it in self.entries[server.name].items()
            ]
        replace_file(self.server_list, "\n".join(lines) + "\n")

    def peer_port(self, process: Process) -> int:
        """Where the cluster's other processes dial it."""
        return process.port + (PEER_OFFSET if process in self.cluster.gateways else 0)

    def rules_against(self, sender: Process, receiver: Process, verdict: str) -> list[str]:
        """The firewall's rules for what one sends to the other, whichever of them dialled."""
        return [
            f"ct mark {sender.group_id} tcp dport {self.peer_port(receiver)} {verdict}",
            f"ct mark {receiver.group_id} tcp sport {self.peer_port(sender)} {verdict}",
        ]

    def stop(self) -> Findings:
        """Ends every process, and names those that have crashed."""
        for process in self.processes:
            process.release()
        for process in self.processes:
            process.kill()
            log = process.log.read_text(errors="replace")
            if said := re.search(r".*(panicked|overflow).*\n?.*", log):
                yield "crash", f"{process.log}: {said[0]}"
            elif process.has_crashed:
                yield "crash", f"{process.log}: it ended by itself: {log[-400:]}"


@contextmanager
def deployed(binaries: Path, root: Path, shape: Shape) -> Iterator[Deployment]:
    firewall, binaries = Firewall(), binaries.resolve()
    options = f"--faults {shape.faults} --groups {shape.groups} --gateways 0"
    with directory(binaries, root) as home, running(binaries, home, *options.split()) as cluster:
        deployment = Deployment(cluster, shape, firewall)
        try:
            deployment.start()
            yield deployment
        except BaseException:
            # A crash may be why the stage has failed.
            print(*deployment.stop(), sep="\n")
            raise
        finally:
            for process in deployment.processes:
                process.kill()
