# An unknown put outranked a later delete, with both clocks right

An independent tester of the library, a model, found it. A put of two rounds can't be made to keep that promise, so [puts became updates](../no-blind-puts.md).

## How it showed

A machine whose clock was a day ahead once put twenty keys. Later, client A's puts of them ended as unknown, and A exited. Client B deleted them. When the network delivered A's records, half of the keys came back.

## Cause

A put must outrank every record that may have been saved, so both took the saved counter plus one. Their random tags then decided.

## Why no rule for versions can fix it

Let the fast machine's put X have reached one replica only.

1. A's probe hears that replica and two others, and the fourth is silent. A can't tell this from a saved X beside one liar, so its version must be above X.
2. A's record is delayed, and its outcome is unknown.
3. B's probe hears the three replicas that never saw X. Nothing that B sees depends on X, whose counter can be any number.

So for any rule there is an X that puts A above B. Only a replica that refuses A's record can help, and a reader that is shown that record by a liar must then be able to discard it. That takes ballots,
and makes the put an update. Updates, and so every write through a gateway, don't have this fault.

## What would mend the case that was shown

There both saw the same counter, so a clock could break the tie. Each way does more harm than it ends.

| Option | Why not |
|---|---|
| Put the clock in the tag's high bits | A Paxos instance is named by its base's version. The tag's 64 random bits are all that keeps two concurrent puts of a hot key apart, and a clock leaves about 40 |
| Begin a put's step at a random number, to make up those bits | Replicas and clients of 0.2.0 tell a put from an update by a step of 0 |
| Raise the counter by an amount that grows with the clock | To order puts that are a second apart, each must add far more than the time between them. Two honest writers of a hot key would then drive it ahead of every clock, which is this very bug |
| Do so only if the counter is seconds ahead | A put just before the clocks catch up then always outranks one just after, which today is ordered rightly |

## Tests and cost

The schedule `put-after-anothers-unknown-put` has the tester's scenario. [The decision](../no-blind-puts.md#cost) gives the cost.
