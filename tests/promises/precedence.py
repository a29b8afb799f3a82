"""What must come before what in a serial order of operations. A cycle means that there is none."""

import graphlib
import itertools
from bisect import bisect_left
from collections.abc import Hashable, Sequence


class Precedence:
    """An operation may have any name but an integer, since those stand for points in time."""

    def __init__(self) -> None:
        self.graph: graphlib.TopologicalSorter[Hashable] = graphlib.TopologicalSorter()
        self.spans: dict[Hashable, tuple[float, float]] = {}

    def add_sequence(self, operations: Sequence[Hashable]) -> None:
        for earlier, later in itertools.pairwise(operations):
            self.graph.add(later, earlier)

    def add_read(self, reader: Hashable, writers: Sequence[Hashable], count: int) -> None:
        """The reader saw the first `count` of a key's writes, and may have made the next."""
        if count:
            self.graph.add(reader, writers[count - 1])
        if count < len(writers) and writers[count] != reader:
            self.graph.add(writers[count], reader)

    def add_span(self, operation: Hashable, began: float, ended: float) -> None:
        """It follows every operation that ended before it began."""
        self.spans[operation] = began, ended

    def cycle(self) -> list[Hashable]:
        ends = sorted(ended for _, ended in self.spans.values())
        self.add_sequence(range(len(ends)))
        for operation, (began, ended) in self.spans.items():
            self.graph.add(bisect_left(ends, ended), operation)
            if at := bisect_left(ends, began):
                self.graph.add(operation, at - 1)
        try:
            self.graph.prepare()
        except graphlib.CycleError as error:
            return [node for node in error.args[1] if not isinstance(node, int)]
        return []
