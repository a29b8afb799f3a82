# One member's word does not take a call out of its batch

## The problem

Only 1 to 2% of uniform writes meet a rival, but counters showed 7% in the code for contested ones. A call went on *alone* at the first verdict about its key from any member. That allocates a round, and runs the proposer's whole tally at each later message and vote.
A liar that says "preempted" of every key so multiplied every write's cost, for as long as it was in that mood. And one that changed its incarnation withdrew every standing offer, even those whose columns had never counted it. Each such call then prepared again with ten messages.

## The options

| Option | Verdict |
|---|---|
| Ignore a member that has been caught lying | [Turned down before](rows.md#what-was-turned-down). A false verdict proves nothing, and a member that is wrongly blamed could stall a write |
| Make the contested path cheaper | It is spread over twenty functions, and the second prepares would remain |
| **Put words aside until an honest member is among the speakers** | Chosen. To the proposer it is a slow network, so no rule of safety changes |

A call keeps up to 2f small words. It acts on them when f+1 members have spoken, when it leaves its column, or when its batch has not chosen it within a vote trip and the usual wait.
Words about its prepare are dropped as its write is sent, since an honest member that refused the one refuses the other. A recall from f members or fewer is not answered. A rival needs 2f+1 promises, so it makes f+1 honest members recall.

An offer that rests on a column now knows which members had answered that, and outlasts the loss of any other.

## What it gained

Both builds ran `put` and `set` for 8 s each, at the same time on three cores, with 200,000 keys and three `mixed` liars.

| For 400,000 calls | Before | After |
|---|---|---|
| Keys that left their columns, mostly for real rivals | 3,530 | 3,410 |
| Calls that went on alone | 27,700 | 3,480 |
| Single prepares sent | 65,700 | 4,580 |
| Runs of a proposer's tally | 105,000 | 22,800 |
| The gateway's µs for a `SET` | 40.6 | 32.1 |
| The library's µs for a put | 24.9 | 23.0 |

That run's liars were mild during the puts. The gain is nothing without liars.

**The cost** falls on a write that one honest member refuses while f others are silent. It is made again about one vote trip later than before.

## Puts over a gateway's values

The library's put took its own process 18 to 28 µs in some runs, and 43 to 109 in others. The change above was made for that, and did not mend it. The slow runs were those that followed `SET`s.

A gateway's value has [cutoffs](given-up-writes.md), and so the intent flag, and a put must read such a value. Its column had asked for none, so half of the keys left it, prepared again and fetched alone.

Each such key now earns its group eight values, up to 4,096, and a column of overwrites asks for all of its values if that many have been earned. So a client asks while over an eighth of its keys need it.
A key without the flag neither waits for its value nor opens it. Asking always would cost every put a read, and a second lookup would cost a round.

In `bench/main-job` on three cores, with `set` before `put`, the library's process went from 44.8 to 20.4 µs a put, and the whole from 6,700 to 11,800 a CPU-second. That is one run each, and the `SET`s before them differed by a fifth.
