# A merge that needed a salvage asked for a writer

The simulator found it, in about one seed of a thousand. No release had it.

## How it showed

One member had lost its disk, and a bad sector hit the only copy of an open write on another. The merge never ended, and `status` said that a key waited for a writer.

## Cause

The wait is right. That write may have been saved on those two and on a liar, and nobody can tell. But the replica counted only whole disks as lost, so it never said that it needed the operator. In 0.3.0 the damaged member had turned lost itself.

## Fix

A merge now names the members that have lost the key, and `status` advises a salvage or a declaration as it does for lost disks. `a_lost_disk_beside_an_unreadable_last_copy_asks_for_a_salvage` failed before.

The simulator's own count of lost members had the same gap. With over 2f members harmed or faulty, it demanded progress on a key of which no copy was left. It now counts a member whose top is unreadable if no honest one has that write or a later one.
A second reader, a model, found the first form of that too loose, since it ignored later writes.
