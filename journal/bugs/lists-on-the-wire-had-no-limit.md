# One lying server could hang its group, or take gigabytes of everyone

An independent tester, a model, found four forms in 0.4.0 with a mock server.

## How it showed

| The lie | What happened |
|---|---|
| A standing with 100,000 incarnations, and then tiny replies | Each honest replica searched it after every reply, and no call succeeded |
| An 8 MB reply of absent writes | It took 2.1 GB once decoded. Replicas and gateways reached 6 GB |
| A true certificate with 1 MB of empty sets of votes | A client copied it for each merged put, and reached 2 GB |
| A reply to a pass with a million incarnation numbers | Peers held it and searched it in every turn. A gateway's median rose from 1 ms to 17 ms |

## The cause

Most lists were bounded only by their frame, or by a check that came after they had been decoded, and sometimes after they had been kept.

## The fix

- Every list in a request or a reply is decoded by `bounded.rs`, which refuses its count before it reads an item. The session then ends.
- `Reply::fits` has the limits that depend on the map. Clients, listings and peers all call it first.
- A replica checks a standing's signatures before it keeps that standing.
- A call keeps only each member's first vote of a certificate, since no other is verified. That also keeps unverified votes out of the log from which `audit` takes its challenges.

No encoding has changed. Stored charters, rotations, paths and head starts use the same decoders, and their limits are those that every release enforced before it stored one.

One budget of memory for a whole frame was turned down. It would need a decoder of our own, and would not help against the first and last lies, which cost time.

## Tests

`tests/formats/lists.rs` puts the highest count at every offset of one message of each kind, with endless zeros after it. So a new list with no limit fails it. Before the fix, 12 kinds of request and 22 kinds of reply failed.
`a_replica_keeps_nothing_of_a_standing_that_fails_its_check` and `an_absorbed_put_gets_only_the_votes_that_were_checked` failed too. The mutants are in `mutants/replies.toml`.

## Cost

One comparison for each list. A client no longer forwards the votes of a batch that has over 1,024, which takes several liars that each vote for one write at a time. Replicas used to ignore more than 512.

The testers' scripts, which run real processes, each failed on 0.4.0. With the fix each passed three times, and so did its control.
