"""A SET on a connection that is thousands of keys behind outlives its timeout, and replaces a newer saved write.

Trigger: the replicas are 20 ms away. A shared connection gets a burst of 1,500 transactions of four keys, one of which they all write.
A moment later another caller sends `SET settings old` on it. That caller gives up after 5 s, and sends SETTLE and
`SET settings new` on another connection. The replicas then come near, so that the backlog ends soon.

What happens: the gateway takes the connection for a bulk load, and applies the old SET once it gets to it.

What is right: a write is applied within the gateway's timeout or not at all, so the key keeps `new`.

--control leaves out the burst.
"""

from lib_gaps import *


def test():
    with Cluster(relayed=True) as c:
        gateway = c.gateway(c.issue("app"))
        gateway.insist("SET", "settings", "first")
        c.watch = lambda dialler, server, way, size: (
            time.sleep(0.02) if dialler == gateway.name and way == "down" else None
        )
        burst = (
            []
            if CONTROL
            else [("MSET", "hot", n, f"a{n}", 1, f"b{n}", 1, f"c{n}", 1) for n in range(1500)]
        )
        shared, replies = Resp(gateway.port), []
        shared.send(burst)
        reader = threading.Thread(
            target=lambda: [replies.append(shared.read()) for _ in range(len(burst) + 1)],
            daemon=True,
        )
        reader.start()
        time.sleep(0.5)
        shared.send([("SET", "settings", "old")])
        sent = time.monotonic()
        time.sleep(5)
        gateway.insist("SETTLE", "settings")
        need(gateway("SET", "settings", "new") == b"OK", "the newer write failed")
        c.watch = None
        reader.join(40)
        need(len(replies) > len(burst), "the backlog did not end")
        value = gateway.insist("GET", "settings")
        return (
            value != b"new",
            f"the old SET gave {replies[-1]}, and {time.monotonic() - sent:.0f} s after it was sent the key holds {value}",
        )


main(test)
