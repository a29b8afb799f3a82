"""One slow link to one honest peer keeps a rebuilt replica from ever voting, though it has every record.

Trigger: f = 1, no liar, 60,000 small keys. One replica gets an empty disk. Two of its peers are fast, and
connections to the third carry 0.45 MB/s. It needs only that peer's listing, about 2.5 MB or 6 s.

What happens: a page of the feed has 16,384 entries and takes about 1.5 s. The follower gives up on it
after 1 s and begins again; the answer to the pass's first, small request sets the timeout back to 1 s.
It asks for the same page for ever. The cause is that of slow_link_never_catches_up.py.

What is right: the listing arrives at the link's speed, and the replica votes.
With --control that link carries 1.2 MB/s.
"""

import shutil
import time

from lib_replica import Link, Relay, cluster, finish, put_behind_relays, wait_until

KEYS = 60_000
PATIENCE = 60


def main(control):
    with cluster("--faults", "1") as c:
        slow, victim = c.nodes[0], c.nodes[3]
        put_behind_relays(c, [slow])
        Link(c.gateways[0]).insist([("SET", f"key/{n}", n) for n in range(KEYS)], chunk=1000)
        time.sleep(2)
        victim.kill()
        shutil.rmtree(victim.data)
        victim.data.mkdir()
        Relay.rate = 1.2e6 if control else 0.45e6
        victim.start()
        began = time.monotonic()
        votes = wait_until(c.all_vote, PATIENCE, gap=1)
        facts = f"after {time.monotonic() - began:.0f} s, and the slow peer has sent {Relay.carried / 1e6:.1f} MB"
        if votes:
            return False, f"{victim.name} votes {facts}"
        print(c.run("cluster", "status").stdout)
        return True, f"{victim.name} still does not vote {facts}"


finish(main)
