"""After all of a group's disks are restored from copies, `audit` writes proofs that honest servers lied, and `verify` accepts them.

Trigger: the disks are copied. Later each server is rebooted once, and a client with a certificate log writes. The copies are then restored
as docs/keys.md describes: each server reboots on its copy, with an empty runtime_dir. Nobody vouches, and no memory is restored.
What happens: the servers take the same incarnation numbers a second time. `audit` exits with 1 and says LIED of them.
What is right: EXCUSED. "An honest replica can't be framed, unless it was restored with its memory or wrongly vouched for" (docs/threat-model.md).
--control leaves out the reboots before the restore, so that no number repeats.
--salvage loses all the disks and runs `salvage`, in place of the restore.
"""

from lib_upgrade import *


def test():
    with Cluster() as c:
        app = c.issue("app", extra='certificate_log = "certificates.log"\n')
        c.ok(*app, "put", "k", "before the copy")
        for s in c.listed:
            s.kill(signal.SIGTERM), s.copy_disk(), s.start(), c.wait_voting(s)
        for s in [] if CONTROL else c.listed:
            s.kill(signal.SIGTERM), s.reboot(), s.start(), c.wait_voting(s)
        for i in range(10):
            c.ok(*app, "put", "k", f"after the copy {i}")
        c.ok(*app, "audit", "--proofs", "proofs")

        for s in c.listed:
            s.kill(signal.SIGTERM), s.reboot()
            s.wipe() if "--salvage" in sys.argv else s.restore_disk()
        for s in c.listed:
            s.start()
        if "--salvage" in sys.argv:
            wait_until(
                "salvage is accepted",
                lambda: c.run("salvage", "--group", "0", "--accept-loss")[0] == 0,
                gap=0.5,
            )
        c.wait_voting(*c.listed)

        code, said = c.run(*app, "audit", "--proofs", "proofs")
        print(said)
        need(code in (0, 1), f"audit exits with {code}")
        verdicts = [
            c.run("verify", proof, "--map", "op/cluster.map")
            for proof in sorted((c.root / "proofs").iterdir())
        ]
        return (
            bool(verdicts),
            f"audit exits with {code}, and wrote {len(verdicts)} proofs against honest servers {verdicts[:1] or ''}",
        )


main(test)
