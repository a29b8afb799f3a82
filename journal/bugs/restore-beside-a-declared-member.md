# A restore beside a declared member serves no reader

An independent tester, a model, found it. It is open, and 0.4.0 did not have it.

## How it showed

A group was restored with one server dead and declared faulty. `cluster restore` said that the namespace would finish by itself. But a reader's get, `backup`, `export` and `restore --overwrite` timed out until that server was replaced.

## Cause

A restored member [lists nothing and shows its older tops as copies](erased-era-outranks-later-writes.md) until 2f+1 horizons are in the restore's era. While a member is declared faulty nobody endorses a horizon, since that member may hold the last copy of a write.

## What was done

The command now names the declared server as the cause, if f+1 members report a declaration. It and the manual give the remedy, which is to replace the server, or to bring it back and `undeclare`.

| Rejected | Why |
|---|---|
| Serve readers before the era is complete | A liar could replace a value that was read with an erased write |
| Endorse horizons in spite of the declaration | It gives up the writes that only the declared member holds. A restore may allow that, but it changes a safety rule, and needs its own argument and a sweep of the simulator |

`known_issue_a_restore_beside_a_declared_member_lists_nothing` checks the message and that a writer reads every key, and then fails at the listing.
