"""Runs a stage's callers as threads of a few other processes, since one would be too slow."""

import multiprocessing
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

Record = TypeVar("Record")


def in_threads(callers: Sequence[Callable[[], list[Record]]]) -> list[Record]:
    with ThreadPoolExecutor(len(callers)) as threads:
        jobs = [threads.submit(caller) for caller in callers]
    return [record for job in jobs for record in job.result()]


def process_pool(size: int) -> ProcessPoolExecutor:
    return ProcessPoolExecutor(size, multiprocessing.get_context("spawn"))


@contextmanager
def calling(
    callers: Sequence[Callable[[], list[Record]]], processes: int
) -> Iterator[list[Record]]:
    """On the way out it waits for the callers, and fills the list with their records."""
    records: list[Record] = []
    with process_pool(processes) as pool:
        jobs = [pool.submit(in_threads, callers[n::processes]) for n in range(processes)]
        yield records
        for job in jobs:
            records += job.result()
