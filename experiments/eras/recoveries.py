"""Explores every history of one key through restores, and checks each rule of `rules/eras.rs`.

Run it with no arguments. It fails unless the design holds and each weakened design breaks.
See journal/closing-a-namespace.md.

The honest members of the key's group are one disk. A liar keeps every certificate and write that
was ever signed, and shows any of them at any time. Each era is numbered by a right or a fast clock.
The owner can lose its rotation record, and the key can move to a new group. No era ever
completes, since that only takes writes from the liar.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

FAST = 20
RULES = {
    "closes": "a recovery closes the namespace until the owner has reopened it",
    "everywhere": "it closes every group, and not only the restored one",
    "ballots": "a ballot names the last recovery",
    "all-recoveries": "a charter lists every recovery that was reopened, and not only the last",
    "precedence": "a charter that names a later recovery outranks one of a higher era",
    "erased-closes": "an erased charter with a higher era closes the namespace again",
    "directory": "the operator's directory remembers the recoveries that it has signed",
    "overtaken": "the operator signs again if a charter has overtaken its recovery",
}


class Charter(NamedTuple):
    era: int = 1
    reopened: frozenset[int] = frozenset()
    thief_void_from: int = 0


class Write(NamedTuple):
    era: int
    serial: int
    recovery: int


class Disk(NamedTuple):
    charter: Charter = Charter()
    highest: int = 1
    recovery: int = 0
    top: Write = Write(0, 0, 0)
    was_restored: bool = False
    is_top_the_liars: bool = False


class Left(NamedTuple):
    """How many more times each thing may happen."""

    puts: int = 2
    revocations: int = 2
    copies: int = 2
    restores: int = 2
    reopenings: int = 3
    fast_clocks: int = 1


class World(NamedTuple):
    disk: Disk = Disk()
    copy: Disk | None = None
    is_held: bool = False
    pending: int = 0
    charters: frozenset[Charter] = frozenset()
    recoveries: frozenset[int] = frozenset()
    writes: frozenset[Write] = frozenset()
    record: Charter = Charter()
    is_thief_known: bool = False
    left: Left = Left()


class Design:
    def __init__(self, without: str = "") -> None:
        self.rules = set(RULES) - {without}

    def learn(self, disk: Disk, charter: Charter) -> Disk:
        def rank(it: Charter) -> tuple[int, int, int]:
            last = max(it.reopened, default=0) if "precedence" in self.rules else 0
            return last, it.era, it.thief_void_from

        best = max(disk.charter, charter, key=rank)
        return disk._replace(charter=best, highest=max(disk.highest, charter.era))

    def latest(self, disk: Disk) -> int:
        return max(disk.highest, disk.recovery)

    def is_closed(self, disk: Disk) -> bool:
        applies = "closes" in self.rules and (
            "everywhere" in self.rules or disk.was_restored
        )
        awaits = applies and disk.recovery > max(disk.charter.reopened, default=0)
        return (
            awaits or "erased-closes" in self.rules and disk.highest > disk.charter.era
        )

    def named_at(self, disk: Disk, era: int) -> int:
        known = {*disk.charter.reopened, disk.recovery}
        known = known if "all-recoveries" in self.rules else {max(known)}
        return max((it for it in known if it <= era), default=0)

    def counts(self, disk: Disk, write: Write) -> bool:
        names_it = "ballots" not in self.rules or write.recovery >= self.named_at(
            disk, write.era
        )
        return write.era <= self.latest(disk) and names_it

    def numbers(self, world: World, last: int) -> Iterator[tuple[int, World]]:
        """A new era, by a right clock and by a fast one. Every signature takes a second."""
        now = 2 + len(world.charters) + len(world.recoveries)
        yield max(last + 1, now), world
        if world.left.fast_clocks and last < now + FAST:
            yield now + FAST, spend(world, "fast_clocks")

    def sign(self, world: World, reopens: bool) -> Iterator[World]:
        """The owner revokes the thief, or reopens the namespace for those whom it still trusts."""
        disk, last = world.disk, max(self.latest(world.disk), world.record.era)
        reopened = disk.charter.reopened | world.record.reopened
        reopened |= {disk.recovery} if reopens and disk.recovery else set()
        for era, later in self.numbers(world, last):
            void = disk.charter.thief_void_from or (era if world.is_thief_known else 0)
            charter = Charter(era, reopened, void)
            charters = later.charters | {charter}
            yield later._replace(
                disk=self.learn(disk, charter), charters=charters, record=charter
            )

    def operator(self, world: World) -> Iterator[tuple[str, World]]:
        disk = world.disk
        if world.left.copies and world.left.restores and not world.is_held:
            yield "copy", spend(world, "copies")._replace(copy=disk)
        if world.left.restores and world.copy and not world.is_held:
            restored = world.copy._replace(was_restored="everywhere" not in self.rules)
            held = spend(world, "restores")._replace(disk=restored, is_held=True)
            held = held if held.left.restores else held._replace(copy=None)
            yield "restore", held
            yield "restore, and lose the record", held._replace(record=Charter())
        if world.is_held and not world.pending:
            signed = (
                max(world.recoveries, default=0) if "directory" in self.rules else 0
            )
            for era, later in self.numbers(world, max(self.latest(disk), signed)):
                recoveries = later.recoveries | {era}
                yield (
                    f"sign recovery {era}",
                    later._replace(pending=era, recoveries=recoveries),
                )
        if world.pending:
            told = disk._replace(recovery=max(disk.recovery, world.pending))
            is_held = "overtaken" in self.rules and disk.highest >= world.pending
            yield "deliver", world._replace(disk=told, pending=0, is_held=is_held)
        if disk.was_restored and not world.is_held:
            moved = disk._replace(was_restored=False)
            yield "move the key", world._replace(disk=moved)

    def steps(self, world: World) -> Iterator[tuple[str, World]]:
        disk, era = world.disk, self.latest(world.disk)
        yield from self.operator(world)
        for charter in world.charters:
            yield f"show {charter}", world._replace(disk=self.learn(disk, charter))
        for recovery in world.recoveries - {world.pending}:
            told = disk._replace(recovery=max(disk.recovery, recovery))
            yield f"show recovery {recovery}", world._replace(disk=told)
        for write in world.writes if world.is_held else ():
            # A held group that merges takes the liar's disk for a later copy.
            is_copied = write > disk.top and write.serial > disk.top.serial
            if is_copied and self.counts(disk, write):
                merged = disk._replace(top=write, is_top_the_liars=True)
                yield f"merge {write}", world._replace(disk=merged)
        if world.is_held:
            return
        if world.left.reopenings and (
            self.is_closed(disk) or disk.recovery > disk.charter.era
        ):
            for later in self.sign(spend(world, "reopenings"), reopens=True):
                yield f"reopen in era {later.record.era}", later
        if self.is_closed(disk):
            return
        if world.left.revocations:
            for later in self.sign(
                spend(world, "revocations")._replace(is_thief_known=True), False
            ):
                yield f"revoke in era {later.record.era}", later
        if world.left.puts:
            write = Write(era, len(world.writes) + 1, self.named_at(disk, era))
            saved = spend(world, "puts")._replace(writes=world.writes | {write})
            yield (
                f"put {write}",
                saved._replace(disk=disk._replace(top=write, is_top_the_liars=False)),
            )

    def fault(self, world: World) -> str | None:
        disk, era = world.disk, self.latest(world.disk)
        if world.is_held or self.is_closed(disk):
            return None
        if world.is_thief_known and not 0 < disk.charter.thief_void_from <= era:
            return "a credential that the owner has shut out is served"
        if era > disk.charter.era:
            return "it serves in an era whose charter may yet void what it takes"
        # A client believes f+1 holders of a write from before the last recovery.
        if disk.top.era > disk.recovery and not self.counts(disk, disk.top):
            return "an honest member holds a write that no client believes"
        # No design tells apart two erased writes of a key that nobody has touched since.
        for write in () if disk.is_top_the_liars else world.writes:
            if (
                write > disk.top
                and write.serial < disk.top.serial
                and self.counts(disk, write)
            ):
                return f"the erased {write} replaces the later {disk.top}"
        return None


def spend(world: World, what: str) -> World:
    return world._replace(
        left=world.left._replace(**{what: getattr(world.left, what) - 1})
    )


def explore(design: Design) -> tuple[int, list[str]]:
    """The number of states, and the shortest history that goes wrong."""
    came_from: dict[World, tuple[str, World] | None] = {World(): None}
    queue = deque(came_from)
    while queue:
        world = queue.popleft()
        if fault := design.fault(world):
            history = [fault]
            while step := came_from[world]:
                history.append(step[0])
                world = step[1]
            return len(came_from), history[::-1]
        for name, later in design.steps(world):
            if later not in came_from:
                came_from[later] = name, world
                queue.append(later)
    return len(came_from), []


def main() -> None:
    for without in [*RULES, ""]:
        states, history = explore(Design(without))
        print(
            f"Unless {RULES[without]}" if without else "The design",
            f"({states:,} states):",
        )
        print("  " + ("; ".join(history) or "nothing goes wrong"), flush=True)
        if bool(history) != bool(without):
            raise SystemExit("that is not what was expected")


if __name__ == "__main__":
    main()
