"""A rebooted member never merges its own keys, while those that its group gains don't fit in memory.

Trigger: one of two groups is being removed. The member misses overwrites, which need no memory.
--control has no change of servers, and fills the same memory with the group's own keys.
"""

from harness import CONTROL, Cluster, Gateway, eventually, verdict, wait_until

cluster = Cluster(groups=2, tuning="memory_bytes = 4000000")
kept, gateway = cluster.group(0), Gateway(cluster, True, ["--unordered-pipelines"])
member, saved = kept[0], []
for at in range(0, 80_000 if CONTROL else 50_000, 500):
    replies = gateway.connect("redis-py").pipeline([("SET", at + n, "old") for n in range(500)])
    saved += [at + n for n, reply in enumerate(replies) if reply == b"OK"]
if not CONTROL:
    cluster.begin_to_keep_only(kept)
wait_until("the memory is full", lambda: all(it.gauge("index_percent") >= 99 for it in kept))
# A merge that ends before the copy's first refusal escapes.
for turn in range(1, 9):
    member.reboot()
    for at in range(0, 30_000, 500):
        gateway.connect("redis-py").pipeline([("SET", key, turn) for key in saved[at : at + 500]])
    member.start()
    if not eventually(lambda: member.gauge("voting"), 45):
        verdict(True, f"after reboot {turn} it did not vote for 45 s")
verdict(False, "it voted after each reboot")
