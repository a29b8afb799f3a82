# A key that a reader had seen expire came back

**Found by** the developers, who admitted it in the manual as the one exception to linearizable reads. An independent check's recorded load showed it 40 times.

## How it showed, and why

A writer deletes an expired key before it calls it absent. A reader's credential can't, so its answer left no trace. There were three ways back.

| Route | Cause |
|---|---|
| A call with a slower clock found the key | A key counted as alive until the *earlier* of a client's two times had passed its deadline |
| An `expire` that had begun in time landed afterwards | An update judges the deadline first, and its proposal may be chosen any time later |
| A transaction that had read the key committed afterwards | A get of its other keys took the old values, since expiry changes no version |

## The fix

- **A deadline between the two times is in doubt, and a call waits.** The true time lies between them, so "alive" and "expired" are now both true when they are said. Right clocks differ a little too, so a reader
  also lets 100 ms pass. The later time is cut down to what 2f+1 servers have not passed. Otherwise a fast client would never get a key with a short lifetime.
- **A renewal is a transaction.** It locks the key, adds its entry, and only then reads the clocks. A reader reads the clocks, and then the key. One of the two must see the other. If the reader finds an entry, it waits for the decision.
  Other updates stay as they were, since a key that they write late is expired all the same.
- **A value too large for an entry** commits an empty one, and is written by the owner's cleanup. The entry outlasts the lock, so readers wait and a sweep can end it.
- **A get waits for a transaction that has read a key which may have expired.**

Nothing on the wire or on disk changed. The waits need both sides, so they don't hold beside clients of 0.2.0.

The first rule replaced a whole mechanism. Reads of several keys used to remember when they had first found each key absent, to compare deadlines with that time. Now any get that begins after one key is found absent
is right about the others. That also ends the last way in which a fast clock starved a reader: transactions that kept creating and deleting the absent key.

## Two more of the kind

| Found by | How it showed | Fix |
|---|---|---|
| The simulator, once it wrote deadlines | A member of a merged transaction found what an earlier member had written with a deadline in the past | It waits for the next attempt |
| An independent tester of clients, a model | `MGET` showed half of two keys to which a transaction had given one deadline. One already had that value, so it was not written and got no mark | Such a key is written if it has no mark |

## What the fix broke

An independent tester of the fix, a model, found these within half an hour.

| How it showed | Cause | Fix |
|---|---|---|
| With one group's clocks 60 ms slow, `MGET` showed half of the keys that had one deadline | A writer deleted a key as soon as its own group had passed the deadline, and the other group still found the twin alive | A writer also lets 100 ms pass, if the key has a mark. An attempt waits for that under its locks, since one with many keys would find another in doubt at each try |
| A renewal of 300 KB failed 13 times in 14 beside a nearer writer | That writer saw the empty commit, and cleaned up with the old value first | It leaves the cleanup to the owner for one patience |

A get now also waits for a transaction that has *locked* another key which may have expired. The tests are `a_writer_deletes_a_transactions_key_only_once_every_right_clock_agrees` and
`a_writer_leaves_a_large_renewal_to_its_owner_for_one_patience`, and the mutant is `marked-key-expires-at-once`.

## Rejected

| Design | Why |
|---|---|
| A reader waits out the whole tolerance | Every read in the two seconds after a deadline would stall, and a gateway's timeout is shorter. It does not stop a late renewal either |
| A reader fences the key with a prepare, or replicas refuse late accepts | Neither ends a proposal that one replica has already accepted. Only a write does |
| Writers sign the tombstone in advance, for readers to pass on | A stolen reader's credential could then delete keys |
| A flag on the record in place of a transaction | No sweep could find the flag of a crashed client, so readers would wait for ever |
| Only renewals near the deadline are transactions | It spares sessions the cost, and is wrong after any pause that is long enough |
| 2f+1 servers' clocks expire a key without the client's | It spares a slow client the wait, but one bad time source for the servers would then be enough |

## Tests

crates/quorate-engine/tests/transactions/deadlines.rs pauses a renewal at each of its writes in turn. `a_fast_clock_delays_no_read_of_a_live_key_beside_a_deleted_one` runs on real replicas.
The mutants are `doubtful-key-is-alive`, `reader-trusts-its-clocks`, `renewal-is-an-update`, `renewal-by-early-clocks`, `reader-passes-a-renewal`, `expired-read-is-undisturbed`, `member-finds-an-expired-write`,
`shared-deadline-unmarked` and `keys-expire-apart`.

`a_short_lifetime_starves_no_call_that_also_reads_a_deleted_key` stood for a fast clock by deadlines between the two times. Those are now in doubt, so it stands for a slow clock, and the test on real replicas has the fast one.

## Cost

A renewal takes seven more rounds, and a transaction that meets a deadline one more. A client whose clock is slow waits by as much when it meets a key that has just expired.

These are commands answered in 3 s through two gateways, with four servers and the load on four cores of a busy machine. Each is one run, and none had an error.

| Load | Before | After |
|---|---|---|
| `PEXPIRE`, one connection | 506 | 250 |
| 64 connections, each on its own key | 7,728 | 3,534 |
| 64 connections on one key | 8,720 | 1,948 |
| The same, with an `INCR` before each | 9,960 | 2,142 |
| A third each of `INCR`, `PEXPIRE` and `GET` on one key | 12,509 | 9,976 |

The part that needed a program of 0.2.0 ended in 0.4.0, which speaks [one wire version](../one-wire-version.md).
