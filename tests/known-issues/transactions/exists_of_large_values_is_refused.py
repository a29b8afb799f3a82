"""No fault: EXISTS of 80 keys of 1 MB fails once an MSET wrote one of its keys: it fetches every value again, and builds a reply of them.
--control: that key is written by SET."""

from lib_txn import *


def main():
    with Cluster("--gateways", 1) as cluster:
        lines = [
            l for l in cluster.config.read_text().splitlines() if not l.startswith("timeout_ms")
        ]
        cluster.config.write_text(
            "\n".join(["timeout_ms = 15000", *lines]) + "\n"
        )  # so that speed plays no part
        cluster.gateways[0].kill()
        cluster.gateways[0].start()
        time.sleep(2)
        c = cluster.connect()
        keys = [f"blob{n}" for n in range(80)]
        for k in keys:
            c.must("SET", k, b"x" * 1000000)
        c.must("SET", "index", 1) if CONTROL else c.must("MSET", "index", 1, "other", 1)
        replies = []
        for _ in range(2):
            t = time.time()
            replies.append(c.do("EXISTS", "index", *keys))
            print(replies[-1], round(time.time() - t, 2))
        if 81 in replies:
            return False, "81"
        if all("timeout passed" in str(r) for r in replies):
            raise SetupFailed(replies[-1])
        return True, str(replies[-1])


run(main)
