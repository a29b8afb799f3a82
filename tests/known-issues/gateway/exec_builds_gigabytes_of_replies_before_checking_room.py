"""One small transaction takes the gateway far past its memory limits, and stalls every other connection.

Trigger: a key of 200 KB, and `MULTI`, 6,000 times `APPEND key y` and `GET key`, then `EXEC`. That is
about 300 KB of requests, within every limit on a transaction.

What happens: the gateway builds the whole reply, with a copy of the value for each GET, before it asks
whether the reply fits. It grows by well over 1 GiB (with a value of 1 MB, five times that), on the thread
that talks to the replicas.

What is right: NOTAPPLIED for a reply of over 64 MiB, with the connection holding about 64 MiB at most.

--control leaves out the APPENDs. The reply would be just as large, and is refused cheaply.
"""

import threading
import time

from lib_gateway import CONTROL, Cluster, Err, run


def main():
    with Cluster() as cluster:
        gateway = cluster.gateway().ready()
        conn, bystander = gateway.conn(), gateway.conn()
        conn("CLIENT", "SETINFO", "LIB-NAME", "script")
        conn.insist("SET", "log", b"x" * 200_000)
        before, is_over, waits = gateway.memory(), threading.Event(), []

        def read():
            while not is_over.wait(0.01):
                began = time.monotonic()
                reply = bystander("GET", "other")
                waits.append((time.monotonic() - began, isinstance(reply, Err)))

        thread = threading.Thread(target=read)
        thread.start()
        pair = [("STRLEN", "log") if CONTROL else ("APPEND", "log", "y"), ("GET", "log")]
        reply = conn.pipeline([("MULTI",), *pair * 6000, ("INCR", "n"), ("EXEC",)])[-1]
        time.sleep(2)
        is_over.set()
        thread.join()
        growth = gateway.memory() - before
        print(f"EXEC: {reply if isinstance(reply, Err) else len(reply)}")
        print(
            f"a bystander's GET waited up to {max(waits)[0]:.2f} s, and {sum(bad for _, bad in waits)} failed"
        )
        return growth > 256, f"one connection made the gateway's peak memory grow by {growth} MiB"


run(main)
