"""What an operator and an owner change while a cluster is under load: its servers and its keys."""

import random
import subprocess
import threading
import time
from contextlib import suppress

from deployment import UNPLACED, Deployment
from rig import Replica


def spoil_blocks(server: Replica, draw: random.Random) -> None:
    """Overwrites parts of one segment, most likely recent ones."""
    # Compaction may retire the segment meanwhile.
    with (
        suppress(FileNotFoundError, IndexError),
        draw.choice(server.segments()).open("r+b") as file,
    ):
        used = len(file.read().rstrip(b"\0"))
        for _ in range(draw.choice([1, 3])):
            file.seek(int(used * draw.random() ** 0.3) // 512 * 512)
            file.write(draw.choice([bytes(4096), draw.randbytes(512), b"\x55"]))


class Changes:
    """One thread at a time may change the servers, and one the keys."""

    def __init__(self, deployment: Deployment, draw: random.Random) -> None:
        self.deployment, self.cluster, self.draw = deployment, deployment.cluster, draw
        # Once this is set, nothing is waited for or tried again.
        self.given_up = threading.Event()
        self.has_rotated = False
        self.last_error = ""

    def insist(self, *words: str) -> None:
        """Repeats a command until it succeeds, and kills some of the tries early."""
        while not self.given_up.is_set():
            with suppress(subprocess.TimeoutExpired):
                ran = self.cluster.attempt(*words, limit=self.draw.choice([3, 60, 60]))
                if ran.returncode == 0:
                    return
                self.last_error = f"quorate {' '.join(words)}: {ran.stderr}"
            time.sleep(0.5)

    def wait_until_healed(self, server: Replica) -> None:
        while server in self.cluster.replicas and not self.given_up.wait(1.5):
            if any(
                it["name"] == server.name and it["state"] == "voting" and not it.get("problem")
                for it in self.cluster.status()
            ):
                break
        self.deployment.harmed.discard(server.name)

    def _apply(self) -> None:
        self.insist("cluster", "apply")
        groups = {it["name"]: it["group"] for it in self.cluster.status()}
        for server in self.cluster.replicas:
            server.group = groups.get(server.name, server.group)

    def _list_successor(self, server: Replica) -> Replica:
        deployment = self.deployment
        deployment.remove_server(server)
        provider = deployment.entries[server.name]["provider"]
        return deployment.add_server(provider, server.group, rank=deployment.shape.faults)

    def replace(self, server: Replica) -> None:
        self._list_successor(server)
        self._apply()

    def replace_twice(self, server: Replica) -> None:
        """The newcomer dies while the change copies or switches, and another takes its place."""
        deployment = self.deployment
        newcomer = self._list_successor(server)
        self._apply_in_part(maps=self.draw.choice([1, 2, 2, 2]))
        time.sleep(self.draw.uniform(0, 4))
        harmed = [self._list_successor(newcomer)]
        with deployment.locks[newcomer.process]:
            newcomer.process.kill()
        others = [it for it in deployment.group(server.group) if it not in harmed]
        if sum(it.name in deployment.harmed for it in others) + 2 <= deployment.shape.faults:
            harmed.append(self.draw.choice([it for it in others if not it.is_liar]))
        deployment.harmed.update(it.name for it in harmed)
        for it in harmed[1:]:
            spoil_blocks(it, self.draw)
        self._apply()
        for it in harmed:
            self.wait_until_healed(it)

    def _apply_in_part(self, maps: int) -> None:
        """Kills `cluster apply` once it has written so many maps."""
        directory = self.cluster.root / "operator"
        seen = {(directory / "cluster.map").read_bytes()}
        command = [str(self.cluster.binaries / "quorate"), "cluster", "apply"]
        quiet = subprocess.DEVNULL
        with subprocess.Popen(command, cwd=directory, stdout=quiet, stderr=quiet) as child:
            while len(seen) <= maps and child.poll() is None and not self.given_up.wait(0.001):
                seen.add((directory / "cluster.map").read_bytes())
            child.kill()

    def regroup(self, server: Replica) -> None:
        """Removes the server's group, or adds a new one."""
        deployment, shape = self.deployment, self.deployment.shape
        groups = len({it.group for it in self.cluster.replicas})
        if groups > shape.groups or (groups > 1 and self.draw.random() < 0.3):
            for it in deployment.group(server.group):
                deployment.remove_server(it)
        else:
            for rank in range(3 * shape.faults + 1):
                provider = deployment.providers[rank % len(deployment.providers)]
                deployment.add_server(provider, UNPLACED, rank)
        self._apply()

    def rotate(self) -> None:
        kept = [f"{it}.credential" for it in ("client/dev", "reader", self.deployment.credential)]
        self.insist("namespace", "rotate", *self.cluster.owner, "--keep", *kept)
        self.has_rotated = True

    def renew_credential(self) -> None:
        name = self.deployment.issue_credential()
        if self.has_rotated:
            self.insist("namespace", "share", f"{name}.credential", *self.cluster.owner)
        self.deployment.use_credential(name)

    def revoke(self, name: str) -> None:
        self.insist("namespace", "revoke", f"{name}.credential", *self.cluster.owner)
