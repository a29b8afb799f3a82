"""After a group's disks are restored, a version is used again for another value, and WATCH misses a write.

A balance is 100 when the disks are copied. A deposit makes it 1000, and a client watches and reads that.
The disks are restored, and a withdrawal of 100 is saved. The client's EXEC must fail. --control leaves the restore out.
"""

from harness import CONTROL, Cluster, Err, Gateway, need, verdict

cluster = Cluster()
watcher, other = (Gateway(cluster, is_patient=True).connect() for _ in range(2))
other.insist("SET", "balance", 100)
cluster.copy_disks()
need(other("INCRBY", "balance", 900) == 1000, "the deposit failed")
seen = watcher.pipeline([("WATCH", "balance"), ("GET", "balance")])
need(seen == [b"OK", b"1000"], f"the watch gave {seen}")
cluster.reboot(from_copies=not CONTROL)
other.insist("GET", "balance")
left = other("DECRBY", "balance", 100)
need(left == (900 if CONTROL else 0), f"the withdrawal gave {left!r}")
done = watcher.pipeline([("MULTI",), ("SET", "balance", 999), ("EXEC",)])[-1]
need(not isinstance(done, Err), f"EXEC gave {done!r}")
verdict(done is not None, f"the withdrawal left {left!r}, and EXEC gave {done!r}")
