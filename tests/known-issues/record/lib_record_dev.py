"""A `quorate dev` cluster in a temporary folder, and a bare RESP connection that never sends anything again."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

Q = str(Path(os.environ["QUORATE_BIN"]) / "quorate")


def give_up(why):
    print("set-up failed:", why)
    sys.exit(2)


@contextlib.contextmanager
def cluster(*options):
    root = Path(tempfile.mkdtemp(prefix="record-"))
    dev = subprocess.Popen(
        [Q, "dev", "--dir", root / "c", "--faults", "1", "--base-port", "0", *options],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        end = time.time() + 60
        while not (root / "c/dev.json").exists():
            if time.time() > end or dev.poll() is not None:
                give_up("the cluster did not start")
            time.sleep(0.05)
        yield json.loads((root / "c/dev.json").read_text())
    finally:
        dev.terminate()
        dev.wait()
        subprocess.run([Q, "dev", "clean", "--dir", root / "c"], capture_output=True)
        shutil.rmtree(root, ignore_errors=True)


class Refused(str):
    """An error reply."""


class Link:
    def __init__(self, address):
        host, port = address.split(":")
        self.socket = socket.create_connection((host, int(port)), 30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def write(self, *commands):
        self.socket.sendall(
            "".join(
                f"*{len(c)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in c)
                for c in commands
            ).encode()
        )

    def read(self):
        line = self.file.readline().decode()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[0], line[1:-2]
        if kind in "$*" and rest == "-1":
            return None
        if kind == "$":
            return self.file.read(int(rest) + 2)[:-2].decode()
        if kind == "*":
            return [self.read() for _ in range(int(rest))]
        return Refused(rest) if kind == "-" else int(rest) if kind == ":" else rest

    def send(self, *commands):
        self.write(*commands)
        return [self.read() for _ in commands]

    def __call__(self, *words):
        return self.send(words)[0]


@contextlib.contextmanager
def gateway(config, port, *options):
    """One more gateway, which answers by the time that this yields its process."""
    child = subprocess.Popen(
        [Q, "--config", config, "gateway", "--listen", f"127.0.0.1:{port}", *options],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        for _ in range(400):
            with contextlib.suppress(OSError):
                if Link(f"127.0.0.1:{port}")("GET", "ready") is None:
                    break
            time.sleep(0.025)
        else:
            give_up("a gateway did not start")
        yield child
    finally:
        child.kill()
        child.wait()
