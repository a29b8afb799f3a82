"""Explores every history of one key through a change of servers, under designs that let other
namespaces go on while one has yet to merge.

Run it with no arguments. It fails unless each design ends as `EXPECTED` says.
See journal/one-stalled-namespace.md.

f is 1. The key is saved once before the switch, and at most once after it. One server lies, and
shows nothing. One disk can be lost, and its server knows that. Any server can restart. A merge
can be put off for any time, which is how it stalls. It takes the highest write that it is shown.
"""

from collections import deque
from collections.abc import Iterator
from enum import Enum
from itertools import combinations, product
from typing import NamedTuple

OLD = (0, 1, 2, 3)
CHANGES = {"one server": (0, 1, 2, 4), "a whole group": (4, 5, 6, 7)}


class Design(Enum):
    WAIT = "the change waits for every namespace, as it does now"
    SETTLE = "it settles, and an unmerged namespace counts as a lost disk"
    DONORS = (
        "it settles, but the map lists the old servers until the namespace has merged"
    )
    RECORDED = (
        "it waits, but newcomers serve what they have merged, and store which that is"
    )
    FORGOTTEN = "they store nothing, and after a restart the rest counts as a lost disk"
    REPEATED = (
        "they store nothing, and after a restart merge all from the old group again"
    )


WRONG, GONE, STUCK = "wrong answer", "no copy left", "needs a salvage"
EXPECTED = {
    Design.WAIT: set(),
    Design.SETTLE: {GONE, STUCK},
    Design.DONORS: set(),
    Design.RECORDED: set(),
    Design.FORGOTTEN: {STUCK},
    Design.REPEATED: {WRONG, GONE},
}


class Disk(NamedTuple):
    top: int = 0
    is_new: bool = False
    """It has yet to merge from the old group."""
    is_lost: bool = False
    """It has yet to merge from the new group, and counts as lost there."""

    def votes(self) -> bool:
        return not self.is_new and not self.is_lost


class State(NamedTuple):
    new: tuple[int, ...]
    liar: int
    disks: tuple[Disk, ...]
    saved: int = 1
    is_settled: bool = False
    has_retired: bool = False
    may_lose: bool = True

    def put(self, server: int, disk: Disk) -> "State":
        return self._replace(
            disks=(*self.disks[:server], disk, *self.disks[server + 1 :])
        )

    def shown(self, servers: tuple[int, ...]) -> int:
        return max(self.disks[it].top for it in servers if it != self.liar)

    def quorums(self, group: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
        return combinations([it for it in group if self.disks[it].votes()], 3)

    def sources(self, group: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
        """A merge takes 2f+1 voters, or every member if at most f are lost and none is new."""
        yield from self.quorums(group)
        disks = [self.disks[it] for it in group]
        if sum(it.is_lost for it in disks) <= 1 and not any(it.is_new for it in disks):
            yield group


def starts(new: tuple[int, ...]) -> Iterator[State]:
    servers = range(max(new) + 1)
    for liar, holders in product(servers, combinations(OLD, 3)):
        yield State(
            new, liar, tuple(Disk(int(it in holders), it not in OLD) for it in servers)
        )


def merges(state: State) -> Iterator[State]:
    for server, disk in enumerate(state.disks):
        if disk.is_new and not state.has_retired:
            for source in state.sources(OLD):
                yield state.put(
                    server, disk._replace(top=state.shown(source), is_new=False)
                )
        elif disk.is_lost and not disk.is_new:
            homes = [it for it in (OLD, state.new) if server in it]
            homes = [it for it in homes if it == state.new or not state.has_retired]
            for sources in product(*map(state.sources, homes)) if homes else ():
                yield state.put(server, Disk(max(map(state.shown, sources))))


def steps(design: Design, state: State) -> Iterator[State]:
    yield from merges(state)
    newcomers = [it for it in state.new if it not in OLD]
    has_merged = all(state.disks[it].votes() for it in newcomers)
    for voters in state.quorums(state.new) if state.saved == 1 else ():
        after = state._replace(saved=2)
        for voter in voters:
            after = after.put(voter, Disk(2))
        yield after
    for server in range(len(state.disks)) if state.may_lose else ():
        is_over = state.has_retired if design == Design.DONORS else state.is_settled
        is_new = server in newcomers and not is_over
        yield state.put(server, Disk(0, is_new, is_lost=True))._replace(may_lose=False)
    for server in newcomers if not state.is_settled else ():
        disk = state.disks[server]
        if design in (Design.SETTLE, Design.FORGOTTEN) and disk.is_new:
            yield state.put(server, disk._replace(is_new=False, is_lost=True))
        if design == Design.REPEATED:
            yield state.put(server, disk._replace(is_new=True))
    has_adopted = not any(state.disks[it].is_new for it in newcomers)
    if has_merged or design == Design.DONORS or design == Design.SETTLE and has_adopted:
        yield state._replace(is_settled=True)
    if state.is_settled and (has_merged or design != Design.DONORS):
        yield state._replace(has_retired=True)


def flaws(state: State) -> Iterator[str]:
    if any(state.shown(it) < state.saved for it in state.quorums(state.new)):
        yield WRONG
    if state.shown(state.new if state.has_retired else OLD + state.new) < state.saved:
        yield GONE
    if not all(state.disks[it].votes() for it in state.new) and not any(merges(state)):
        yield STUCK


def explore(design: Design, new: tuple[int, ...]) -> tuple[int, set[str]]:
    seen = set(starts(new))
    queue, found = deque(seen), set[str]()
    while queue:
        state = queue.popleft()
        found.update(flaws(state))
        fresh = set(steps(design, state)) - seen
        seen |= fresh
        queue.extend(fresh)
    return len(seen), found


def main() -> None:
    for design in Design:
        print(f"{design.name}: {design.value}")
        all_found = set[str]()
        for name, new in CHANGES.items():
            count, found = explore(design, new)
            print(f"  {name}: {count} states, {', '.join(sorted(found)) or 'safe'}")
            all_found |= found
        assert all_found == EXPECTED[design], design


if __name__ == "__main__":
    main()
