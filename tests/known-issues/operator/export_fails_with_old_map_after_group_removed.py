"""`list` and `export` don't learn a new map from the other groups of an old one.

Trigger: a cluster has two groups, and the operator removes one. A client has the first map, which
names the four healthy servers of the other group, and no map cache (`map_cache_file = "/dev/null"`).

What happens: `export` and `list` exit with 3, "group N has no quorum", however often they are run,
while `get` with the same configuration works.

What is right: "Clients learn new maps from any server that they know", so they succeed.
With --control the client has the newest map.
"""

from lib_operator import *


def test():
    with Cluster(groups=2) as c:
        current, keys = c.issue("app"), [f"k{i}" for i in range(20)]
        for key in keys:
            c.ok(*current, "put", key, "saved")
        groups = c.members()
        if c.apply(groups[0])[0] != 0:
            raise Setup("apply failed")
        wait_until("the removed servers exit", lambda: not any(s.alive() for s in groups[1]))
        old = c.config(
            "old",
            "app",
            "op/cluster.map" if CONTROL else "first.map",
            'map_cache_file = "/dev/null"\n',
        )
        for key in keys[:6]:
            c.ok(*old, "get", key)
        failed = 0
        for run in range(2):
            for words in (("list",), ("export", f"out{run}.jsonl")):
                code, out = c.run(*old, *words)
                print(words[0], code, out.splitlines()[-1][:160])
                failed += code != 0
        if failed:
            return (
                True,
                f"{failed} of 4 runs of list and export failed on a healthy cluster, while gets worked",
            )
        return False, "list and export found the new map"


main(test)
