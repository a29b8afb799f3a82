# A client whose clock was ahead never got a turn

An independent tester of the library, a model, found it.

## How it showed

Six clients kept one key's line busy. A seventh, whose clock was 10 s ahead, saved nothing. So did one with a right clock that had learned a lead from another key's ballots.

## Cause

A line served the lowest ballot, and a ballot is its client's clock plus a lead. Every newcomer went ahead of the seventh.

## Fix

A line also knows in which order its waiters came. The one that came first is served once two that came at least 250 ms later have overtaken it. That outbids the others. From then on
the line tells an outbid proposer that clock's present time, so all of them learn its whole lead.

| Rejected | Why |
|---|---|
| Serve in the order of arrival | Replicas would disagree on that order, and each promise of a high ballot outbids all lower ones |
| Serve whoever has been first for 2 s | In a burst of thousands, arrivals and ballots differ by milliseconds, and the line takes seconds to cover those. A part of the crowd would be outbid again and again |
| Serve it at the first latecomer | A client whose clock is behind always comes late with a low ballot, and would starve in its place |

## The first fix, which hurt the right clocks

It waited for eight overtakers that came a second later, and named only the promised ballot. An independent tester, a model, broke it twice. A gateway's 1.5 s ran out before its turn came. And beside ten clients that were 2 s ahead,
about 150 updates by right clocks timed out, where none had. The promised ballot was as old as its wait, so the others learned too little, and every fast ballot threw them out of line again.

Naming the present time only to those that the ballot passed still left 129 timeouts, since newcomers learned the old one. Naming it to all left none, in one run. The longest wait was 2.7 s, and 1.8 s with no fix.

## Tests

`a_ballot_from_a_fast_clock_is_not_overtaken_for_ever` fails without the fix. So does `waiters_that_a_fast_clock_passes_learn_all_of_its_lead`, which also fails if only the promised ballot is named. `a_burst_of_ballots_is_served_in_their_order` guards against the second row above.

## Cost

A line keeps a second ordered set. Everyone in it is outbid once when a fast clock joins.

## Under ballots

The new acceptor had lost this rule, which the ported test showed. It now preempts a new prepare that would overtake one which has waited for at least 250 ms. The latecomer learns the key's tail, and passes it.
Nobody is served out of order, and those who already wait keep their places.
