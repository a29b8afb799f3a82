"""Two-command pipelines of an MSET and an ERASE of one key refuse each other across connections.

Trigger: no fault, replicas 15 ms away. 64 connections loop on the pipeline `MSET k 1 j 1; ERASE k`.
What is right: all are served, as in 0.2.0. --control sends `DEL k` in place of the ERASE.
"""

import collections

from lib_gw import *


def test():
    with Cluster(relayed=True, delay=0.015) as c:
        g, seen, times = c.gateway(c.issue("app")), [], []
        g.insist("SET", "k", 0)
        end = time.monotonic() + 8

        def work(me):
            link = Resp(g.port)
            time.sleep(me / 1000)
            while (began := time.monotonic()) < end:
                replies = link.pipe(
                    [("MSET", "k", 1, "j", 1), ("DEL" if CONTROL else "ERASE", "k")]
                )
                seen.extend(
                    (n, r) if isinstance(r, Err) else "ok"
                    for n, r in zip(("MSET", "second"), replies)
                )
                times.append(time.monotonic() - began)

        threads = [
            threading.Thread(target=work, args=(i,)) for i in range(int(os.environ.get("N", "64")))
        ]
        [t.start() for t in threads], [t.join() for t in threads]
        counts = collections.Counter(seen)
        return counts["ok"] < len(
            seen
        ), f"median {sorted(times)[len(times) // 2]:.3f} s, {dict(counts)}"


main(test)
