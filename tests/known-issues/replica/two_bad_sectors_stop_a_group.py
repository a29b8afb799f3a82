"""One bad sector on each of two replicas, under different keys, stops the whole group for good.

Trigger: f = 1, no liar, nobody is killed. A 4 KiB sector of old counters' records goes bad on one replica, and
a sector under other counters on a second. A client then sends INCR once for each counter. Every record
still has three good copies.

What happens: each replica finds a bad record when the update reads it. By the time it asks its peers, the
update has replaced that record there, so nobody has its fingerprint. Both then count their whole disks as
lost, and wait for each other, since more than f members are "lost". No key at all can be read or written
until the operator runs `salvage --accept-loss`. Restarts don't help.

What is right: the records are mended or merged, and the group goes on by itself.
With --control only one replica has a bad sector.
"""

import functools
import operator
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lib_replica import Error, Link, cluster, finish, wait_until

COUNTERS = 200
SECTOR = 4096
CLIENTS = 8
PATIENCE = 30


def load(link, node, keys):
    """Sets the keys, and returns a sector in the midst of their records in the node's log."""
    file = node.segments()[-1]
    length = lambda: len(file.read_bytes().rstrip(b"\0"))
    before = length()
    link.insist([("SET", key, 0) for key in keys])
    time.sleep(0.3)
    return file, (before + length()) // 2 // SECTOR * SECTOR


def attempt(c, link, number, control):
    """Returns whether both replicas met their damage in an update. Only one member is asked for each value."""
    victims = c.nodes[1:3]
    sets = [[f"{number}/{node.name}/{n}" for n in range(COUNTERS)] for node in victims]
    sectors = [load(link, node, keys) for node, keys in zip(victims, sets)]
    logged = [len(node.log.read_text()) for node in victims]
    for file, at in sectors[:1] if control else sectors:
        with file.open("r+b") as opened:
            opened.seek(at)
            opened.write(bytes(SECTOR))
    keys = sets[0] + sets[1]
    random.shuffle(keys)
    links = [Link(c.gateways[0]) for _ in range(CLIENTS)]
    work = lambda at: [links[at].one("INCR", key) for key in keys[at::CLIENTS]]
    with ThreadPoolExecutor(CLIENTS) as pool:
        replies = functools.reduce(operator.iadd, pool.map(work, range(CLIENTS)), [])
    time.sleep(4)
    gave_up = ["condition=Lost" in node.log.read_text()[at:] for node, at in zip(victims, logged)]
    failed = sum(isinstance(reply, Error) for reply in replies)
    print(
        f"round {number}: {failed} of {len(keys)} INCRs failed; counted its disk as lost: {gave_up}"
    )
    return gave_up


def main(control):
    with cluster("--faults", "1") as c:
        link = Link(c.gateways[0])
        link.insist([("SET", "bystander", "fine")])
        serves = lambda: link.one("GET", "bystander") == b"fine" and c.all_vote()
        for number in range(12):
            attempt(c, link, number, control)
            if not wait_until(serves, PATIENCE, gap=1):
                print(c.run("cluster", "status").stdout)
                reply = link.one("GET", "bystander")
                return (
                    True,
                    f"{PATIENCE} s later the states are {c.states()}, and an unharmed key gives {reply[:40]!r}",
                )
        return False, "every replica votes, and the group serves"


finish(main)
