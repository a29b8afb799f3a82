"""A client of release 0.2.0 brings back a key that a reader has seen expire.

Trigger: the client runs 0.2.0, and its clock is 1.8 s slow, which is within the tolerance.
--control runs the same command with this release.
"""

from lib_upgrade import *


def test():
    with Cluster() as c:
        writer, reader = c.issue("writer"), c.issue("reader", role="reader")
        c.ok(*writer, "put", "lease", "held", "--ttl", "1s")
        wait_until("it expires", lambda: c.run(*reader, "get", "lease")[0] == 1, gap=0)
        slow = ("faketime", "-m", "--exclude-monotonic", "-f", "-1.8s")
        program = NEW if CONTROL else OLD
        print(c.run(*writer, "expire", "lease", "--never", prefix=slow, program=program))
        after = c.run(*reader, "get", "lease")
        need(after[0] in (0, 1), f"the get failed: {after}")
        return after[0] == 0, f"the reader's next get: {after}"


main(test)
