# Expiry without a trusted clock

## Problem

No right answer may depend on a clock, and servers can't see a deadline. If each client simply hid the keys that its own clock found expired, a slower clock would show them again, and one fast clock
could treat every login as gone.

## The rules

Expiry is a write: a writer deletes the expired version by an update, and only then calls the key absent. The rules were fixed beforehand on a model of one key, which is not in this repository.

| Rule | What it prevents |
|---|---|
| The delete is an update that looks at the deadline again | A blind delete would erase a value that has been put since |
| Even an update that writes nothing deletes first | A later call with a slower clock would find the key again |
| A key is expired only by times taken before it was read | A put renews a lock in time. A slow caller reads the old value, later sees its deadline pass, and takes the lock |
| The replicas' time is the nearest to the client's that f+1 have reached and f+1 have not passed | Liars could pick it |
| A deadline has passed only by the earlier of the two times, and they must agree | One wrong clock would expire a key early, or serve it for hours |
| A disagreement waits for the last members | f liars and one wrong replica are f+1 of the first 2f+1 |

## Where the replicas' time comes from

These were weighed on paper.

| Option | Why, or why not |
|---|---|
| A round of its own, when a call meets a deadline | Every get of a login would take two rounds |
| An offset that the client measures now and then | A machine that is paused with its clocks goes on trusting the offset, and serves expired keys |
| **Every answer to a lookup has its member's clock** | Chosen. It costs eight bytes a batch. A call may use any answer to a round that began after it did, so its own read is enough |

Those times come after the read, which is good enough to call a key alive. To call it expired, the call reads again.

The client's own time is taken as an interval, from the call's start until now. With one reading, a round that stalled for two seconds would have looked like a wrong clock.

## Transactions

An attempt that finds an expired key gives up, deletes the key, and runs again. Letting the transaction write the delete would save that attempt, but a key that it only reads would then have to be locked.

## What is left

An update of a live key prepares twice, because its function is built before any times are known. A put with a lifetime asks for the time before it probes, though the probe's answers have the clocks too.

The cluster simulator writes no deadlines yet. `tests/expiry.rs` in the core runs the real rules over one atomic key, with random interleavings and lagging clocks, and the library's tests give real replicas wrong clocks.

Deleted and expired keys still keep their memory and names. The store can drop a namespace's older generations, but that rule covers every slot for good. A group that had applied it would drop the old records of a
restored group whose slots then moved to it, and those are what [a repair](rotation-and-restores.md) needs. Reclaiming needs a rule for each slot, and an audit that excuses a dropped tombstone.
