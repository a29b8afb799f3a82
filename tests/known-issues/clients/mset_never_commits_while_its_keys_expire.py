"""No fault, one connection, no contention: an MSET fails for as long as the keys that it would overwrite keep expiring.

500 cache entries were written 20 ms apart with one lifetime. As the first expire, one MSET refreshes them all, and is repeated if it fails.
--control: they expire ten minutes later.
"""

import time

from lib_clients import CONTROL, Cluster, Err, need, run


def main():
    with Cluster(rtt=10) as cluster:
        conn = cluster.gateway().ready().conn()
        first = int(time.time() * 1000) + 2000 + 600_000 * CONTROL
        need(
            set(
                conn.pipeline([("SET", f"k{n}", "old", "PXAT", first + 20 * n) for n in range(500)])
            )
            == {"OK"},
            "the keys are written",
        )
        time.sleep(2.2)
        began, replies = time.monotonic(), []
        while len(replies) < 12 and "OK" not in replies:
            replies.append(conn("MSET", *[word for n in range(500) for word in (f"k{n}", "new")]))
        return (
            sum(isinstance(it, Err) for it in replies) >= 3,
            f"{len(replies)} tries in {time.monotonic() - began:.1f} s; first {replies[0]!r}, last {replies[-1]!r}",
        )


run(main)
