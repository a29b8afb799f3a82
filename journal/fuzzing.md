# Fuzzing

The fuzzers had not run since the wire's version 4 and the envelope's format 2. They build with the stable compiler, as long as no sanitizer is asked for.

## What they did not reach

| Gap | What was added |
|---|---|
| A healthy cluster sends none of version 4's six messages, and the deep targets only edit what is sent | With one bit of the input, the client's session also carries `Hold`, `Outdated` and `Waiting`, which draws the reply `Outdated`. The edited replica sends `Unreadable` before its votes, and `Discarded` before it answers a fence |
| An edit names its message with one byte | A run with no edits fails if the cluster sends more messages than that can name |
| No target read a record's plaintext | `envelope` |
| No target read an export's lines or a backup's manifest | `backup` |
| `store` made a store whose identity names no server | It names one |

`store` writes its files with the current code, so it always has the newest format. Nothing fuzzes the formats of older releases, a status record's value, or the messages between gateways.

## The run

Each target ran for five minutes on one core of a busy machine, from an empty corpus. None found a fault.

| Target | Inputs | Edges covered |
|---|---|---|
| `replies` | 23,084 | 8,859 |
| `requests` | 25,443 | 8,963 |
| `store` | 229,988 | 2,694 |
| `files` | 131,239 | 2,639 |
| `frames` | 36 million | 2,922 |
| `resp` | 1.7 million | 356 |
| `envelope` | 309 million | 160 |
| `backup` | 6.3 million | 2,042 |

`resp` covered so little because it seldom guessed a command's name. With the words in `fuzz/resp.dict` it reached 1,050 edges in two minutes, and still found nothing.

The two targets that run a cluster manage about 80 inputs a second, and their inputs had grown to only 21 bytes, which is two or three edits. That is a shallow search. After most of this round's fixes they and `store` ran for
80 s more with longer inputs, and found nothing.
