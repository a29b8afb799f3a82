# Many searches of a long list stall a gateway (open)

**Found by** an independent tester, a model, in 0.4.0 too. One connection sent 3,000 `LREM`s or `LPOS`es of a list of 100,000 short elements, in a pipeline or in `MULTI`. The gateway stopped for 7.5 s, and other connections' `SET`s ended as `UNKNOWN` or `NOTAPPLIED`.

**The cause**, by reading. [The bound on one connection's work](one-connection-stalls-the-others.md) charges a list's head and not its pages, so it never reads the clock.

**Why it is open.** Charging the pages would end a batch after about seven searches, and each batch fetches its pages anew. A modest pipeline that works today could then time out, as [cheap intersections did](cheap-intersections-count-as-slow.md). That is an estimate: it was not tried. A fix should keep the pages between batches, or run the batch on a worker.
