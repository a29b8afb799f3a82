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
