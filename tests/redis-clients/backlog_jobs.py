"""The Celery application of backlogs.py. Its environment names the broker and the transport."""

import os

import celery  # type: ignore[import-untyped]
import redis

URL = os.environ["BACKLOG_URL"]
app = celery.Celery(broker=URL)
app.conf.update(
    worker_enable_remote_control=False,
    task_acks_late=True,
    broker_transport=os.environ["BACKLOG_TRANSPORT"],
)


def job(name: int, _padding: str) -> None:
    with redis.Redis.from_url(URL) as client:
        client.sadd("done", name)


app.task(name="job")(job)
