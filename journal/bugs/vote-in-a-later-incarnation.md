# A vote might have named another incarnation than its commit's

This was a lead in 0.3.0's list of bugs, and no run ever showed it.

## The suspicion

A replica signs its votes once their commit has landed, with the incarnations that it knows then. If its own had changed since it accepted, an accept from before a lost disk would count after it.

## Why it can't happen

A replica stops voting as soon as it stages a new incarnation, and a commit that lands from then on earns no vote. Its merge begins only once that incarnation is on disk, and so after every earlier accept has landed.
A peer's later incarnation in a vote only voids more of that peer's old votes.

## Test

[a_write_that_was_accepted_in_one_incarnation_gets_no_vote_in_the_next](../../crates/quorate-member/tests/hostile/commits.rs) passed with no change to the product. The rule's mutant is `votes-while-merging`.
