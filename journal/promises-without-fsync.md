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

A second bound, the horizon, is the "forgotten" mark. A pursuer only needs proposals from its own first accept onward, since its own
proposal was already safe against everything earlier. So "I may have dropped proposals up to the horizon" is enough,
and after a restart the ceiling stands in for it too.

## What it costs

- A namespace that has been idle for a second pays one fsync in its next prepare.
- After a restart, that replica refuses ballots for up to two seconds unless clients jump ahead. They do so at once if
  f+1 refuse, and in growing steps if fewer do.
- A pursuit that is more than a second old when its slot moves can still end as "outcome unknown". So can one in a
  namespace whose old owners have just restarted, if too few others answer.

## Moving a slot

At first the floor was also the horizon, and merges carried only live proposals. All of a slot's new owners raise their
floors together, so contended updates ended as "forgotten" whenever a group was added under load.

| Option | Why not |
|---|---|
| The pursuer asks the old owners too | One prepare would span two epochs, and a retired server is gone |
| Carry all 10 s of superseded proposals | Ten times the bytes, inside the pause |
| Each source reports its horizon; take the highest of the best 2f+1, and lower it as more finish | Sound, but sources are dropped when the merge ends, and it needs a number for each namespace and slot |
| **The adopter picks the time, and sources only say where they fall short of it** | Chosen |

A chosen proposal has an honest acceptor among any 2f+1 sources. That one lists it, or a later one on the same base, or
names a gap. A liar's false gap can only push the horizon back up to the ceiling, where it was before, and a wait of up to
250 ms lets honest sources outvote it.

Two things were easy to miss. A newcomer *recovers* while it copies, which raised its horizon to a ceiling two seconds
ahead, past the switch. It has accepted nothing then, so that no longer counts. But "it owns no slot" is the wrong test
for this: a leaving server owns none either, and it is a source.

The simulator's schedules `pursuit-across-a-move`, `move-past-false-gaps` and `move-after-forgetting` cover this.

On a busy machine, in a debug build, `bench/live-change` ran 8,000 operations a second on 20 keys from four processes, with
three liars. Runs were split evenly among grow, drain and replace.

| | Runs | Failed operations |
|---|---|---|
| Horizon at the ceiling | 6 | 43: 42 "forgotten" in the two drains, and one deadline in a replace with silent liars |
| With recall | 15 | 0 |
