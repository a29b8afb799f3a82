#!/usr/bin/env python3
"""With clocks that all count as right (within 100 ms), an export lacks keys that never expired.

The export's clock and two servers' are 90 ms ahead of the rest. Keys' deadlines are 10 ms apart, and each is renewed 35 ms before its own.
Right: each key whose PEXPIRE answered 1 is in the export. --control has equal clocks.
"""

import itertools
import json
import threading
import time

from lib_history import CONTROL, Link, Q, run, sh, skewed

AHEAD = 0 if CONTROL else 0.09
skews = itertools.chain([AHEAD] * 2, itertools.repeat(0))


def script(c):
    g = c.gateway("gate", c.credential("writer"))
    c.credential("reader", "reader")
    lacking = renewed = 0
    for t in range(8):
        link, first = Link(g.port), time.time() + 0.7
        keys = {f"s{t}.{n}": first + n * 0.01 for n in range(150)}
        alive = []
        link.send(*[["SET", k, "v", "PXAT", int(d * 1000)] for k, d in keys.items()])

        def renew(w):
            link = Link(g.port)
            for k, d in list(keys.items())[w::30]:
                time.sleep(max(0, d - 0.035 - time.time()))
                if link("PEXPIRE", k, 3_600_000) == 1:
                    alive.append(k)

        threads = [threading.Thread(target=renew, args=(w,)) for w in range(30)]
        [it.start() for it in threads]
        time.sleep(max(0, first + 0.1 - time.time()))
        sh(
            *skewed(AHEAD),
            Q,
            "--config",
            "reader.toml",
            "export",
            path := c.root / f"copy{t}",
            cwd=c.root,
        )
        [it.join() for it in threads]
        held = {json.loads(l)["key"] for l in path.open() if l.strip()}
        missing = [k for k in alive if k not in held]
        assert set(link.send(*[["GET", k] for k in alive])) <= {"v"}
        print(f"trial {t}: {len(alive)} renewed, and the export lacks {missing}")
        lacking += len(missing)
        renewed += len(alive)
    assert renewed
    return (
        lacking > 0,
        f"the exports lack {lacking} of {renewed} keys that were present before, during and after them",
    )


run(script, skew=lambda: next(skews))
