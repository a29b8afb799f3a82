# The mutants on the core of ballots

## The problem

The switch removed thirteen mutants whose rules might live on, and repaired about forty that nobody then ran. A ported test can pass without reaching its rule, and only a mutant shows that.

## What was run

Of 529 mutants, 459 were run, and 449 are now caught. The 70 others are mostly those of the gateway's and the library's unit tests and of the lab's clusters, and some that were added meanwhile.
The machine was busy, so each schedule ran in one variation of its eight, and a mutant that passed them all got only 70 to 200 seeds, or none.

Twelve of the thirteen rules have their mutants again. The other, `serial-repeats`, is now the rule of `generation-repeats`. Five needed new tests: listing while merging, voting before the disk, a thief's ceiling, and the two about incarnations in a merge.

## Tests that had stopped reaching their rules

| Mutants | Why they escaped | Now |
|---|---|---|
| `client-ignores-incarnations`, `counted-votes-stay`, `votes-without-incarnations`, `no-nonce` | Their schedules restart the other voters. A restart now refuses every earlier ballot, so the void vote never had a quorum to complete | Two more schedules leave those voters up |
| `forgotten-values-kept` | A get keeps four values of a member whether or not it frees the old ones | Its test also demands none between two sessions |
| `eviction-not-told` | The merge got the order among its peers' facts | Its test also runs with the order left out of those |
| `generation-repeats` | The restore's own era passed the one that it had erased | A new test erases two rotations |
| `merge-obeys-quota`, `resolve-unissued-id` | Their edits no longer broke their rules | Each has a new edit. The first one's old edit is `merge-spares-the-reserve` |
| `rumour-puts-off-an-offer`, `level-merge-counts-as-moving`, `old-disk-keeps-new-slots` | Not traced | Each has a direct test |
| Eight rules of fences, markers, swaps, epochs and forged votes | No schedule caught them | `hostile/incarnations.rs` tests each in milliseconds |
| `follow-up-puts-off-the-timeout` | By reading, a liar can now cause only a few follow-ups of a get | The mutant is deleted, and its test stays |

Five more that passed the schedules now name an existing test that catches them.

## Still not caught

All of these were caught in [a later whole run](whole-run-of-mutants.md).

| Mutants | What is known |
|---|---|
| `superseded-peer-counts`, `one-pass-from-everyone`, `recovery-ignores-old-group` | They now break only the merge of facts, such as revocations. Passes have their own rules for writes |
| `merge-from-old-epoch`, `declaration-outlives-its-wait` | A second check seems to cover each, so their edits may change nothing |
| `ceiling-believed-whole`, `no-pause-between-ballots`, `read-passes-for-a-prepare`, `standing-names-a-removed-mate` | Not traced |
| `warrant-outlasts-its-era` | It escapes the test that it names |

## The lesson

Seeds were a poor way to hunt these. Seventy cost about 15 CPU-seconds for each mutant, and caught four of nineteen. A direct test costs milliseconds, and fails when its own set-up stops working.
A schedule ends in the usual checks, so it passes silently once it no longer reaches its moment.
