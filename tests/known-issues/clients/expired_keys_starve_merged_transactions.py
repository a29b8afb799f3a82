"""No fault: transactions that share a key stop committing when each also touches a key of its own that has expired.

The usual rate limiter with a total, from redis-py with a pool and retries off, RATE times a second:
    MULTI / INCR total / INCR rate:USER / EXPIRE rate:USER 60 / EXEC
Each user's last window has ended. --control: the windows have not ended. --rtt MS and --rate N change the setting.
"""

import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis
import redis.backoff
import redis.retry
from lib_clients import CONTROL, Cluster, need, run

option = lambda name, default: (
    int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default
)
RTT, RATE, SECONDS = option("--rtt", 10), option("--rate", 60), 8


def main():
    with Cluster(rtt=RTT) as cluster:
        gateway = cluster.gateway().ready()
        users, conn = range(RATE * SECONDS), gateway.conn()
        lifetime = 600_000 if CONTROL else 500
        need(
            set(conn.pipeline([("SET", f"rate:{n}", 1, "PX", lifetime) for n in users])) == {"OK"},
            "the keys are written",
        )
        time.sleep(1.5)
        client = redis.Redis(
            port=gateway.port,
            max_connections=2000,
            retry=redis.retry.Retry(redis.backoff.NoBackoff(), 0),
        )

        def request(user):
            began = time.monotonic()
            try:
                client.pipeline().incr("total").incr(f"rate:{user}").expire(
                    f"rate:{user}", 60
                ).execute()
                return "ok", time.monotonic() - began
            except redis.ResponseError as error:
                return str(error)[:80], time.monotonic() - began

        with ThreadPoolExecutor(2000) as pool:
            began, calls = time.monotonic(), []
            for user in users:
                time.sleep(max(0, began + user / RATE - time.monotonic()))
                calls.append(pool.submit(request, user))
        results = [call.result() for call in calls]
        counts = collections.Counter(outcome for outcome, _ in results)
        median = sorted(took for _, took in results)[len(results) // 2]
        text = f"{counts['ok']} of {len(results)} committed, median {median * 1000:.0f} ms, total = {conn('GET', 'total')}; {dict(counts)}"
        return counts["ok"] < 0.7 * len(results), text


run(main)
