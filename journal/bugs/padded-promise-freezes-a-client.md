# One liar froze a whole client with a padded promise and notices

An independent tester of lying servers, a model, found it in 0.2.0. A server answered a prepare with 35,000 made-up proposals, and then sent 40,000 notices of 14 bytes. A gateway's reads of
other keys timed out for 19 of 20 seconds.

## Cause

The client went over a round after every frame that named it. Replies were capped at four beyond those asked for, but the cap only kept them from being stored, and notices were not capped at all.
Each pass searched the liar's proposals several times for the one that it claimed to have accepted.

## Fix

A round is gone over only after a reply that could decide it: one within the cap, a member's first notice of a decision, or a deferred value that was awaited. The accepted proposal is looked for
once, when the promise comes.

The same mistake had three more forms, which the same rule closes. Stray replies to a batch each ran `Write::advance` over up to 1,024 items. So did frames with the id of a deferred value, in any
kind of round, and lists of unreadable items.

A cap on the proposals in a promise was rejected. An honest member may hold many after a merge, and a shortened promise can hide a chosen one.

## Tests and cost

`tests/hostile/chatter.rs` counts the passes, through the new counter `reviews`, and so needs no clock. Without the fix, each of its thousands of frames makes one. The fix only removes work.
A liar can still make a client decode whatever it has the bandwidth to send.
