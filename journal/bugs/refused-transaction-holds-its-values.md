# A transaction that was too large held 32 MiB before it was refused

**Found by** `a_transaction_that_deletes_large_values_keeps_to_its_connections_memory`. In about one run in ten on a very busy machine, the gateway grew by 82 to 97 MiB, against 80.

**The cause.** The first guess was that two attempts overlapped. Sampling what was allocated showed only 34 to 44 MiB in an ordinary run, while the resident size grew by 61 to 108. The transaction kept each value until 32 MiB were passed, and the allocator
needed about as much again around them. With its huge pages and its delay in freeing both turned off, the growth was 42 MiB. Pausing processes at random raised what was allocated to 81 MiB, probably through the replies to repeated requests.

**The fix.** While the sizes so far say that the keys will pass the limit, a wave of over 2 MiB is counted and dropped. If the keys fit after all, those waves are read again. So the estimate never refuses anything.

**Options that lost.** The allocator's settings would cost every server speed, and with no delay alone one run still grew by 105 MiB. Refusing on the estimate would fail transactions that fit.

**Tests.** That test is unchanged, and measured 32 to 49 MiB in 20 runs on a very busy machine. `keys_that_will_pass_the_limit_are_counted_and_not_kept` has both the refusal and the second reading.

**The cost.** A transaction of over 16 keys whose first values were far larger than the rest read those twice, until [a later fix](fitting-transaction-reads-twice.md). One whose keys do hold nearly 32 MiB still takes about twice that in resident memory.
