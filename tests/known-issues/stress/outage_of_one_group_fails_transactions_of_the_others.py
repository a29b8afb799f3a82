"""While one group is out, some gateways fail every transaction, even those whose keys are all in healthy groups.

Trigger: two replicas of group 1 (f = 1) are killed. Each of ten gateways is then sent MSETs of two keys
of group 0, one at a time, for 12 s. Another gateway is sent GETs of those keys.

What happens: a client that runs one transaction at a time always picks the same status record. If that
lies in the group that is out, it never picks another. Each failed MSET also locks its healthy keys, so
plain GETs of them fail through every gateway.

Right: after a first failure or so, transactions on healthy keys work through every gateway. Only the last
6 s count. With --control only one replica is killed.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lib_stress import Error, Link, SetUp, cluster, finish

GATEWAYS, GRACE, SECONDS = 10, 6, 12


def main(is_control):
    with cluster("--groups", "2", "--gateways", str(GATEWAYS)) as c:
        healthy, _ = c.split_keys(1)
        keys = [healthy[2 * n : 2 * n + 2] for n in range(GATEWAYS)]
        writes = [(c.gateways[n], ("MSET", a, 1, b, 1)) for n, (a, b) in enumerate(keys)]
        reads = [(c.gateways[n - 1], ("GET", a)) for n, (a, _) in enumerate(keys)]
        if any(Link(gateway.port).one(*command) != b"OK" for gateway, command in writes):
            raise SetUp("an MSET failed before the outage")
        time.sleep(1)
        for node in [node for node in c.nodes if node.group == 1][: 1 if is_control else 2]:
            node.kill()
        began = time.monotonic()

        def repeat(job):
            link, replies = Link(job[0].port), []
            while (at := time.monotonic() - began) < SECONDS:
                reply = link.one(*job[1])
                replies += [reply] * (at > GRACE)
                time.sleep(0.05)
            return replies

        with ThreadPoolExecutor(2 * GATEWAYS) as pool:
            replies = list(pool.map(repeat, writes + reads))
        stuck = [each for each in replies[:GATEWAYS] if all(isinstance(r, Error) for r in each)]
        failed_reads = [r for each in replies[GATEWAYS:] for r in each if isinstance(r, Error)]
        for errors in stuck[:1] + [failed_reads] * bool(failed_reads):
            print(errors[-1][:150])
        return bool(stuck), (
            f"{len(stuck)} of {GATEWAYS} gateways failed every MSET of healthy keys, "
            f"and {len(failed_reads)} plain GETs of healthy keys failed"
        )


finish(main)
