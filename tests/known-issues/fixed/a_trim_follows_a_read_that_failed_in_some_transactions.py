"""A pipeline's LTRIM empties a list whose LRANGE has passed the limit on a reply.

Trigger: that read is in a script inside MULTI, in a script that does not declare its key, or in a
transaction that also writes another key. With --control it is a plain LRANGE.
"""

from harness import CONTROL, Cluster, Command, Gateway, errors, need, transaction, verdict

READ: Command = ("LRANGE", "log", 0, -1)
SCRIPT = "return redis.call('LRANGE', KEYS[1] or ARGV[1], 0, -1)"
CASES: list[list[Command]] = [
    transaction(("EVAL", SCRIPT, 1, "log")),
    [("EVAL_RO", SCRIPT, 0, "log")],
    transaction(READ, ("INCR", "n")),
]

gateway, lost = Gateway(Cluster(), is_patient=True), 0
for read in [[READ]] if CONTROL else CASES:
    redis = gateway.connect("redis-py")
    redis.insist("DEL", "log")
    for _ in range(18):
        redis.insist("RPUSH", "log", *["x" * 100_000] * 10)
    replies = redis.pipeline([*read, ("LTRIM", "log", 180, -1)])[:-1]
    need(errors(replies), "the read did not fail")
    lost += gateway.connect().insist("LLEN", "log") == 0
verdict(lost > 0, f"the list was trimmed unread in {lost} cases")
