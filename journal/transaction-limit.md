# How much a transaction may write

**The problem.** Up to 0.5.0 a transaction could write 256 KiB, which counted each changed key's whole value. A value could have 1 MiB, so a key could grow to where no transaction could change it, even to shrink it.
Celery and Dramatiq keep all their jobs in one hash, and [lost jobs there](bugs/job-queues-lose-jobs.md). Waves, renewals and slow scripts on one key each had an exception, of 1 MiB.

The limit protected no format. An intent holds the old value and its differences from the new, so it could always be over 2 MiB for one key, and a `DEL` could always lock 128 MiB. Nothing below was chosen by measurement.

| Option | Verdict |
|---|---|
| 256 KiB of growth | One job of 200 kB takes 267 kB in Celery's hash, and would still be lost |
| A larger sum of whole values | Any sum refuses some write that only shrinks its keys, and Dramatiq's script can change five full keys |
| No limit | A script could ask for 8 GiB, and only the timeout would refuse it |
| **4 MiB of growth, less what is removed** | Chosen. A gateway already takes at most 4 MiB of commands, so `MSET` has one limit. The three exceptions are gone, with `writing_at_most` and `replace_update` |

Each value is now held to 1 MiB by itself, which the old sum implied. So a library's transaction with a longer one gets `ValueTooLong`, where it got `TransactionTooLarge`. Both are of the kind `InvalidInput`.

**Memory.** A few short `SETRANGE`s now make 4 MiB, and thousands of transactions can run at once. So what a gateway's transactions add counts toward the 256 MiB that their values may hold together, and one that would pass it is refused as overloaded.

**What no longer follows the limit.** A connection's first waves keep their 256 KiB, and a list's spill is urgent at 192 KiB, as before.

**Beside 0.5.0.** No stored form and no message has changed. Its renewals already wrote intents with two values of 1 MiB, and its merged attempts had any number of large ones. As a home it refuses a transaction that passes its own limit, which then runs at its origin. That is from reading.
A gateway of this release was killed twelve times around transactions that replaced three values of 1 MiB, on servers of 0.5.0. A gateway of 0.5.0 then read all or none of each, and deleted the keys. Eleven had not committed.

**Cost.** One transaction can pass a quota by 4 MiB before the replicas say that it is full. One that is too large for a slow link now times out, where it was refused at once.
