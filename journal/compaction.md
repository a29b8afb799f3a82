# Cheaper compaction

Under sustained uniform puts, on ten replicas and 8 cores, the store's two threads took 33% of all CPU: 19% to compact and
14% to write commits. Event loops spent more on the index. After the changes below the two threads took 21%: 9% and 12%.
Those are `perf` shares of 3 s, with 300,000 keys of 300 B and three liars, on an otherwise idle machine. They were made
together, so each share below is what the profile gave that cost beforehand.

## Use the whole budget

The budget is 1.5 times a record's name and value plus 300 B: 900 B for 300 B. Compaction began at a fixed 38% of
garbage, which is 782 B. With uniform keys the emptiest segment is then half live, so each put moves one record. At 860 B
it is about 37% live, and a put moves 0.6. (Both follow from u = (x - 1) / ln x, for a log that is u live and a victim that is x live.)

The log knows its records' sizes in blocks, but not how much of that is name and value. Three ways to get it:

| Option | Why not, or why |
|---|---|
| Assume the worst framing, 372 B | That is over the allowance, so it gains nothing |
| Count ciphertext bytes exactly | Summaries don't hold them, so it needs a new format |
| A moving average of the framing of what is written | Chosen. Moved records are a sample of the live ones. It starts from no gain after each open. [The next format](store-format.md) counts bytes, and replaced it |

Tiny records could have 2.3 times their real size. They get 1.7, since more would save little work.

## One bit for each record

Compaction looked every entry of its victim up in the index, and each survivor again under the writer's lock: 3% of all CPU.
An overwrite also searched the in-memory summary for the entry that it replaced: 2.5%. Old pages of the feed looked up
every entry too. A bitmap for each segment answers all three.

To clear a bit the index must know the record's ordinal, 18 bits or more, and its 32 B cell was full.

- Taking the bits from the key's hash would raise the chance of a collision from 2^-50 to 2^-32. No.
- A bit for each 52 B of the file, the least that a record takes, needs no ordinal but 2 B of memory a key, of the 1 to 5 B to spare.
- Chosen: the cell holds the ordinal's low 8 bits, and the segment the offset of every 128th record, which gives the rest. The
  8 bits came from the record's size, which became a 9-bit floating-point number. That overstates a large record by up to 3%.

Clearing bits still takes 1.4%, in cache misses.

## Reusing files

Freeing a retired file's pages took 1.2% of all CPU, and getting new pages and extents for its successor 1.9%. The file is now
renamed and overwritten. No format changed, since every frame already carries its segment's salt. Two traps:

- A reader may still hold the retired segment, and would see the new bytes as damage. The file is reused only if nobody does.
- A write that ends inside a page which is not cached makes the kernel read that page first. Writes are padded to a page's end.

A wrong guess: that this would take the inode out of each sync. On ext4 without a journal, `fdatasync` still writes it,
for the new modification time (0.9%).

## Puts that never visit the index

A probe, and then the write, asked whether the key's record is lower: two lookups, each hashed twice for its prefetch. But a put's
counter is the time, so it is above nearly everything. A table of 4,096 greatest heights, by the id's last bits, says so from
32 KiB. One bound for the whole store would not do, since concurrent puts overtake each other.

## Bursts

Replicas hold the same data, so they all compact at once, and each did so flat out. Compaction now rests four times as long as it
works, unless the log is over a second threshold. A lower thread priority was set aside untried: the thread holds the writer's lock
while it moves records, so commits would wait for it longer. So was carrying moved records in the clients' commits, which saves only
one sync for 500 records.

Moved records share the buffer that they were read into, and that buffer is kept. Allocating it anew cost 2% of all CPU, in page faults.

## Long notes

A segment is sealed at 262,144 records, and each begins with every note. With 110 MB of notes and small records, a full segment was 110 MB of
checkpoint and 25 MB of records, so it looked 80% garbage. Compacting it filled the next segment, which wrote the notes again: 15 GB in 20 s.
Segments' limit in bytes had been tied to the checkpoint, and the limit in records had not. No test had both long notes and that many records.
The cost of moving a segment now includes the share of a checkpoint that its records will bring about. Raising the limit in records
instead would have let a segment's entries take unbounded memory.

## What it gained, and cost

On three replicas with 10 million tiny records and capped memory (`bench/capacity`, one run each), overwrites went from 242,000 to 306,000 a
second, and the disk's peak from 344 to 424 B a key. The builds differ in other ways too.

More garbage means more summaries to load. That restart went from 2.1 to 3.1 s on two cores, and one at 100 million keys took 46 s, against a target
of 30. Part of it was a mistake: read-ahead, turned off for the sake of cold reads, was off during loading too. Turning it off afterwards, decoding
each summary once, and running two threads a core took a restart at 4 million keys from 2.0 to 1.5 s (medians of 3, idle machine). The rest is user
time, about 270 ns for each entry, current or not. [A later change](restart.md) brought the restart within its target.
