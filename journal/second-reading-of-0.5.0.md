# A second reading of the last changes of 0.5.0

An independent reader, a model, read the changes that only their authors had read. It ran tests of the machines and one of real processes, but no recorded load and no sweep.

## The changes

| Change | Verdict |
|---|---|
| [Votes from before a new map](bugs/new-map-discards-forwarded-votes.md) | Nothing found. New tests show that kept votes count after the map, that four forged certificates don't, and that a restore voids a true one. An override drops the batches as a restore does, which was only read |
| `Eras::implies` | Nothing found, by reading. It is 0.4.1's rule with more conditions. A liar's unchecked proof counts as one member, so an honest one must still have taken a void write |
| [The summary for a move in pieces](bugs/full-disk-leaves-no-summary-for-pieces.md) | Nothing found, by reading. The summary and its trailer are synced before any hole is made, and no commit runs meanwhile. So commits also wait for those two syncs |
| The halting rule | [Two finds](bugs/write-follows-a-refused-one.md#two-more-ways). One is fixed, and the other is fixed except behind a `SET` or `ERASE` |
| A failed `FLUSHDB` | Right. It refuses the writes behind it, and its unknown deletes are settled before the next command. That now has a test on real processes |

Three things are as designed, and worth knowing.

- A member remembers its last three epochs however old they are. So the keys of retired servers matter for that long, as the threat model says they do until they are erased.
- If a `WATCH` times out, its `EXEC` gets `EXECABORT` and the writes behind it run. They would also run behind a watch that has failed in Redis.
- Full disks count as a write's own fault, like a full quota, so a delete can follow a write that found no room.

## The widened tests

| Test | Verdict |
|---|---|
| The unknown script's 60 tries | As strict. Each try has the same check, and the test still fails unless it meets the case. The minute only bounded the search |
| `pipelines` | It is new in this release. The run under faults waits for ten pipelines at a time, so its limit has not changed. Only the run that must be rejected has longer |
| The memory test | As strict. The bound is still 80 MiB, and a longer timeout lets the gateway read more |
| The comparison with Valkey | It has no faults, and compares the same replies. It no longer shows that they come within the default timeout |
| `long_pipelines.py` | As strict. No write is sent again, only `NOTAPPLIED` repeats a read, and a late write has longer to show. It no longer requires a wide `MGET` to succeed at once |
| `Fixture::revive` | As strict in its verdicts, and a replica that never listens now fails the test. But replicas that are revived together now start one after another |
| `strays` | **Looser.** Its load had lost the keys that are written twice. It now runs both loads, and the old one lacks only the comparison of lengths, which was a premise. It passed 100 of 100 runs |
| `busy_sessions_take_turns_within_the_budget` | The same checks, on sessions that are surely busy. That a new session counts as busy is left to `only_new_and_busy_callers_are_regulars` |
| `incremental` | As strict. The counts are exact, and include deletes. They need a base that is ten seconds past its last write, which 0.4.1's did not. It damages every file but the first step |
| `long_lists` | As strict. Its list is still longer than a part, and the bound on bytes admits one list and not two |
