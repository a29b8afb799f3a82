# Listing by slot

## The problem

[A listing](listing.md) read each member's whole feed, and sorted it on the client's disk, before it gave a key. `SCAN` of 0.4.1 gave its first key after 0.4, 2.0 and 9.6 s at 0.1, 1 and 8 million keys,
which is ten minutes at two billion. Each pause of 30 s listed everything again. A change stream that was stopped in its first reading began anew, and one whose first reading outlasted the grace failed at its end.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Order the index by id | It has only secret hashes of keys, so that no client can crowd a table. Ids would add 16 B a key to 50 |
| Keep each record's slot in memory, and read its id from the summary | A slot has a record in most chunks of a summary, so each slot would read nearly all of it |
| Build sorted lists at a namespace's first listing | Writes would pay nothing, but that listing would wait as before, and any reader could make a server write |
| Sort the summary itself | An entry's place is its position in the feed and in the bitmap |
| **Write every namespace's id list when a segment is sealed, sorted by slot** | Chosen. Sparse namespaces had such lists already |

## How it works

The request is the same. A client always named its slots, and the store now uses them to skip ahead in the feed. It still goes from the oldest segment to the newest, so the old proof holds:
a record that is overwritten or moved meanwhile reappears ahead of the listing. One page covers up to 64 segments, whose reads go to the disk together.

The client lists one slot, and then as many as hold about 65,536 ids, over the same sessions. Each range has its own quorum, under the old rule. A member that owes a page of the last range is not asked until that
has come, so a silent one times out once and not in each range. A writer can still put all its ids in one slot, so the sort on disk stays for that.

The *fences* say at which slot each chunk of 128 rows begins. They lie between the lists and the trailer, where 0.4.1 does not look, so the format keeps its version. A segment with no fences is listed from the feed, which is right but reads
all of its summary for each range. Compaction therefore moves such segments, as it does those of `log-1`. Writing a new summary in place would cost a tenth as much, but readers use the old one meanwhile, and a crash would leave a segment
with a bad block no record of its keys.

A stream's cursor now has the scan's position. The scan and the changes take turns of ten seconds or more, which keeps the cursor within the grace. Running both at once would let a key go backward, since a scan reads ahead.

## What it costs writes

| Cost of a record | |
|---|---|
| Disk, written once with the summary | 20 B |
| Memory | 0.06 B |
| The background thread's time, with the standard sort | 43 to 75 ns |
| The same, with a counting sort | 18 to 40 ns |

The times are of gathering, sorting and encoding 262,144 rows in an optimised program of its own, with warm memory, in alternating runs on a busy machine. A commit does nothing more than before.

## What it gains

[The entry on restore points](restore-points.md#what-was-measured) has the first keys at two sizes. On a store of a million keys that 0.4.1 wrote, that release's `list` gave its first key after 0.8 to 1.0 s.
A development build took 0.7 to 1.2 s on the same segments, and 0.2 to 0.4 s once compaction had moved them, which took under 45 s.

## What is left

An export to a file [writes its lines at once](exports.md). One to a pipe can't, so its copy is freed as it is written. Each round writes that in about the order of the ids, and the export reads it in that order, so a stretch of 4 MiB is punched out once its highest id has been passed.

`DBSIZE` still reads every key.
