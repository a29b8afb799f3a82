"""EXEC can end as UNKNOWN with no transaction id, so QUORATE.RESOLVE can't say whether it committed.

Trigger: a gateway with default settings is paused for 2 s while transfers are in flight. A busy gateway does the same with no pause.
What happens: EXEC answers "UNKNOWN the timeout passed before the replicas answered; to learn the outcome, send SETTLE with the key".
Some of those transfers have committed and some have not, and the balances that SETTLE gives can't tell a caller which.
Right: "An unknown outcome has an id" (docs/transactions.md), so every UNKNOWN from EXEC names one for QUORATE.RESOLVE.
--control leaves the pause out.
"""

import os
import signal
import sys
import threading
import time

from lib_record_dev import Link, Refused, cluster, gateway, give_up

port = int(os.environ.get("PORT", "2000"))
with cluster("--gateways", "0") as manifest, gateway(manifest["client_config"], port) as child:
    stop, nameless, counts = threading.Event(), [], []

    def pay(n):
        link = Link(f"127.0.0.1:{port}")
        link("CLIENT", "SETINFO", "LIB-NAME", "script")
        for turn in range(100_000):
            if stop.is_set():
                break
            reply = link.send(
                ["MULTI"],
                ["DECR", f"a{n}"],
                ["INCR", f"b{n}"],
                ["SET", f"receipt:{n}:{turn}", 1],
                ["EXEC"],
            )[-1]
            counts.append(isinstance(reply, list))
            if (
                isinstance(reply, Refused)
                and reply.startswith("UNKNOWN")
                and "QUORATE.RESOLVE" not in reply
            ):
                nameless.append((f"receipt:{n}:{turn}", reply))

    threads = [threading.Thread(target=pay, args=(n,)) for n in range(32)]
    [t.start() for t in threads]
    for _ in range(5):
        time.sleep(0.7)
        if nameless:
            break
        if "--control" not in sys.argv:
            child.send_signal(signal.SIGSTOP)
            time.sleep(2)
            child.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    stop.set()
    [t.join() for t in threads]
    committed = sum(Link(f"127.0.0.1:{port}")("SETTLE", key) == "1" for key, _ in nameless)
if nameless:
    print(nameless[0][1])
    print(
        f"FAULT: {len(nameless)} EXECs ended UNKNOWN with no id, and {committed} of them had committed"
    )
    sys.exit(1)
if sum(counts) < 50:
    give_up("too few transfers")
print(f"RIGHT: none of {len(counts)} EXECs ended UNKNOWN with no id")
