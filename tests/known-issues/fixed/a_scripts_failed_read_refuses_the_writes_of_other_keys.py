"""An EVAL whose read passes the limit on a reply gets the pipeline's writes of other keys refused.

With --control the same script is sent with EVAL_RO.
"""

from harness import CONTROL, Cluster, Command, Gateway, errors, need, verdict

redis = Gateway(Cluster(), is_patient=True).connect("ioredis")
for _ in range(18):
    redis.insist("RPUSH", "log", *["x" * 100_000] * 10)
source = "return #redis.call('LRANGE', KEYS[1], 0, -1)"
read: Command = ("EVAL_RO" if CONTROL else "EVAL", source, 1, "log")
first, *replies = redis.pipeline([read, *[("SET", f"other{it}", 1) for it in range(20)]])
need(errors([first]), "the read did not fail")
refused = errors(replies)
verdict(bool(refused), f"{len(refused)} of 20 writes of other keys were refused: {refused[:1]}")
