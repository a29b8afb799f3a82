# One writer of large values got small writes refused

An independent tester of [the fix for overload](overload-of-large-values-ends-as-unknown.md), a model, found it. That fix had caused it, and no release had it.

## How it showed

A gateway's links carried 2 MB/s. One connection set 1 MB and rested for 0.3 s, and three others ran `INCR` on keys of their own. Between 4 and 9% of the increments were refused as overload, with four commands in flight.

## Cause

On such a link the limit on a group's bytes is smaller than one large value. So no other write began until that value was saved, a second later, and by then too little of the gateway's timeout was left.

## Fix

Small and large writes wait in separate queues, and the small ones may always have 16 KiB under way. The usual size of an update, which stands for one that has yet to run, is now learned only from updates that gave no size. A `SET` gives its own.

## What failed

The tester and we both first blamed the guess at an update's size. Refusing an update only once its real size was known changed nothing here: 39 of 336 were still refused. It also undid the earlier fix, with 16 saved and 268 unknown in its test.

The first fix gave each kind the whole limit. Within half an hour another independent tester, a model, overloaded a link of 4 MB/s with values of 8 and 30 KB, and saved 148 to 205 writes where the build before had saved 775 to 1,106.
Twice the limit was under way, so most of it ran out of time. They now share it again.

That load also showed that only writes of 16 KiB or more were refused for having waited too long. With 340 callers, 442 were saved and 215 unknown. From 2 KiB on, it is 1,354 and none.

## Tests

`one_writer_of_large_values_gets_no_small_write_refused` runs puts, overwrites and updates in virtual time. It failed before the fix. `an_overload_of_two_sizes_shares_one_limit` has the second tester's load, of which the first fix saved 85.

## Cost

The first fix was timed only together with every earlier fix, in three alternating runs of 3 s against 0.2.0, with f = 1 on 32 cores. The library's uniform puts made 143,000, 142,000 and 148,000 a second, against 158,000, 167,000 and 140,000.
Its gets made 284,000, 299,000 and 299,000, against 292,000, 291,000 and 284,000. So the tenth that gets had [seemed to lose](../cost-of-the-stall-fixes.md) did not show again.
