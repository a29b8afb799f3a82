# An update that keeps a value leaves its own unknown put open

The model that removed blind puts noted it as [a cost of that change](../no-blind-puts.md). Release 0.3.0 promised the opposite.

## How it showed

A put of a login ended as unknown, with one member holding it. The same process then ran an update that deletes the login if it is there. That found nothing and succeeded, and the login appeared later.

## The cause

An update that writes nothing is a read, and releases its promise. Nothing then shuts a lower ballot out.

## The fix

A process notes the ballot of each write whose caller is told "unknown". An update that would keep a decided parent makes an identity write instead, if such a ballot is above the parent's and not below its watermark.
No entry has to be cleared, since any later write of the key passes it. So the table holds no values and sends nothing again, where that of 0.3.0 did both. Past 16,384 keys it folds them into one ballot that applies to every key.
It covers updates as well as puts.

## The test

`an_update_that_keeps_the_value_ends_an_unknown_put_of_its_process`, with the mutants `kept-value-ends-nothing` and `doubts-unshared`.

## Failures before the deadline

An independent tester, a model, found that only a deadline noted the ballot. A put that a quota's refusals had made unknown could still appear after its client's failed comparison.
A call that fails now notes it too. The test is `a_failed_comparison_ends_a_put_that_refusals_made_unknown`, which failed before.

## Cost

An update that writes nothing takes one lock and looks in a table that is usually empty. After an unknown outcome, the first such update of that key takes a second round.
