"""No fault: plain GETs of a hot key, beside small transactions that the gateway merges, flood it with reads of its own.

WRITERS connections each repeat MULTI / INCR total / INCR a:N / INCR b:N / EXEC. READERS connections each GET total ten times a second.
--control: they read another key.
"""

import asyncio
import collections
import resource
import sys
import time

from lib_clients import CONTROL, Cluster, pack, run

option = lambda name, default: (
    int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
)
RTT, WRITERS, READERS = option("--rtt", 40), option("--writers", 330), option("--readers", 1000)


async def load(port):
    counts, end = collections.defaultdict(collections.Counter), time.monotonic() + 10

    async def repeat(who, commands, pause, first=0):
        await asyncio.sleep(first)
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        while time.monotonic() < end:
            writer.write(pack(commands))
            line = [await reader.readline() for _ in commands][-1]
            for _ in range(
                int(line[1:]) if line[:1] == b"*" else line[:1] == b"$" and line[1:2] != b"-"
            ):
                await reader.readline()
            counts[who][line[1:50].decode() if line[:1] == b"-" else "ok"] += 1
            await asyncio.sleep(pause)

    jobs = [
        repeat(
            "EXEC",
            [("MULTI",), ("INCR", "total"), ("INCR", f"a:{n}"), ("INCR", f"b:{n}"), ("EXEC",)],
            0,
        )
        for n in range(WRITERS)
    ]
    jobs += [
        repeat("GET", [("GET", "other" if CONTROL else "total")], 0.1, n / READERS)
        for n in range(READERS)
    ]
    await asyncio.gather(*jobs, repeat("unrelated SET", [("SET", "unrelated", 1)], 0.05))
    return counts


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with Cluster(rtt=RTT) as cluster:
        gateway = cluster.gateway().ready()
        counts = asyncio.run(load(gateway.port))
        text = f"{gateway.metric('reads_total'):.0f} reads, {gateway.memory()} MiB; { {who: dict(it) for who, it in counts.items()} }"
        # Each connection has one command in flight, and the client has room for 131,072 operations.
        return "too many operations" in text, text


run(main)
