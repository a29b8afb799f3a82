# WATCH missed some writes, and a failed one dropped a later transaction

The journal had admitted the first of these. Independent testers of reports and of a wallet, both models, found the others.

| How it showed | Cause | Fix |
|---|---|---|
| `EXEC` committed after 7 of 11 kinds of write that leave the value as it was, even `INCR` and `DECR` | An update that changed nothing wrote nothing, and a watch compares versions | The gateway writes whenever a command has succeeded in writing |
| A reader's `EXEC` ran five seconds after its watched key had expired | A reader can't delete, so the version stayed | A key that has expired for a reader has a version of its own |
| After a `WATCH` that failed, an unrelated transaction on the pooled connection got null, which some clients don't raise | The failed watch counted as a written key | That `EXEC` answers `EXECABORT` |

Forgetting a failed watch, as Redis does, was rejected. A pipeline may have sent its `EXEC` before it saw the error, and would commit unguarded.

The tests are in crates/quorate-lab/tests/cluster/watches.rs, with `a_key_that_expires_fails_a_readers_watch` and its mutant `expired-keeps-its-version`.
A write of the same value now costs as much as any other, where it used to end after its prepare.
