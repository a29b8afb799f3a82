"""A script that decodes the oldest line of 40 lists always fails on an idle cluster 30 ms away.

Trigger: the lists are long, so those lines are in pages, and each run finds one more page.
--control keeps the lists short.
"""

import json

from harness import CONTROL, Gateway, Lab, verdict

SOURCE = """
    local sum = 0
    for _, key in ipairs(KEYS) do sum = sum + cjson.decode(redis.call('LINDEX', key, 0)).amount end
    return sum
"""
cluster, keys = Lab(30), [f"history/{n}" for n in range(40)]
lines = [json.dumps({"amount": 1, "order": "x" * 55})] * (20 if CONTROL else 100)
Gateway(cluster, is_patient=True).connect().store([("RPUSH", key, *lines) for key in keys])
gateway = Gateway(cluster)
replies = [gateway.connect("redis-py")("EVAL", SOURCE, len(keys), *keys) for _ in range(4)]
verdict(40 not in replies, f"four tries gave {replies}")
