"""One job, for both of the queues that queues.py runs. BROKER_PORT is their gateway's."""

import os
import time

import celery  # type: ignore[import-untyped]
import dramatiq
import redis
from dramatiq.brokers.redis import RedisBroker

URL = f"redis://127.0.0.1:{os.environ['BROKER_PORT']}"
# This gateway is never killed.
RECORD = redis.Redis("127.0.0.1", int(os.environ["GATEWAY_PORT"]))


def job(run: str, name: str) -> None:
    RECORD.sadd(f"{run}/begun", name)
    while name == "slow" and not RECORD.exists(f"{run}/go"):
        time.sleep(0.05)
    RECORD.sadd(f"{run}/done", name)


app = celery.Celery(broker=URL)
app.conf.update(worker_enable_remote_control=False, task_acks_late=True)
celery_job = app.task(name="job")(job)

dramatiq.set_broker(RedisBroker(url=URL))  # type: ignore[no-untyped-call]
dramatiq_job = dramatiq.actor(job)
