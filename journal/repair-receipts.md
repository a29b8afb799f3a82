# Repair with nobody behind: receipts for batches

## The problem

Every replica follows nine feeds. To keep that cheap, a page listed only 12-byte fingerprints, which the follower
looked up in a set of those that it had seen lately. The guess was 30 ns an entry, or under 3 µs a write over the group.

The guess was wrong by ten times. In a profile of puts alone (one group, 8 cores, a million keys, three liars), the set's
lookups and the index lookups behind them were the top two entries, a fifth of the event loop. Turning repair off
showed the whole cost. All figures are single runs on a busy machine:

| Repair | Replicas' CPU for a put |
|---|---|
| A fingerprint for each record | 113 and 119 µs |
| Off (and commits every 5 ms) | 71 µs |
| **A receipt for each batch** | 68 µs |

There were two causes. The set does not fit in the cache, and 90 lookups a write each missed it. And compaction puts
old records at the feed's end, where no follower has seen them lately, so each fell back to a full page and an index
lookup at nine peers.

## Options

| Option | Verdict |
|---|---|
| Pull all nine feeds at the same moment, so that the set stays cached | Built. With other small changes it gave about 8%, which is within the noise. Removed once receipts made it pointless |
| Follow one peer at a time | Every cursor must still advance, or a reboot costs a rescan |
| Compare one hash for each window of time | Replicas commit in different orders, so no window matches |
| **List the writers' batches, from memory** | Chosen |

Replicas that are up to date got the same batches. So each keeps a list of the last 65,536 batch roots, with the feed's
end after each commit, and a follower that has seen them all moves its cursor. Moved records don't appear at all.

## The trap

Leaving out moved records is safe only for a follower that has *reached the feed's end* once. One that is part of the
way may have skipped a record because it had been moved ahead, and relies on meeting it there. So a follower asks for
receipts only after a page has reached the end, and stops as soon as it takes a page that does not. Merges never use them.

## A missed batch

At first, a follower that missed one batch listed that half second of all nine feeds in full. Liars that drop writes did so all the
time, and their CPU counts.

| Option | Verdict |
|---|---|
| Skip a receipt once f+1 peers have been pulled for it | Not built. An honest peer lists only the records that were news to it, so that needs its own argument |
| Tell from the Merkle paths that a batch is whole | Not built. It fails for a batch with a proposal or an overwritten record |
| List the feed between the commit's positions | Wrong: compaction may have moved a record out of there |
| **Keep the keys of the last 131,072 records by commit, and list the commits that have a missed receipt** | Chosen |

It trusts no peer for another, and costs one sequential write a record. In the test `a_missed_batch_is_all_that_is_listed`, each peer lists
the 50 records missed, of 3,950 written.

A record that comes alone, by repair or a write-back, now gets the receipt of its batch. With that, nothing needed the set of
records seen lately, which a profile had put at 5% of all CPU, and it is gone.

Afterwards, with five gets to one put on 300,000 Zipf keys, in a closed loop on 8 cores, two alternating pairs of 5 s runs gave 28,200 and
28,955 operations per CPU-second with no liars, and 28,776 and 26,387 with three `mixed` ones: 1.02 and 0.91 times. An earlier measurement, of
another build and set-up, gave 0.79. Other changes came in between, so the gain is not this one's alone.
