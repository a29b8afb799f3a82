# Rotations that never ended in a sweep

Six of 100,000 seeds failed the `Liveness` check under `--rotate`. Each replays on commit `c038202` with
`quorate-lab sim --rotate --seeds N`. All six have one cause, which is in the simulator. The product did not change.

## The cause

The simulated owner takes a step of its rotation at each of its turns, and it skipped any turn at which its client had an operation
running. That was meant to wait for its own gets and carries. Since `e710304` the lister runs the real scan, whose gets borrow the
same client, and the lister scans for as long as a rotation is unfinished.

The pause between scans is at most a quarter of the storm's length. In these seeds the storm is over within about 0.1 s, and a get of a
key that never comes into the cache takes about 0.13 s. So the client was nearly always busy. The owner's turns also thin out as the run goes on, to
about 400 after the first second. A real owner does not wait for a reader's scan.

A build that printed each turn gave these counts, from the first second on. The last column comes from the same runs with the fix
switched on at 60 s, so that it meets the very state that was stuck. All six then pass every check.

| Seed | Turns | Lost to a scan's gets | Stage at the failure | The owner's last turn, with the fix |
|---|---|---|---|---|
| 40012110 | 409 | 400 | Reporting | 89 s |
| 40037951 | 407 | 375 | Reporting | 91 s |
| 40057740 | 409 | 395 | Reporting | 67 s |
| 40060839 | 409 | 403 | Reporting | 63 s |
| 40007725 | 363 | 355 | Reporting | 63 s |
| 40029036 | 324 | 258 | Announcing | 82 s |

Seeds 40037951 and 40029036 ran out of steps before they ran out of time.

The first suspect was the checkpoint. In 40012110 one replica has it, and the other three ask their peers for it without end. Those
three had restarted, which voids a ticket, so the owner had to use up its eight reports and list the keys again. That
takes over a dozen turns, and it got nine.

## The fix

The owner now waits for everything on its client but a scan's gets. It still waits for a scan's carries. No limit, pause or check
changed, and the lister scans as much as before. The owner's steps now also overlap those gets, which they never did.

Longer pauses between scans, or more turns for the owner, would only have made the failure rarer.

## What is left

The whole sweep has not been repeated with the fix. No directed schedule covers it, since the fault was in the simulator's owner.

Of seeds 0 to 1,999 under `--rotate`, only 1639 failed, in the bank's last audit. An account there held an intent whose patience was 60,522 ms.
[Patience now has a bound](sweep-transactions.md#one-slow-round-held-keys-for-a-minute).
