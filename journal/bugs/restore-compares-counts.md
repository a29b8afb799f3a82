# Restore compared counts, and not keys

**Found by** two independent testers, both models, on 562c375: one of backups, and one who followed the others' leads.

## How it showed

- While a backup's keys were expiring, every rerun of an interrupted restore was refused as foreign data.
- If one key expired and one late put landed during the comparison, the counts agreed. The restore then replaced an application's balance without `--overwrite`.

## Cause

It counted the namespace's keys, then the backup's keys that it found there, and then counted again. Equal counts at three different times say nothing about which keys they were.

## Fix

One scan makes a keyed fingerprint of each entry's name, value and deadline. Each must occur in the backup. The restore then puts the entries that the scan did not see.
The recounts, their limit and all of its gets are gone. Those gets had also overloaded the replicas when live values had grown, and failed under a small `max_in_flight`.

## Tests

`reruns::a_restore_resumes_while_its_keys_expire` and `reruns::no_key_that_comes_or_goes_hides_a_foreign_value_from_a_restore` replace a part with a named pipe, which holds the restore after its scan. Both fail on 562c375.

## Cost

A resumed restore needs 17 B of memory for each key that the namespace has, and decrypts the leading parts twice. It scans once where it scanned twice.
A new restore of a million keys took 6.75, 7.83 and 7.50 s before, and 7.36, 7.90 and 7.80 s after (`bench/bulk`, alternately).

## What is left

An application that writes to the namespace while a restore runs races its puts. [A last check](copies-pass-over-concurrent-writes.md) now finds that.
