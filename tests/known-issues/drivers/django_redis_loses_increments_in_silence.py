"""With django-redis, `cache.incr` confirms increments that are lost. No fault, and no error.

The backend sends EVAL. It takes any error reply for a number that is too large, and then does TTL, GET
and SET instead. Eight threads raise one counter 50 times each.

Needs django and django-redis. --control runs on a Valkey or Redis server. --builtin uses Django's own
backend, and --alone one thread.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from lib_drivers import run, server


def main():
    import django.conf
    from redis.backoff import NoBackoff
    from redis.retry import Retry

    with server() as port:
        no_retries = {"retry": Retry(NoBackoff(), 0)}
        backend = {
            "BACKEND": "django_redis.cache.RedisCache",
            "OPTIONS": {"CONNECTION_POOL_KWARGS": no_retries},
        }
        if "--builtin" in sys.argv:
            backend = {
                "BACKEND": "django.core.cache.backends.redis.RedisCache",
                "OPTIONS": no_retries,
            }
        django.conf.settings.configure(
            CACHES={"default": {"LOCATION": f"redis://127.0.0.1:{port}/0", **backend}}
        )
        from django.core.cache import cache

        def increment(_):
            try:
                return cache.incr("attempts")
            except Exception:
                return None

        cache.set("attempts", 0, 600)
        with ThreadPoolExecutor(1 if "--alone" in sys.argv else 8) as pool:
            results = list(pool.map(increment, range(400)))
        confirmed, counter = len(results) - results.count(None), cache.get("attempts")
    return (
        counter < confirmed,
        f"{confirmed} increments were confirmed and {results.count(None)} failed, and the counter is {counter}",
    )


run(main)
