# Pipelined `ZINCRBY`s of a large sorted set were slower than in 0.4.0

**Found by** an independent tester, a model, as 2 to 10 times slower on 40,000 members.

**The cause.** [The bound on one run](one-connection-stalls-the-others.md) ended a batch after 5 ms, and each batch writes the whole set.

**The fix** is the [token bucket](searches-of-a-long-list-stall-a-gateway.md), which gives a lone run 50 ms. In one run of 3 s each on busy cores, pipelines of 10,000 made 210,000 increments on 0.4.0, 110,000 before the fix and 150,000 after it.
None failed or timed out on any of the three, so there is no test. The 30% that is left is the cost of serving others meanwhile.
