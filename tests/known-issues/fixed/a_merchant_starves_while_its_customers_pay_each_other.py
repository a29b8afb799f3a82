"""A busy merchant loses most of its payments, while those among its customers nearly all succeed.

Trigger: its payments are merged, and so wait for hundreds of payers, of which others hold some.
--control gives it customers of its own.
"""

import random
import time

from harness import CONTROL, Gateway, Lab, need, verdict
from harness.crowd import Crowd, payment


def someone(kind: str) -> str:
    return f"{kind}{random.randrange(50_000)}"


cluster = Lab(2)
gateways = [Gateway(cluster) for _ in range(4)]
sales = Crowd(
    lambda _: [payment(someone("b" if CONTROL else "a"), "shop")], gateways, 2000, 22, 600
)
time.sleep(5)
gifts = Crowd(lambda _: [payment(someone("a"), someone("a"))], gateways, 3000, 16)
own, others = sales.wait(), gifts.wait().sent_in(2)
need(not own.sent_in(2, 4).failed(), "its payments failed before the others began")
own = own.sent_in(gifts.start - sales.start + 2)
has_starved = own.served() / len(own) < others.served() / len(others) / 2
verdict(has_starved, f"of the merchant's payments, {own}. Of the others, {others}")
