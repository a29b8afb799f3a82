"""One EXISTS holds all of its keys' values outside the memory budget, if a transaction wrote one of the keys.

Trigger: no fault. One EXISTS names a small key that an MSET wrote, and 150 keys of 1 MB.
What is right: an answer, within 64 MiB a connection (limits.md).
--control writes the small key by SET.
"""

from lib_gw import *


def test():
    with Cluster() as c:
        config = c.issue("app")
        g = c.gateway(config)
        names = [f"doc:{n}" for n in range(150)]
        for name in set(names):
            g.insist("SET", name, os.urandom(1_000_000))
        g.insist("SET", "a", 1) if CONTROL else g.insist("MSET", "a", 1, "other", 1)
        g = c.gateway(config)
        g.insist("GET", names[0])
        peak = lambda: (
            int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{g.child.pid}/status").read_text())[1])
            >> 10
        )
        before, reply = peak(), g("EXISTS", "a", *names)
        time.sleep(3)
        grown = peak() - before
        return grown > 128, f"peak memory grew by {grown} MiB, and the reply was {reply}"


main(test)
