"""One connection holds 700 MiB of the gateway's memory for as long as it likes, and it is counted as 4 MiB.

Trigger: `MULTI`, then 30,000 times `ECHO x`, each followed by a blank line of 15,000 spaces, which the
protocol ignores. Then nothing. That is within the limit of 4 MiB on a transaction.

What happens: each queued argument is a slice of the buffer that it was read into, so one byte keeps 16 KiB or
more alive. The budget counts the one byte. A few dozen such connections use up any machine, while
`buffered_bytes` shows little, and a connection that is idle inside MULTI is never closed.

What is right: at most 64 MiB for a connection, and 1 GiB for all (docs/limits.md).

--control leaves out the blank lines.
"""

import time

from lib_gateway import CONTROL, Cluster, pack, run


def main():
    with Cluster() as cluster:
        gateway = cluster.gateway().ready()
        conn = gateway.conn()
        conn("MULTI")
        before = gateway.memory("VmRSS")
        unit = pack([("ECHO", "x")]) + (b"" if CONTROL else b" " * 15_000 + b"\r\n")
        try:
            for _ in range(30):
                conn.socket.sendall(unit * 1000)
                for _ in range(1000):
                    conn.read()
        except OSError:
            print("the gateway closed the connection")
        time.sleep(5)
        held, counted = gateway.memory("VmRSS") - before, gateway.metric("buffered_bytes") / 2**20
        return (
            held > 128,
            f"one idle connection holds {held} MiB, of which the gateway counts {counted:.1f}",
        )


run(main)
