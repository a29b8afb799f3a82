# A stream took gigabytes for lists, and never caught up on a slow link

**Found by** an independent tester, a model.

**How it showed.** One push on each of 600 lists of 2 MB took a stream to 1.3 GB. With 30 values of 900 kB at 24 Mbit/s, `--until-now` failed six times running, where an export took 12 s.

**The cause.** The stream counted keys. A batch held all of its lists, whose size only their heads show. And it began 16 MiB of gets with an eighth of the timeout, whatever the link carried.

**The fix** is `changes/gets.rs`. Heads wait in a queue, and their lists are read a few megabytes at a time. So they are in a new stream's first reading, and in the comparisons of `import` and `restore`.
Gets use the window of the other bulk jobs, which shrinks when they are slow or time out. A get that shares no batch has the whole timeout.
Each group has its own window, since one that is down would otherwise shrink everyone's.

**The cost.** At most 16 lists of a group are read at once.

**The test** of memory is `a_stream_holds_few_long_lists_at_once`. Only the tester's script has the slow link.

Both scripts failed on 0.4.0, and then passed three times, with a peak of under 140 MB. The project's test was not seen to fail without the fix.
