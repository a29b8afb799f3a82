"""Plans by which at most f lying servers of each group once stalled a cluster, or misled its operator.

The liars are the example `faulty-replica` of quorate-lab. Every other process is the real program.
Each scenario returns whether its fault showed, and what it saw.
"""

import json
import socket
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from harness import (
    CONTROL,
    OWNER,
    PORTS,
    Cluster,
    Command,
    Err,
    Gateway,
    Replica,
    need,
    verdict,
    wait_until,
)
from harness.liars import corrupt, has_lied, liars

Outcome = tuple[bool, str]


def reported(cluster: Cluster, field: str) -> dict[str, object]:
    nodes = json.loads(cluster.attempt("--json", "status").stdout)["nodes"]
    return {node["name"]: node[field] for node in nodes}


def groups_of(cluster: Cluster, count: int) -> list[list[Replica]]:
    group = reported(cluster, "group")
    return [[each for each in cluster.replicas if group[each.name] == n] for n in range(count)]


class Relay:
    """Stands at a replica's address. It can delay what passes, or cut off large messages."""

    def __init__(self, replica: Replica) -> None:
        self.target, self.delay, self.drops_large = next(PORTS), 0.0, False
        replica.stop()
        config = Path(f"{replica.name}.toml")
        config.write_text(config.read_text().replace(f":{replica.port}", f":{self.target}"))
        self.listener = socket.create_server(("127.0.0.1", replica.port))
        threading.Thread(target=self.accept, daemon=True).start()
        replica.start()

    def accept(self) -> None:
        while near := self.listener.accept()[0]:
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for source, sink in [(near, far), (far, near)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(source, sink), daemon=True).start()

    def pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while (data := source.recv(65536)) and not (self.drops_large and len(data) > 8000):
                time.sleep(self.delay)
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Call(NamedTuple):
    sent: float
    answered: float
    has_failed: bool


def load(
    gateway: Gateway, seconds: int, loops: Sequence[tuple[Command, float]]
) -> list[list[Call]]:
    """Repeats each command on a connection of its own, with its pause. Times count from the start."""
    began = time.monotonic()

    def repeat(loop: tuple[Command, float]) -> list[Call]:
        redis, calls = gateway.connect(), []
        while (sent := time.monotonic() - began) < seconds:
            has_failed = isinstance(redis(*loop[0]), Err)
            calls.append(Call(sent, time.monotonic() - began, has_failed))
            time.sleep(loop[1])
        return calls

    with ThreadPoolExecutor(len(loops)) as pool:
        return list(pool.map(repeat, loops))


def forged_offers() -> Outcome:
    """Three liars in each of four groups keep asking a gateway to decide forged writes."""
    cluster = Cluster(faults=3, groups=4)
    gateway = Gateway(cluster)
    for group in groups_of(cluster, 4):
        for replica in group[:3]:
            corrupt(replica, "honest" if CONTROL else "forged-offers")
    commands: list[Command] = []
    for n in range(8):
        commands += [("GET", f"g{n}"), ("SET", f"s{n}", 1), ("INCR", f"i{n}")]
    loops = load(gateway, 30, [(command, 0.01) for command in commands])
    failures = [call.has_failed for calls in loops for call in calls if call.sent > 6]
    return sum(failures) * 200 > len(failures), f"{sum(failures)} of {len(failures)} calls failed"


def stray_put() -> Outcome:
    """A liar that alone got a failed put shows it to prepares, and to no get or peer."""
    cluster = Cluster()
    redis = Gateway(cluster).connect()
    corrupt(cluster.replicas[0], "hoards" if CONTROL else "shows-hoard-to-prepares")
    relays = [Relay(replica) for replica in cluster.replicas[1:]]
    cluster.wait_until_all_vote()
    for key in ("balance", "account"):
        cluster.run("put", key, "100")
    for relay in relays:
        relay.drops_large = True
    for key in ("balance", "account", "lock"):
        need(cluster.attempt("put", key, "x" * 12000).returncode == 4, "the put was not cut off")
    for relay in relays:
        relay.drops_large = False
    relays[2].delay = 0.005
    time.sleep(2)
    cluster.wait_until_all_vote()
    failed = 0
    for _ in range(3):
        failed += cluster.attempt("cas", "balance", "90", "--expect", "100").returncode > 1
        failed += isinstance(redis("SET", "lock", "mine", "NX"), Err)
        redis.pipeline([("WATCH", "account"), ("GET", "account")])
        writes: list[Command] = [("SET", "account", 90), ("SET", "other", 10)]
        failed += isinstance(redis.pipeline([("MULTI",), *writes, ("EXEC",)])[-1], Err)
    return failed >= 3, f"{failed} of 9 conditional writes failed"


