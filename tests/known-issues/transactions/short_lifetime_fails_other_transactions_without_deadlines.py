"""Gateway B's clock is 1.2 s ahead, within the 2 s that are allowed. Through A, a transaction renews `lease` for 1 s five times a second.
`gone` was deleted in a MULTI long before, and never had a deadline. Through B, one connection runs an EXEC of the two and `n`. Another connection's EXEC of only `n` and `m`, which have no deadline, then fails too.
--control: `gone` is set and deleted outside any transaction. The clock is the same."""

import glob
import threading

from lib_txn import *


def main():
    with Cluster("--gateways", 2) as cluster:
        b = cluster.gateways[1]
        b.kill()
        lib = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
        if not lib:
            raise SetupFailed("no libfaketime")
        b.command = [
            "env",
            "LD_PRELOAD=" + lib[0],
            "FAKETIME=+1.2s",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            *b.command,
        ]
        b.start()
        for _ in range(100):
            try:
                B = cluster.connect(1)
                break
            except OSError:
                time.sleep(0.1)
        A = cluster.connect(0)
        B.must("SET", "warm", 1)
        A.must("SET", "gone", 1)
        A.must("DEL", "gone") if CONTROL else A.multi(("DEL", "gone"))
        stop = threading.Event()

        def renew():
            while not stop.wait(0.2):
                A.multi(("SET", "lease", "a", "PX", 1000), ("INCR", "beats"))

        th = threading.Thread(target=renew, daemon=True)
        th.start()
        time.sleep(0.6)
        if B.must("GET", "lease") != "a":
            raise SetupFailed("no lease")
        bad = 0

        def victim():
            c = cluster.connect(1)
            while not stop.is_set():
                c.multi(("GET", "lease"), ("GET", "gone"), ("INCR", "n"))

        v = threading.Thread(target=victim, daemon=True)
        v.start()
        time.sleep(0.2)
        for _ in range(5):
            t = time.time()
            r = B.multi(("INCR", "n"), ("INCR", "m"))
            bad += isinstance(r, Err)
            print("innocent", r, round(time.time() - t, 2))
        stop.set()
        v.join()
        th.join()
        return bad >= 3, f"{bad} of 5 innocent transactions failed"


run(main)
