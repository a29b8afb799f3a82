"""Lying servers. They are the example `faulty-replica` of quorate-lab."""

from pathlib import Path

from harness import QUORATE, Process

liars: list[Process] = []


def corrupt(replica: Process, *mode: str | int) -> None:
    replica.stop()
    program = QUORATE.parent / "examples/faulty-replica"
    replica.start(str(program), replica.words[-1], *map(str, mode))
    liars.append(replica)


def give_cue() -> None:
    """Some modes are honest until this is called."""
    Path("cue").touch()


def has_lied(replica: Process) -> bool:
    return "lied" in replica.log().splitlines()
