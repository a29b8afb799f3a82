"""Payments keep failing at their home, although three other gateways have room.

Trigger: the home shares one core with eight programs that never sleep.
--control leaves those out.
"""

from harness import verdict
from harness.crowded import pay_through_a_crowded_home

calls = pay_through_a_crowded_home().sent_in(6)
verdict(calls.failed() > 0, f"from the sixth second on, {calls}")
