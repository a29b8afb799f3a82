"""Is a write that was saved under WATCH lost, beside redis.asyncio and redis-rs?

Each caller appends a mark of its own to its library's value. $REDIS_RS is the program in redis-rs/.
With $MANAGER set, that uses a ConnectionManager, which the manual forbids.
"""

import asyncio
import os
import subprocess
import threading
from contextlib import suppress
from functools import partial

import redis.asyncio
from harness import Cluster, Gateway, verdict
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff

from troubles import beside_faults

cluster = Cluster()
gateways, saved = [Gateway(cluster), Gateway(cluster)], list[str]()


async def append(client: redis.asyncio.Redis, name: str, done: threading.Event) -> None:
    for number in range(10**9):
        if done.is_set():
            return
        with suppress(redis.RedisError):
            async with client.pipeline() as pipe:
                await pipe.watch("marks")
                marks = str(await pipe.get("marks"))
                await asyncio.sleep(0.02)
                pipe.multi()  # type: ignore[no-untyped-call]
                pipe.set("marks", f"{marks} {name}-{number}")
                await pipe.execute()
                saved.append(f"{name}-{number}")
        await asyncio.sleep(0.02)


def in_python(port: int, done: threading.Event) -> None:
    async def both() -> None:
        stock = redis.asyncio.Redis(port=port, decode_responses=True)
        advised = redis.asyncio.Redis(port=port, decode_responses=True, retry=Retry(NoBackoff(), 0))
        await asyncio.gather(append(stock, f"s{port}", done), append(advised, f"a{port}", done))

    asyncio.run(both())


def in_rust(port: int, done: threading.Event) -> None:
    with open(f"{port}.marks", "w+") as marks:
        with subprocess.Popen([os.environ["REDIS_RS"], str(port)], stdout=marks) as program:
            done.wait()
            program.kill()
        marks.seek(0)
        saved.extend(marks.read().split())


gateways[0].connect().insist("MSET", "marks", "", "rust", "")
callers = [partial(run, it.port) for it in gateways for run in (in_python, in_rust)]
faults = beside_faults(cluster, gateways, callers, 90)
last = Gateway(cluster).connect()
values = [last.insist("SETTLE", key) for key in ("marks", "rust")]
lost = set(saved) - {mark for it in values if isinstance(it, bytes) for mark in it.decode().split()}
in_rs = sum(mark.startswith("r") for mark in saved)
verdict(
    bool(lost), f"{faults} faults, {len(saved)} saved, {in_rs} by redis-rs, lost {sorted(lost)}"
)
