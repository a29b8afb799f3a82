"""5,000 tiny commands on one key with a large value take a gateway gigabytes past its memory limit.

Trigger: plain use with no fault and no stalled connection. A key holds 1 MB. 5,000 connections each send
`SET key v NX`, which is 14 bytes, writes nothing and is answered with null. They do so three times.

What happens: the commands share one round, and the client makes a copy of the value for each. Nothing counts
the copies. The gateway is silent meanwhile, so commands that wrote nothing are answered UNKNOWN.

Right: it grows by less than 1 GiB beyond 32 KiB a connection. With --control the key holds 1 KB.
The script needs about 6 GB of free memory.
"""

import collections
import resource
from pathlib import Path

from lib_stress import Error, Link, SetUp, cluster, finish

CONNECTIONS = 5000
LIMIT = 1024 + CONNECTIONS * 32 // 1024


def peak(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def main(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster() as c:
        gateway = c.gateways[0]
        if (
            Link(gateway.port).one("SET", "key", b"v" * (1000 if is_control else 1_000_000))
            != b"OK"
        ):
            raise SetUp("the first write failed")
        links = [Link(gateway.port) for _ in range(CONNECTIONS)]
        [link.one("PING") for link in links]
        before, count = peak(gateway), collections.Counter()
        for _ in range(3):
            for link in links:
                link.socket.sendall(b"SET key v NX\r\n")
            for reply in map(Link.read, links):
                count[reply.split()[0] if isinstance(reply, Error) else "null"] += 1
        after = peak(gateway)
        return (
            after - before > LIMIT,
            f"the gateway went from {before} to {after} MiB; replies: {dict(count)}",
        )


finish(main)
