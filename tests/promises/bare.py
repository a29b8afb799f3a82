"""A bare RESP2 connection, for what a Redis library won't do.

Its caller can stay unnamed, send while it reads, close one direction, and see each error's text.
"""

import re
import socket
from collections.abc import Iterable, Sequence
from typing import Any

PATIENCE = 100
# How the errors of a write begin that did not take effect, or may have.
FAILURES = ("UNKNOWN", "NOTAPPLIED", "EXECABORT")


class Error(str):
    """An error reply."""


def transaction_in(error: str) -> str | None:
    """The id that an unknown outcome gives for QUORATE.RESOLVE."""
    found = re.search(r"QUORATE\.RESOLVE (\S+)", error)
    return found[1] if found else None


class Connection:
    """It never sends anything again. If the gateway goes away, a call raises `OSError`."""

    def __init__(self, port: int, library: str = "") -> None:
        self.library = library
        self.socket = socket.create_connection(("127.0.0.1", port), PATIENCE)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.id = self.call("CLIENT", "ID")
        if library:
            self.call("CLIENT", "SETINFO", "LIB-NAME", library)

    def close(self) -> None:
        self.input.close()
        self.socket.close()

    def send(self, commands: Iterable[Sequence[object]]) -> None:
        """The words must be ASCII."""
        text = "".join(
            f"*{len(words)}\r\n"
            + "".join(f"${len(word)}\r\n{word}\r\n" for word in map(str, words))
            for words in commands
        )
        self.socket.sendall(text.encode("ascii"))

    def read(self) -> Any:
        line = self.input.readline().decode()
        if not line.endswith("\n"):
            raise ConnectionError("closed")
        match line[0], line[1:-2]:
            case "$" | "*", "-1":
                return None
            case "$", length:
                data = self.input.read(int(length) + 2)
                if len(data) < int(length) + 2:
                    raise ConnectionError("closed")
                return data[:-2].decode()
            case "*", count:
                return [self.read() for _ in range(int(count))]
            case ":", number:
                return int(number)
            case "-", text:
                return Error(text)
            case _, text:
                return text

    def call(self, *words: object) -> Any:
        self.send([words])
        return self.read()

    def failure_in(self, reply: object) -> Error | None:
        """A caller that is named redis-rs gets the failure of an EXEC inside an array."""
        if self.library == "redis-rs" and isinstance(reply, list) and reply:
            reply = reply[0]
        return reply if isinstance(reply, Error) and reply.startswith(FAILURES) else None
