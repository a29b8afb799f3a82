"""A rebooted replica behind a slow link fetches the same megabyte for ever, and never votes again.

Trigger: f = 1, no liar. One replica is down while 6 MB are written, and then reboots. Each of its
connections to a peer carries 0.7 MB/s, with no loss and no added delay, so the 6 MB need 3 to 9 s.

What happens: a peer's answer to a fetch has about 1 MiB, which takes over the follower's timeout of 1 s.
The follower drops the answer and starts its pass again. The timeout is meant to double, but the pass
begins with small requests whose quick answers set it back to 1 s. It keeps every link full for ever,
stores nothing, and never votes. The group is one short from then on.

What is right: it catches up at the link's speed and votes.
With --control the links carry 2 MB/s.
"""

import os
import time

from lib_replica import Link, Relay, cluster, finish, put_behind_relays, wait_until

KEYS, SIZE = 1500, 4000
PATIENCE = 60


def main(control):
    with cluster("--faults", "1") as c:
        *peers, victim = c.nodes
        put_behind_relays(c, peers)
        link = Link(c.gateways[0])
        victim.kill()
        link.insist([("SET", f"key/{n}", os.urandom(SIZE)) for n in range(KEYS)], chunk=100)
        Relay.rate = 2e6 if control else 0.7e6
        victim.forget_boot()
        victim.start()
        began = time.monotonic()
        votes = wait_until(c.all_vote, PATIENCE, gap=1)
        stored = sum(file.stat().st_size for file in victim.segments())
        facts = (
            f"after {time.monotonic() - began:.0f} s, having been sent {Relay.carried / 1e6:.0f} MB "
            f"for the {KEYS * SIZE / 1e6:.0f} MB that it missed, and with {stored / 1e6:.1f} MB on its disk"
        )
        if votes:
            return False, f"{victim.name} votes {facts}"
        print(c.run("cluster", "status").stdout)
        return True, f"{victim.name} still does not vote {facts}"


finish(main)
