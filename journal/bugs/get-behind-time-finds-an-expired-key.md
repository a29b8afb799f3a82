# A GET behind TIME found a key that was past its deadline

**Found by** an independent tester, a model, in 0.5.0. One group was paused for 0.8 s. In a pipeline or `MULTI`, `TIME` was 700 ms past a lease's deadline, and the `GET` behind it found the lease.

**Cause.** A transaction that only reads runs on a snapshot, and takes its time once the last key has been read. A script's time was compared with the deadlines of only the keys that this script had used, and `TIME` is a script that uses none.

**Fix.** A run compares its time with the deadlines of all the values that it was shown. If one has passed, it waits that out and reads again, or its wave is halved. A transaction that writes judges its deadlines under its locks, as before.

**The same kind.** `PTTL` of one key tells the time too, and a `GET` of another behind it had the same hole, with or without a script. Both paths now share `outlived`.
The other order was safe: a key that was found expired gives its deadline to the next script's time.

**Cost.** A wave that reads both lifetimes and keys which expire just then is halved.

**Tests.** A new case in `a_script_finds_no_key_alive_whose_deadline_is_before_its_time`, and `a_get_behind_a_lifetime_finds_no_key_alive_whose_deadline_is_before_that_time`. The mutant is `time-passes-the-deadline-of-a-key-that-is-found`.
