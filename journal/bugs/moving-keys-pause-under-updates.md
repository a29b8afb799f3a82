# Under updates, keys that move pause for seconds

## Found

An independent tester of merges, a model, ran 8,000 increments a second over links of 60 ms, and added and removed a group twice. The keys that moved paused for 1.4, 2.3, 3.6 and 4.4 s, and calls failed.

## Cause

A new owner recalls the superseded proposals whose ballots are later than a second ago. Each merge puts ballots up to 2 s further ahead of the clock, so that second grew to all 10 s that old owners remember.
They came 256 to a round trip, and the merge waited for the last.

## Fix

An old owner leaves out a namespace whose proposals weigh over 2 MiB, and names it as a gap. The new owner then says "forgotten" for that namespace, as it does after a restart.

A page has up to 2,048 proposals, if the session runs under version 4 of the wire. A follower of 0.2.0 would take a longer page for a lie. A new owner also asks each old one for a second at most,
which bounds the pause that many namespaces, or an owner of 0.2.0, can cause.

| Build | Pauses in the tester's four changes, one run each, in seconds |
|---|---|
| 0.2.0, in the tester's run | 1.4, 2.3, 3.6, 4.4 |
| With longer pages and the time limit | 0.7, 1.2, 1.6, 2.0 |
| With heavy namespaces left out too | 0.9, 0.6, 0.5, 0.9 |

| Rejected | Why |
|---|---|
| Taking the time from the highest ceiling | One time covers all namespaces, so one tenant's distant ceiling would end everyone's recall |
| Weighing the namespaces anew for each page | One that got lighter would be left out of a page and not named in the last |
| Letting a client's lead decay | Beside a writer with a fast clock the floor keeps its lead, so every other client would fall under it again and again, and lose all its prepares in flight |

## Tests and cost

`a_long_recall_does_not_hold_up_the_keys_that_move` and the two tests after it failed before the fix.
When a limit is reached, an update that was in flight at the switch, and whose base another write has superseded, can end as unknown.
