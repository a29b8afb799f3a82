"""`restore --at` gives an older state than the backup has for that time.

Trigger: the clock of 0.5.0's backup jumped a minute during a step, which misdated its next points.
--control leaves the clock alone.
"""

import os
import signal
import time
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from harness import CONTROL, Cluster, Gateway, Process, verdict, wait_until


def set_clock(offset: str) -> None:
    Path("next").write_text(offset)
    os.replace("next", "clock")


def await_point() -> None:
    before = backup.log().count("Added the")
    wait_until("it adds a point", lambda: backup.log().count("Added the") > before + 1)


def is_in_step() -> bool:
    with suppress(OSError):
        threads = Path(f"/proc/{backup.child.pid}/task").glob("*/comm")
        return any("quorate-feeds" in thread.read_text() for thread in threads)
    return False


cluster, old = Cluster(), os.environ["QUORATE_0_5_0"]
cluster.run("backup-key", "identity")
redis = Gateway(cluster, is_patient=True).connect()
redis.store([("SET", "state", "before")])
words = "backup points --recipient identity.pub --follow --every 4s"
backup = Process(cluster, "backup", *words.split())
backup.stop()
set_clock("+0")
library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
faked = [f"LD_PRELOAD={library}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
faked += [f"FAKETIME_TIMESTAMP_FILE={Path.cwd()}/clock", "FAKETIME_NO_CACHE=1"]
backup.start("env", *faked, old, *backup.words)
await_point()
redis.store([("SET", n, n) for n in range(20_000)])
wait_until("no step runs", lambda: not is_in_step())
while not is_in_step():
    pass
set_clock("+0" if CONTROL else "+60")
misdated_until = time.time() + 70
time.sleep(5)
set_clock("+0")
backup.stop(signal.SIGTERM)

backup.start(old, *backup.words)
redis.store([("SET", "state", "wanted")])
await_point()
wanted = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
backup.stop(signal.SIGTERM)
redis.store([("SET", "state", "later")])
backup.start()
await_point()
backup.stop(signal.SIGTERM)
# It refuses while those dates are yet to come.
time.sleep(max(0, misdated_until - time.time()))
words = f"restore points --identity identity --signer app.cred --at {wanted} --merge --prefix state"
cluster.run(*words.split())
verdict((state := redis("GET", "state")) != b"wanted", f"it restored {state!r}")
