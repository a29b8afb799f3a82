"""After a group's disks are restored, a version is used again for another value, and WATCH misses a write.

A balance is 100 when the disks are copied. A deposit makes it 1000, and a client watches and reads that.
The disks are restored, and a withdrawal of 100 is saved. The client's EXEC must fail. --control leaves the restore out.
"""

from lib_upgrade import *


def test():
    with Cluster() as c:
        w = c.issue("w")
        watcher, other = c.gateway(w), c.gateway(w)
        other.insist("SET", "balance", 100)
        time.sleep(1)
        (
            [s.pause() for s in c.listed],
            [s.copy_disk() for s in c.listed],
            [s.resume() for s in c.listed],
        )
        need(other("INCRBY", "balance", 900) == 1000, "the deposit failed")
        need(
            watcher.pipe([("WATCH", "balance"), ("GET", "balance")]) == [b"OK", b"1000"],
            "the watch failed",
        )
        [s.kill() for s in c.listed]
        for s in c.listed:
            if not CONTROL:
                s.restore_disk()
            s.reboot(), s.start()
        c.wait_voting(*c.listed)
        other.insist("GET", "balance")
        left = other("DECRBY", "balance", 100)
        need(left == (900 if CONTROL else 0), f"the withdrawal gave {left}")
        done = watcher.pipe([("MULTI",), ("SET", "balance", 1000 - 1), ("EXEC",)])[-1]
        need(not isinstance(done, Err), done)
        return (
            done is not None,
            f"the withdrawal left {left}, EXEC gave {done}, and the balance is {other.insist('GET', 'balance')}",
        )


main(test)
