# A second reading of the speed work of 0.5.1

A model that wrote none of the changes from b8699a97 to 831bdee9 read those that carry safety, compared the changed tests with their earlier forms, and ran the new mutants. It found no loss or wrong answer in the store, one small gap in the check of a script's source, and four rules that no test guarded reliably.
The verdicts on the code come from reading. No new faults or seeds were run.

## The changes that carry safety

| Change | Verdict |
|---|---|
| The keys of separate commands expire apart | Sound. A wave leaves no mark only if each command has one key, none is in an `EXEC` or a script, and every merged member is such a wave. A key keeps an earlier transaction's mark while its deadline stays the same. The pages of lists have no deadlines |
| A script's first calls go to a home | Sound. A home that meets an undeclared key commits nothing and declines. The origin then runs the call itself, and checks that key against its pipeline |
| The lead on a first try, and members that wait alone | Sound. A value that is taken for expired is neither idle nor certain, so no answer or failed `WATCH` skips the wait before the commit. A member that waits alone has not run its function. Live values are still judged after the locks |
| Checks by the column | Sound. A key is unchanged only if 2f+1 members show its fingerprint, as in a get. Only plain writes with no deadline are checked so. After a change of the map the job either goes on as any lookup does, or reports nothing, and its keys are read again |
| A wide `MGET` locks only its busy keys | Sound. The locked read lies between two reads of the other keys. A key that was read at a home has no version, so it counts as changed in any later pass |
| Which keys a script could read | One gap, now closed. `redis .. x` looked like a field of `redis`, but gives that table to the metamethod of `x`. Such a script counted as reading nothing, so a pipeline's write could follow its failure. Only a script that was written to do so could meet this |

The lead has a cost beside the one that its entry names. A late renewal gets a lead whenever it is merged with a member that has another deadline. It then waits, and finds its key expired.

## Tests that passed without their fixes

| Rule | Why it passed | Now |
|---|---|---|
| A brief hold lasts 700 ms | The test's writer had its own thread. If no put ended between one round's gets and the start of a hold, the first held round found no change, and the test had twelve holds in which to be so lucky | Each round writes a new key for the next. With a hold of 230 ms it fails 10 of 10 runs, and with 700 ms it passes 20 of 20 |
| No delete follows a failed read within one update | The mutant `delete-follows-its-failed-read-in-a-batch` escaped in 7 of 12 runs. The limit on a run's effort most likely ended the update first, since the value had 900 kB | A case with 20 kB catches it in 20 of 20 |
| The same, if a quota refuses the read | It had no test | It has one, and the mutant `write-follows-a-read-past-its-quota` |
| A home marks a wave's deadlines as shared | It had no test | It has one, and the mutant `home-parts-a-transactions-keys` |

The first rewrite of the hold's test still passed two runs of five. It tried four increments, and took the holds that resting members had refused for real ones. The test's author had meanwhile rewritten it with puts that nobody waited for. This one replaced that, since such a put still races with the start of a hold.

One new line still has no test: a superseded command that reads also stops the writes behind it in its update.

## Mutants

The edits were put behind an environment variable by a script, and not by `quorate-lab mutants`. Each test passed without its edit.

These were caught as they stood: `no-pass-after-the-home`, `failed-script-holds-only-its-declared-keys`, `oversized-read-holds-nothing`, `snapshot-by-stale-clocks`, `commit-before-an-expiry`, `hot-key-waits-for-a-cold-one`, `wave-parts-a-transactions-keys` and `column-of-checks-compares-nothing`.

The new tests also failed with each of these fixes undone: the prepares that fill no column, the writes that read (on one key and on several), a read with a long name, a lost read in an `EXEC`, the 4 MiB of a wave, the command that runs alone, and the `EXEC` in a wave.

## Changed and deleted tests

| Test | Verdict |
|---|---|
| `a_gateway_that_gets_only_part_of_a_core_leaves_keys_if_its_writes_are_slow`, deleted | Its scenario was lost. New tests check that the time awake counts a thread that is held up, and which loads make a home leave followers |
| The test of a busy gateway's share | It no longer checked that a busy home keeps its hot key. The new test of the share does |
| Three testers' scripts, on failed reads and on halved waves, deleted | Their replacements use other commands or a mock store. They are back in `tests/known-issues/fixed`, and each passed once |
| The test of the count-min sketch, deleted | Its verdict was one home for a merchant whoever pays. The test of a busy home now requires one home for all hot keys |
| `an_increment_that_has_missed_its_hold_goes_on_with_its_copy` | It now gives up by its patience, and not by a hold. Both take one branch, and the test of three holds reaches that by holds. Kept |
| `a_reply_that_cannot_fit_is_refused_before_its_write` | As strict. It has the same three refusals, and the same check of the value |
| The tests of routing, hot keys, the three holds, failed scripts and the upgrade | As strict or stricter for the new rules |
| `homes_that_share_their_payers_keep_up` | Its limits are the same. A leftover print is gone |
