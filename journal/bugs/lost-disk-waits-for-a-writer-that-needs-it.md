# A lost disk waited for a writer that needed its vote

**Found by** the simulator, in seed 5005077 of 0.4.0.

An undecided key held a lost disk's watermark below a peer's endorsement. Three others voted, so it [waited for a writer](merge-waits-for-an-endorsement.md). But one of those was a liar that served its peers and turned clients away.
So no writer had a quorum, and no key of the namespace could be read or written.

The lost disk now stops waiting once writers have been at work for 10 s and the key is still undecided. It tells that from the ceilings that they sign. With no writer it waits as before, since nobody then needs its vote to write.

## Why that is safe

It then ends its merge just as it does when too few vote: it needs every member's answers, and takes the highest endorsement as its own. A liar could always bring that about, by saying that it does not vote.
So no answer rested on the wait, and the model passed its checks of safety without it. The wait only keeps f+1 honest watermarks behind each horizon, so that no single key comes to need a liar's help.

A plain timeout lost, because it would give that up in every namespace whose writer is away for a while.

The test is `a_lost_disk_stops_waiting_for_a_writer_that_tries_in_vain`, which failed before. The mutant is `lost-disk-gives-writers-no-time`.

The cost is that a horizon can then have fewer than f+1 honest watermarks behind it, so a key may need a liar's help.
