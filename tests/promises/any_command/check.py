"""Judges one cell: by rules for single replies, and by the search for a serial order."""

import re
from collections import defaultdict

from faults import Finding, Findings

from .history import READS, Cell, Operation, keys_of
from .model import ERR
from .search import Search, Verdict

# How many states the search may visit.
BUDGET = 1_000_000
# A write that fails by its own fault does not halt its pipeline.
OWN_FAULT = re.compile("quota|is full|no room|later command|write 262144|longer than")
# A gateway reads a piece of up to so many bytes at once.
WHOLE_PIECE = 16_000


def check(cell: Cell) -> tuple[Verdict, list[Finding]]:
    findings = list(check_rules(cell))
    search = Search(cell)
    verdict = search.run(BUDGET)
    # A gateway may drop some writes of a caller that has left, and still finish later ones.
    has_left = any(it.is_given_up for it in cell.operations())
    if verdict != "right" and has_left and Search(cell, allows_gaps=True).run(BUDGET) == "right":
        verdict = "right"
    if verdict == "wrong":
        findings.append(("no serial order", f"cell {cell.name}, {search.explain()}"))
    return verdict, findings


def check_rules(cell: Cell) -> Findings:
    yield from check_null_execs(cell)
    yield from check_failed_pipelines(cell)
    for it in cell.operations():
        if re.search("DAMAGED|damaged|decrypt", it.error):
            yield "damage", it
        if it.error.startswith("UNKNOWN") and not it.is_script:
            if it.form in ("block", "watched") and not it.library:
                yield "unknown EXEC of an unnamed caller", it
            if not it.writes() and all(command[0] != "EVAL" for command in it.commands):
                yield "unknown read", it


def check_failed_pipelines(cell: Cell) -> Findings:
    """SETTLE goes on behind a failed write, and so does a command that is malformed."""
    for chain in cell.chains:
        failed = None
        for it in filter(Operation.writes, chain):
            has_run = it.outcome == "ok" and it.name != "SETTLE" and it.reply != ERR
            if has_run and failed and failed.piece == it.piece and it.piece_size < WHOLE_PIECE:
                yield "write behind a failed one", (failed, it)
            if it.error.startswith(("UNKNOWN", "NOTAPPLIED")) and not OWN_FAULT.search(it.error):
                failed = it


def check_null_execs(cell: Cell) -> Findings:
    """An EXEC whose watched keys exist is null only if one may have been written meanwhile.

    Only cold keys are judged, since nothing deletes them or gives them a deadline.
    """
    writes: defaultdict[int, list[Operation]] = defaultdict(list)
    for it in cell.operations():
        if it.outcome != "refused":
            changes = (each for each in it.flat() if each[0] not in {*READS, "SETTLE"})
            for key in {key for each in changes for key in keys_of(each)}:
                writes[key].append(it)

    def was_left_alone(key: int, began: float, ended: float) -> bool:
        earlier = [it for it in writes[key] if it.began < ended]
        exists = any(it.form == "single" for it in earlier)
        return exists and all(it.outcome == "ok" and it.ended < began for it in earlier)

    for it in cell.operations():
        if it.watch and it.outcome == "refused" and not it.error:
            keys = keys_of(it.watch.commands[0])
            if all(
                key >= cell.hot and was_left_alone(key, it.watch.began, it.ended) for key in keys
            ):
                yield "null EXEC without a write", (it.watch, it)
