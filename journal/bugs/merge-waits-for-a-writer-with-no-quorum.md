# A merge waited for a writer that had no quorum

Simulator seeds found two such stalls during the switch of cores. No release had them. Neither has a test of its own, since a
seed's schedule changes with the code.

| Cause | Fix |
|---|---|
| A key's current top was undecided and below the merging replica's watermark. It may not copy such a write, so it never fetched it, and never saw that it could pass over the key | It fetches the write |
| One of exactly 2f+1 voters held a top that no valid signer had signed. Only a merge from every member discounts that | The lookup then counts every member |

The wrong guess was that a bad sector kept a voter from being listed. The simulated cache had stayed cold for ever, twice: its
generator had a fixed point, and the first repair made its draws depend on each other. A way to mend tops without a quorum was
written for that guess, and taken out again.