def fences_from_other_groups() -> Outcome:
    """The liar of each of six groups fences the first group. In the control only its own does."""
    cluster = Cluster(groups=6)
    gateway, groups = Gateway(cluster, options=("--threads", "1")), groups_of(cluster, 6)
    redis, keys = gateway.connect(), [f"k{n}" for n in range(128)]
    need(redis.succeeds([("SET", key, 1) for key in keys], 30), "the first writes failed")
    for replica in groups[0][:2]:
        replica.stop()
    replies = dict(zip(keys, redis.pipeline([("GET", key) for key in keys]), strict=True))
    for replica in groups[0][:2]:
        replica.start()
    cluster.wait_until_all_vote()
    own = [key for key in keys if "group 0" in str(replies[key])][:8]
    others = [key for key in keys if replies[key] == b"1"][:16]
    for place, group in enumerate(groups[:1] if CONTROL else groups):
        corrupt(group[0], "fences", place, len(groups))
    loops = load(gateway, 30, [(("GET", key), 0.005) for key in own + others])[: len(own)]
    late = [call.has_failed for calls in loops for call in calls if call.answered > 15]
    need(late, "no key of the first group was read")
    need(all(each.child.poll() is None for each in cluster.replicas), "a server has ended")
    return sum(late) * 10 > len(late), f"{sum(late)} of its last {len(late)} GETs failed"


def false_wait() -> Outcome:
    """A liar reports that it waits for a salvage, although three honest members vote."""
    cluster = Cluster()
    liar, *honest = cluster.replicas
    corrupt(liar, "honest" if CONTROL else "asks-for-salvage")

    def is_ready() -> bool:
        state = reported(cluster, "state")
        is_up = state[liar.name] in ("voting", "merging")
        return is_up and all(state[each.name] == "voting" for each in honest)

    wait_until("the liar answers, and the others vote", is_ready)
    is_advised = "quorate salvage" in cluster.attempt("status", "--strict").stdout
    return is_advised, f"`status` {'advises' if is_advised else 'does not advise'} a salvage"


def eras_to_the_register() -> Outcome:
    """A liar shows a rotation's register the certificates of the namespace itself."""
    cluster, rotate = Cluster(), ("namespace", "rotate", *OWNER, "--keep", "app.cred")
    cluster.run("put", "balance", "100")
    cluster.run("namespace", "issue", "thief.cred", "--owner", "app.owner", "--role", "writer")
    cluster.run(*rotate, "thief.cred")
    corrupt(cluster.replicas[0], "honest" if CONTROL else "decree-to-register")
    cluster.wait_until_all_vote()
    cluster.run("namespace", "revoke", "thief.cred", *OWNER)
    has_ended = any(cluster.attempt(*rotate).returncode == 0 for _ in range(2))
    return not has_ended, f"the rotation {'ended' if has_ended else 'failed twice'}"


def padded_promises() -> Outcome:
    """A liar follows each promise with 35,000 headers and 40,000 notices. The control has no notices."""
    cluster = Cluster()
    gateway = Gateway(cluster)
    corrupt(cluster.replicas[0], "padded-promises", 35000, 0 if CONTROL else 40000)
    Relay(cluster.replicas[3]).delay = 0.03
    cluster.wait_until_all_vote()
    gets, _ = load(gateway, 20, [(("GET", "other"), 0.01), (("INCR", "n"), 0.2)])
    lost = sum(call.answered - call.sent for call in gets if call.has_failed)
    return lost > 5, f"GETs of another key spent {lost:.0f} of 20 s in timing out"


SCENARIOS: list[Callable[[], Outcome]] = [
    forged_offers,
    stray_put,
    fences_from_other_groups,
    false_wait,
    eras_to_the_register,
    padded_promises,
]

if __name__ == "__main__":
    by_name = {scenario.__name__: scenario for scenario in SCENARIOS}
    if len(sys.argv) == 1:
        print(*by_name)
        sys.exit()
    outcome = by_name[sys.argv[1]]()
    need(all(liar.child.poll() is None for liar in liars), "a liar has ended")
    need(CONTROL or all(map(has_lied, liars)), "a liar told no lie")
    verdict(*outcome)
