"""Searches, depth first, for a serial order of a cell's operations.

The order must agree with real time, with each chain and with every reply. An unknown write is
placed or dropped. Once one is dropped, so are the unknown ones that were sent together behind it.
"""

import math
import random
from collections.abc import Iterator
from typing import Literal, NamedTuple

from . import model
from .history import TOKEN, Cell, Operation, short
from .keyspace import SLACK, Keyspace, Value, Values
from .steps import Step, prepare

Verdict = Literal["right", "wrong", "undecided"]
# The search jumps back after so many states that got it no further.
PATIENCE = 500
# Moves are tried in the order of their times, and these two come after any real one.
DROP_LATE, PLACE_UNSEEN = 1e12, 1e13


class Watch(NamedTuple):
    chain: int
    keys: tuple[int, ...]
    is_broken: bool


class State(NamedTuple):
    # How many steps of each chain are behind it.
    places: tuple[int, ...]
    values: Values
    watches: tuple[Watch, ...]


def reply_to(it: Operation, keys: Keyspace) -> object:
    match it.form:
        case "single":
            return model.run(keys, it.commands[0])
        case "watch":
            model.exists(keys, *it.commands[0][1:])
            return "OK"
        case "line":
            # The stream may show a value that has expired, or call it deleted.
            value = keys.values[it.commands[0][1]]
            may_be_gone = value and value.deadline and value.deadline.earliest - SLACK <= it.ended
            return value.as_dump() if value and (it.reply or not may_be_gone) else None
        case _:
            return model.run_all(keys, it.commands)


def effects(it: Operation, values: Values, watch: Watch | None) -> Iterator[Keyspace]:
    """Each way in which the operation can run on these values and give its reply."""
    untried: list[tuple[bool, ...]] = [()]
    while untried:
        guesses = untried.pop()
        keys = Keyspace(values, it, guesses)
        fits = True
        if it.form == "watched" and watch:
            # A watched key that expires now counts as written.
            model.exists(keys, *watch.keys)
            fits = not watch.is_broken and not keys.written
        if fits:
            reply = reply_to(it, keys)
            fits = it.outcome != "ok" or reply == it.reply
        untried += [(*guesses, *[False] * n, True) for n in range(keys.doubts - len(guesses))]
        if fits:
            yield keys


