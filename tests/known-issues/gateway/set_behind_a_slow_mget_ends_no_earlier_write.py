"""A SET behind an MGET of its key, in a two-command pipeline, ends no earlier write if the replicas stall for 0.8 s.

Trigger: replicas 10 ms away. One connection pipelines 100 MSETs of a hot key, and the last also sets `k` to `old`. Two seconds
later (over a timeout) two replicas are paused for 0.8 s, and another connection pipelines `MGET k x; SET k new`.
What is right (gateway.md): a plain SET ends the writes that came a timeout before it, so `k` ends as `new`.
--control has the same pause, and sends the SET after the MGET's reply.
"""

from lib_gw import *


def test():
    with Cluster(relayed=True, delay=0.01) as c:
        g = c.gateway(c.issue("app"))
        g.insist("SET", "k", "start")
        slow, replies = Resp(g.port), []
        load = [("MSET", "hot", n, "other", n) for n in range(100)] + [
            ("MSET", "hot", 0, "k", "old")
        ]
        thread = threading.Thread(target=lambda: replies.extend(slow.pipe(load)))
        thread.start()
        time.sleep(2)
        [s.pause() for s in c.listed[:2]]
        threading.Timer(0.8, lambda: [s.resume() for s in c.listed[:2]]).start()
        commands, began = [("MGET", "k", "x"), ("SET", "k", "new")], time.monotonic()
        got = [g(*it) for it in commands] if CONTROL else g.pipe(commands)
        took = time.monotonic() - began
        need(got == [[b"start", None], b"OK"] and thread.is_alive(), got)
        thread.join()
        found = g.insist("GET", "k")
        return (
            found != b"new",
            f"SET was confirmed in {took:.2f} s, the older write got {replies[-1]}, and the key holds {found}",
        )


main(test)
