"""Small updates are refused as overload beside one writer of large values, with four commands in flight.

Trigger: the gateway's link to each replica carries RATE (2 MB/s). One connection SETs a 1 MB value and rests for 0.3 s. Three others run INCR on keys of their own.
Right: every INCR succeeds, as before the change, since each has time for its rounds.
--control: the value has 1 KB.
"""

import collections

from lib_contention import *

now, RATE = time.monotonic, float(os.environ.get("RATE", 2e6))


def test():
    with Cluster(relayed=True) as c:
        g = c.gateway(c.issue("w"))
        g.insist("SET", "c0", 0)
        c.watch = lambda d, s, way, n: time.sleep(n / RATE) if d.startswith("gateway") else None
        end, ends, slowest = now() + 20, collections.Counter(), collections.Counter()

        def work(rest, *command):
            link = Resp(g.port)
            while now() < end:
                began, reply = now(), link(*command)
                what = command[0], reply[:50] if isinstance(reply, Err) else "ok"
                ends[what] += 1
                slowest[what] = max(slowest[what], round(now() - began, 2))
                time.sleep(rest)

        jobs = [(0.3, "SET", "big", b"x" * (1000 if CONTROL else 1_000_000))] + [
            (0.02, "INCR", f"c{n}") for n in range(3)
        ]
        threads = [threading.Thread(target=work, args=job) for job in jobs]
        [it.start() for it in threads], [it.join() for it in threads]
        return any(
            "too many" in what for _, what in ends
        ), f"{dict(ends)}, slowest {list(slowest.values())}"


main(test)
