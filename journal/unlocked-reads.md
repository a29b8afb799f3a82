# A wave's reads are prepared, and not written

## The problem

An [ordered pipeline](ordered-pipelines.md) runs as one transaction, and most of its keys are only read. An intent lists at most 32 such keys, so an attempt with more locked them all, and wrote each twice.

## The options

Any of them must make gets wait at the attempt's intents, since a reader can no longer check its premises. The first two were weighed on paper, for waves of 850 reads and 170 writes among 200,000 keys.

| Option | Verdict |
|---|---|
| Get the keys, and again after the intents | One has changed in over half of the attempts. Each abort leaves a receipt for 30 days |
| Take a snapshot once the intents are saved | It needs about three passes. A quarter of the pairs of waves read each other's writes, and one must then abort. Pushing the other's commit in its place needs a new field in every entry |
| **Prepare the keys, keep their turns, and validate them with one get** | Chosen. Waves that overlap queue at their prepares, as they did, and none aborts |

Safety rests on the validation alone. A turn only makes it likely to pass, so a member that has failed locks its keys as before. A key stays unlocked only if its write is known to be decided, since another could take effect just before the get.

The intents name a deadline of zero in place of the list. Gets and backups already wait for an attempt whose deadline has passed, so they needed no new rule, and the format no new field.

Only a caller that merges its commands gets this. **If its gateway dies, a reader's credential waits at those keys until a writer or a sweep comes.** With every gateway killed amid such pipelines, 2,624 of a reader's 3,782 gets were refused, where none had been. [A summary in the intents](bugs/reader-waits-for-a-crashed-wave.md) has since ended that.

## What it gains

The wallet mix from 8,192 pipelined callers, in the quick profile on eight cores of a busy machine. Each row is one run of 5 s.

| | Keys a wave | Intents a wave | Bytes an operation | A CPU-second | Errors |
|---|---|---|---|---|---|
| Locked | 124 | 123 | 6,421 | 7,738 | 5,890 |
| Prepared | 127 | 55 | 4,095 | 9,376 | 0 |

## Other changes for waves

- **No rounds to learn sizes,** if the caller says what it expects and that fits 4 MiB. Seventeen keys took five rounds, and take three.
- **A wave of reads gives up sooner.** It made six passes before it went to its home to lock its keys, and makes three. For the next second, a wave with two of the keys that kept changing goes there at once.
- **A read of a plain value** is judged in place, and builds the state for passing an intent only if it meets one.

## What was checked

A quarter of the model's seeds add 33 idle keys to half of their declared transactions, so that the accounts which those read stay unlocked. It passed 220,000 seeds. `tests/transactions/waves.rs` has the schedules, and catches both new mutants.

## What is left

A read key still costs a prepare, [a check](tuning-waves.md) and a message to each member that leaves its turn.
