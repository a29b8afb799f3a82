# A revoked writer's records

## Problem

A writer that had been revoked, or had expired, signed a new record, and any reader's session passed it on as a write-back. Every replica stored it,
with no liar involved. The tests of revocation tried only the writer's own sessions.

## Options

| Option | Why not |
|---|---|
| Refuse the writer's records everywhere | Its saved writes would vanish in the next merge |
| Tell new records from old by their counter | The writer chooses the counter |
| Refuse the write-back | The client forgets a member that refuses. With a liar showing a record that nobody else has, the read would keep losing the honest answers that let it return the lower one. This was reasoned, not run |
| Answer with the record that the replica holds, and hasten repair | Chosen |

Repair still takes such a record from any peer, so planting one needs a lying replica, as the threat model says. A read of a saved one that f+1 honest members
hold, while f liars deny it, waits for repair to reach the others. For that the client now repeats a write-back at each timeout. The directed
schedule `saved-then-revoked` is that case.

The price is that a read which must write back a record of an expired credential waits for a pass of repair, at least 20 ms, and longer on a member with a backlog. That
was not measured.
