"""Beside release 0.2.0, a rotation that a restore has erased can undo the next one.

Trigger: one server runs 0.2.0, and another is down during the second rotation, so `rotate` counts up by one. A gateway of
a dropped credential then returns with the forgotten decree, and writes.
--control leaves no server down.
"""

from lib_upgrade import *


def test():
    with Cluster(program=OLD) as c:
        c.upgrade(c.listed[1:])
        c.wait_voting(*c.listed)
        program = lambda s: OLD if s is c.listed[0] else NEW
        web, dropped = c.issue("web"), c.issue("dropped")
        c.ok(*web, "put", "k", "old")
        for s in c.listed:
            s.kill(signal.SIGTERM), s.copy_disk()
            s.start(program=program(s))
            c.wait_voting(s)
        print(c.ok("namespace", "rotate", *c.OWNER, "--keep", "web.cred", "dropped.cred"))
        link = c.gateway(dropped)
        link.insist("GET", "k")
        link.child.send_signal(signal.SIGSTOP)
        time.sleep(2)
        for s in c.listed:
            s.kill(), s.restore_disk(), s.reboot()
        (c.root / "ns.owner.rotation").unlink()
        [s.start(program=program(s)) for s in c.listed]
        c.wait_voting(*c.listed)
        if not CONTROL:
            c.listed[3].kill()
        print(c.ok("namespace", "rotate", *c.OWNER, "--keep", "web.cred", "--disks-restored"))
        if not CONTROL:
            c.listed[3].start()
            c.wait_voting(*c.listed)
        c.ok(*web, "put", "k", "saved")
        need(c.ok(*web, "get", "k") == "saved", "the put is not read")
        link.child.send_signal(signal.SIGCONT)
        time.sleep(3)
        link("GET", "k")
        wrote = link("SET", "planted", "x")
        after = c.run(*web, "get", "k")
        print("the dropped credential's SET:", wrote, "\nthe kept one's get:", after)
        if after != (0, "saved"):
            print(
                "repair:",
                c.run("namespace", "rotate", *c.OWNER, "--disks-restored"),
                "\nthen:",
                c.run(*web, "get", "k"),
            )
        return wrote == b"OK" or after != (0, "saved"), f"SET {wrote}; get {after}"


main(test)
