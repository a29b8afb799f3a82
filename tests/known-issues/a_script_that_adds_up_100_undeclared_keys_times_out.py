"""A script that adds up the 100 keys that a set names always fails on an idle cluster 20 ms away.

Trigger: it raises an error for a key that it has yet to be shown, so each run finds one more key.
--control takes such a key for 0, so that one run finds them all.
"""

from harness import CONTROL, Gateway, Lab, verdict

cluster, names = Lab(20), [f"balance/{n}" for n in range(100)]
writer = Gateway(cluster, is_patient=True).connect()
writer.store([*(("SET", name, 5) for name in names), ("SADD", "accounts", *names)])
source = f"""
    local sum = 0
    for _, name in ipairs(redis.call('SMEMBERS', KEYS[1])) do
        sum = sum + (redis.call('GET', name) {"or 0" * CONTROL})
    end
    return sum
"""
gateway = Gateway(cluster)
replies = [gateway.connect("redis-py")("EVAL", source, 1, "accounts") for _ in range(3)]
verdict(500 not in replies, f"three tries gave {replies}")
