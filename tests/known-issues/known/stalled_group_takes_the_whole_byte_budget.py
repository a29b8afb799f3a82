"""Large writes to one stalled group fill a client's byte budget, so calls to a healthy group fail.

Trigger: two groups, and one gateway with default settings. Two replicas of one group are paused. 300 connections
keep writing 1 MiB values to keys of that group, and 100 write 4 KiB values. One more writes 16 KiB values to the
healthy group, and reads.

What happens: the healthy group's writes get NOTAPPLIED, because the client is overloaded.
What is right: "a stalled group leaves room for the others" (docs/choosing-replicas.md).
--control has the 300 write 4 KiB values too.
"""

from lib_known import *


def flood(conn, key, value, stop):
    with contextlib.suppress(OSError):
        for _ in range(200):
            if stop.is_set():
                return
            conn("SET", key, value)
            time.sleep(0.05)


def main():
    with Cluster("--groups", "2") as c:
        gateway, stop = c.gateway(), threading.Event()
        for node in [node for node in c.nodes if node.group == 1][:2]:
            node.pause()
        keys = [f"k{n}" for n in range(40)]
        conns = [gateway.conn() for _ in keys]
        for conn, key in zip(conns, keys):
            conn.send(("GET", key))
        replies = dict(zip(keys, (conn.read() for conn in conns)))
        healthy, stalled = (
            [key for key in keys if isinstance(replies[key], Err) == fails]
            for fails in (False, True)
        )
        need(healthy and stalled, "no keys of both groups")
        small = bytes(4096)
        for n, value in enumerate([small if CONTROL else bytes(1 << 20)] * 300 + [small] * 100):
            threading.Thread(
                target=flood,
                args=(gateway.conn(), stalled[n % len(stalled)], value, stop),
                daemon=True,
            ).start()
        conn, end, replies = gateway.conn(), time.monotonic() + 10, {"SET": [], "GET": []}
        while time.monotonic() < end:
            replies["SET"].append(conn("SET", healthy[0], bytes(16384)))
            replies["GET"].append(conn("GET", healthy[-1]))
            time.sleep(0.02)
        stop.set()
        errors = {
            name: [reply for reply in all if isinstance(reply, Err)]
            for name, all in replies.items()
        }
        counts = ", ".join(
            f"{len(errors[name])} of {len(replies[name])} {name}s" for name in replies
        )
        first = (errors["SET"] + errors["GET"])[:1]
        return len(errors["SET"]) > len(
            replies["SET"]
        ) / 20, f"{counts} to the healthy group failed {first}"


finish(main)
