"""After a restore that also took back the rotation record, the next rotation reuses a data key.

Trigger: a rotation keeps credentials A and B. All disks and the owner's folder are then restored from before it,
while B's gateway is suspended. The owner runs `rotate --keep A`, which exits 0. A writes a new value. B's gateway resumes.
No server lies.

What happens: a data key is derived from the owner's key and the generation's number alone, so the new rotation has the key that B holds.
B's stock gateway reads what was written after B was locked out.

What is right: "`--keep` names every credential that stays. All others lose access". B gets an error.

--control: the rotation record is not lost, and the owner passes --disks-restored.
"""

from lib_leads import *


def test():
    with Cluster() as c:
        a, b = c.issue("a"), c.issue("b")
        c.ok(*a, "put", "secret", "old")
        for s in c.listed:
            s.kill(signal.SIGTERM), s.copy_disk(), s.start()
        c.wait_voting(*c.listed)
        c.ok("namespace", "rotate", *c.OWNER, "--keep", "a.cred", "b.cred")
        dropped = c.gateway(b)
        need(dropped.insist("GET", "secret") == b"old", "B can't read")
        dropped.child.send_signal(signal.SIGSTOP)

        for s in c.listed:
            s.kill(), s.restore_disk(), s.reboot()
        if not CONTROL:
            (c.root / "ns.owner.rotation").unlink()
        for s in c.listed:
            s.start()
        c.wait_voting(*c.listed)
        answer = ["--disks-restored"] * CONTROL
        print(c.ok("namespace", "rotate", *c.OWNER, "--keep", "a.cred", *answer))
        c.ok(*a, "put", "secret", "written after B was dropped")
        print("a new process of B:", c.run(*b, "get", "secret"))

        dropped.child.send_signal(signal.SIGCONT)
        seen = []
        eventually(
            lambda: seen.append(dropped("GET", "secret")) or not isinstance(seen[-1], Err), 8
        )
        if isinstance(seen[-1], Err):
            return False, f"the dropped credential gets {seen[-1]}"
        return True, f"the dropped credential's gateway read {seen[-1]!r}"


main(test)
