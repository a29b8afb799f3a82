"""What the callers record, and what the keys hold at the end.

Every key only grows, so its last value gives the order of its writes. A log is a string to which
operations append their ids. An account is a balance and a list, which only payments write.
"""

import math
import zlib
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

ID_BYTES = 8
SHOPS = [f"shop{n}" for n in range(20)]
PAYERS = [f"payer{n}" for n in range(200)]
ACCOUNTS = SHOPS + PAYERS
# An operation is lost if its connection ended before its reply.
Outcome = Literal["unsent", "ok", "refused", "unknown", "lost"]


def first_balance(account: str) -> int:
    """A tenth of the payers soon run out of money."""
    if account in SHOPS:
        return 0
    return 3000 if account.endswith("7") else 10**9


def checksum(text: str) -> int:
    return zlib.crc32(text.encode())


class Order(NamedTuple):
    name: str
    payer: str
    shop: str
    cents: int


class Prefix(NamedTuple):
    """What a read saw of a log. STRLEN gives no checksum."""

    size: int
    checksum: int | None = None


class Balance(NamedTuple):
    cents: int


class Statement(NamedTuple):
    """A balance, the length of its list, and the checksum of that list's last `tail` entries."""

    cents: int
    length: int
    tail: int
    checksum: int


Seen = Prefix | Balance | Statement


@dataclass(slots=True)
class Operation:
    # One caller's ids rise.
    id: str
    kind: str
    connection: str = ""
    pipeline: str = ""
    # How many operations were sent in one piece with it, itself included.
    piece: int = 1
    began: float = math.inf
    ended: float = math.inf
    outcome: Outcome = "unsent"
    error: str = ""
    # A reply that its command can't have.
    oddity: str = ""
    # The size that each log was said to have after the append.
    writes: dict[str, int | None] = field(default_factory=dict)
    reads: dict[str, Seen] = field(default_factory=dict)
    order: Order | None = None
    # What the payment's script returned.
    verdict: str = ""
    # What TIME gave, on the monotonic clock.
    time: float | None = None

    def is_in_doubt(self) -> bool:
        return self.outcome in ("unknown", "lost")


@dataclass
class History:
    operations: list[Operation]
    logs: dict[str, str]
    entries: dict[str, list[str]]
    balances: dict[str, int]
    # The record that the payment's script keeps of each order.
    receipts: dict[str, str]
