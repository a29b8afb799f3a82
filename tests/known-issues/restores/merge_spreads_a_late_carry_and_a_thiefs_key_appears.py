"""One reboot spreads an abandoned carry to f+1 servers, and a dropped writer's key appears after the rotation has ended.

Trigger (no liar, no lost disk): a thief's put of a new key reaches only s0. During the rotation that drops the thief, a kept writer's get proposes to
carry it, which also reaches only s0. The rotation ends while s0 is paused, and the key reads as absent. Then s1 reboots, and s0 resumes.
What happens: s1's merge copies s0's proposal. Now f+1 show it, so it "may have been chosen", and the gateway finishes it.
What is right: the thief stops creating keys when the command has ended (docs/keys.md). --control restarts s1 with its marker, so that it does not merge.
"""

from lib_operator import *

STOLEN = "thief-" + "x" * 15_000  # Large only so that the relays can tell when it is sent.


def test():
    with Cluster(relayed=True) as c:
        s0, s1, s2, s3 = c.listed
        a, b = c.gateway(c.issue("a")), c.issue("b", extra="timeout_ms = 1000\n")
        thief = c.issue("thief", extra="timeout_ms = 1500\n")
        a.insist([("SET", "other", 1)])
        s0.relay.down = s1.relay.up = s2.relay.up = s3.relay.up = "reset"
        if c.run(*thief, "put", "key", STOLEN)[0] != 4:
            raise Setup("the put was to end as unknown")
        s0.pause()
        c.begin_rotation("a.cred", "b.cred")
        s0.resume()
        a.insist([("GET", "other")])
        time.sleep(1)

        s0.relay.down, s1.relay.up, s2.relay.up, s3.relay.stalls_new = None, "stall", "stall", True
        print("B: get ->", c.run(*b, "get", "key")[1][:70])
        s0.pause()
        s3.relay.stalls_new = False
        for server in c.listed:
            server.relay.heal()
        print(c.ok("namespace", "rotate", *c.OWNER).splitlines()[-1])
        if a.insist([("GET", "key")]) != [None]:
            raise Setup("the key was to be absent when the rotation ended")

        s1.kill()
        if not CONTROL:
            s1.forget("run")
        s1.start()
        time.sleep(0.5)
        s0.resume()
        c.wait_healthy()
        time.sleep(8)
        after = a.insist([("GET", "key")])[0]
        return (
            after is not None,
            f"the key was absent when the rotation had ended, and is now {after and after[:20]}",
        )


main(test)
