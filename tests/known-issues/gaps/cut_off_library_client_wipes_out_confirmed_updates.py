"""A library client that was cut off sends its put when it returns, over updates that were confirmed meanwhile.

Trigger: the links of `quorate put counter 0` fail between its two rounds, so that no replica gets the put, and the command is paused.
Another process settles the key, and increments it 20 times. The links come back, and the command wakes.

What happens: it sends its put again, and the counter is 0.

What is right: a write of unknown outcome takes effect only until its key is settled, so the counter keeps what was confirmed.

--control kills the command before its links come back.
"""

from lib_gaps import *


def test():
    with Cluster(relayed=True) as c:
        app, old = c.issue("app"), c.issue("old")
        gateway = c.gateway(app)
        c.ok(*app, "put", "counter", "5")
        caught = threading.Event()

        def watch(dialler, server, way, size):
            if dialler == "writer" and way == "up" and size > 8000:
                writer.send_signal(signal.SIGSTOP)
                caught.set()
                return "reset"

        c.watch = watch
        writer = c.spawn([c.quorate, *old, "put", "counter", "0".ljust(12000)], "put.log", "writer")
        need(caught.wait(10), "the put was never sent")
        need(gateway.insist("SETTLE", "counter") == b"5", "the put landed early")
        need([gateway("INCR", "counter") for _ in range(20)][-1] == 25, "an INCR failed")
        time.sleep(0.2)
        CONTROL and (writer.kill(), writer.wait())
        c.watch = None
        writer.send_signal(signal.SIGCONT)
        eventually(lambda: gateway.insist("GET", "counter") != b"25", 5)
        value = gateway.insist("GET", "counter").strip().decode()
        return value != "25", f"the settled counter was confirmed at 25, and now holds {value}"


main(test)
