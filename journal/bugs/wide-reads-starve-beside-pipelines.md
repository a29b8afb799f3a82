# Reads of collections of over 32 KiB timed out beside pipelines

**Found by** an independent tester, a model, before a release. Beside 20 connections that each pipelined 2,000 `GET`s, all 600 `HGET`s of a 40 KB hash timed out.

**The cause** was [the turns at wide reads](searches-of-a-long-list-stall-a-gateway.md). One connection got a turn for each round of all the others, however cheap its read was.

**The fix.** A read needs no turn while its thread's bucket is at least half full, and its time is taken from that bucket. A connection in the line looks at the bucket every 100 ms, so a line that costly reads built up soon drains.

**Options that lost.** A number of bytes for each round can't tell an `HGET` from an `HSCAN` of the same hash. With no turns, 300 `SMEMBERS` stall a thread again.

**The test** is `cheap_reads_of_a_large_hash_keep_up_beside_pipelines`. Before the fix, 200 reads took 4 to 8 s, against about 0.1 s for a narrow hash. The tester's script passed three times, and so did its control once.

**The cost.** A burst of costly reads can keep the thread for about 100 ms before turns begin. A transaction's or script's reply that is larger than the largest value still needs a turn, since nothing times its encoding.
