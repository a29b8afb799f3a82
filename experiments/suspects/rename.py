"""Does a RENAME lose its key?

Eight values move among sixteen names, so each snapshot must have each value once. Half have a distant deadline, and
two are long lists. Beside them, callers rename copies that soon expire, which must never vanish before their deadlines.
"""

import random
import threading
import time
from collections import Counter
from functools import partial

from harness import Cluster, Command, Err, Gateway, Redis, transaction, verdict

from troubles import beside_faults

cluster = Cluster(groups=2)
gateways, names = [Gateway(cluster) for _ in range(3)], [f"name{n}" for n in range(16)]
counts, wrong = Counter[str](), list[str]()
LOOK = """local found = {}
for _, key in ipairs(KEYS) do
    local kind = redis.call('TYPE', key).ok
    if kind == 'list' then found[#found + 1] = redis.call('LINDEX', key, 2000) end
    if kind == 'string' then found[#found + 1] = redis.call('GET', key) end
end
table.sort(found)
return table.concat(found)"""
setup: list[Command] = [("SET", names[n], n) for n in range(6)]
setup += [("RPUSH", names[n], *[n] * 10_000) for n in (6, 7) for _ in range(3)]
setup += [("EXPIRE", name, 3600) for name in names[1:8:2]]
Gateway(cluster, is_patient=True).connect().store(setup)


def move(link: Redis, _: int) -> None:
    moves: list[Command] = [("RENAMENX", *random.sample(names, 2)) for _ in range(3)]
    counts["moved"] += link.pipeline(random.choice([moves, moves[:1]])).count(1)


def look(link: Redis, _: int) -> None:
    if not isinstance(found := link("EVAL_RO", LOOK, 16, *names), Err):
        counts["snapshots"] += 1
        wrong.extend([f"a snapshot had {found!r}"] * (found != b"01234567"))


def copy(link: Redis, caller: int) -> None:
    first, second = (f"copy{caller}-{random.random()}" for _ in range(2))
    deadline = int(time.time() * 1000) + random.choice([30, 100, 1000, 5000])
    if isinstance(link("SET", first, "v", "PXAT", deadline), Err):
        return
    renamed = link("RENAME", first, second)
    found = link.pipeline(transaction(("EXISTS", first), ("EXISTS", second)))[-1]
    if isinstance(found, list):
        is_due = time.time() * 1000 >= deadline - 5
        counts["expired" if found == [0, 0] else "renamed copies"] += 1
        allowed = [[0, 1]] + [[1, 0]] * isinstance(renamed, Err) + [[0, 0]] * is_due
        wrong.extend([f"{renamed!r} and then {found}"] * (found not in allowed))


def call(caller: int, done: threading.Event) -> None:
    while not done.is_set():
        try:
            link = random.choice(gateways).connect("lettuce")
            for _ in range(10):
                [move, move, look, copy][caller % 4](link, caller)
        except OSError:
            time.sleep(0.05)


faults = beside_faults(cluster, gateways, [partial(call, n) for n in range(8)], 90)
last = Gateway(cluster).connect().insist("EVAL", LOOK, 16, *names)
verdict(
    bool(wrong) or last != b"01234567", f"{faults} faults, {dict(counts)}, {last!r}, {wrong[:3]}"
)
