"""Adds to a cell's record what can be learned once the faults are over."""

import random

from bare import transaction_in
from nemesis import Note
from rig import Link, Process, wait_until

from .caller import Session
from .history import Cell, Command, Key
from .plans import single

# How wrong a gateway's clock can be, in seconds, before the gateway refuses to judge deadlines.
TOLERATED_SKEW = 2.2
# A gateway's fault is over within so many seconds.
LONGEST_FAULT = 8
ORDERLY_STOPS = {"stop gateway", "restart gateway"}
LOOKS: list[Command] = [
    ("PEXPIRETIME",),
    ("GET",),
    ("LRANGE", 0, -1),
    ("HGETALL",),
    ("SMEMBERS",),
    ("ZRANGE", 0, -1),
]


def read_all_keys(cell: Cell, gateway: Process) -> None:
    session = Session(cell, random.Random(0))
    left = [
        (name, Key(key), *rest)
        for key in range(cell.keys)
        for name, *rest in (LOOKS if key < cell.hot else LOOKS[:2])
    ]

    def attempt() -> bool:
        plans = [single(cell, command) for command in left]
        session.connect(gateway.port, "redis-py")
        session.exchange(plans)
        session.close()
        left[:] = [it.commands[0] for it, _ in plans if it.outcome != "ok"]
        return not left

    wait_until(f"the keys of cell {cell.name} can be read", attempt, limit=60)
    cell.chains += session.chains


def resolve_transactions(cell: Cell, link: Link) -> None:
    for it in cell.operations():
        if it.outcome == "unknown" and it.writes() and (transaction := transaction_in(it.error)):
            if link.insist([("QUORATE.RESOLVE", transaction)]) == [1]:
                it.has_committed = True
            else:
                it.outcome = "refused"


def apply_notes(cell: Cell, notes: list[Note], gateways: list[Process]) -> None:
    ports = {it.port for it in gateways}
    clocks = [it for it in notes if it.kind == "wrong clock" and it.ports[0] in ports]
    halts = [it for it in notes if it.kind.endswith(" gateway") and it.kind != "cut gateway"]
    for it in cell.operations():
        if any(note.began < it.ended and it.began < note.ended for note in clocks):
            it.skew = TOLERATED_SKEW
        if it.error.startswith("Connection") and it.library and not it.is_given_up:
            causes = {
                note.kind
                for note in halts
                if it.port in note.ports and 0 < it.ended - note.began < LONGEST_FAULT
            }
            # A gateway that stops in order runs no command that it leaves unanswered.
            if causes and causes <= ORDERLY_STOPS:
                it.outcome, it.error = "refused", "unanswered at a stop"
