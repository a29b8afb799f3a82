"""With default settings, backup fails on every try as "too many operations are in flight" on the locks of one large MSET.

Trigger: a gateway is killed in the middle of an MSET of 1,000 keys, so the keys stay locked. A reader's backup runs.
Happens: each of the scan's reads of a locked key starts 999 more gets. 256 such reads pass the client's own limit of
131,072, and the job ends with 3. A single `get` of any of those keys works with the same credential. Beside a live
gateway's large MSETs it fails now and then, and with `max_in_flight = 8` nearly always beside any transactions.
Right: the backup succeeds: "A reader usually need not wait" (docs/transactions.md), and a job's limits "slow it and
never refuse it" (room.rs, docs/library.md).
--control: the MSET ends before the gateway is killed.
"""

import time
from contextlib import suppress

import redis
from lib_backup import CONTROL, Cluster, main, need

KEYS = 1000


def kill_gateway_in_an_mset(cluster, gateway, share):
    """The kill comes after this share of the time that an MSET takes."""
    host, port = gateway["address"].split(":")
    connection = redis.Connection(host=host, port=int(port), socket_timeout=30)
    mset = lambda value: connection.send_command(
        "MSET", *(w for n in range(KEYS) for w in (f"k{n}", value))
    )
    times = []
    for _ in range(15):
        began = time.monotonic()
        with suppress(redis.RedisError):
            mset("old")
            connection.read_response()
            times.append(time.monotonic() - began)
        time.sleep(1)
        if len(times) == 3:
            break
    need(times, "an MSET succeeds")
    mset("new")
    time.sleep(4 if CONTROL else min(times) * share)
    cluster.kill_node(gateway)
    time.sleep(1)


def test():
    with Cluster("--rtt", "100", lab=True, gateways=1) as cluster:
        gateway = {**cluster.manifest["gateways"][0], "log": cluster.work / "gateway.log"}
        reader = cluster.issue("reader", role="reader")
        cluster.run("backup-key", "key")
        # The kill must fall between the locks and the commit, so it is tried at several moments.
        for share in (0.55,) if CONTROL else (0.55, 0.45, 0.65, 0.5):
            kill_gateway_in_an_mset(cluster, gateway, share)
            print("a single get gives:", cluster.run("get", "k5", config=reader).strip())
            for attempt in range(1, 4):
                ran = cluster.attempt(
                    "backup", f"try-{share}-{attempt}", "--recipient", "key.pub", config=reader
                )
                print(
                    f"backup {attempt}: exit {ran.returncode}: {ran.stderr.strip().splitlines()[0][:130]}"
                )
                if ran.returncode == 0:
                    break
            else:
                return (
                    True,
                    "3 of 3 backups failed on a healthy cluster: "
                    + ran.stderr.strip().rsplit(": ", 1)[-1],
                )
            cluster.start_node(gateway)
        return False, "a backup succeeded after each kill"


main(test)
