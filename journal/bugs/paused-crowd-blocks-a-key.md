# A paused crowd blocked a hot key for minutes

An independent tester of overload, a model, found it.

## How it showed

A process with 600 clients, which all incremented one key, was stopped with SIGSTOP. Every `INCR` of that key through a gateway then failed for 44 to 68 s, and the error blamed all four replicas.

## Cause

A replica gave each waiter a whole turn of at least 100 ms. A place in line had no lease, and the kernel kept the paused process's sessions open.

## Fix

A waiter answers each notice that its line moves with `Waiting`, which is new in version 4 of the wire. One that has left a notice unanswered for 2 s gets no turn. It is told that it was
outbid, so it takes a new ballot if it wakes. Notices go round in 2 s, so a crowd of any size costs about 4 s. Turns serve speed only, so no safety rule changes.

A client of 0.2.0 can't answer, so it keeps its place, and a paused crowd of those still costs a turn each.

| Rejected | Why |
|---|---|
| Shorten the turns after several went unused | The first live waiters behind the dead ones would lose their turns in mid-accept, and have to pursue their proposals |
| Send the prepare again as the answer, which needs no new message | If it crosses the promise, the replica sends the promise and its value twice |
| Let silent clients of 0.2.0 lapse too | They would go to the back of every line that is longer than 4 s, and starve |

## Tests

`a_paused_crowd_holds_up_a_line_for_seconds_and_not_for_a_turn_each` fails without the fix. `an_update_outlasts_its_timeout_while_the_line_moves` shows that a waiter which answers keeps its place. Its rivals
never answer, so they now run under the older wire version, which also shows that those keep theirs.

## Cost

Each waiter sends each replica one small message every two seconds, and a replica keeps about 60 B more for it. A client whose round trip takes over 2 s loses its place in a line that moves.

The part that needed a program of 0.2.0 ended in 0.4.0, which speaks [one wire version](../one-wire-version.md).
