# On a slow clock, a past deadline kept its key for the commands behind it

**Found by** an independent tester, a model.

## How it showed

A gateway's clock was 1 s slow, which is tolerated. `PEXPIREAT cart <now - 0.5 s>; LRANGE; RPUSH cart new` answered `1, [old], 2`, in a pipeline and in `MULTI`. The list was then absent, and the confirmed push with it.

## Cause

A deadline between the earlier time and the later is in doubt. A call that finds one in a stored key waits. Commands that share a cell store nothing between them, so the later ones took the key for alive.

## Fix

The cell notes such a deadline. A batch ends there, so the next command finds a stored key and waits. A transaction or script changes nothing, sleeps until a new reading has passed the deadline, and runs again.
A script that has called `TIME` keeps its later time for that run. Otherwise `PEXPIREAT key <TIME>` would be in doubt for ever.
Another connection's batch in the same cell gets `NOTAPPLIED`. The library runs no command that sets a deadline, so it has no such cell.

Deleting the key at once is simpler, and lost: if the later time is the wrong one, a lease would end up to 2 s early.

## Test and cost

`a_deadline_in_the_recent_past_deletes_its_key_for_the_commands_behind_it`, and the mutant `deadline-in-doubt-is-live`.
Only a command with such a deadline pays. It waits for up to the clock's error, and is not applied if that outlasts its timeout.
