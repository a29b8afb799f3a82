"""A restored group that hears no newer map serves keys that it gave away, and puts that it saves are lost.

Trigger: a group's disks are copied. A second group is added, and every key is set to 200. The first group is restored with its old
map file, while it is cut off from the second. A client with the first map reads and writes. Then the cut ends.

What happens: the restored group gives 100 for keys that have moved, and saves puts of 300. Once it hears the newer map, those keys go back to 200.

What is right: a put that is saved after the restore stays.

--control leaves out the cut.
"""

from lib_gaps import *

KEYS = [f"balance:{n}" for n in range(16)]


def test():
    with Cluster(relayed=True) as c:
        old, app = list(c.listed), c.issue("app")
        shutil.copy(c.op / "cluster.map", c.root / "first.map")
        (c.root / "early.toml").write_text('map_file = "first.map"\ncredential_file = "app.cred"\n')
        early = ("--config", "early.toml")
        [c.ok(*app, "put", key, "100") for key in KEYS]
        for s in old:
            s.kill(signal.SIGTERM), s.copy_disk(), s.start()
        c.write_list(old + [c.new_server().install().start() for _ in range(4)])
        c.ok("cluster", "apply")
        [c.ok(*app, "put", key, "200") for key in KEYS]

        new = c.listed[len(old) :]
        [s.kill() for s in old]
        CONTROL or (c.cut(new, old), c.cut(old, new))
        for s in old:
            s.restore_disk(), s.reboot()
            s.start()
        time.sleep(3)
        wait_until(
            "the group answers", lambda: all(c.run(*early, "get", key)[0] == 0 for key in KEYS[:8])
        )
        before = [c.ok(*early, "get", key) for key in KEYS]
        [c.ok(*early, "put", key, "300") for key in KEYS]
        need(
            [c.ok(*early, "get", key) for key in KEYS] == ["300"] * len(KEYS),
            "the puts are not read back",
        )

        c.heal(new, old), c.heal(old, new)
        after = [c.ok(*app, "get", key) for key in KEYS]
        lost = [
            (was, now)
            for was, now in zip(before, [c.ok(*early, "get", key) for key in KEYS])
            if now != "300"
        ]
        need(len(lost) == sum(value != "300" for value in after), "the clients disagree")
        return (
            bool(lost),
            f"{len(lost)} of {len(KEYS)} puts that were saved after the restore are gone. Before and after them, those keys read as {set(lost)}",
        )


main(test)
