"""One job, for both of the queues that queues.py runs. BROKER_PORT is their gateway's."""

import os
import time
from pathlib import Path
from typing import Any

import celery  # type: ignore[import-untyped]
import dramatiq
import redis

URL = f"redis://127.0.0.1:{os.environ['BROKER_PORT']}"
# This gateway is never killed.
RECORD = redis.Redis("127.0.0.1", int(os.environ["GATEWAY_PORT"]))


def job(run: str, name: str) -> None:
    RECORD.sadd(f"{run}/begun", name)
    while name == "slow" and not RECORD.exists(f"{run}/go"):
        time.sleep(0.05)
    RECORD.sadd(f"{run}/done", name)


def touch(path: str) -> None:
    Path(path).touch()


app = celery.Celery(broker=URL)
app.conf.update(worker_enable_remote_control=False, task_acks_late=True)
celery_job = app.task(name="job")(job)
celery_touch = app.task(name="touch")(touch)

PAGE = Path(__file__).resolve().parents[2] / "docs/redis-clients.md"
recipe: dict[str, Any] = {}
exec(PAGE.read_text().split("```python\n")[1].split("```")[0], recipe)  # noqa: S102
# Every call tidies up, where one in a thousand would by default.
broker = recipe["quorate_broker"](url=URL, maintenance_chance=1_000_000, heartbeat_timeout=5000)
dramatiq.set_broker(broker)
dramatiq_job = dramatiq.actor(job)
