# Keeping ballots near the clock

## The problem

A client sometimes must pass a promise that only one replica reports. That replica may have restarted, and taken its ceiling as its floor,
or have heard a client with a fast clock. With f others silent there is no quorum without it. So the client moved toward any such claim, in
steps that grew to 795 days, kept the result as a lead over its clock, and signed ceilings for it. With one honest member down, liars
that always claimed the highest ballot ran a namespace's ballots out in 38 simulated hours. Every update then failed for good.

A stolen writer could do the same at once. A rotation dropped its ceiling, but not one that an honest client had signed in following it.

The simulator had this liar, and a mutant for it. But it checked only that updates still worked, and its runs last seconds, so the ballots never
reached their end. It now has the `Ballots` check, which bounds how far any ceiling may lead the true time.

## How far to believe one replica

A refusal now carries the replica's ceiling, which a writer has signed and which no honest promise exceeds. That is not enough. The client
answers a claim at the ceiling with a new ceiling two seconds higher, and the liar claims that one next. These were weighed on paper.

| Option | Verdict |
|---|---|
| Believe any claim up to the ceiling | Ballots gain two seconds in every round trip. The mutant `ceiling-believed-whole` is this |
| The same, after a pause, or a few times a minute | The gain is slower, and still has no end |
| Believe only the ceiling less two seconds, which a writer really reached, and wait for the clock | Nothing unproven moves. But after each restart or replacement beside f silent replicas, updates stall for up to two seconds, which is longer than a gateway waits |
| **The same, but believe the last two seconds too while they are within 60 s of the client's clock** | Chosen |

So liars can put a namespace's ballots a minute ahead, once, and no further. The rule needs no state. Where ballots already lead by over a minute,
as beside a fast clock, a restart with f others silent costs updates up to two seconds and one back-off.

An accept's refusal shows no ceiling, and moves nothing unless f+1 give it. The next prepare gets the proof.

The rule needs every honest promise to be at or under that replica's ceiling. A merge can bring a proposal without its ceiling, and forgetting
that proposal raised the floor to its ballot. The floor now stops at the ceiling.

## Starting afresh at a rotation

Each generation has instances of its own, so its ballots need not follow the last one's. A ceiling now names its generation. When a generation
closes, a replica drops its ceiling, promises, floor and horizon, and a client drops its lead. Without the name, a liar could offer an honest
client's old ceiling again. Proposals of a closed generation raise no bound when they are forgotten, and a writer that was left behind gets
no promise. Counters needed nothing, since a carried record starts at zero.

Giving each generation a range of the 64-bit time would have needed no new kind of ceiling. But with ranges long enough for a clock, there are only
about 4,000 of them.

Stores hold ceilings that name no generation. One of those counts in whichever generation is current, because dropping it would drop the floor
under open proposals. So a liar can bring back such a ceiling after a rotation, if its signer was kept. That matters only if the ballots had been driven
up before the upgrade, and a rotation that keeps none of the old credentials ends it.

A client that had a key's turn used to keep its ballot across the close, so that fewer updates would end as unknown. That ballot may be one of the
high ones, so it is gone. In 1,500 seeds with rotations, 375 writes were caught before and 351 after. Other changes came between the two builds,
so this shows only that the loss is not large.
