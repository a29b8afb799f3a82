# Sharing a replica among namespaces

## The problem

Each of a replica's budgets gave a session a quarter, and let a session that held nothing in up to
twice the limit. That protects one session from another. But a namespace can open any number of
sessions, each of which holds nothing at first, so it could take all the bytes that wait for the
disk, all the room for cold reads and all of a turn's replies. Write-backs stopped at half of the
write budget and repair at a quarter of it, so one namespace's puts also stopped other namespaces'
reads of split keys, and all repair. The earlier tests had one flooding session and one bystander.

Audits were suspected from reading. A session got four requests of 64 challenges in a turn, and each
challenge read and hashed a record of up to 1 MiB. With the slices described below taken out, the test
of that fails. Looking for the same kind found three more small
requests that hash a whole record, with no limit at all: a probe with a low height, a write-back with
the stored version (a reader needs no valid signature for it), and a write with the stored version.

## What was chosen

One `Budget` type serves all three pools.

| Option | Why not |
|---|---|
| A fixed part for each namespace | Most clusters have one busy namespace, which would get a fraction of today's room |
| limit / n for each of the n namespaces that hold any | Bytes can't be taken back. Arriving one after another, they hold the harmonic sum, which passes twice the limit at the fourth |
| **Anybody up to the limit, and then limit / 2n² for the nth** | The parts add up to under a third of the limit however many come, so there is always room for one more |

The second namespace gets 16 MiB of the default write budget that way, and the tenth 655 KiB. That is
room to work in, not a fair share of throughput, which needs flow control.

A turn's budget now counts the bytes that requests read from the store as well as those they show,
in one place (`Replica::metered`), so a new kind of request can't forget to. A turn charges nobody
until it has passed 1/128 of the limit, which keeps two map lookups off each small read.

Audits go through a queue of their own, because refusing one part-way would waste the signatures made
so far, and an audit of 64 large records would never finish. Namespaces take turns in it, in the same
`RoundRobin` as listings and cold reads.

Repair counts only the staged bytes that no client brought.

## What is left

One request can still read 256 records of 1 MiB, and a namespace can still fill 128 MiB of each turn,
which slows every other. No timings were taken: the tests count bytes read in a turn.
