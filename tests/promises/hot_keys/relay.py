"""A relay for the links between gateways. It holds and cuts their streams, and changes no byte."""

import asyncio
import threading
import time
from collections import defaultdict
from functools import partial
from typing import NamedTuple

from deployment import Deployment
from rig import Process


class Route(NamedTuple):
    """The connections that one gateway dials to another."""

    origin: Process
    home: Process


class Ends(NamedTuple):
    origin: asyncio.StreamWriter
    home: asyncio.StreamWriter


class Relay:
    """It runs on a thread of its own, until the stage ends."""

    def __init__(self, deployment: Deployment) -> None:
        self.deployment = deployment
        # Until when each route holds back its requests (False) and its replies (True).
        self.holds: defaultdict[tuple[Route, bool], float] = defaultdict(float)
        self.open: defaultdict[Route, set[Ends]] = defaultdict(set)
        self.loop = asyncio.new_event_loop()
        self.servers = [
            self.loop.run_until_complete(self._listen(Route(origin, home)))
            for origin in deployment.writers
            for home in deployment.writers
            if origin is not home
        ]
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def hold(self, route: Route, seconds: float, replies: bool = False) -> None:
        self.holds[route, replies] = time.monotonic() + seconds

    def cut(self, route: Route, spares_home: bool = False) -> None:
        """If it spares the home, that gets what was held back before it learns of the cut."""

        def abort() -> None:
            for ends in self.open.pop(route, ()):
                ends.origin.transport.abort()
                if not spares_home:
                    ends.home.transport.abort()

        self.loop.call_soon_threadsafe(abort)

    async def _listen(self, route: Route) -> asyncio.Server:
        server = await asyncio.start_server(partial(self._link, route), "127.0.0.1", 0)
        port = self.deployment.peer_port(route.home)
        self.deployment.firewall.redirect(route.origin, port, to=server.sockets[0].getsockname()[1])
        return server

    async def _link(
        self, route: Route, requests: asyncio.StreamReader, origin: asyncio.StreamWriter
    ) -> None:
        try:
            port = self.deployment.peer_port(route.home)
            replies, home = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            origin.transport.abort()
            return
        ends = Ends(origin, home)
        self.open[route].add(ends)
        await asyncio.gather(
            self._carry((route, False), requests, home), self._carry((route, True), replies, origin)
        )
        self.open[route].discard(ends)

    async def _carry(
        self, way: tuple[Route, bool], source: asyncio.StreamReader, sink: asyncio.StreamWriter
    ) -> None:
        """It reads on during a hold, so that a reset of the source loses nothing that was sent."""
        held: asyncio.Queue[bytes] = asyncio.Queue()

        async def receive() -> None:
            try:
                while data := await source.read(1 << 18):
                    held.put_nowait(data)
            except OSError:
                pass
            held.put_nowait(b"")

        async def deliver() -> None:
            while True:
                data = await held.get()
                while (wait := self.holds[way] - time.monotonic()) > 0:
                    await asyncio.sleep(wait)
                if not data or sink.transport.is_closing():
                    return sink.close()
                sink.write(data)

        await asyncio.gather(receive(), deliver())
