"""A script that decodes every 50th line of a long list always fails on an idle cluster 30 ms away.

Trigger: it raises an error for a line whose page it has yet to be shown, so each run finds one page.
--control takes such a line for 0, so that one run finds them all.
"""

import json

from harness import CONTROL, Gateway, Lab, verdict

source = f"""
    local sum = 0
    for index = 0, 3950, 50 do
        local line = redis.call('LINDEX', KEYS[1], index)
        if {"line ~= ''" if CONTROL else "true"} then sum = sum + cjson.decode(line).amount end
    end
    return sum
"""
cluster, lines = Lab(30), [json.dumps({"amount": 1, "order": "x" * 55})] * 20
writer = Gateway(cluster, is_patient=True).connect()
for _ in range(200):
    writer.store([("RPUSH", "history", *lines)])
gateway = Gateway(cluster)
replies = [gateway.connect("redis-py")("EVAL", source, 1, "history") for _ in range(3)]
verdict(80 not in replies, f"three tries gave {replies}")
