# A restore beside a declared member served no reader

An independent tester, a model, found it. It was never released.

## How it showed

A group was restored with one server dead and declared faulty. `cluster restore` said that the namespace would finish by itself. But a reader's get, `backup`, `export` and `restore --overwrite` timed out until that server was replaced.

## Cause

A restored member [lists nothing and shows its older tops as copies](erased-era-outranks-later-writes.md) until 2f+1 horizons are in the restore's era. While a member is declared faulty nobody endorses a horizon, since that member may hold the last copy of a write.

## Fix

`cluster restore` ends the group's emergency, once the restore's eras are on disk and before it releases any member. It names the declared server, and goes on only with `--accept-deleted-keys`, which a dead member needed anyway.

No rule of the replicas changed. They reach the state that `undeclare` gives, in which the declared server is only a silent member. Nothing that is promised is given up.

- If the declaration is right, the declared servers and the liars are at most f. A write that was saved before the oldest copy is then on f+1 honest members that took part in the merge, of which at most f were lost.
- An emergency only keeps the door open for a write that the declared server alone holds. After a restore that is an erased write, and shutting those out is the command's job. The manual already said to empty that server's disk.

| Rejected | Why |
|---|---|
| Only name the cause and the remedy, as a first attempt did | The remedy was a new server, and readers waited for it |
| Serve readers before the era is complete | A liar could replace a value that was read with an erased write |
| Endorse the restore's era in spite of the emergency | The horizon closes the same door, with a new exception in a safety rule. Drops and revocations would go on waiting for a server that can bring nothing back |

## Test and cost

`a_restore_beside_a_declared_member_serves_readers` was expected to fail until now. It also starts the dead server again, on an empty disk.
The command lists the servers' facts once more. A declared member that has come back needs `undeclare` first, or the flag.

If the declaration comes after the command, `status` now says to run the command again, and the command no longer promises that a namespace finishes by itself. `status_ends_a_restore_whose_command_came_before_the_declaration` follows that advice.

The tester's script failed before the fix, and then passed three times, as did its control.
