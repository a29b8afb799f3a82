"""Replies of the model that equal more than one real reply."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any


@dataclass(eq=False)
class AnyOrder:
    """The members of a set, or with `are_pairs` the fields of a hash."""

    items: Sequence[Any]
    are_pairs: bool = False

    def __eq__(self, seen: object) -> bool:
        if not isinstance(seen, tuple) or not all(isinstance(it, str) for it in seen):
            return False
        if not self.are_pairs:
            return sorted(self.items) == sorted(seen)
        return len(seen) % 2 == 0 and sorted(self.items) == sorted(zip(seen[::2], seen[1::2]))


@dataclass(eq=False)
class Milliseconds:
    """Its bounds are in seconds."""

    low: float
    high: float

    def __eq__(self, seen: object) -> bool:
        return isinstance(seen, int) and self.low * 1000 <= seen <= self.high * 1000


@dataclass(eq=False)
class Time:
    low: float
    high: float

    def __eq__(self, seen: object) -> bool:
        match seen:
            case str(seconds), str(micros) if seconds.isdigit() and micros.isdigit():
                return self.low <= int(seconds) + int(micros) / 1e6 <= self.high
        return False


class Anything:
    def __eq__(self, seen: object) -> bool:
        return True
