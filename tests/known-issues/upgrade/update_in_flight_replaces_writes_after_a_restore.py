"""An update that was in flight at a restore replaces a write that was saved after it.

A gateway that increments keys is paused. The disks are restored, and another gateway settles each key and
sets it to a million. The first gateway goes on. No key may fall below that. --control leaves the restore out.
"""

from lib_upgrade import *


def test():
    with Cluster() as c:
        w = c.issue("w")
        first, second = c.gateway(w), c.gateway(w)
        keys, stop = [f"n{i}" for i in range(24)], threading.Event()

        def count(key):
            link = Resp(first.port)
            while not stop.is_set():
                link("INCR", key)

        threads = [threading.Thread(target=count, args=(key,), daemon=True) for key in keys]
        [thread.start() for thread in threads]
        time.sleep(0.5)
        (
            [s.pause() for s in c.listed],
            [s.copy_disk() for s in c.listed],
            [s.resume() for s in c.listed],
        )
        time.sleep(1)
        first.child.send_signal(signal.SIGSTOP)
        stop.set()
        [s.kill() for s in c.listed]
        for s in c.listed:
            if not CONTROL:
                s.restore_disk()
            s.reboot(), s.start()
        c.wait_voting(*c.listed)
        second.insist_all([("SETTLE", key) for key in keys])
        second.insist_all([("SET", key, 10**6) for key in keys])
        time.sleep(float(os.environ.get("WAIT", "0")))
        first.child.send_signal(signal.SIGCONT)
        [thread.join() for thread in threads]
        time.sleep(2)
        low = [
            int(value)
            for value in second.insist_all([("GET", key) for key in keys])
            if int(value) < 10**6
        ]
        return bool(low), f"{len(low)} of {len(keys)} keys lost their saved SET: {low}"


main(test)
