"""Faults that the checker must find in copies of right cells."""

import random
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any, NamedTuple

from .check import check_rules
from .history import Cell, Chain, Command, Key, Operation, keys_of, tokens
from .replies import Anything
from .search import Search, Verdict

BUDGET = 30_000
# How many cells get each fault.
TRIES = 3
FAR = 1000


class Spot(NamedTuple):
    """A successful operation, and its neighbours in its chain."""

    before: Chain
    it: Operation
    after: Chain

    def put(self, *operations: Operation) -> Chain:
        return [*self.before, *operations, *self.after]

    def changed(self, **changes: Any) -> Chain:
        return self.put(replace(self.it, **changes))


class Planter:
    """Each fault is a method that gives the spoiled chain, or None if the spot doesn't suit."""

    def __init__(self, cell: Cell) -> None:
        self.cell = cell
        self.saved = [it for it in cell.operations() if it.outcome == "ok"]
        self.seen = {token for it in self.saved for token in tokens(it.reply)}
        self.copies = [it for it in cell.operations() if any(c[0] == "COPY" for c in it.flat())]
        # A cold key only grows, so no other operation can explain a fault there.
        self.cold_appends = [it for it in self.saved if is_append(it) and key_of(it) >= cell.hot]

    def spoil(self, fault: "Fault") -> Cell | None:
        chains = self.cell.chains
        places = [(n, at) for n, chain in enumerate(chains) for at in range(len(chain))]
        random.Random(1).shuffle(places)
        for n, at in places:
            spot = Spot(chains[n][:at], chains[n][at], chains[n][at + 1 :])
            if spot.it.outcome == "ok" and (spoiled := fault(self, spot)):
                return replace(self.cell, chains=[*chains[:n], spoiled, *chains[n + 1 :]])
        return None

    def is_shown(self, it: Operation) -> bool:
        """Whether another operation has read what it wrote."""
        return bool((self.seen - tokens(it.reply)) & {*it.made})

    def is_shown_append(self, it: Operation) -> bool:
        return is_append(it) and self.is_shown(it)

    def may_have_copied(self, shown: object, until: float) -> bool:
        """Whether a COPY may have run between the writing of some tokens and a time."""
        since = min(it.began for it in self.cell.operations() if tokens(shown) & {*it.made})
        return any(
            it.began < until
            and (it.outcome == "unknown" or (it.outcome == "ok" and it.ended > since))
            for it in self.copies
        )

    def refused_write_applied(self, spot: Spot) -> Chain | None:
        return spot.changed(outcome="refused") if self.is_shown(spot.it) else None

    def applied_twice(self, spot: Spot) -> Chain | None:
        return spot.put(spot.it, replace(spot.it)) if self.is_shown_append(spot.it) else None

    def read_overtakes_its_connections_write(self, spot: Spot) -> Chain | None:
        it = spot.it
        return spot.put(beside(it, ("STRLEN",), it.reply), it) if it in self.cold_appends else None

    def saved_write_lost(self, spot: Spot) -> Chain | None:
        it = spot.it
        return spot.put(it, beside(it, ("GET",), None)) if it in self.cold_appends else None

    def key_outlives_its_deadline(self, spot: Spot) -> Chain | None:
        it = spot.it
        return spot.put(it, beside(it, ("PEXPIRE", 1), 1)) if it in self.cold_appends else None

    def read_from_the_future(self, spot: Spot) -> Chain | None:
        it = spot.it
        late = replace(it, began=it.began + FAR, ended=it.ended + FAR)
        return [*spot.put(), late] if self.is_shown_append(it) else None

    def unknown_write_behind_a_later_saved_one(self, spot: Spot) -> Chain | None:
        it = spot.it
        if not self.is_shown_append(it):
            return None
        has_ender = any(is_append(each) and key_of(each) == key_of(it) for each in spot.before)
        early = replace(it, outcome="unknown", began=it.began - FAR, ended=it.began - FAR + 1)
        return [early, *spot.put()] if has_ender else None

    def element_popped_twice(self, spot: Spot) -> Chain | None:
        it = spot.it
        popped = [reply for command, reply in it.answers() if "POP" in command[0]]
        if not tokens(popped) or self.may_have_copied(popped, it.ended):
            return None
        return spot.put(it, replace(it))

    def half_a_transaction(self, spot: Spot) -> Chain | None:
        it = spot.it
        if it.form != "block" or not it.writes() or self.cell.keys == self.cell.hot:
            return None
        unseen = ("APPEND", Key(self.cell.keys - 1), "tfffff")
        return spot.changed(commands=(*it.commands, unseen), reply=(*it.reply, Anything()))

    def exec_passes_a_write_of_its_watched_key(self, spot: Spot) -> Chain | None:
        it = spot.it
        if not is_append(it):
            return None
        watch = replace(
            it, form="watch", commands=(("WATCH", key_of(it)),), reply="OK", guards=True
        )
        return spot.put(watch, it, replace(it, form="watched", commands=(), reply=()))

    def stream_goes_back(self, spot: Spot) -> Chain | None:
        it = spot.it
        if it.form != "line" or not spot.after or key_of(it) >= self.cell.hot:
            return None
        match it.reply, spot.after[0].reply:
            case ("string", old, _), ("string", new, _) if tokens(old) and new[:-1].startswith(old):
                # Only a copy can bring an old value back.
                if not self.may_have_copied(old, spot.after[0].ended):
                    again = replace(it, ended=spot.after[0].ended)
                    return [*spot.before, it, spot.after[0], again, *spot.after[1:]]
        return None

    def export_lacks_a_saved_write(self, spot: Spot) -> Chain | None:
        it = spot.it
        if it.form != "block" or it.commands[0][0] != "DUMP":
            return None
        for key in (key_of(each) for each in self.cold_appends if each.ended < it.began):
            return spot.changed(reply=(*it.reply[:key], None, *it.reply[key + 1 :]))
        return None

    def write_behind_a_failed_one(self, spot: Spot) -> Chain | None:
        failed = replace(spot.it, outcome="refused", error="NOTAPPLIED")
        return spot.put(failed, replace(spot.it, piece_size=0)) if is_append(spot.it) else None

    def unknown_read(self, spot: Spot) -> Chain | None:
        return spot.changed(outcome="unknown", error="UNKNOWN") if spot.it.name == "GET" else None

    def unknown_exec_of_an_unnamed_caller(self, spot: Spot) -> Chain | None:
        if spot.it.form != "watched":
            return None
        return spot.changed(outcome="unknown", error="UNKNOWN", library="")

    def null_exec_without_a_write(self, spot: Spot) -> Chain | None:
        it = spot.it
        if it not in self.cold_appends:
            return None
        doubtful = (each for each in self.cell.operations() if each.outcome == "unknown")
        if any(key_of(it) in keys_of(command) for each in doubtful for command in each.flat()):
            return None
        watch = Operation("watch", (("WATCH", key_of(it)),), began=it.ended + FAR)
        return spot.put(it, Operation("watched", (), outcome="refused", watch=watch))


