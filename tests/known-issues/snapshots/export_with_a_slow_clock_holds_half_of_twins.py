#!/usr/bin/env python3
"""With its own clock half a second slow, an export holds one of two keys to which one transaction gave one deadline, and lacks the other.

Transactions set pairs of keys with one deadline. After it, a GET of the first key of each pair deletes that. Exports run meanwhile.
Right: each export has both keys of a pair or neither. --control leaves out the GETs.
"""

import collections
import json
import threading
import time

from lib_history import CONTROL, Link, Q, run, sh, skewed


def script(c):
    g = c.gateway("gate", c.credential("writer"))
    c.credential("reader", "reader")
    end = time.time() + 15

    def work(w):
        link, due, n = Link(g.port), collections.deque(), 0
        while time.time() < end:
            n += 1
            deadline = int(time.time() * 1000) + 500
            link.send(
                ["MULTI"],
                *[["SET", f"{w}.{n}:{side}", "v", "PXAT", deadline] for side in "ab"],
                ["EXEC"],
            )
            due.append((deadline, n))
            while due and due[0][0] < time.time() * 1000:
                _, old = due.popleft()
                if not CONTROL:
                    link("GET", f"{w}.{old}:a")
            time.sleep(0.01)

    threads = [threading.Thread(target=work, args=(w,)) for w in range(24)]
    [t.start() for t in threads]
    exports = torn = 0
    while time.time() < end:
        exports += 1
        sh(
            *skewed(-0.5),
            Q,
            "--config",
            "reader.toml",
            "export",
            path := c.root / f"copy{exports}",
            cwd=c.root,
        )
        lines = [json.loads(l) for l in path.open() if l.strip()]
        halves = [
            p
            for p, n in collections.Counter(l["key"].split(":")[0] for l in lines).items()
            if n == 1
        ]
        if halves and not torn:
            print([l for l in lines if l["key"].split(":")[0] == halves[0]])
        torn += bool(halves)
    [t.join() for t in threads]
    return torn > 0, f"{torn} of {exports} exports hold half of a transaction"


run(script)
