"""After a rotation, one abandoned carry on one server blocks every update and gateway SET of that key while another server is down.

Trigger (no liar, no lost disk): a put of an absent key reaches only s0. During a rotation a get proposes to carry it, which also reaches only s0.
The rotation ends while s0 is paused. Then s3 dies and s0 resumes, so three honest servers are up.
What happens: `Promises::confirm` leaves out s0's promise, and two are no quorum. SET, INCR, SETTLE and the adopter all time out for as long as s3 is down.
What is right: the group serves with f silent. --control leaves out the get, and so the carry.
"""

from lib_operator import *

UNKNOWN_VALUE = "unknown-" + "x" * 15_000  # Large only so that the relays can tell when it is sent.


def test():
    with Cluster(relayed=True) as c:
        s0, s1, s2, s3 = c.listed
        a, b = c.gateway(c.issue("a")), c.issue("b", extra="timeout_ms = 1000\n")
        a.insist([("SET", "other", 1)])
        s0.relay.down = s1.relay.up = s2.relay.up = s3.relay.up = "reset"
        if (
            c.run(*c.config("put", "a", extra="timeout_ms = 1500\n"), "put", "key", UNKNOWN_VALUE)[
                0
            ]
            != 4
        ):
            raise Setup("the put was to end as unknown")
        s0.pause()
        c.begin_rotation("a.cred", "b.cred")
        s0.resume()
        a.insist([("GET", "other")])
        time.sleep(1)

        s0.relay.down, s1.relay.up, s2.relay.up, s3.relay.stalls_new = None, "stall", "stall", True
        if not CONTROL:
            print("B: get ->", c.run(*b, "get", "key")[1][:70])
        s0.pause()
        s3.relay.stalls_new = False
        for server in c.listed:
            server.relay.heal()
        print(c.ok("namespace", "rotate", *c.OWNER).splitlines()[-1])
        s3.kill()
        s0.resume()
        time.sleep(3)
        a.insist([("INCR", "other")])
        print("GET:", str(a.call("GET", "key"))[:60])
        began, replies = time.monotonic(), []
        while time.monotonic() < began + 20 and b"OK" not in replies:
            replies.append(a.call("SET", "key", "new"))
        if b"OK" in replies:
            return False, f"SET works at try {len(replies)}"
        print("SETTLE:", a.call("SETTLE", "key"), "\nINCR of another key:", a.call("INCR", "other"))
        s3.start()
        print("once s3 is back, SET:", a.insist([("SET", "key", "new")]))
        return (
            True,
            f"with three honest servers up, {len(replies)} SETs in 20 s all failed: {replies[-1]}",
        )


main(test)
