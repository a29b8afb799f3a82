# A renewal beside many reads, or beside an overtaken transaction, lost its keys

**Found by** an independent tester, a model, in 0.5.0. [An earlier fix](timely-renewal-loses-its-keys.md) had left it.

**How it showed.** At a round trip of 100 ms, a transaction renewed two keys 450 ms before their deadline, and also read 40 others. It waited for the deadline, and found both gone.

**Cause.** An attempt either took effect three rounds ahead, which is its *lead*, or had no lead at all. Many reads need one, and a renewal must have none, so a threshold of 32 reads chose between them.

**Fix.** The two don't conflict. The attempt takes effect just before the first deadline that it may renew, and counts the values that are due earlier as expired. No other deadline can then overtake it, so it fails only if the renewal itself is late. The threshold is gone.

- A key counts only if its member could lock it in time. That is a round, or the time of the prepares if less, and more for each deadline that has overtaken that member. So a renewal of one deadline shares nobody's lead.
- Members that keep failing shut out newcomers, whose keys could cut their lead short for ever.
- The engine must know which keys are really written. A gateway and a snapshot declared their reads as written to have them locked, and now ask for that by `locking_reads`.

**A second cause.** With that alone the tester's script still lost all six renewals, and kept those that came 550 ms early, where 650 had been needed. A transaction of over 16 keys sampled eight, read the rest, and prepared all again to get their turns.
If the sample shows that all fit, it now prepares them all at once, which saves every such transaction a round.

**Not chosen.** Only a function can tell a renewal from a `SET` that does not care. Running the functions twice, without the lead and with it, would repeat every script of a merged attempt.

**Tests.** `a_renewal_beside_many_reads_keeps_its_keys` and `a_renewal_does_not_share_the_lead_of_a_transaction_that_was_overtaken`. The tester's script is in `tests/known-issues/fixed`.

**Cost.** A wide wave that writes a key which is due within three rounds has a shorter lead, and may need a second try.

## Pipelines that write keys which keep expiring failed

**Found by** another tester, a model, before any release had it. Twelve callers at 30 ms pipelined `INCR` and `PEXPIRE NX` of 40 rate limits that last for one to two seconds. With the fix above 11% of the pipelines failed, and before it 1%.

**Cause.** Such a member always has a deadline just past the time that it needs to lock. So each newcomer cut the lead of a retry back to no margin, and the merged attempt was overtaken again.

**Fix.** A deadline that has overtaken a member now gives it at least three rounds. A member that may write values with different deadlines takes the margin of the attempt's most overtaken member. One whose written values have one deadline, as a lease has, keeps its own.

These runs took 20 s each on a busy machine. All but the first row are debug builds.

| Build | Pipelines that failed |
|---|---|
| Before the renewal's fix | 0 to 4.5% |
| With the renewal's fix | 0.4 to 19%, and over 9% in six of seven runs |
| Shutting out newcomers at the first overtaking, which was the first guess | 11 to 17% |
| Three rounds for each retry alone | 6 to 14% |
| That, and one more round for newcomers | 0 to 12% |
| This fix | 0 to 1% in seven runs, and 3 to 8% in four beside builds and the simulator |

**Test.** `waves_that_write_keys_which_keep_expiring_are_overtaken_only_once`. Without the fix 57 of its 200 waves fail.

**What is left.** A transaction that renews keys with different deadlines shares the lead of an overtaken one that it is merged with, as in 0.5.0.
If the same 80 commands are sent in one `MULTI`, 9 to 13% still timed out on the busy machine, and none in two runs of a similar load on a calmer one. On the busy one, that was 23 to 28% with the renewal's fix, and 0 and 8% in two runs before it. Giving the shared margin only to waves of single-key commands left 29 to 37%.

## A transaction saw no single instant

**Found by** another tester, a model, before any release had it. An `EXEC` found one key expired, while its `PTTL` of another showed that this deadline was still 114 ms ahead.

The attempt took effect ahead, but its commands read the present time. Only a script's `TIME` waited. A run's time is now no earlier than the last deadline that it is shown as passed, for commands and for scripts. Its relative lifetimes count from then too.
The tests are `a_run_is_no_earlier_than_the_deadlines_of_the_keys_that_it_finds_expired` and, in `tests/known-issues/fixed`, `a_transaction_finds_keys_expired_before_its_own_time.py`.
