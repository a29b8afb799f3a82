"""Pipelines that a slow cluster needs longer for than redis-py's asyncio client waits to send them.

That client has one timeout for sending a whole pipeline, and then sends all of it again.
"""

import asyncio
import json
import multiprocessing
import os
import signal
import time
import unittest
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import redis.asyncio

MANIFEST = json.loads(Path(os.environ["MANIFEST"]).read_text())
PORT = int(os.environ["GATEWAY_PORT"])
PAUSE, TURN = 0.15, 0.003


def read_threads(pid: int, name: str) -> Iterator[str]:
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            yield (task / name).read_text()


def cpu_seconds(pid: int) -> float:
    return sum(int(text.split()[0]) for text in read_threads(pid, "schedstat")) / 1e9


def is_runnable(pid: int) -> bool:
    return any(text.rpartition(") ")[2].startswith("R") for text in read_threads(pid, "stat"))


def throttle(seconds: float) -> None:
    """Leaves the cluster a quorum for a fiftieth of the time, in pauses that fail no command.

    On a busy machine a replica can spend its whole turn waiting for a core, and ten such turns are
    an outage. So one that has work keeps its turn until it has had a core for that long.
    """
    end, pids = time.monotonic() + seconds, [node["pid"] for node in MANIFEST["nodes"][:2]]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    while True:
        time.sleep(PAUSE)
        owed = {pid: cpu_seconds(pid) + TURN for pid in pids}
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        if time.monotonic() >= end:
            return
        time.sleep(TURN)
        while owed:
            for pid in [it for it in owed if not is_runnable(it) or cpu_seconds(it) >= owed[it]]:
                os.kill(pid, signal.SIGSTOP)
                del owed[pid]
            time.sleep(TURN / 10)


async def read(client: redis.asyncio.Redis, keys: list[str]) -> list[bytes | str | None]:
    """Only fetches the evidence, so it may time out for as long as a busy machine needs."""
    end = time.monotonic() + 60
    while True:
        try:
            return await client.mget(keys)
        except redis.ResponseError as error:
            if not str(error).startswith("NOTAPPLIED") or time.monotonic() > end:
                raise


class LongPipelines(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        # It would record a stack for each of the client's futures.
        asyncio.get_running_loop().set_debug(False)

    async def increment(self, megabytes: int) -> Counter[str]:
        """Increments new keys once each in one pipeline, and counts the outcomes."""
        keys = [f"{self.id()}:{index}".ljust(1000, ".") for index in range(1000 * megabytes)]
        async with redis.asyncio.Redis(host="127.0.0.1", port=PORT) as client:
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.incr(key)
            # A thread would take the interpreter from the client, whose time is short.
            slow = multiprocessing.Process(target=throttle, args=[7])
            slow.start()
            replies = await pipeline.execute(raise_on_error=False)
            slow.join()
            self.assertEqual(slow.exitcode, 0)
            starts = range(0, len(keys), 1000)
            values = [value for at in starts for value in await read(client, keys[at : at + 1000])]
        return Counter(
            f"{str(reply).split()[0]} {int(value or 0)}"
            for reply, value in zip(replies, values, strict=True)
        )

    async def test_one_that_the_gateway_can_hold_is_applied_once(self) -> None:
        self.assertEqual(await self.increment(megabytes=25), {"1 1": 25_000})

    async def test_a_longer_one_is_cut_short_and_each_reply_is_true(self) -> None:
        outcomes = await self.increment(megabytes=100)
        self.assertLessEqual(set(outcomes), {"1 1", "NOTAPPLIED 0", "UNKNOWN 0", "UNKNOWN 1"})
        self.assertIn("1 1", outcomes)


if __name__ == "__main__":
    unittest.main(warnings="ignore")
