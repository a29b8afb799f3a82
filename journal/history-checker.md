# Checking histories

## The problem

The simulator needs millions of small histories checked. Chaos runs and benchmarks need a few with millions of
operations, hot keys and many unknown outcomes. A general linearizability search is exponential in the number of
concurrent operations, and an unknown write stays concurrent for ever. Ordering by the store's versions would be
quick, but would trust the thing under test.

## Options

| Option | Result |
|---|---|
| A general checker from a library | Not tried. It can't use the fact that our values are unique |
| The zone test, extended to chains of updates | Exact when each value is written once. Chosen first |
| Our own search, with pruning | Exact for anything, within a budget. Chosen for what the zone test can't decide |

Deletes are the gap: "absent" is written many times, so a read of it does not name its write. The zone test
then runs with those reads left out, which can only miss faults, and the search finishes the job. Counters
need no search. Each count that no increment returned goes to the earliest unused increment of unknown outcome.

## Figures

One key, synthetic correct histories, an eighth of operations of unknown outcome, release build, one core of a
busy 32-core machine. "At once" is the mean number of operations in progress.

| History | Operations | At once | Time |
|---|---|---|---|
| Gets, puts, updates | 1,000,000 | 1,000 | 0.85 s |
| Counter | 1,000,000 | 1,000 | 0.92 s |
| With deletes | 50 | 4 | 22 µs |
| With deletes | 200,000 | 10 | 0.33 s |
| With deletes | 200,000 | 50 | 0.88 s |
| With deletes | 200,000 | 200 | undecided after 4.8 s |
| With mismatches | 20,000 | 10 | 0.14 s |
| With mismatches | 20,000 | 50 | undecided after 2.9 s |
| With both | 20,000 | 3 | 0.17 s |
| With both | 20,000 | 10 | undecided after 3.5 s |

The checker agreed with a brute-force search on 10 million random histories of up to nine operations, with zero
to three corruptions each. The test suite runs 100,000, and 18 named bad histories.

## What failed

The first search took 8.4 s and 32 s on the two long delete histories that now take 0.33 s and 0.88 s. Unknown
deletes that were never needed stayed among the candidates, so every step scanned them all. They are
interchangeable, so now only the earliest is offered.

The same change ordered the choices by their readers' deadlines, in the hope of deciding 200 operations at once.
It did not. Mismatches are worse still, because any write can explain one, which turns off the strongest
pruning. A recorder should ask what a failed compare-and-swap found (`SET ... IFEQ ... GET`), as the bench does.

## The bench uses the same checker

The alternative was a table in shared memory, with each key's newest saved write, checked as answers arrive.
It was not built. It would put a cache miss on every measured operation, and "newest" has no simple meaning
when puts overlap. Appending to a log is cheaper, and gives an exact verdict afterwards. The price is memory
that grows with the run.
