# A renewal beside many reads, or beside an overtaken transaction, lost its keys

**Found by** an independent tester, a model, in 0.5.0. [An earlier fix](timely-renewal-loses-its-keys.md) had left it.

**How it showed.** At a round trip of 100 ms, a transaction renewed two keys 450 ms before their deadline, and also read 40 others. It waited for the deadline, and found both gone.

**Cause.** An attempt either took effect three rounds ahead, which is its *lead*, or had no lead at all. Many reads need one, and a renewal must have none, so a threshold of 32 reads chose between them.

**Fix.** The two don't conflict. The attempt takes effect just before the first deadline that it may renew, and counts the values that are due earlier as expired. No other deadline can then overtake it, so it fails only if the renewal itself is late. The threshold is gone.

- A key counts only if its member could lock it in time. That is a round, or the time of the prepares if less, and as long again for each deadline that has overtaken that member. So the rule is each member's own, and a renewal shares nobody's lead.
- Members that keep failing shut out newcomers, whose keys could cut their lead short for ever.
- The engine must know which keys are really written. A gateway and a snapshot declared their reads as written to have them locked, and now ask for that by `locking_reads`.

**A second cause.** With that alone the tester's script still lost all six renewals, and kept those that came 550 ms early, where 650 had been needed. A transaction of over 16 keys sampled eight, read the rest, and prepared all again to get their turns.
If the sample shows that all fit, it now prepares them all at once, which saves every such transaction a round.

**Not chosen.** Only a function can tell a renewal from a `SET` that does not care. Running the functions twice, without the lead and with it, would repeat every script of a merged attempt.

**Tests.** `a_renewal_beside_many_reads_keeps_its_keys` and `a_renewal_does_not_share_the_lead_of_a_transaction_that_was_overtaken`. The tester's script is in `tests/known-issues/fixed`.

**Cost.** A wide wave that writes a key which is due within three rounds has a shorter lead, and may need a second try.

## A transaction saw no single instant

**Found by** another tester, a model, before any release had it. An `EXEC` found one key expired, while its `PTTL` of another showed that this deadline was still 114 ms ahead.

The attempt took effect ahead, but its commands read the present time. Only a script's `TIME` waited. A run's time is now no earlier than the last deadline that it is shown as passed, for commands and for scripts. Its relative lifetimes count from then too.
The tests are `a_run_is_no_earlier_than_the_deadlines_of_the_keys_that_it_finds_expired` and, in `tests/known-issues/fixed`, `a_transaction_finds_keys_expired_before_its_own_time.py`.
