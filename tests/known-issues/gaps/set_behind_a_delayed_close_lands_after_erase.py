"""A SET whose connection's close is delayed takes effect after an ERASE through the same gateway.

Trigger: the replicas are 40 ms away. A client sends `SET session v EX 100` and gives up, but its close is delayed on the way,
so the gateway still sees an open connection. The client sends `ERASE session` on a new one.

What happens: ERASE answers OK, and afterwards the key holds `v`.

What is right: ERASE overrides every earlier write, so the key stays absent.

--control lets the close arrive at once.
"""

from lib_gaps import *

TRIES = 5


def test():
    with Cluster(relayed=True) as c:
        gateway = c.gateway(c.issue("app"))
        gateway.insist("SET", "warm", 1)
        c.watch = lambda dialler, server, way, size: (
            time.sleep(0.04) if dialler == gateway.name and way == "down" else None
        )
        back = 0
        for attempt in range(TRIES):
            key, first = f"session:{attempt}", Resp(gateway.port)
            first("PING")
            first.send([("SET", key, "v", "EX", 100)])
            time.sleep(0.003)
            CONTROL and close([first.sock])
            time.sleep(0.005)
            need(gateway("ERASE", key) == b"OK", "ERASE failed")
            close([first.sock])
            time.sleep(0.7)
            back += gateway.insist("GET", key) is not None
        return bool(back), f"{back} of {TRIES} erased keys hold the earlier SET's value"


main(test)
