"""A gateway that stops removes whatever is at its socket's path, even a newer gateway's socket.

A gateway is replaced with no gap: the new one starts on a second path, that socket is renamed over the
first, and the old gateway gets SIGTERM. With --remove, the start script removes the path instead, and
the new gateway binds it. --control stops the old gateway first.
"""

import os
import signal
import socket
import sys
import time

from lib_drivers import CONTROL, Cluster, need, run


def ping(path):
    try:
        with socket.socket(socket.AF_UNIX) as peer:
            peer.settimeout(5)
            peer.connect(path)
            peer.sendall(b"PING\r\n")
            return peer.recv(64).decode().strip()
    except OSError as error:
        return type(error).__name__


def stop(gateway):
    gateway.signal(signal.SIGTERM)
    need(gateway.process.wait() == 0, "the old gateway did not stop cleanly")


def main():
    with Cluster() as cluster:
        path = os.path.join(cluster.root, "socket")
        old = cluster.gateway(listen=f"unix:{path}").ready()
        need(ping(path) == "+PONG", "the old gateway does not answer")
        if CONTROL:
            stop(old)
        if "--remove" in sys.argv:
            if os.path.exists(path):
                os.remove(path)
            new = cluster.gateway(listen=f"unix:{path}").ready()
        else:
            new = cluster.gateway(listen=f"unix:{path}.new").ready()
            os.rename(path + ".new", path)
        need(ping(path) == "+PONG", "the new gateway does not answer")
        if not CONTROL:
            stop(old)
        time.sleep(3)
        answer, ready = ping(path), (new.page("readyz") or "no").strip()
    return (
        answer != "+PONG",
        f"3 s after the old gateway stopped, PING gives {answer}, and the new one's /readyz says {ready}",
    )


run(main)
