# Paxos promises: a signed ceiling instead of a record for each key

## The problem

A third of the wallet's writes are compare-and-swaps, over 2 billion keys. Textbook Paxos keeps a durable promise for
each key. That has three costs here, all seen on paper before any code:

1. An fsync in the prepare round, so three in a compare-and-swap, against a budget of 15 ms.
2. State for every key ever swapped, or garbage collection that needs its own safety argument.
3. A replica that lost its disk must get its promises back from peers. Of the 2f+1 that it merges from, only *one*
   honest peer need know a given promise, so it can't ask for f+1 witnesses. A liar can then claim a promise of
   2^64-1, and the key is blocked on that replica for good.

## Options

| Option | Why not |
|---|---|
| Writers sign every prepare | Provable, but one more signature to verify at ten replicas for each batch, and the fsync stays |
| Refuse promises far ahead of the replica's clock | Liveness would hang on clocks, and one replica whose clock jumped a year becomes unmergeable for a year |
| Lead each ballot with an "era", the sum of known incarnation numbers; a merged replica refuses older eras | Sound, and nothing to merge. But a plain restart keeps its incarnation, so promises must still be durable, and liars can churn the era |
| Bind an accept to the incarnations that its prepare saw | Wrong. The rejoined replica can be the only honest member shared by the old and the new prepare quorum, and it has forgotten |
| **A signed ceiling for each namespace** | Chosen |

## The choice

A writer signs "no ballot above T", with T a whole second, up to two ahead. A replica promises only under a ceiling on
its disk. After a restart or a merge it sets its floor to the highest ceiling and refuses all below. One number
replaces every promise, it is signed so a liar can't inflate it, and it merges like any other fact. Rounding to
seconds makes most clients sign the same value, so a replica checks and writes about one a second.

The same floor is the "forgotten" mark. A pursuer only needs proposals from its own first accept onward, since its own
proposal was already safe against everything earlier. So "I may have dropped proposals up to the floor" is enough,
and it is durable for free. Merges carry only live proposals.

## What it costs

- A namespace that has been idle for a second pays one fsync in its next prepare.
- After a restart, that replica refuses ballots for up to two seconds unless clients jump ahead. They do so at once if
  f+1 refuse, and in growing steps if fewer do.
- When a slot moves to another group, all its new owners raise their floors together. A compare-and-swap that was
  between accept and store, *and* whose key was written twice more before it looked again, ends as "outcome unknown".
  Carrying recent superseded proposals across would fix it, at about 20 MB a peer (estimated) inside the pause.
