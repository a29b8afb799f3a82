"""The model's keys, as one operation sees and changes them."""

from collections.abc import Sequence
from typing import Any, NamedTuple

from .history import Operation
from .replies import Milliseconds

# How far a deadline may be off, in seconds.
SLACK = 0.003


class WrongType(Exception):
    pass


class Deadline(NamedTuple):
    """A lifetime begins somewhere within its operation, so only bounds are known."""

    earliest: float
    latest: float

    def as_reply(self) -> Milliseconds:
        return Milliseconds(self.earliest - SLACK, self.latest + SLACK)


class Value(NamedTuple):
    kind: str
    # A string, or a tuple: a list's elements, or the sorted members or pairs of another kind.
    data: Any
    deadline: Deadline | None = None

    def as_dump(self) -> tuple[object, ...]:
        return self.kind, self.data, self.deadline and self.deadline.as_reply()


Values = tuple[Value | None, ...]


class Keyspace:
    """`guesses` says which deadlines in doubt have passed, in the order in which they are met."""

    def __init__(self, values: Values, operation: Operation, guesses: Sequence[bool] = ()) -> None:
        self.values, self.operation, self.guesses = list(values), operation, guesses
        self.doubts = 0
        self.has_passed: dict[Deadline, bool] = {}
        self.written: set[int] = set()
        # Values that were deleted or replaced whole.
        self.gone: list[Value] = []

    def _judge(self, deadline: Deadline) -> bool:
        if self.operation.ended < deadline.earliest - SLACK:
            return False
        if self.operation.began > deadline.latest + SLACK:
            return True
        self.doubts += 1
        return self.doubts <= len(self.guesses) and self.guesses[self.doubts - 1]

    def get(self, key: int, kind: str | None = None) -> Value | None:
        value = self.values[key]
        if value and value.deadline:
            if value.deadline not in self.has_passed:
                self.has_passed[value.deadline] = self._judge(value.deadline)
            if self.has_passed[value.deadline]:
                self.put(key, None)
                return None
        if kind and value and value.kind != kind:
            raise WrongType
        return value

    def data(self, key: int, kind: str, absent: Any = ()) -> Any:
        value = self.get(key, kind)
        return value.data if value else absent

    def put(self, key: int, value: Value | None) -> None:
        old = self.values[key]
        if old and (not value or value.kind == "string" or value.kind != old.kind):
            self.gone.append(old)
        self.values[key] = value
        self.written.add(key)

    def edit(self, key: int, kind: str, data: Any) -> None:
        """The key keeps its deadline, and is deleted if nothing is left."""
        old = self.values[key]
        if old.data != data if old else data:
            self.put(key, Value(kind, data, old.deadline if old else None) if data else None)

    def new_deadline(self, unit: str, amount: int) -> Deadline:
        seconds, it = amount / 1000, self.operation
        if unit == "PXAT":
            return Deadline(seconds, seconds)
        deadline = Deadline(it.began + seconds, it.ended + seconds + it.skew)
        self.has_passed[deadline] = False
        return deadline