def is_append(it: Operation) -> bool:
    return it.name == "APPEND" and isinstance(it.reply, int)


def key_of(it: Operation) -> Key:
    return keys_of(it.commands[0])[0]


def beside(it: Operation, words: Command, reply: object) -> Operation:
    """Another command on its key, which was sent and answered together with it."""
    return replace(it, commands=((words[0], key_of(it), *words[1:]),), reply=reply, made=())


Fault = Callable[[Planter, Spot], Chain | None]
FAULTS: list[Fault] = [
    Planter.refused_write_applied,
    Planter.applied_twice,
    Planter.read_overtakes_its_connections_write,
    Planter.saved_write_lost,
    Planter.read_from_the_future,
    Planter.unknown_write_behind_a_later_saved_one,
    Planter.element_popped_twice,
    Planter.half_a_transaction,
    Planter.exec_passes_a_write_of_its_watched_key,
    Planter.key_outlives_its_deadline,
    Planter.stream_goes_back,
    Planter.export_lacks_a_saved_write,
    Planter.write_behind_a_failed_one,
    Planter.unknown_read,
    Planter.unknown_exec_of_an_unnamed_caller,
    Planter.null_exec_without_a_write,
]


def spoiled_cells(cells: list[Cell]) -> Iterator[tuple[str, Cell]]:
    """Plants each fault in the smallest of the cells that suit it."""
    planted = Counter[Fault]()
    for cell in sorted(cells, key=lambda cell: sum(map(len, cell.chains))):
        planter = Planter(cell)
        for fault in FAULTS:
            if planted[fault] < TRIES and (spoiled := planter.spoil(fault)):
                planted[fault] += 1
                yield name_of(fault), spoiled


def name_of(fault: Fault) -> str:
    return fault.__name__.replace("_", " ")


def verdict_on(spoiled: Cell) -> Verdict:
    return "wrong" if any(check_rules(spoiled)) else Search(spoiled).run(BUDGET)
