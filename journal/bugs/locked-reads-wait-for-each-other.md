# `MGET`s of busy keys waited for each other at gateways without homes

**Found by** an independent tester, a model. 0.5.0 has it, and [an earlier fix](wide-attempts-keep-giving-way.md) left it at that level.

**How it showed.** Four gateways with `--no-homes`, 20 ms from the servers, read keys that got 80 increments a second in all. The reads either took under 300 ms or timed out.

**Cause,** by reading. Each gateway takes the keys' turns for its own read. A key that waits behind its own gateway's increment gets a later ballot, so two reads wait for each other, and the increments that pile up part the next reads' ballots too.

**Fix.** A read needs no turn for safety. It only needs its keys to hold still, and they do while such attempts wait. So a snapshot that has met a rival also makes two passes now and then, and answers if they agree. Its attempt then leaves its turns, which ends the circle.
A gateway's short `MGET`s and its waves of reads, which locked their keys as transactions, now take the same path.

These ran on eight cores, of which the host took half. The old build is a release build, and the new one a debug build.

| Keys | `MGET`s that failed before | After |
|---|---|---|
| 20 | 44 of 83, 40 of 98 | 4 of 146, 8 of 132 |
| 12 | 51 of 65 | 21 of 96, 25 of 88 |

With 20 keys, failed increments fell from 15 and 37 to 0 and 5, of 1,900.

**What is left.** A quarter of the short reads still fail, which was not traced. So the known issue stays, and its script now reads 12 keys.

**Tests.** `a_snapshot_that_lacks_a_turn_reads_its_keys_while_they_are_held_still`, and `a_snapshot_that_lacks_its_turns_takes_no_passes_that_differ` with its mutant.

**Cost.** While it waits beside rivals, a snapshot reads its keys for up to a third of the time.

## Writers beside an `MGET` of two keys

[The timings](../speed-of-0.5.1.md) had them keep 82% of their rate, and 97% on 0.5.0. That is no regression. With 1,024 writers, so that the cores were not full, two alternating runs kept 83% and 89%, and 0.5.0 kept 83% and 77%.
A locked read takes a turn at its keys between two writes, in both builds.
