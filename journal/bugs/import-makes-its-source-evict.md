# An import made its Redis evict keys that it never copied

**Found by** an independent tester, a model.

**How it showed.** An idle Redis with `volatile-lru` or `allkeys-lru` was 2 MiB under its `maxmemory`. After `import --from`, about 595 of its 8,000 keys were in neither the source nor the copy.
The command exited with 0, or blamed a writer that did not exist. With 0.1 MiB of room, a build that still read in transactions lost 489 of 40,000 keys, and exited with 0.

**The cause.** Redis counts unsent replies as used memory, and evicts before each command. An import asks for 8 MiB at once. [Dropping `MULTI`](long-list-fails-every-backup.md) made that worse, since nothing is evicted inside a transaction.
LRU picks the keys that have not been read yet, so the second reading could agree with the first.

**The fix.** An import refuses a source that has both a `maxmemory` and an eviction policy, and says what to set. It asks right after it connects, and again before each batch of reads.
A source that tells an eviction policy but hides its limit is refused too. A full source with `noeviction` is still read.

| Option that lost, by reasoning | Why |
|---|---|
| Size the batches by the free memory, or refuse only a nearly full source | `MEMORY USAGE` samples five elements, and integers and compressed lists grow many times in a reply. One key can exceed the room, and other databases' writers can take it |
| Fail if `evicted_keys` has risen | The keys are gone by then |
| Bring `MULTI` back | It lost keys too, and a full Redis refuses it |

**What is left.** Any connection takes some memory, so a cache that is quite full may evict for the one that asks for its settings. With 0.1 MiB of room the tester's script lost 6 of 40,000 keys around the refused import,
5 with one `redis-cli PING` in its place, and 492 with 0.4.0. With 0.15 MiB it lost none. So the manual says to change the setting first. A policy that is set during a batch is noticed only after it.

**The tests.** `it_never_makes_the_source_evict_a_key` failed before, with 544 of 1,000 keys left. Its first form had 200 values of 50 kB, and Valkey evicted none of those.
`it_stops_if_the_source_is_set_to_evict_meanwhile` covers the later checks. The mutant is `import-reads-a-source-that-evicts`.
The tester's script, with its 2 MiB of room, lost 595 keys before the fix and none in three runs after it. Its control copied every key.

**The cost.** A source with plenty of room needs the setting too. Each batch takes one more round trip.
