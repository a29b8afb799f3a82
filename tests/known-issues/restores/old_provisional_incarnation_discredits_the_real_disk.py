"""A start on the wrong directory under 0.2.0 discredits the real disk once the server is upgraded.

Trigger: two servers of 0.2.0 start before their volumes are mounted, and wait. They are restarted on the right directories, and on the new build.
What happens: 87e3f18 lengthened the mark of a provisional incarnation, so 0.2.0's no longer reads as one. Both intact disks count as lost, and the group
stops until `salvage --accept-loss`.
What is right: the group comes back unaided. --control restarts them on 0.2.0 first, and then upgrades them.
"""

from lib_restores import *


def test():
    with Cluster(program=OLD) as c:
        app, late = c.issue("app"), c.listed[:2]
        c.ok(*app, "put", "k", "v")
        for s in late:
            (
                s.kill(signal.SIGTERM),
                s.reboot(),
                (s.dir / "data").rename(s.dir / "volume"),
                (s.dir / "data").mkdir(mode=0o700),
            )
        for s in late:
            s.start()
        wait_until("they wait as lost", lambda: [c.state(s) for s in late] == ["lost"] * 2)
        time.sleep(2)
        for s in late:
            (
                s.kill(signal.SIGTERM),
                shutil.rmtree(s.dir / "data"),
                (s.dir / "volume").rename(s.dir / "data"),
            )
        for s in late:
            s.start(program=OLD if CONTROL else NEW)
        for s in late if CONTROL else []:
            c.wait_voting(*c.listed), c.upgrade([s])
        is_back = eventually(lambda: all(c.state(s) == "voting" for s in late), 15)
        asks = "salvage" in c.run("cluster", "status", program=NEW)[1]
        return (
            not is_back,
            f"the two intact disks are {[c.state(s) for s in late]}, and status {'asks' if asks else 'does not ask'} for a salvage",
        )


main(test)
