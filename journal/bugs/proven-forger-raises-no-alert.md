# A proven forger was never counted as a liar

**Found by** an independent tester, a model, in 0.4.1.

**How it showed.** `status` called a server that forged values misbehaving. No gateway counted a lie, so the critical alert `QuorateReplicaLies` stayed quiet. Only the warning about failed checkups fired, after ten minutes.

**Cause.** An ordinary read ends once 2f+1 fingerprints agree, and never checks the outvoted one's signature. The gateway's checkup does, but reported a proof as one more failure, and `status` had its own rule for proofs.

**Fix.** `Checkup::convicts` is now the one rule, and each checkup that convicts a server counts as a lie of it. Checking outvoted answers on the data path was rejected, since honest members are outvoted on every key that is being written.

## The same kind elsewhere

Each of the lab's 47 attacks ran for 16 s beside a monitored gateway of 0.4.1, and its metrics were compared with `status`. Then every place that discards an answer was read.

| Evidence | In 0.4.1 | Now |
|---|---|---|
| A checkup proves a forgery: `forged-values`, `inflated-versions`, `self-signed`, `swapped-records` | A warning after ten minutes | Counted |
| f+1 peers accuse a server, as with `forged-horizons`, or it claims a map that does not exist | A warning for the first, and nothing for the second | Counted |
| A value in a lookup does not hash to its own member's fingerprint | Counted as a delay | Counted |
| Nor does a header or a value in a get's later round | Ignored | Counted |
| A frame can't be decoded | The session ended, and began again | Counted by clients and by peers |
| A server reports, and answers lookups, but withholds values on busy keys, ignores single reads or never commits | Nothing, or only its own metrics | It fails its checkups from the second in a row |
| False votes, maps, credentials, charters and incarnations, and replies that don't fit | Counted | The same |

The reading also found the reverse. `status` added up a server's accusers over all groups, so the liars of two groups could have an honest server called misbehaving. They must now be f+1 of one group.

These stay uncounted:

- A false certificate, which an honest member passes on unchecked from a writer.
- A false value that follows its column, which may be of a later write.
- A false body in a promise, and a false map or charter in the sessions of a listing or a change stream. They are dropped, and a liar that tells those lies nowhere else is not named.
- Answers that an honest server could give: false promises, outbids, offers, tails, finals and watermarks, hollow votes, thin feeds and slowness. Audits, stuck watermarks and latencies show some of them.

**Tests.** `a_forger_that_only_a_checkup_proves_is_counted_as_a_liar` runs a gateway, and crates/quorate-client/tests/library/lies.rs has the lies in sessions.
The others are `a_replica_that_reports_and_keeps_leaving_its_tests_undone_fails` and `the_liars_of_two_groups_together_mark_nobody`. Each failed with its fix turned off.

**Cost.** One more hash of a value that has already failed to match. The simulator's check `Unframed` covers the new counts in gets.
