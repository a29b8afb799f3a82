"""What the callers record. Each key is a log of unique tokens, in a string or a list."""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

from bare import Error

TOKEN_BYTES = 8


def is_list(key: str) -> bool:
    return key.startswith("list")


def tokens_in(key: str, size: int) -> int:
    """How many tokens a key has, if its length is `size`."""
    return size if is_list(key) else size // TOKEN_BYTES


@dataclass
class Write:
    token: str
    kind: str
    keys: list[str]
    connection: str
    is_named: bool
    # The tokens of the writes that are ahead of it in its pipeline.
    ahead: list[str]
    began: float
    ended: float = math.inf
    reply: Any = None
    # What QUORATE.RESOLVE said.
    has_committed: bool | None = None

    @property
    def outcome(self) -> str:
        if isinstance(self.reply, Error):
            return self.reply.split()[0]
        return "lost" if self.ended == math.inf else "ok"


class Read(NamedTuple):
    key: str
    tokens: int
    began: float
    ended: float


class Settled(NamedTuple):
    """A key had so many tokens once a write that was in doubt had been ended."""

    key: str
    tokens: int
    token: str


Record = Write | Read | Settled


@dataclass
class History:
    records: list[Record]
    logs: dict[str, list[str]]

    def writes(self) -> list[Write]:
        return [it for it in self.records if isinstance(it, Write)]
