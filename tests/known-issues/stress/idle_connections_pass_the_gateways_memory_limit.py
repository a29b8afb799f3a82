"""An idle connection costs a gateway 75 to 105 KiB that no budget counts, not the documented 32 KiB.

Trigger: 16,000 connections, which is within the limit of 16,384, each send one PING and stay open.

What happens: the gateway takes about 1.6 GiB while its whole shared budget of 1 GiB is still free.

Right: idle connections cost about 32 KiB each; this allows twice that. With --control each is closed
after its PING. The script needs a hard limit of 17,000 open files.
"""

import resource

from lib_stress import Link, SetUp, cluster, finish

CONNECTIONS = 16_000


def main(is_control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with cluster() as c:
        gateway, links = c.gateways[0], []
        before = gateway.usage()[0]
        for _ in range(CONNECTIONS):
            link = Link(gateway.port)
            if link.one("PING") != b"PONG":
                raise SetUp("a connection was refused")
            links += [link] * (not is_control)
        after = gateway.usage()[0]
        each = (after - before) * 1024 // CONNECTIONS
        return (
            each > 64,
            f"the gateway went from {before} to {after} MiB, which is {each} KiB a connection",
        )


finish(main)
