"""With a small `max_in_flight`, `multi_get` fails for good once a transaction has written any of its keys.

Trigger: an idle client with `[tuning] max_in_flight = 256` reads 1,000 keys with `multi_get`. One transfer
between two of the keys has committed a second earlier. Nothing else runs.
Happens: all 1,000 results are "too many operations are in flight", on every try.
Right: small limits only slow a `multi_get` down, and never fail it (docs/library.md).
--control: the same without the transfer.
Needs $FINDS_BIN/multi_get_small_limit, from rust/multi_get_small_limit.rs.
"""

import os
import subprocess

from lib_txn import CONTROL, Cluster, SetupFailed, run


def main():
    with Cluster() as cluster:
        small = cluster.config.with_name("small.toml")
        files = [
            line
            for line in cluster.config.read_text().splitlines()
            if line.startswith(("map_file", "credential_file"))
        ]
        small.write_text("\n".join(files) + "\n[tuning]\nmax_in_flight = 256\n")
        program = os.path.join(os.environ["FINDS_BIN"], "multi_get_small_limit")
        command = [program, cluster.config, small, "1000", "puts" if CONTROL else "transactions"]
        ran = subprocess.run(command, capture_output=True, text=True, timeout=90)
        if ran.returncode:
            raise SetupFailed(ran.stderr)
    failed = [line for line in ran.stdout.splitlines() if not line.startswith("0 ")]
    if failed:
        count, error = failed[0].split(" ", 1)
        return (
            True,
            f"{len(failed)} of 3 multi_gets failed, the first for {count} of 1000 keys: {error}",
        )
    return False, "3 multi_gets read all 1000 keys"


run(main)
