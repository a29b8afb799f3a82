"""Over a link of 50 Mbit/s, a restore of 100 KB values times out on every try, though one put takes 0.1 s.

Trigger: the operator's machine reaches four healthy replicas over a 50 Mbit/s link. The backup has 200 values of 100 KB.
(The link is a relay in a network namespace of the script's own, so this needs root.)
Happens: the loader starts 16 MiB of puts at once, whatever the link, and each goes to all n replicas. Their 5 s
timeouts run meanwhile. Each rerun puts the part again from its first key, and fails the same way.
Right: the restore slows down and ends, in about 13 s. "A job slows down when the cluster is busy" (docs/backup.md).
--control: the relay has no limit. --small-window: the same slow link with max_bytes_in_flight = 4 MiB, which passes.
"""

import ctypes
import fcntl
import socket
import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from lib_backup import CONTROL, Cluster, main, need

KEYS, SIZE = 200, 100_000
RATE = 1e12 if CONTROL else 50e6 / 8


class Link:
    """One direction, which all connections share."""

    def __init__(self):
        self.lock, self.free = threading.Lock(), 0

    def pump(self, source, sink):
        with suppress(OSError):
            while data := source.recv(32768):
                with self.lock:
                    now = time.monotonic()
                    self.free = max(self.free, now - 0.02) + len(data) / RATE
                    wait = self.free - now
                time.sleep(max(wait, 0))
                sink.sendall(data)
        for each in (source, sink):
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)


def relay(listener, port, up, down):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for link, source, sink in ((up, near, far), (down, far, near)):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=link.pump, args=(source, sink), daemon=True).start()


def listen_in_new_namespace(ports):
    """It moves only the calling thread."""
    need(ctypes.CDLL(None).unshare(0x40000000) == 0, "a network namespace needs root")
    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH22x", b"lo", 0x41))
    return [socket.create_server(("127.0.0.1", port)) for port in ports]


def test():
    with Cluster() as cluster, ThreadPoolExecutor(1) as office:
        ports, links = (
            [int(node["address"].split(":")[1]) for node in cluster.nodes],
            (Link(), Link()),
        )
        for listener, port in zip(office.submit(listen_in_new_namespace, ports).result(), ports):
            threading.Thread(target=relay, args=(listener, port, *links), daemon=True).start()
        cluster.run(
            "import", cluster.write_lines("in.jsonl", ((f"k{n}", "x" * SIZE) for n in range(KEYS)))
        )
        cluster.run("backup-key", "key")
        cluster.run("backup", "monday", "--recipient", "key.pub")
        tuning = "[tuning]\nmax_bytes_in_flight = 4194304\n" if "--small-window" in sys.argv else ""
        target = cluster.namespace("new", settings=tuning)
        office.submit(cluster.run, "put", "k0", "x" * SIZE, config=target).result()
        words = (
            "restore",
            "monday",
            "--identity",
            "key",
            "--signer",
            "cluster/client/dev.credential",
        )
        for attempt in range(1, 5):
            ran = office.submit(cluster.attempt, *words, config=target).result()
            held = len(cluster.run("list", config=target).split())
            print(
                f"restore {attempt}: exit {ran.returncode}, {held} of {KEYS} keys there: {ran.stderr.strip()[:125]}"
            )
            if ran.returncode == 0:
                return False, f"restore {attempt} ended"
        return True, f"4 of 4 restores timed out, with {held} of {KEYS} keys restored"


main(test)