class Search:
    def __init__(self, cell: Cell, allows_gaps: bool = False) -> None:
        """With `allows_gaps`, any of a piece's unknown writes can be dropped alone."""
        self.chains, self.witnesses = prepare(cell.chains)
        self.allows_gaps = allows_gaps
        self.start = self.furthest = State((0,) * len(self.chains), (None,) * cell.keys, ())
        self.trusts_numbers = True

    def run(self, budget: int) -> Verdict:
        # A large number seldom recurs, so the first try takes each for unique.
        verdict = self._explore(budget)
        if verdict != "wrong":
            return verdict
        self.trusts_numbers = False
        return self._explore(budget)

    def _explore(self, budget: int) -> Verdict:
        stack, jumps = [self.start], random.Random(0)
        known: set[int] = set()
        depth, last_progress = -1, 0
        for count in range(budget):
            if not stack:
                return "wrong"
            if count - last_progress > PATIENCE:
                # A wrong choice may lie far back. The states that this skips stay on the stack.
                last_progress = count
                stack.append(stack.pop(max(0, len(stack) - int(2 ** jumps.uniform(1, 9)))))
            state = stack.pop()
            mark = hash(state)
            if mark in known:
                continue
            known.add(mark)
            ready = self._ready(state)
            if not ready:
                return "right"
            if sum(state.places) > depth:
                depth, last_progress, self.furthest = sum(state.places), count, state
            stack += self._successors(state, ready)
        return "undecided"

    def _ready(self, state: State) -> list[tuple[int, Step]]:
        """The steps that can come next, or none if all that are left can be dropped."""
        heads = [
            (number, chain[place])
            for number, (chain, place) in enumerate(zip(self.chains, state.places))
            if place < len(chain)
        ]
        due = min((step.due for _, step in heads), default=math.inf)
        ready = [head for head in heads if head[1].operation.began <= due < math.inf]
        return sorted(ready, key=lambda head: head[1].operation.ended)

    def _successors(self, state: State, ready: list[tuple[int, Step]]) -> list[State]:
        """The likeliest comes last."""
        places, values, watches = state
        moves: list[tuple[float, State]] = []
        for number, step in ready:
            it = step.operation
            if any(places[chain] <= place for chain, place in step.ends):
                continue
            onward = advance(places, number, 1)
            own = next((watch for watch in watches if watch.chain == number), None)
            kept = tuple(w for w in watches if w is not own) if it.form == "watched" else watches
            rank = step.answered if it.outcome == "ok" or step.was_seen else PLACE_UNSEEN
            for keys in effects(it, values, own):
                if step.fits_anywhere and not keys.written:
                    return [State(onward, values, kept)]
                if not self._loses_evidence(keys, onward) and not self._spoils_exec(
                    keys, places, kept
                ):
                    after = watches_after(kept, number, it, keys.written)
                    moves.append((rank, State(onward, tuple(keys.values), after)))
            if count := self._droppable(number, places[number]):
                dropped = State(advance(places, number, count), values, kept)
                moves.append((min(step.due, DROP_LATE), dropped))
        return [state for _, state in sorted(moves, key=lambda move: -move[0])]

    def _droppable(self, number: int, place: int) -> int:
        """How many steps go if this one is dropped, or 0 if it can't be."""
        chain, end = self.chains[number], place + 1
        it = chain[place].operation
        if it.outcome != "unknown":
            return 0
        # A blocking pop can time out and an EXEC can be null, and neither halts a pipeline.
        if not (self.allows_gaps or it.form == "watched" or it.name.startswith("B")):
            while end < len(chain):
                behind = chain[end].operation
                if behind.outcome != "unknown" or behind.piece != it.piece:
                    break
                end += 1
        return 0 if any(step.was_seen for step in chain[place:end]) else end - place

    def _traces(self, value: Value) -> list[str]:
        if value.kind != "string":
            return TOKEN.findall(repr(value.data[-1]))
        if value.data.isdigit():
            return [value.data] if self.trusts_numbers and len(value.data) > 6 else []
        return TOKEN.findall(value.data)[-8:]

    def _loses_evidence(self, keys: Keyspace, places: tuple[int, ...]) -> bool:
        """Whether the operation has destroyed something that a later one must see."""
        return any(
            any(place >= places[chain] for chain, place in self.witnesses.get(trace, {}).items())
            and trace not in repr(keys.values)
            for value in keys.gone
            for trace in self._traces(value)
        )

    def _spoils_exec(
        self, keys: Keyspace, places: tuple[int, ...], watches: tuple[Watch, ...]
    ) -> bool:
        """Whether the operation has written a watched key of an EXEC that is known to have run."""
        return any(
            places[it.chain] < len(self.chains[it.chain])
            and self.chains[it.chain][places[it.chain]].is_guarded
            and not keys.written.isdisjoint(it.keys)
            for it in watches
        )

    def explain(self) -> str:
        """Describes the state at which the search got furthest."""
        places, values, watches = self.furthest
        lines = [f"after {sum(places)} of {sum(map(len, self.chains))} operations, with {watches}"]
        lines += [f"  {key} = {short(value)}" for key, value in enumerate(values[:9]) if value]
        for number, step in self._ready(self.furthest):
            it = step.operation
            lines.append(f"  next {it}, due at {step.due:.3f}, behind {step.ends}")
            lines.append(f"    the model gives {short(reply_to(it, Keyspace(values, it)))}")
            if places[number]:
                lines.append(f"    it follows {self.chains[number][places[number] - 1].operation}")
        return "\n".join(lines)


def advance(places: tuple[int, ...], chain: int, steps: int) -> tuple[int, ...]:
    return (*places[:chain], places[chain] + steps, *places[chain + 1 :])


def watches_after(
    watches: tuple[Watch, ...], chain: int, it: Operation, written: set[int]
) -> tuple[Watch, ...]:
    after = [w if written.isdisjoint(w.keys) else w._replace(is_broken=True) for w in watches]
    if it.guards:
        after = [w for w in after if w.chain != chain] + [Watch(chain, it.commands[0][1:], False)]
    return tuple(sorted(after))
