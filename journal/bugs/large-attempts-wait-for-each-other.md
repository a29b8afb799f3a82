# Two clients' large transactions waited for each other until a turn lapsed

**Found by** `bench/main-job` with ordered pipelines, which failed 1,000 to 13,000 `SET`s in every run. No answer was wrong.

An attempt's keys had several ballots, so members could give each of two attempts some of the keys that both needed. An attempt also locked its keys although it had handed one turn back.
Either stalled both for a quarter of a second or more. [The entry](../large-attempts.md) has the fix.

The tests are `joint_writes_share_a_ballot_however_many_columns_they_take` and `an_attempt_locks_no_key_while_an_older_rival_has_another`.
