# A new map discards a writer's forwarded votes

**How it showed.** Seed 2033 began to fail once other changes had moved its timing: a reader's get of a saved write waited for a writer. Nothing was lost. 0.4.1 has the same code.
Three members saved a put a millisecond before one of them was switched out. Only the newcomer learned that the write was final, and its disk was then damaged. The writer stayed connected for another 0.8 s, with the certificate in its memory.

## The cause

A member whose receipts are late asks the writer for its votes. But every new map made it forget its recent batches, with any votes that it had kept, so it never asked. It also ignored the votes of any epoch but its own.
That is right for receipts, since accepts under two maps make a quorum of neither. It is too strict for a whole certificate, which proves that the write was chosen whatever maps follow.

## The fix

A member that goes on voting keeps its recent batches across a new map, and voids only their receipts. It asks their writers for the votes at once, since no receipt will come.
It remembers the groups of its last three epochs, and takes 2f+1 votes of one of those as a certificate. They never count as receipts.

| Option | Why not |
|---|---|
| Have the simulator's check pass over a write whose voter's heir was harmed | It passed, and skipped 7 of 3,540 gets. But the check was right, and this would have hidden the cause |
| Look up open tops as soon as the change has settled | [It sent nothing](switch-discards-votes.md#what-stays-open), as the seed holds back every pass |
| Keep the batches, and ask after the usual second | That was the first version, and the seed passed with it. The trace showed that this was luck: the run had drifted, and its writer now lived longer |

Any change to the protocol moves a seed's timing, so the seed's passing proves little. The two tests below are the evidence.

## Tests and cost

- `a_write_that_was_saved_just_before_a_new_map_becomes_final_by_its_writers_votes` failed without the fix.
- `votes_and_receipts_of_two_epochs_make_no_quorum` catches the mutants `forwarded-vote-of-another-epoch` and `receipts-outlive-their-map`.

At each new map a member checks one certificate for each batch of about the last quarter of a second. That was not measured. The rule was not added to the model of ballots.
If the writer has gone too, the write still [waits for another](switch-discards-votes.md#what-stays-open).
