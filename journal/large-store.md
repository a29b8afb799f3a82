# A large store

## The question

A national wallet has 1.7 billion keys on each replica. How long do an upgrade, a restart, dropping and a rebuild take there, and how much memory does a key need?

The runs had 15 GB of space, all of it in memory. That held one store of 50 million keys, or a group of four with 10 million. So **no value was ever cold,** values had 8 B, there was no liar and no load, and no group had 50 million keys.
Each is a single run on three cores of a machine with five times as much work as cores, so CPU time means more than the clock.

## One store

`measure DIR --keys 50000000 --value 8 --batch 256 --commit 4096 --rounds 0 --signers 2 --slack 0`

| Step | Result |
|---|---|
| Loading | 1.48 µs a key. The index has 48.8 B a key, the process 51.6, and the disk 269 |
| Dropping 25 million keys | 120 s and 62 CPU-seconds, which is 2.5 µs a key. The index halves |
| A restart while their segments are being compacted | 4.7 s on two cores, and 8.8 CPU-seconds |

## A group of four

`EARLIER=DIR bench/large-store` loads ten million keys with 0.3.0, and watches one replica. The figures in brackets are from a build before lookups prefetched their keys and judged the usual key in a short way.

| | It votes after | It is idle after | CPU-seconds | Memory a key, and its peak |
|---|---|---|---|---|
| The upgrade, with its comparison of every key | 5.5 s | 282 s | 86 (110) | 58 B, 95 B |
| A restart | 1.5 s | 2 s | 3.0 | 54 B, 97 B |
| A reboot | 1.5 s | 1.5 s | 2.8 | 54 B, 91 B |
| A rebuild | 157 s | 157 s | 110 (159) | 63 B, 69 B |

In that earlier build, lone probes of the index took 45% of a comparison. The peak at a start is about 400 MB of buffers for loading. Those follow the size of a segment, which is at its limit here.

## At 1.7 billion keys, by multiplication

| | Estimate | What could make it worse |
|---|---|---|
| Memory | 88 GB | |
| A restart | 8 to 12 CPU-minutes, on up to six threads | It reads 116 GB of summaries, and twice that in a log with all its slack. The higher figure is from [500 million keys](store-roofline.md#at-full-size) |
| The upgrade's comparison | 4 CPU-hours, while the replica serves | A group of ten lists three times as much. Under load, repair gets only a share of the time, so this could take days. No key is dropped until it ends |
| Dropping 33 million keys a day | 80 CPU-seconds | Dead keys that are spread thinly make a scan read every summary |
| A rebuild | 5.2 CPU-hours, at 91,000 keys a CPU-second | Larger values, cold reads on its peers, and live load |

The target for a rebuild is 120,000 keys a second under load. This run made 64,000 with none, on cores that it shared with its peers, so it does not show that target.
