"""Pipelines on a cache lose most of their rate, or fail, from the moment that its keys expire.

Trigger: the keys get two seconds in place of an hour. One that expires fails its whole attempt.
--control keeps the hour.
"""

import random

from harness import CONTROL, Command, Gateway, Lab, need, verdict
from harness.crowd import Calls, Crowd


def measure(prefix: str, lifetime: int, seconds: int) -> Calls:
    def command() -> Command:
        key = f"{prefix}/{random.randrange(5000)}"
        return ("GET", key) if random.randrange(6) else ("SET", key, "v" * 100, "EX", lifetime)

    return Crowd(lambda _: [command() for _ in range(32)], [gateway], 48, seconds).wait().sent_in(3)


gateway = Gateway(Lab(2))
before, after = measure("first", 3600, 8), measure("second", 3600 if CONTROL else 2, 20)
need(not before.failed(), "commands failed with long lifetimes")
kept = (after.served() / 17) / (before.served() / 5)
verdict(
    after.failed() > 0 or kept < 0.5, f"the pipelines kept {kept:.0%} of their rate, and {after}"
)
