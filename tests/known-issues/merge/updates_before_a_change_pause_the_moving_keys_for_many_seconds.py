"""With no fault, keys that move pause for many seconds if the namespace takes updates, and calls on them fail.

Trigger: the links between servers have a round trip of 60 ms, as between hosting companies. One gateway runs 8,000 INCRs a second on distinct keys. A group is added, and later drained
and added again. Another gateway reads a few keys that nobody writes.

What happens: before a new owner votes, it lists the superseded proposals of each old owner, 256 to a round trip. It asks for those whose ballots are later than a second
ago. But each change puts ballots further ahead of the clock for good, so it is soon given all that the old owner remembers, and the pause grows with every change.

What is right: "the keys that move pause briefly". With plain SETs at the same rate, they pause for under a second.

--fast-clock: one `cas` is made by a clock that is 15 s ahead, and the servers are restarted in turn. The first change then has the longest pause. It needs faketime.
--control: SETs in place of INCRs.
"""

import random
from collections import Counter

from lib_merge import *

FAST_CLOCK = "--fast-clock" in sys.argv
RATE, CONNECTIONS, DELAY, LIMIT = 8000, 8, 0.03, 3


def test():
    with Cluster(relayed=True, delay=DELAY) as c:
        app = c.issue("app")
        writer, reader = (
            c.gateway(app),
            c.gateway(c.issue("reader", "reader", "timeout_ms = 60000\n")),
        )
        if FAST_CLOCK:
            writer.insist("INCR", "n")
            c.ok(
                *app,
                "cas",
                "once",
                "1",
                "--expect-absent",
                prefix=["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "+15s"],
            )
            for s in c.listed:
                s.kill(signal.SIGTERM), s.start(), c.wait_voting(s)
        stop, longest, replies = threading.Event(), Counter(), Counter()

        def write(n):
            link, size = Resp(writer.port), RATE // CONNECTIONS
            while not stop.is_set():
                began, keys = (
                    time.monotonic(),
                    [f"n{n}:{k}" for k in random.sample(range(20_000), size)],
                )
                for reply in link.pipe([("SET", k, 1) if CONTROL else ("INCR", k) for k in keys]):
                    replies[reply.split()[0] if isinstance(reply, Err) else "saved"] += 1
                time.sleep(max(0, began + 1 - time.monotonic()))

        def read(n):
            link = Resp(reader.port)
            while not stop.is_set():
                began = time.monotonic()
                link("GET", f"idle{n}")
                longest[n] = max(longest[n], time.monotonic() - began)

        for work, count in ((write, CONNECTIONS), (read, 16)):
            for n in range(count):
                threading.Thread(target=work, args=(n,), daemon=True).start()
                time.sleep(1 / count)
        first, pauses = list(c.listed), []
        for kind in ("add", "drain", "add", "drain")[: 1 if FAST_CLOCK else 4]:
            replies.clear(), time.sleep(11)
            steady = dict(replies)
            c.write_list(
                first + [c.new_server().install().start() for _ in range(4 * (kind == "add"))]
            )
            longest.clear(), replies.clear()
            c.ok("cluster", "apply")
            time.sleep(2)
            pauses.append(round(max(longest.values()), 1))
            print(
                f"{kind}: a get waited {pauses[-1]} s. Writes in the 11 s before: {steady}, and in the change: {dict(replies)}",
                flush=True,
            )
        stop.set()
        return max(pauses) > LIMIT, f"in each change, the keys that moved paused for {pauses} s"


main(test)
