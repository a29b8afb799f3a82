"""A library transaction that reads a key and writes it back removes its deadline, and can't keep it.

A counter has a lifetime of 3 s. A transaction adds one by `tx.get` and `tx.set`. Five seconds after
the deadline the key is still there, with no deadline.

Needs rust/ built, in $FINDS_BIN. --control adds one by `update`. If the manual in $QUORATE_SRC comes
to say that a transaction's `set` clears a deadline, that counts as right.
"""

import os
import re
import subprocess
import time

from lib_drivers import CONTROL, Cluster, need, run, rust_program


def is_documented():
    page = os.path.join(os.environ.get("QUORATE_SRC", ""), "docs", "expiry.md")
    return (
        os.path.exists(page)
        and re.search(r"transaction[^.]*`set`[^.]*clears?\b", open(page).read()) is not None
    )


def main():
    with Cluster() as cluster:
        conn = cluster.gateway().ready().conn()
        conn.insist("SET", "attempts", 1, "EX", 3)
        deadline = time.monotonic() + 3
        way = "update" if CONTROL else "transaction"
        subprocess.run(
            [rust_program("set_in_transaction"), cluster.config, way, "attempts"],
            check=True,
            timeout=30,
        )
        need(conn("GET", "attempts") == b"2", "the counter was not raised in time")
        time.sleep(deadline + 5 - time.monotonic())
        value, left = conn.insist("GET", "attempts"), conn.insist("TTL", "attempts")
    return (
        value is not None and not is_documented(),
        f"5 s after the deadline, GET gives {value} and TTL {left}",
    )


run(main)
