# An update that keeps a value leaves its own unknown put open

The model that removed blind puts noted it as [a cost of that change](../no-blind-puts.md). Release 0.3.0 promised the opposite.

## How it showed

A put of a login ended as unknown, with one member holding it. The same process then ran an update that deletes the login if it is there. That found nothing and succeeded, and the login appeared later.

## The cause

An update that writes nothing is a read, and releases its promise. Nothing then shuts a lower ballot out.

## The fix

A process notes the ballot of each write whose caller is told "unknown". An update that would keep a decided parent makes an identity write instead, if such a ballot is above the parent's and, if the key is absent, not below its ripe horizon.
No entry has to be cleared, since any later write of the key passes it. So the table holds no values and sends nothing again, where that of 0.3.0 did both. Past 16,384 keys it folds them into one ballot that applies to every key.
It covers updates as well as puts.

## The test

`an_update_that_keeps_the_value_ends_an_unknown_put_of_its_process`, with the mutants `kept-value-ends-nothing` and `doubts-unshared`.

## Failures before the deadline

An independent tester, a model, found that only a deadline noted the ballot. A put that a quota's refusals had made unknown could still appear after its client's failed comparison.
A call that fails now notes it too. The test is `a_failed_comparison_ends_a_put_that_refusals_made_unknown`, which failed before.

## A watermark ended the doubt too soon

The test above failed once in about 20 runs on a very busy machine, with two of its three keys back. A doubt then ended once the parent's watermark had passed its ballot.

A watermark shows that a write can never be *chosen*. It can still take effect, as the parent of a later write. A prepare that hears from the write's holder, and from only f members with that watermark,
finds no other current candidate. Restarts raise the minimum ballots at once, so in the test the watermarks could pass the puts within a second, between the first update and the second.

`a_failed_comparison_ends_an_unknown_put_that_the_watermark_has_passed` builds that on a virtual clock, with no restart, and failed before the fix. Its mutant is `watermark-ends-a-doubt`.

| What ends a doubt | Verdict |
|---|---|
| The watermarks of 2f+1 members | A later quorum may have only one of them that is honest |
| Nothing but a later write | Safe. But once the table has been folded, an update that keeps any absent key would write a tombstone, for as long as the process lives |
| A prepare refuses a parent that one member's watermark has passed | That member may lie about a saved write, so the key would wait for a silent member |
| A later write, or a ripe horizon | Chosen. All members have had that watermark on their disks |

Every other use of a watermark in the clients was read: premises and versions of absent keys, snapshots of transactions, listings and change streams. Each asks only which ballots can be chosen, and a write that is adopted
gets a new one. The one other mistake was in [`restore --overwrite`](unfinished-write-outlives-a-restore.md).

## Cost

An update that writes nothing takes one lock and looks in a table that is usually empty. After an unknown outcome, the first such update of that key takes a second round, however much later it comes.
