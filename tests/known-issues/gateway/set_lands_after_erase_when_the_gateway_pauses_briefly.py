"""After a short pause of the gateway, a closed connection's SET lands after a later ERASE.

Trigger: the gateway is stopped for 0.6 s. A client sends `SET session old`, gives up after 0.3 s and closes. It then sends
`ERASE session` on another connection to the same gateway. The SET and the close are in the gateway's socket 0.3 s before the ERASE.
What is right (gateway.md): ERASE ends every write of its key that the gateway had received, so the key is absent.
--control pauses two replicas instead.
"""

from lib_gw import *


def test():
    with Cluster() as c:
        g, back = c.gateway(c.issue("app")), 0
        g.insist("SET", "warm", 1)
        paused = [s.proc for s in c.listed[:2]] if CONTROL else [g.child]
        for turn in range(3):
            pairs = [(f"session{turn}.{n}", Resp(g.port), Resp(g.port)) for n in range(20)]
            [link("PING") for _, *links in pairs for link in links]
            [p.send_signal(signal.SIGSTOP) for p in paused]
            time.sleep(0.02)
            [first.send([("SET", key, "old")]) for key, first, _ in pairs]
            time.sleep(0.3)
            [close([first.sock]) for _, first, _ in pairs]
            [second.send([("ERASE", key)]) for key, _, second in pairs]
            time.sleep(0.3)
            [p.send_signal(signal.SIGCONT) for p in paused]
            erased = [key for key, _, second in pairs if not isinstance(second.read(), Err)]
            need(erased, "no ERASE succeeded")
            time.sleep(0.3)
            back += sum(g.insist("GET", key) is not None for key in erased)
        return back > 0, f"{back} of 60 erased keys hold the older SET"


main(test)
