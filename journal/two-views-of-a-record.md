# A replica showed a record, and then the one before it

## The problem

The read rule, the probe and the prepare all assume that an honest replica's record of a key never goes down. The rebuilt get path broke that, and no test saw it.
A review of the code by a model that had written none of it found the fault. It was never in a release.

A replica has two sources for a record. The store's index shows a commit as soon as it is durable, on the disk's thread. The table of fresh records
learns of it later, when the event loop hears of the commit. Release 0.1.0 asked the table first for every answer, so all its answers moved together. The column of fingerprints
went straight to the index, for speed. Between those two moments, for a key that had also been written in the last 10 ms, a lookup gave the new fingerprint, and a read,
probe or prepare gave the old record.

With f = 1, a get could return the new record on the word of that replica, one other and a liar. A later get could then hear the old record from that replica, the fourth and the liar.
A put could be certified beneath a record that had been read, in the same way.

## Why the tests missed it

The simulator had the window, but held it open for a quarter of an fsync at most, and the fault needs a client's round trip. A real thread can be preempted for far longer.
The recorded checks on real processes had found nothing either.

## Options

| Option | Why or why not |
|---|---|
| Have the column ask the table first, as the release did | Every key of every lookup would pay for a search of up to four tables |
| Show a commit only when the loop hears of it | The index's update would move onto the event loop, which is the replica's limit |
| Fix how the client reads a cell that disagrees with its fingerprint | It leaves the probe and the prepare wrong |
| **Use a fresh record only while its fingerprint is the index's** | Chosen. Every answer is then the store's at some instant. It costs one more search of the index, and only for a key that has just been written |

The value cache and the table of known versions were already keyed by fingerprint, so they could not go out of date. The bounds behind `is_surely_below` are raised before a commit is shown.

`answers_agree_while_the_store_is_ahead_of_its_replica` failed before the fix, for a lookup, a read and a probe. Three seeds in ten now hold some reports back for up to eight network delays. Even so, 10,000 seeds did not catch the old code, so only that test guards the rule.

The fix also made the mutant `shown-before-durable` harmless, since that one worked by putting records in the table early. It now removes the new check too.

## What else the review said

It could check the read rule from `rules/` and docs/protocol.md alone, and most of the put rule. It could not check Paxos so: it also needed the acceptor, and the part of
`client/ops/update.rs` that picks what to propose. Nor does protocol.md explain the clauses for rotation in `rules/responses.rs`. Four sentences of protocol.md disagreed with the code, and were corrected.
