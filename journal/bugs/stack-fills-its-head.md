# A list that was used as a stack ended up refusing pushes

**Found by** an independent tester, a model. After 8,457 rounds of a pop and some pushes, the head passed a transaction's 256 KiB, and no spill could commit.

**The cause.** A page's name is never used again. So a list that has shrunk into a page grows by a new run, and only edits in the middle ever joined runs. `LTRIM` does the same as a pop.

**The fix.** A spill first takes 8 to 256 neighbouring runs into the head, if they have at most 2 KiB for each part of the list, and 4 MiB. No run may be over half of them, so an element is rewritten a logarithmic number of times.
The parts stay near the square root of the pages. By the same rule, a head that is already full shrinks at its next spills.

Joining in the pop lost: a queue that is drained would rewrite what it is about to remove. Joining whatever fits would rewrite one growing run after each eight pages.

**What is left.** Runs of over 512 KiB are not joined, so a stack of some 3 GiB can still fill its head. Joining more would only move that point, and a spill of tens of megabytes would time out. A fix needs a head of several levels, which was not built. `known_issue_a_stack_of_long_runs_fills_its_head` shows it.

**Tests.** `a_growing_stack_keeps_its_head_small` failed at round 528 of 3,000, and `the_short_runs_of_a_stack_are_joined` failed on a real cluster. **The cost** is that a stack writes each element up to a few times. A list that only grows has one run, and pays nothing.

**Reruns.** On 0.4.0 the tester's script stopped at an error in round 7,072, but its last check passed, so it did not report the bug. After the fix, one run made all 9,000 rounds. Its control was not run.
