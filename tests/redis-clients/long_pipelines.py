"""Pipelines that a slow cluster needs longer for than redis-py's asyncio client waits to send them.

That client has one timeout for sending a whole pipeline, and then sends all of it again.
"""

import json
import os
import signal
import threading
import time
import unittest
from collections import Counter
from pathlib import Path

import redis.asyncio

MANIFEST = json.loads(Path(os.environ["MANIFEST"]).read_text())
PORT = int(os.environ["GATEWAY_PORT"])


def throttle(seconds: float) -> None:
    """Leaves the cluster a quorum for a fiftieth of the time, in pauses that fail no command."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for which, duration in [(signal.SIGSTOP, 0.15), (signal.SIGCONT, 0.003)]:
            for node in MANIFEST["nodes"][:2]:
                os.kill(node["pid"], which)
            time.sleep(duration)


class LongPipelines(unittest.IsolatedAsyncioTestCase):
    async def increment(self, megabytes: int) -> Counter[str]:
        """Increments new keys once each in one pipeline, and counts the outcomes."""
        keys = [f"{self.id()}:{index}".ljust(1000, ".") for index in range(1000 * megabytes)]
        async with redis.asyncio.Redis(host="127.0.0.1", port=PORT) as client:
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.incr(key)
            slow = threading.Thread(target=throttle, args=[7])
            slow.start()
            replies = await pipeline.execute(raise_on_error=False)
            slow.join()
            starts = range(0, len(keys), 1000)
            values = [value for at in starts for value in await client.mget(keys[at : at + 1000])]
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
