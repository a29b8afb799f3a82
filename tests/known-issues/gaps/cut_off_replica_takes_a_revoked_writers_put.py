"""A running replica that is cut off from its peers and from `revoke` takes a revoked writer's put.

Trigger: one replica is cut off from its peers and from the operator, but not from a writer. The writer's credential is revoked at
the other three, and another writer updates a key. The revoked writer's put, which it began earlier, reaches the replica. The cut ends.

What happens: the replica stores the put, and repair spreads it over the saved update.

What is right: once `revoke` has succeeded, a put that no server held never takes effect.

--control cuts the replica off only after the revocation.
"""

from types import SimpleNamespace

from lib_gaps import *


def test():
    with Cluster(relayed=True) as c:
        *peers, lone = c.listed
        others = [*peers, SimpleNamespace(name="other")]
        app, old = c.issue("app"), c.issue("old")
        c.ok(*app, "put", "owner", "alice")
        held, release = set(), threading.Event()

        def watch(dialler, server, way, size):
            if dialler == "writer" and way == "up" and size > 8000:
                held.add(server)
                release.wait()

        c.watch = watch
        writer = c.spawn(
            [c.quorate, *old, "put", "owner", "mallory".ljust(12000)], "put.log", "writer"
        )
        wait_until("the put is on its way", lambda: lone.name in held, 10, 0.005)
        writer.send_signal(signal.SIGSTOP)
        cut = lambda: (c.cut(others, [lone]), c.cut([lone], peers))
        CONTROL or cut()
        c.ok("namespace", "revoke", "old.cred", *c.OWNER)
        CONTROL and cut()
        c.ok(*app, "cas", "owner", "bob", "--expect", "alice")
        release.set()
        time.sleep(1)
        need(
            c.ok(*app, "get", "owner") == "bob",
            "a replica that knew of the revocation took the put",
        )
        c.heal(others, [lone]), c.heal([lone], peers)
        eventually(lambda: c.ok(*app, "get", "owner") != "bob", 8)
        value = c.ok(*app, "get", "owner")
        return value != "bob", f'"bob" was saved after the revocation, and the key holds "{value}"'


main(test)
