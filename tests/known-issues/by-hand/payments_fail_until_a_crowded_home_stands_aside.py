"""Payments fail at their home for a second or two, although three other gateways have room.

Trigger: the home shares one core with eight programs that never sleep.
--control leaves those out.
"""

from harness import verdict
from harness.crowded import pay_through_a_crowded_home

calls = pay_through_a_crowded_home()
verdict(calls.failed() > 0, str(calls))
