# Large values

A put of 1 MiB cost about 50 ms of CPU over a group and its client, and a get 4 to 5 ms. The suspects were needless hashes and repair
traffic. A profile cleared both: SHA-256 took 20% of a put, about what eleven passes over the value cost, and peers sent each other
one copy in ten. Copying took 22%, and half of that was `Vec`s that grew.

| Copy | Now |
|---|---|
| A session's outbox took the value, and then doubled for the signature after it | A long value is encrypted from where it lies |
| Each read went to a shared buffer and then to the inbox, which doubled as it filled | It goes straight to the inbox, which gets a frame's room at once. A peer must first send a sixteenth of that |
| The log's write buffer was freed above 2 MiB, so each large commit grew a new one | Up to 16 MiB is kept |
| A record was copied out of the block that had been read | It shares that buffer |

Operations per CPU-second, from one 2 s closed-loop run each, on an idle machine with three liars. The later build also has the changes to
[compaction](compaction.md).

| | Put, 16 KiB | Put, 1 MiB | Get, 16 KiB | Get, 1 MiB |
|---|---|---|---|---|
| Before | 908 | 19 | 14,991 | 249 |
| After | 1,142 | 22 | 14,952 | 264 |

So puts gained a fifth, and gets nothing to speak of. Of a 1 MiB put, SHA-256 is still 21%, the kernel's zeroing of new pages 12%, and copies 9%. Of a get,
SHA-256 is 21% and copies 12%. Each replica must hash what it stores, so a large gain needs a faster hash, which changes every stored record, or erasure
coding, which changes the protocol. Neither was tried.
