# Reading from a cold cache

A server with 500 million keys has 430 GB of log and perhaps 32 GB of memory, so nearly every value comes from the disk. The
event loop read it with a blocking call, and everything else waited: fingerprints, which need no disk, and votes. Reads of one
burst were started together, but the loop still waited for the slowest.

## Options

| Option | Verdict |
|---|---|
| A pool of reader threads, with an output and an event for each load | Not built. Two more context switches a read, on servers with two cores, and new cases in every driver |
| `io_uring` | Not built. Container runtimes often forbid it, and it needs `unsafe` |
| `preadv2` with `RWF_NOWAIT`, then `fadvise`, and try again on a timer | Chosen. A warm read costs what it did. The kernel does the waiting, and drivers don't change |

The price is that nothing says when a record has come. A message is tried after 100 µs, and then at half its age.

## Set the whole message aside

Records are read in the middle of accepts, stores, promises and repair. Making each of those resumable would have touched most
rules of the protocol. Instead a gate looks at a message before anything is done with it, and holds it if a record that it needs is
cold. Later it goes through every check as if it had just come. That is what a slow network does, so no rule needed a new argument,
and the reads behind the gate still block if the gate was wrong. The simulator's disks say "cold" at random.

Two things that the kernel does shaped it:

- With the device's queue full, even starting a read sleeps. So only 128 messages load at once, and the rest queue untried.
- A read that may not wait says "try again" for a bad sector too, for ever. After 100 ms the replica makes a blocking read, which reports it.

That limit was a second at first, and 9 of 4,000 simulated runs never finished. By a flaw in its random numbers, a simulated disk could say "cold" for
ever. A peer's fetch then timed out just before the blocking read, was sent again, and began to wait anew. A real bad sector would have done the
same. The simulator now has keys that never come, on purpose.

## A version without a read

A compare-and-swap read its base twice at all ten replicas, only for its version: at the accept, and at the store. The index has
no room for versions (28 B). It has fingerprints, and a fingerprint covers the version.

- Remembering versions by key would need care whenever a record is replaced or swept, and a stale entry could make a replica skip a write.
- Remembering them by fingerprint needs none: the pair is true for ever, and the index says which fingerprint is current.

That saves the second read. The cache holds the key too: review showed that a writer could otherwise aim one search at all of another
namespace's fingerprints. For the first read, the proposer sends its base's stamp ahead of the accept, and the replica hashes it into such a pair. That
needs no trust, since a false stamp gives a fingerprint that the index doesn't hold. It is a message of its own, so that the signed batch keeps its form.
A test shows that such an update reads no record. Its effect on speed was not measured.

## What it gained

`bench/capacity` at 10 million keys, with all three voting replicas capped at 781 MiB over 3 to 4 GB of log. One run of each build on an idle
machine. The builds differ in other ways too. Gets of absent keys, which need no disk, ran alongside at 2,000 a second.

| Gets | Blocking: p50, p99, absent keys' p99 (ms) | Set aside |
|---|---|---|
| One at a time | 0.30, 0.50, 0.64 | 0.37, 0.59, 0.66 |
| 5,000 a second | 0.54, 1.09, 1.10 | 0.52, 1.09, 0.90 |
| 20,000 a second | 0.74, 1.30, 1.27 | 0.77, 1.26, 0.98 |
| Closed loop, about 90,000 a second for both | 11, 18, 16 | 10, 31, 68 |

Little, on this disk, which answers in about 0.1 ms. A lone get pays 0.07 ms for the timer, and the closed loop's tail is worse, for a reason that
was not found. The gain should be on disks that take milliseconds, or that stall. That is simulated, and not measured.

## What still blocks

A page of an old summary (90 kB), for a listing or a peer that is far behind; an audit's 64 records; and the version of each live
proposal in a merge.
