# Where the rules live

## Problem

The lines that make an answer right were spread over the client's rounds, between timers and scores. The read rule shared a file with
hedging. Paxos's choice of a base read the hedge timer. There were 43 comparisons of a count with `quorum()` or `faults()`, and each
relied on its caller not to count a member twice. None of it had a unit test, because none of it ran without a whole client.

## Options

| Option | Why, or why not |
|---|---|
| Free functions over slices of replies | The client would have to keep every reply and judge them all again on each arrival. A liar's answers could then not be freed early |
| A `Quorum` token that only a tally can make, passed to whatever needs one | Nothing that it would guard is far from its tally, so it would only add a parameter |
| **Small state types with pure methods, and one trait for the outside world** | Chosen |

The trait is `Evidence`: f, two signature checks and the verdict on a void record. A table test implements it in 15 lines. The client's
implementation also notes who was caught lying, so the rules know nothing of reputations.

Thresholds take members and not counts, and drop repeats themselves. The first draft had a `Members` bitset as a public type. Every
caller had an iterator already, so the bitset became a local variable of the threshold.

## What did not separate cleanly

Finding a base is two calls, `find_base` and `confirm`. Between them the client may decide to wait for a hand-over. One call would have been
simpler, but it checks the signature of the proposal to finish, and on a hot key that check is wasted whenever the wait pays off. A `Base`
comes only from `confirm` or from an agreed column, so the wait can't skip a check.

The acceptor's rules are two comparisons of ballots and the bounds in `replica/paxos/acceptor.rs`. They are about what a replica has
dropped or lost, so they stay with the state that they describe. So do the quorums of merges and listings.

Mutants named a file, so every move broke them. They now name only an expression, which must occur once in its crate. Five of 174 needed a longer one.
