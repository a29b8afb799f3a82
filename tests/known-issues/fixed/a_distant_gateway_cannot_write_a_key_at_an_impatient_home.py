"""Every write of a hot key through a distant gateway is refused, although nothing has failed.

Trigger: the key's home is 140 ms away, and has a timeout of 400 ms where that gateway has 1,900.
A home waits for consent for a quarter of its own timeout, and is asked again and again.
--control gives both the longer timeout.
"""

import asyncio
import socket
import time
from pathlib import Path

from harness import CONTROL, PORTS, Cluster, Home, shell, transaction, verdict
from harness.crowd import FORK, Crowd


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    while data := await source.read(1 << 16):
        asyncio.get_running_loop().call_later(0.07, sink.write, data)
    sink.close()


async def relay(port: int, target: int) -> None:
    async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        link = socket.create_connection(("127.0.0.1", target), source_address=("127.0.0.2", 0))
        far_reader, far_writer = await asyncio.open_connection(sock=link)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await (await asyncio.start_server(join, "127.0.0.1", port)).serve_forever()


def distant_gateway(timeout_ms: int) -> Home:
    Path("app.toml").write_text(f"{config}timeout_ms = {timeout_ms}\n")
    gateway, port = Home(cluster), next(PORTS)
    FORK.Process(target=lambda: asyncio.run(relay(port, gateway.peer_port)), daemon=True).start()
    match = f"ip saddr 127.0.0.1 tcp dport {gateway.peer_port}"
    shell(f"nft add rule ip t out {match} redirect to :{port}")
    return gateway


cluster = Cluster()
shell("nft 'add table ip t; add chain ip t out { type nat hook output priority -100; }'")
# Either may become the home.
for turn in range(3 if CONTROL else 5):
    cluster.add_namespace(f"app{turn}")
    config = Path(f"app{turn}.toml").read_text()
    near, far = distant_gateway(1900 if CONTROL else 400), distant_gateway(1900)
    shop = f"shop/{turn}"
    others = Crowd(lambda n: transaction(("INCR", shop), ("DECR", n)), [near], 4, 16, rate=200)
    time.sleep(2)
    own = Crowd(lambda _: transaction(("INCR", shop), ("DECR", "own")), [far], 1, 14, rate=50)
    calls = own.wait().sent_in(7)
    others.wait()
    print(f"they sent {near.sent_home()} and {far.sent_home()} writes home, and {calls}")
    if has_shown := far.sent_home() > 0 and calls.failed() > len(calls) / 2:
        break
    near.stop()
    far.stop()
verdict(has_shown, f"of the distant gateway's payments, {calls}")
