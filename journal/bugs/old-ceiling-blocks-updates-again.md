# A replayed ceiling of 0.1.0 blocked updates again

[The journal](../ballots.md#starting-afresh-at-a-rotation) had admitted it. A rotation now ends it.

## How it showed

A ceiling that release 0.1.0 signed names no generation, so it counted in whichever was current. If a namespace's ballots had been used up under that release, and a rotation kept the ceiling's signer,
a liar could offer the ceiling again. Each replica that then restarted or merged took it as its floor, and promised nothing.

## Fix

`rotate` asks the servers for their release anyway. If every one of them answers as a later release than 0.2.0, the decree says so, and so does each decree that follows. Under such a decree, replicas and clients ignore these ceilings.

| Rejected | Why |
|---|---|
| Ignore them in every generation that is numbered by date | Up to f servers may still run 0.2.0 then. One that takes the replayed ceiling drops the lower, current one, and goes on promising. If it is the only honest witness in a merge, the rebuilt replica has no floor, and a base can get two successors |
| Take them only from a peer that speaks the old wire | A liar can speak it |
| Do not count a peer that lists one | An owner could give one to a server of 0.2.0, and so block every namespace's merges |
| Cut them down to a minute past the clock | Safety would rest on the clients' clocks |

## Since 0.4.0

No server of 0.2.0 can connect any more, so every decree ends these ceilings. Until then a liar that withheld its answer from every rotation had kept the old rule in force.

## Tests

`a_replayed_ceiling_blocks_no_update` fails under the old rule, which is the mutant `old-ceiling-outlives-a-rotation`.

## Cost

Nothing on the data path changed.
