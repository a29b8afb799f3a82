"""Shared by the scripts in this folder: a cluster of real processes in a temporary folder."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

CONTROL = "--control" in sys.argv


def setup_failed(why):
    print(f"SET-UP FAILED: {why}")
    sys.exit(2)


def program(variable, name):
    path = Path(os.environ.get(variable, "")) / name
    if not path.is_file():
        setup_failed(f"${variable} has no {name}")
    return str(path.resolve())


def conclude(fault, right):
    print(f"FAULT: {fault}" if fault else f"RIGHT: {right}")
    sys.exit(1 if fault else 0)


class Cluster:
    def __init__(self, root):
        self.root = root
        manifest = json.loads((root / "dev.json").read_text())
        self.config, self.nodes, self.children = manifest["client_config"], manifest["nodes"], []
        for node in self.nodes:
            node["pidfd"] = os.pidfd_open(node["pid"])

    def signal(self, node, which):
        try:
            signal.pidfd_send_signal(node["pidfd"], which)
        except ProcessLookupError:
            pass

    def spawn(self, command, **options):
        self.children.append(subprocess.Popen(command, **options))
        return self.children[-1]

    def kill(self, node):
        import select

        self.signal(node, signal.SIGKILL)
        select.select([node["pidfd"]], [], [], 10)

    def start(self, node):
        with open(node["log"], "ab") as log:
            child = self.spawn(node["command"], stdout=log, stderr=log)
        os.close(node["pidfd"])
        node["pid"], node["pidfd"] = child.pid, os.pidfd_open(child.pid)


@contextmanager
def cluster(*options):
    lab, quorate = program("QUORATE_BIN", "quorate-lab"), program("QUORATE_BIN", "quorate")
    top = Path(tempfile.mkdtemp(prefix="library-"))
    root, running = top / "c", None
    shape = [] if "--faults" in options else ["--faults", "1"]
    shape += [] if "--gateways" in options else ["--gateways", "0"]
    with open(top / "cluster.log", "ab") as log:
        supervisor = subprocess.Popen(
            [lab, "cluster", "--dir", str(root), "--base-port", "0", *shape, *options],
            stdout=log,
            stderr=log,
        )
    try:
        limit = time.monotonic() + 60
        while not (root / "dev.json").exists():
            if supervisor.poll() is not None or time.monotonic() > limit:
                setup_failed("no cluster: " + (top / "cluster.log").read_text()[-500:])
            time.sleep(0.05)
        running = Cluster(root)
        yield running
    finally:
        if running:
            for node in running.nodes:
                running.signal(node, signal.SIGCONT)
            for child in running.children:
                child.kill()
                child.wait()
        supervisor.terminate()
        supervisor.wait()
        subprocess.run([quorate, "dev", "clean", "--dir", str(root)], capture_output=True)
        shutil.rmtree(top, ignore_errors=True)


class Relays:
    """Moves each replica to another port, and relays its address in the map to that. `delay` holds back each direction.

    Connections that open while `uplink` or `downlink` is set share one link of that many bytes a second in that direction."""

    def __init__(self, running, delay=0.0):
        import asyncio
        import re
        import socket
        import threading

        self.delay, self.uplink, self.downlink, loop = delay, None, None, asyncio.new_event_loop()
        self.carried, self.free_at = [0, 0], [0.0, 0.0]
        threading.Thread(target=loop.run_forever, daemon=True).start()

        async def pipe(reader, writer, way, rate):
            queue = asyncio.Queue(1024)

            async def read():
                try:
                    while data := await reader.read(8192 if rate else 1 << 18):
                        if rate:
                            self.carried[way] += len(data)
                            self.free_at[way] = (
                                max(self.free_at[way], time.monotonic() - 0.01) + len(data) / rate
                            )
                            await asyncio.sleep(self.free_at[way] - time.monotonic())
                        await queue.put((time.monotonic() + self.delay, data))
                except OSError:
                    pass
                await queue.put((0, b""))

            reading = asyncio.create_task(read())
            try:
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                    await writer.drain()
            except OSError:
                pass
            reading.cancel()
            writer.close()

        def relay(port):
            async def serve(reader, writer):
                try:
                    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
                except OSError:
                    return writer.close()
                await asyncio.gather(
                    pipe(reader, far_writer, 0, self.uplink),
                    pipe(far_reader, writer, 1, self.downlink),
                )

            return serve

        first = int(os.environ.get("PORT", "0"))
        for index, node in enumerate(running.nodes):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", first and first + index))
                port = probe.getsockname()[1]
            running.kill(node)
            config = Path(node["command"][node["command"].index("--config") + 1])
            config.write_text(
                re.sub(r'listen = ".*"', f'listen = "127.0.0.1:{port}"', config.read_text())
            )
            server = asyncio.start_server(
                relay(port), "127.0.0.1", int(node["address"].split(":")[1])
            )
            asyncio.run_coroutine_threadsafe(server, loop).result()
            running.start(node)
        time.sleep(2)
