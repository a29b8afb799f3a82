# Five suspects of 0.5.0

Testers had listed five possible losses and wrong answers that nobody had reproduced. A developer, a model, tried each on the real programs of a test build, with f = 1, on crowded cores.
[The scripts](../experiments/suspects) use the harness of the known issues: give one to `tests/known-issues/run --fixed`. Their faults were kills, restarts in place, and pauses of a gateway or of two servers.

| Suspect | What was run | Result |
|---|---|---|
| A write that was saved under `WATCH` was lost, beside redis.asyncio and redis-rs | redis.asyncio with stock and advised retries, and plain connections of redis-rs: 1,048 saved writes, 104 faults | None lost |
| | The same with redis-rs's `ConnectionManager`: 172 of its writes, 56 faults | **Three were lost** |
| A `RENAME` lost its key | Strings and long lists, with and without deadlines, through three gateways and two groups: 289 moves, 845 snapshots, 50 faults | Each snapshot had each value once |
| | 819 renamed copies with deadlines of 30 ms to 5 s | 340 were gone at the next read, and none before its deadline |
| Past 112,500 keys, a half-locked `MSET` looks overtaken | 16 exports of over 130,000 keys, by readers and writers, each after a gateway was killed amid eight `MSET`s of 500 keys | Each `MSET` was whole or absent |
| A write that waits out a stall outlives its `UNKNOWN`, after a half-close | 192 pushes that become transactions. 187 got `UNKNOWN`, and 41 of those took effect | None changed after its `SETTLE` |
| A command took 2.9 s under a timeout of 1.5 | Nine kinds of call from three kinds of caller, through a minute of stalls | Only the waits that the manual states passed 1.8 s |

**The lost write is the library's.** A `ConnectionManager` connects again by itself, and sends `MULTI` on a connection that never saw the `WATCH`. The gateway gets the bytes of an ordinary transaction, as Redis would. [The manual](../docs/redis-clients.md) already forbids it with `WATCH`.
The first record was not kept, so this shows a way to that loss, and does not prove that it was the way.

**The `RENAME`** most likely moved a copy that then expired. That is common, and a checker that does not carry a deadline to the new name takes it for a loss.

**The `MSET`.** 112,500 is the size past which a snapshot's table has long runs. A snapshot looks each key of an open transaction up in all runs, and has since come to count its locks. It passes over one that lacks any, and an `MSET` has no premise that a later write could overtake. The script does not show how many were half-locked when they were read.

**The patient write.** Five keys did change between the `UNKNOWN` and the `SETTLE`, as an unknown write may. None can later, since its function refuses to run once it is overdue and its caller has left, and a settle replaces the version that its last run saw.

**The 2.9 s.** A pipeline of three writes took up to 2.7 s, with at most 1.6 s between two replies, which is [the rule for pipelines](../crates/quorate-gateway/README.md#timeouts). Writes of ioredis that wait out a stall took up to 17 s. [An earlier try](crowds.md#commands-that-outlast-their-timeout) found the `EXEC` of a caller with no name.

No checker was given a planted fault, but the first did find the manager's losses.
