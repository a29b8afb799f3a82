"""A forgotten rotation outranks the next one if the owner's clock was ahead at the forgotten rotation, or is behind at the next.

Trigger: A rotation keeps OLD, on a machine whose clock is an hour ahead. The disks and the rotation record are restored from before it, while OLD's gateway
is suspended. The owner rotates with a right clock and keeps NEW, which saves a value. OLD's gateway resumes. Later the disks are rebuilt, one at a time.
What happens: its decree has the higher number, and every server takes it. OLD writes again and NEW is locked out. NEW's generation counts as skipped, so
rebuilt servers pass over the saved value.
What is right: the value survives, and no answer depends on a clock. --control has both clocks right. It needs faketime.
"""

from lib_restores import *


def test():
    with Cluster() as c:
        old, rotate = c.issue("old"), ("namespace", "rotate", *c.OWNER)
        c.ok(*old, "put", "balance", "100")
        for s in c.listed:
            s.kill(signal.SIGTERM), s.copy_disk(), s.start(), c.wait_voting(s)
        print(
            c.ok(
                *rotate,
                "--keep",
                "old.cred",
                prefix=[] if CONTROL else ["env", "DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+1h"],
            )
        )
        dropped = c.gateway(old)
        need(dropped.insist("GET", "balance") == b"100", "OLD can't read")
        dropped.child.send_signal(signal.SIGSTOP)
        for s in c.listed:
            s.kill(), s.restore_disk(), s.reboot()
        (c.root / "ns.owner.rotation").unlink()
        for s in c.listed:
            s.start()
        c.wait_voting(*c.listed)
        new = c.issue("new")
        print(c.ok(*rotate, "--keep", "new.cred"))
        c.ok(*new, "put", "balance", "250")
        dropped.child.send_signal(signal.SIGCONT)
        time.sleep(3)
        reply = dropped("SET", "other", "by the dropped credential")
        print("OLD's SET:", reply, "\nNEW's get:", c.run(*new, "get", "balance"))
        for s in c.listed:
            s.kill(), s.wipe(), s.start(), c.wait_voting(s)
        print(
            "rotate --disks-restored:",
            c.run(*rotate, "--disks-restored", "--keep", "new.cred", timeout=20)[0],
        )
        got = c.run(*new, "get", "balance")
        return (
            reply == b"OK" or got[1] != "250",
            f"the dropped credential's SET gives {reply}, and in the end the saved 250 reads as {got}",
        )


main(test)
