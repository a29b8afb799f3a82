# Reads with a common key failed together

An independent tester of the gateway, a model, found two faults in [the riders of a mend](held-back-write-replaces-a-newer-one.md). Neither was in a release.

## How it showed

- Of 1,000 pipelined `EXISTS flag doc:N` on values of 200 kB, 601 to 935 got `NOTAPPLIED`, with no transaction anywhere.
- Of 1,500 pipelined `MGET settings user:N`, 1,164 timed out beside 55 transactions a second on random users.

## The causes

A mend bounded its riders by their replies, which are empty for `EXISTS`, and then read up to 1,024 whole values. For the same reason one `EXISTS` of over 64 MiB of values was refused.

It also read all its riders' keys as one multi-get. That needs a pass in which none of those keys is written.

## The fix

Each get notes the length of the value that it found, and those bound the riders. The reply for `EXISTS` keeps no value.

Each command now has its own multi-get, and they run concurrently. So a later command could show an older value of the common key. The mend answers its commands only up to the first that disagrees with
an earlier one, and the rest read again. Commands that agree can be ordered at one instant.

A tester of this fix, a model, named one key of 1 MB 1,500 times in an `EXISTS`, which took up to 1.7 GiB. A mend now reads each of a command's keys once. It still holds all of their values until it ends,
so an `EXISTS` of 150 distinct keys of 1 MB took 313 MiB and timed out. That needs a multi-get in the library that keeps no values, which was not tried.

Ending an untorn mend with no read was rejected: its riders have yet to read the common key, and would take turns again.

Riders have since given way to [waves](../one-ring.md), and `a_wave_reads_no_more_values_for_exists_than_the_pipeline_has_room_for` fails if the lengths are ignored. The tester's two loads now have no error, and the second takes 0.13 to 0.18 s a pipeline.
The common key is read once for each distinct command, where it was read once for all. In three alternating runs of redis-benchmark, with 16 connections 16 deep, such `MGET`s ran at 73,000, 73,000 and
94,000 a second, and before at 79,000, 82,000 and 94,000.
