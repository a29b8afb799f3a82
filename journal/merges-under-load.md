# Merges and rebuilds under load

## The problem

A `mixed` liar cost 1.6 times an honest member under `SET`s, and a rebuild was no faster than in 0.4.1. Both run the merge.
The machine was a virtual AMD EPYC with a load of 100 to 250, of which eight cores ran nothing else. So liars are given as a multiple of the honest members in the same run. Builds had the `quick` profile.

A profile showed listings, lookups and hints, all spread thinly. A trace of every reply, summed over half seconds, showed why. Most merges took a second. About one in three *collapsed*, and went on for 5 to 25 s.

| In half a second, at 50,000 writes a second | A merge on whole batches | A collapsed one |
|---|---|---|
| Hints from receipts | Under 30,000, and soon dismissed | 100,000 to 230,000 |
| Listed tops | None | Up to 580,000 |
| Writes fetched by key | Under 1,000 | 5,000 to 15,000 |

A merging member stores a live write once 2f+1 receipts have chosen it. Beside f liars that takes the receipts of every honest peer. If one is lost, each write becomes a hint for each member, and then a lookup.
By then the key has been overwritten, so its run is not confirmed and takes the general judge. The loop falls behind, the batches leave memory after two seconds, and only a listing of every peer can make up for those.

## What changed

| Cause | Change |
|---|---|
| A receipt that came ahead of its batch was dropped while its peer was being listed | It waits a second for the batch |
| Each new incarnation forgot all receipts, though their hints and cursors stayed | It forgets only its own |
| Unchosen receipts became hints after a period, even if the other peers' pages were late | They wait a second longer unless 2f+1 peers are level |
| After 200 ms every peer was asked for every missed batch, and each copy was hashed and verified | Each peer is asked for a part, and a batch that has come meanwhile is not checked |
| Each peer's receipt for a replaced write read the store again. That was 11% of a replica under payments | The answer is kept with the batch, and the read hashes nothing |
| Every broken session of a liar had every member list it, and each merge listed the other liars | A peer beyond the quorum is not listed anew while writers are at work. This replaces [the rule for churning peers](churning-peers.md) |

Each row is one run of `bench/main-job` with `LOADS=set KEYS=200000`, for 20 to 23 s. That is one cycle of the attacks, so a collapse is a matter of luck, and the rows can't rank the changes.

| Build | A liar over an honest member | Liars that collapsed |
|---|---|---|
| Before | 1.60; 1.39 | 1 of 3 in the traced run |
| With the last three changes | 1.77; 1.39 | All three; one |
| And the second and third | 1.63 | Two |
| **And the first** | **1.21** | None |

The first change was found last, and is the one that mattered. The wrapper's own work is about 0.12 of what is left.

### Wrong guesses

- **That the listings were the cost.** They were the largest line of the profile, and only a consequence.
- **That the first 2f+1 peers to be listed would do.** At a start those include liars. An honest peer's listing was then put off, and was nine seconds long when a liar broke its session. So only a peer that has been followed as a voter can be spare.
- **That a longer wait would help by itself.** With a receipt lost it only made the burst of hints larger, and let the batches expire.

## The rebuild

The returning loop took 7.3 µs a key, of which hints took 1.7 and decoding 0.95. Two later profiles gave 5.2 and 7.0. Against the checkers' time, whose code is the same, the loop fell by 23% and 10%. The lines below are from the first of those, which had all three changes and may lack its last second.

| Change | Its lines of the profile, in µs a key |
|---|---|
| A listed key is looked up first, and becomes a hint only if that does not store it. The cursor waits behind it, as it did behind a lookup's answers | Listing, beginning and judging: from 3.6 to 2.5 |
| Fetched writes are a column, and share their signer, signature and the top of their paths | Decoding and freeing: from 1.2 to 0.7. Bytes from peers: from 801 to 534 a key |
| Lookups of 1,024 keys and replies of 256 KiB | Sending: from 0.46 to 0.39. Left out, since a step of the pace doubles |

These are single runs of `bench/hour-away` with `AGED=0 COLD=0 RATE=15000 PROCESSES=2`, at f = 3 on eight cores. 0.4.1 was a release build. The runs were minutes apart and the host took cores away, so the same build's time moved by half.

| Return | Store | 0.4.1: seconds, and a get's p99 before and during | Now |
|---|---|---|---|
| Empty, 800,000 keys | tmpfs | 10.4 s, 8 and 16 ms | 4.9 s, 5.5 and 9.9 ms |
| Empty, 500,000 keys | tmpfs | 6.0 s, 11 and 12 ms | 4.1 s, 5.4 and 19 ms |
| Empty, 800,000 keys | A disk that others kept busy | 12.7 s, 16 and 24 ms | 11.2 s, 7 and 33 ms |
| With its disk, 600,000 keys | tmpfs | Not run | 8.7 and 13 s, 7 and 10 ms |

On that disk the loop was idle half of the time. A voter was held back by [its rests](switching-under-load.md), which counted the wait after an ordinary wake-up as a shortage of cores. Aged records were not timed.
So the rate is 1.1 to 2.1 times that of 0.4.1, and **twice the rate is not shown.** Nor is the p99, which more than doubled in two of the three rebuilds.

### What stands between this and the floor

| µs a key | Line | What would remove it |
|---|---|---|
| 0.5 | Four probes of the index | The first could be handed on, and the last replaced by a bit |
| 0.6 | The agenda, which keeps two peers' listings from naming a key twice | A lookup made straight from a page, with a filter for the other peers |
| 0.6 | Staging, landing and freeing each write by itself | Fetched writes held as a batch |
| 0.7 | Packets, mostly the wake-ups of nine peers | Larger lookups |
| 3.3, on the disk's thread | Half is the first touch of new pages, in a virtual machine | Nothing in the store |

Taking values with the listing was weighed and not built. It saves the fetch's round trip, which is pipelined anyway, and puts all the bytes on one peer's link and pace. The other peers would still have to confirm each key.

## The store's own cost

It is 28% of an honest replica under `SET`s and 37% under payments, and was not halved. No line is large, and the largest are the kernel's.

| Share of a replica | `SET` | Payment | Light payments |
|---|---|---|---|
| `fdatasync` | 4.1% | 7.0% | 10.7% |
| The write into the page cache | 2.0% | 2.4% | 2.2% |
| Planning, encoding and checksums | 6.5% | 5.5% | About 3% |
| The index, and the bits of replaced records | 3.7% | 3.3% | 1.8% |
| Handing a commit over and back | About 2% | 3.1% | 5.6% |
| Looking for lost files | 0.7% | 1.1% | 1.8% |
| Moving records | 3.8% | 8.4% | 3.2% |
| Summaries | 1.9% | 1.7% | Under 2% |

| Idea, weighed on paper | Why not |
|---|---|
| Sync through `io_uring` from the loop | The kernel hands a sync to a thread of its own, so the wake-ups stay |
| `sync_file_range`, and a flush through another file | It spares the inode's write only on ext4 with no journal, and is unsafe elsewhere |
| Moves that share a commit's sync | Recovery relies on only the last frame being torn. It would save 1.7% under payments |
| No summary for a segment that will soon be compacted | It helps only a store whose whole log is a few hundred megabytes |

A commit hashed every write's key into a table, in case a later change of the same commit named it. Only states and erasures do, and under light payments 3 of 90 commits have any. The others now skip the table. It took 0.7% of a replica under `SET`s, and the gain was not measured.

Counting, in a build that its trace slowed by half, showed no waste in the commits of light payments: of 93 a second, 4 had no vote. Of about 320 turns a second, 40 were for a timer alone and 45 for passes.
