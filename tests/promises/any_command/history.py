"""What the callers record. The load is divided into cells, which are a few keys and their callers.

A recorded command is a tuple of words, in which a key is a `Key`. Each value that a caller writes
has a unique token, and `~` in a recorded word stands for PAD bytes. Three commands are the
record's own:

    (IF, key, commands, commands)   in a script, runs the first commands if the key exists
    (EVAL, commands)                a script inside MULTI
    (DUMP, key)                     the key's whole state, as an export or the change stream has it
"""

import math
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, Literal

from bare import Error

PAD = 150
TOKEN = re.compile(r"t[0-9a-f]{5}")
# Every key's name has this, and no server may ever store it.
SECRET = "SECRETKEY"
READS = {
    *["GET", "STRLEN", "MGET", "EXISTS", "TYPE", "PEXPIRETIME", "PTTL", "DUMP", "TIME", "PING"],
    *["LLEN", "LRANGE", "LINDEX", "LPOS", "HGETALL", "SMEMBERS", "ZRANGE", "WATCH"],
}

Command = tuple[Any, ...]
# These are one command; a MULTI, script or export; a WATCH; the MULTI behind a WATCH; and a line of
# the change stream.
Form = Literal["single", "block", "watch", "watched", "line"]
Outcome = Literal["unsent", "ok", "refused", "unknown"]


class Key(int):
    """The number of a key in its cell."""


def tokens(anything: object) -> set[str]:
    return set(TOKEN.findall(repr(anything)))


def short(anything: object) -> str:
    text = re.sub("~{4,}", lambda found: f"~*{len(found[0])}", str(anything))
    return text if len(text) < 500 else f"{text[:250]}...{text[-250:]}"


def flatten(commands: tuple[Command, ...]) -> Iterator[Command]:
    """Every plain command that may run."""
    for command in commands:
        match command:
            case "IF", key, present, absent:
                yield "EXISTS", key
                yield from flatten(present + absent)
            case "EVAL", inner:
                yield from flatten(inner)
            case _:
                yield command


def keys_of(command: Command) -> list[Key]:
    return [word for word in command if isinstance(word, Key)]


@dataclass(eq=False, repr=False, slots=True)
class Operation:
    form: Form
    commands: tuple[Command, ...]
    is_script: bool = False
    # The tokens that were made for it.
    made: tuple[str, ...] = ()
    # Both are on the wall clock. An unknown operation ended when its gateway answered or went away.
    began: float = 0
    ended: float = math.inf
    outcome: Outcome = "unsent"
    reply: Any = None
    error: str = ""
    port: int = 0
    library: str = ""
    # Operations that were sent in one piece share its number and its size in bytes.
    piece: int = 0
    piece_size: int = 0
    # Its caller closed the connection, or its own direction of that, before the reply.
    is_given_up: bool = False
    # The SETTLE of each key with which its caller then ended it.
    settles: dict[Key, "Operation"] = field(default_factory=dict)
    # An EXEC has its WATCH here, and that `guards` it if the EXEC may have run.
    watch: "Operation | None" = None
    guards: bool = False
    # QUORATE.RESOLVE said that it had.
    has_committed: bool = False
    # Its gateway's clock may have been so many seconds off.
    skew: float = 0

    @property
    def name(self) -> str:
        return str(self.commands[0][0]) if self.form == "single" else ""

    def flat(self) -> Iterator[Command]:
        return flatten(self.commands)

    def writes(self) -> bool:
        return any(command[0] not in READS for command in self.flat())

    def answers(self) -> Iterator[tuple[Command, Any]]:
        """Each command of a successful operation, with its reply."""
        return zip(self.commands, self.reply if self.form in ("block", "watched") else [self.reply])

    def __repr__(self) -> str:
        return (
            f"<{self.port} {self.library} {self.began:.3f}-{self.ended:.3f} {self.form} "
            f"{short(self.commands)} -> {self.outcome} {short(self.reply)} {self.error[:160]}>"
        )


# Operations that must take effect in this order.
Chain = list[Operation]


@dataclass
class Cell:
    name: str
    # What each hot key is mostly used as. The cold keys behind them are strings.
    uses: list[str]
    keys: int
    has_deadlines: bool
    began: float
    ended: float = math.inf
    chains: list[Chain] = field(default_factory=list)

    @property
    def hot(self) -> int:
        return len(self.uses)

    def operations(self) -> Iterator[Operation]:
        return (it for chain in self.chains for it in chain)

    def key(self, number: int) -> str:
        return f"{SECRET}{self.name}/{number}"

    def to_wire(self, word: Any) -> Any:
        if isinstance(word, tuple):
            return [self.to_wire(each) for each in word]
        return self.key(word) if isinstance(word, Key) else str(word).replace("~", "." * PAD)

    def from_wire(self, reply: Any) -> Any:
        if isinstance(reply, Error):
            return "-" + reply.split()[0]
        if isinstance(reply, list):
            return tuple(map(self.from_wire, reply))
        if not isinstance(reply, str):
            return reply
        if reply.startswith(f"{SECRET}{self.name}/"):
            return int(reply.split("/")[1])
        return reply.replace("." * PAD, "~")
