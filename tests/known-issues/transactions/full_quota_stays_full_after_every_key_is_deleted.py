"""A namespace that transactions have filled stays full for ever, although all its keys are deleted.

Trigger: a namespace has a quota of 2 MB. 64 connections each send one MSET of two 100 KB values at once. The
user then deletes every key with DEL, or with ERASE where that fails.
Happens: `list` shows no key, but usage stays above the quota, and a SET of one byte is refused for good. The
space is held by hidden status records. Their committed entries can't be dropped without a receipt, which is a new
record, and so is refused.
Right: deletes work on a full quota and free its space, and what transactions leave behind goes away.
--control: the same values are written by SET.
"""

import json
import time

from lib_txn import CONTROL, Cluster, Err, SetupFailed, run

CONNECTIONS, LIMIT = 64, 45


def main():
    with Cluster() as cluster:
        link = cluster.connect()
        link.must("SET", "first", 1)

        def usage():
            return json.loads(cluster.cli("--json", "namespace", "usage").stdout)["namespaces"][0]

        if cluster.cli("namespace", "quota", usage()["namespace"], "2MB").returncode:
            raise SetupFailed("no quota")
        links, keys = [cluster.connect() for _ in range(CONNECTIONS)], ["first"]
        for turn in range(10):
            for number, each in enumerate(links):
                a, b = f"photo/{turn}/{number}", f"thumbnail/{turn}/{number}"
                keys += [a, b]
                value = "x" * 100_000
                each.send(
                    *(
                        [("SET", a, value), ("SET", b, value)]
                        if CONTROL
                        else [("MSET", a, value, b, value)]
                    )
                )
            [each.read() for each in links for _ in range(2 if CONTROL else 1)]
            time.sleep(1)
            if usage()["bytes_per_server"] > 2_000_000:
                break
        else:
            raise SetupFailed("the quota was not reached")
        print("full at", usage()["bytes_per_server"], "bytes")
        refused = [
            key
            for key, reply in zip(keys, link.pipe(*[("DEL", key) for key in keys]))
            if isinstance(reply, Err)
        ]
        print(len(refused), "DELs failed, so those keys get ERASE")
        for key in refused:
            link.do("ERASE", key)
        listed, began = cluster.cli("list"), time.monotonic()
        if listed.returncode or listed.stdout.strip():
            raise SetupFailed(f"keys are left: {listed.stdout[:100]}{listed.stderr}")
        while isinstance(reply := link.do("SET", "new", 1), Err):
            if time.monotonic() > began + LIMIT:
                return True, (
                    f"{LIMIT} s after every key was deleted, the namespace still uses "
                    f"{usage()['bytes_per_server']} of 2000000 bytes, and SET gets: {reply}"
                )
            time.sleep(0.5)
        return False, f"SET worked again {time.monotonic() - began:.1f} s after the deletes"


run(main)
