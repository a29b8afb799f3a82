# Can a put take one round, or a compare-and-swap two?

## One-round put: no

The idea: stamp the record with the clock and store it at once. If 2f+1 say "mine was lower", it is done in one round.
The trouble is the other case. With f = 1, replicas A to D, and x = old at version 5:

1. P1 puts `y` at 20. It is saved at A, B and C, and returns.
2. P2, whose clock is slow, puts `z` at 10. Only D takes it. A, B and C say "higher".

P2 must not leave `z` at 10, since P1 finished before it began. So it retries at 21. But P2 can't tell that run from
this one:

1. P2 puts `z` at 10, and it reaches D. A reader finds it there, writes it back to all, and returns `z`.
2. P1 puts `y` at 20, and a reader returns `y`.
3. P2's messages reach A, B and C, which say "higher". It retries at 21, and a reader returns `z` again.

One put was seen twice. SWARM's Safe-Guess closes this for crashes: readers and the writer race for a lock on the
guess, and whoever gets a majority decides whether it stands. With liars, the writer's quorum may hold one honest
replica that says "a reader took it" and nothing to prove it, since readers sign nothing. Signing each such read and
making it durable moves the cost from one put to every read of a fresh key.

The gain would be small as well. A probe is seven index lookups with no signature and no fsync.

## Compare-and-swap: three rounds, two fsyncs

The prepare's fsync is gone (see promises-without-fsync.md). Two other cuts were considered and dropped:

- *Answer after the accept.* The successor is chosen by then, but gets don't look at proposals. A get that followed the
  answer could return the base. Making gets look would let contention stall them.
- *Skip the prepare when the client wrote the base itself.* Its promise could carry over, as in Multi-Paxos. But the
  prepare is also the read that shows no newer put was saved. Without it, the accept would have to be conditional, and a
  half-accepted proposal on a stale base could be finished by somebody else and take effect in the past.

Under contention, one update's store overlaps the next one's accept: see [hot keys](hot-keys.md).

[A later entry](two-round-swap.md) has a design that does answer after the accept, and what it would cost.
