"""One faulty server in each group (f = 1) makes a gateway drop the answers of group 0's honest servers.

Trigger: the faulty server of group 0 keeps signing new incarnations, and answers no lookup. The faulty
server of each other group dials group 0's servers, and sends each 19 fences a second, which is allowed.
The gateway has steady reads in all groups.

What happens: a replica takes fences from every server in the map, and each makes it send its sessions
a new standing. With four groups or more that passes the 64 a second that a client allows. So the client
holds back the honest servers' standings and counts none of their answers, for as long as it goes on.

Right: reads of group 0's keys succeed, since it has three honest servers. With --control only group 0
has a faulty server, which does the same. $GROUPS_WANTED sets the number of groups.
"""

import os
import threading
import time

from lib_liars import Error, Link, SetUp, cluster, finish

GROUPS, SECONDS = int(os.environ.get("GROUPS_WANTED", "6")), 30


def keys_of_group_0(c, link):
    """Some keys whose reads fail while two of its servers are down, and some of other groups."""
    names = [f"k{n}" for n in range(128)]
    if any(isinstance(reply, Error) for reply in link.send([("SET", name, 1) for name in names])):
        raise SetUp("the first writes failed")
    down = [node for node in c.nodes if node.group == 0][:2]
    [node.kill() for node in down]
    replies = link.send([("GET", name) for name in names])
    [node.start() for node in down]
    c.await_voting()
    own = [name for name, reply in zip(names, replies) if "group 0" in str(reply)]
    return own[:8], [name for name, reply in zip(names, replies) if reply == b"1"][:16]


def main(is_control):
    with cluster("--groups", str(GROUPS), "--gateway-threads", "1") as c:
        port = c.gateways[0].port
        names, others = keys_of_group_0(c, Link(port))
        for group in range(1 if is_control else GROUPS):
            next(node for node in c.nodes if node.group == group).become_faulty(
                "fences", group, GROUPS
            )
        began, results = time.monotonic(), []

        def load(name):
            link = Link(port)
            while time.monotonic() < began + SECONDS:
                reply = link.one("GET", name)
                if name in names:
                    results.append((time.monotonic() - began, reply))
                time.sleep(0.005)

        threads = [threading.Thread(target=load, args=(name,)) for name in names + others]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        for start in range(0, SECONDS, 5):
            some = [reply for at, reply in results if start <= at < start + 5]
            failed = sum(isinstance(reply, Error) for reply in some)
            print(
                f"{start:2} to {start + 5} s: {len(some) - failed} GETs answered, {failed} failed"
            )
        late = [reply for at, reply in results if at > SECONDS / 2]
        errors = [reply for reply in late if isinstance(reply, Error)]
        print(*errors[-1:])
        if not late or any(node.has_ended() for node in c.nodes):
            raise SetUp("a server has ended, or no key was read")
        return len(errors) * 10 > len(
            late
        ), f"{len(errors)} of the last {len(late)} GETs of group 0 failed"


finish(main)
