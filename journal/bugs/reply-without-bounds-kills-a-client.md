# One lying server killed every client that read an absent key

An independent tester, a model, found it in 0.4.0 with a mock server.

## How it showed

The liar sent no bounds, and called an absent key absent. 17 of 20 runs of `quorate get` panicked. A gateway's client panicked at its third `GET`, and the process stayed up and refused every command.

## The cause

An answer about one key was dropped if its member had shown no bounds for that key. A column of answers took another path, which lacked that check, and later code expected that it had been made.
The lab's liars changed their bounds, but never left them out.

## The fix

Both checks are now in `client/ops/screen.rs`. A key without bounds counts as unanswered, and the code that reads the bounds no longer expects them.

A gateway looks at all its clients four times a second. If one has died, it answers the commands in flight and exits with 2. Before, only `/livez` failed, and only for the first client.
Ending the process at any panic was turned down, since a panic in a command's function fails only that command. Opening a new client in place was turned down, since that would hide the bug that killed the last one.

## Where else we looked

We listed every `expect`, `unwrap`, assertion and `unreachable` in the protocol, the library and the network crate. We traced those of the client, the register and listings, with their indexing and arithmetic on replies, and found no other that rests on a server's word.
Those of a replica's passes are left to [liars that garble every kind of reply](../garbling-liars.md).

## Tests and cost

`an_answer_without_bounds_counts_for_nothing` panicked before. `the_death_of_any_client_is_noticed` kills the second of two clients.
Each key of a column costs one more test of a bit.

The testers' scripts, which run real processes, each failed on 0.4.0. With the fix each passed three times, and so did its control.
