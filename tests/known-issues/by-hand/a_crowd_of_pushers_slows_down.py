"""Callers that push to one list through eight gateways get under 80% of the rate that 500 get.

Trigger: there are 5,000 of them.
--control has 500 again.
"""

from harness import CONTROL, Cluster, Gateway, verdict
from harness.crowd import Calls, Crowd


def push(key: str, callers: int) -> Calls:
    return Crowd(lambda _: [("RPUSH", key, "x" * 200)], gateways, callers, 13).wait().sent_in(3)


cluster = Cluster(faults=3)
gateways = [Gateway(cluster) for _ in range(8)]
for turn in range(1 if CONTROL else 6):
    few, many = push(f"few/{turn}", 500), push(f"many/{turn}", 500 if CONTROL else 5000)
    kept, is_unknown = many.served() / few.served(), any("UNKNOWN" in call.error for call in many)
    if has_shown := kept < 0.8 or is_unknown:
        break
verdict(has_shown, f"in try {turn + 1} they got {kept:.0%} of the rate, and {many}")
