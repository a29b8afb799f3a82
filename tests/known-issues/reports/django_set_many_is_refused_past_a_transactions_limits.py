"""Django's `cache.set_many` fails on values that `cache.set` takes, though the manual says that the cache works.

Trigger: plain use of Django's own Redis cache with default settings: `set_many` of ten pages of 30 kB, and of 1,100 small values.
What happens: Django sends MULTI, MSET, an EXPIRE for each key, and EXEC. That is a transaction, so 256 KiB of values or 1,024 keys
are the limit, and the call raises ResponseError. Django has no setting that avoids the transaction.
Right: it works, or docs/redis-clients.md names the limit beside `cache.clear()`. With $QUORATE_SRC set, a mention of `set_many`
there passes.
Control: the same values, each by `cache.set`.
It needs Django and redis-py.
"""

import os
from pathlib import Path

from lib_reports import CONTROL, Cluster, finish


def main():
    import redis
    from django.core.cache.backends.redis import RedisCache

    if (
        "QUORATE_SRC" in os.environ
        and "set_many" in Path(os.environ["QUORATE_SRC"], "docs/redis-clients.md").read_text()
    ):
        return False, "the manual names the limit"
    with Cluster() as cluster:
        cache, failures = RedisCache(f"redis://127.0.0.1:{cluster.gateway().ready().port}", {}), []
        for count, size in [(10, 30_000), (1100, 10)]:
            values = {f"{size}:{number}": "x" * size for number in range(count)}
            try:
                [cache.set(*pair) for pair in values.items()] if CONTROL else cache.set_many(values)
                assert cache.get_many(list(values)) == values
            except redis.ResponseError as error:
                failures.append(f"{count} values of {size} B: {str(error)[-110:]}")
        return failures, "; ".join(failures) or "every value was stored"


finish(main)
