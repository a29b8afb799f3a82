# A restore of large values timed out on a slow link

**Found by** an independent tester of backups, a model.

**How it showed.** Over 50 Mbit/s, a restore of 200 values of 100 KB exited with 3 or 4, though one put took 0.1 s. Once a restore skipped the keys that were already there, it ended on its third run.

**Cause.** The loader's window adapted its number of puts, but never below 256, and its bytes were fixed at 16 MiB. Each put goes to every member, so the link needed eleven seconds for what had five.

**The fix.** `Window` also adapts its bytes. They grow by each operation's size while it takes at most 250 ms longer than the fastest, and shrink by half its size otherwise. Puts begin at 128 KiB.

**The same mistake elsewhere.** Scans, rotations and snapshots read through the same window, and begin at 4 MiB, since a get's size is not known. A resumed import already halves its rounds when reads time out.

**Cost.** A load takes about seven round trips to reach its full window, and a scan about four more than before.

**Test.** `the_bytes_in_flight_fit_the_link` in `composite/window.rs`. The tester's script ends in one run.

A neighbouring find, in which a backup flooded itself on the locks of one large `MSET`, went when backups became snapshots. They read intents as they are stored.
