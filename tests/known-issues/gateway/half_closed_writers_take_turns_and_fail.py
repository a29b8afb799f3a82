"""One-shot clients that half-close after their command (as `nc -N` and socat do) take turns on a key, and refuse each other.

Trigger: no fault, replicas 5 ms away. 48 callers loop: connect, send `SET k 1` ($COMMAND), shutdown(SHUT_WR), read the reply.
Another, on an ordinary connection, sends plain SETs of the key.
What is right: all are served within a few rounds, as in 0.2.0. --control closes only after the reply.
"""

import collections

from lib_gw import *

COMMAND, N = os.environ.get("COMMAND", "SET k 1").split(), int(os.environ.get("N", "48"))


def test():
    with Cluster(relayed=True, delay=0.005) as c:
        g, seen, times = c.gateway(c.issue("app")), [], []
        g.insist("SET", "k", 0)
        end = time.monotonic() + 3

        def work():
            while time.monotonic() < end:
                link = Resp(g.port)
                link.send([COMMAND])
                if not CONTROL:
                    link.sock.shutdown(socket.SHUT_WR)
                seen.append(r if isinstance(r := link.read(), Err) else "ok")

        threads = [threading.Thread(target=work) for _ in range(N)]
        [t.start() for t in threads]
        while (began := time.monotonic()) < end:
            g("SET", "k", 2)
            times.append(time.monotonic() - began)
        [t.join() for t in threads]
        counts = collections.Counter(seen)
        return counts["ok"] < len(
            seen
        ), f"{dict(counts)}; the ordinary SET's median is {sorted(times)[len(times) // 2]:.3f} s"


main(test)
