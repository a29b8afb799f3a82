"""A client with an old map never finds the new one if the servers of a removed group are silent.

Trigger: a cluster has two groups, and the operator removes one. Its machines are then switched off,
so their addresses stay silent instead of refusing. (Here: listening sockets that never answer.) A
client has the first map, which names the four healthy servers of the other group, and default settings.

What happens: every `get` or `put` of a key that moved times out with 3, however often it is run,
because the client never asks the other group for a newer map.

What is right: "Clients learn new maps from any server that they know", so they succeed.
With --control the addresses refuse connections.
"""

from lib_operator import *


def test():
    with Cluster(groups=2) as c:
        current = c.issue("app")
        groups = c.members()
        # Find a key of group 1: it is one that can't be written while that group is paused.
        quick = c.config("quick", "app", extra="timeout_ms = 700\n")
        [s.pause() for s in groups[1]]
        key = next(k for k in map(str, range(40)) if c.run(*quick, "get", k)[0] == 3)
        [s.resume() for s in groups[1]]
        c.wait_healthy()
        c.ok(*current, "put", key, "saved")
        if c.apply(groups[0])[0] != 0:
            raise Setup("apply failed")
        wait_until("the removed servers exit", lambda: not any(s.alive() for s in groups[1]))
        [] if CONTROL else [socket.create_server(("127.0.0.1", s.port)) for s in groups[1]]
        old = c.config("old", "app", map_file="first.map")
        for _ in range(5):
            code, out = c.run(*old, "get", key)
            print("get with the first map:", code, out)
            if (code, out) == (0, "saved"):
                return False, "the client learnt the new map from the other group"
        c.wait_healthy()
        return (
            True,
            "5 gets in a row timed out on a healthy cluster, whose 4 servers are all in the client's map",
        )


main(test)
