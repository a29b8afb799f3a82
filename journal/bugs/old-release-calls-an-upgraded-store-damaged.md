# Release 0.4.1 called an upgraded store damaged, and said to empty it

**Found by** three testers of 0.5.0, all models, each of whom went back to the old binary.

## How it showed

Every server of 0.4.1 salvaged its store eight times, and exited with `repairs don't last, so check the disk, empty DIR and start again`. The stores were intact. An operator who did as each server said lost every key.

## Cause

0.5.0 added a field to the end of each ledger, and kept the name `log-3`. That name is all that makes an older release refuse a store, and a note that it can't decode is damage to it.
The name was thought of as the log's, and the notes belong to another crate. Every fixture tested that old bytes still open, and none that new bytes are the old ones. 0.4.1 had done the same to 0.4.0.

## Fix

The format is `log-4`, and its name is `storage::FORMAT`, in the crate that both the log and the notes depend on. The first start renames the format file, and converts nothing.

The advice was wrong by itself too, since whatever repeats on one server may repeat on all. No message says to empty a directory now. Those that offer an empty one say to see first that the other members vote, and to keep the old directory.
I looked at every use of "empty" in the programs and the manual, and changed five messages and seven sentences. The worst of the others was the advice for a new cluster that was never formatted, which `status` also prints when a first map's members have all lost their disks to damage.

| Rejected | Why |
|---|---|
| Store the new field in a note of its own | An unknown name of a note is damage to 0.4.1 too |
| Have this release refuse a note that it can't decode, in place of a salvage | It helps no released program, and the pins now catch the cause |
| Compare whole stores with a fixture | Salts are random, and compaction runs in the background. One segment with a fixed name has every part |

The pin needed a bitmap made from any segments, and my first form of that held them while the file was synced. Compaction could then reuse none, which failed `what_a_reused_file_held_is_never_read_again` in 40 of 160 runs on a real disk, and in none on tmpfs.

## Cost

There is no way back to 0.5.0 but a backup. 0.4.1 still misjudges a store that 0.5.0 wrote and no later release has opened, since neither can be changed. The manual says so.

## Tests

`version_3_still_opens` fails unless the file is renamed. Three tests whose names end in `needs_a_new_format` pin a segment and its bitmap, the names of the notes, and each note's value with the variants of its enums.
They can't see a new variant of an enum deep inside a signed statement, unless it gets a sample. The archives in `crates/quorate/tests/fixtures/8422bb8` are those of 0.5.0, and `35692f8` has the other form of `log-3`.
