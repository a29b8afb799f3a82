# An import succeeded after copying something else than was meant

**Found by** a tester, a model, on 0.4.1, and by [a search for the kind](../bulk-commands-that-exit-with-0.md). Each case exited with 0.

| How it showed | The cause | The fix |
|---|---|---|
| A replica that had lost its master gave old balances, or no keys | Nothing looked at the link | The link must be up before each page. At the start the replica's offset must also move |
| `?db=2` copied database 0, and `?ssl=true` sent the password in the clear | The Redis library ignores options that it does not know | A URL with such an option or a fragment is refused |
| A URL with no database copied the empty database 0 | A note named the others, and that was all | An empty database beside others that have keys is refused |
| A deadline that was renewed during a copy of Redis 6 went unnoticed | Deadlines from lifetimes differed in each reading, so only their presence was compared | They are now exact, and are compared like any other |
| A hash's field that got a deadline during the copy lost it | The count of such fields was read once | It is read before each page |
| A deadline in nanoseconds lasted 57,005 years | Only a lower bound was checked | One of 10^18 or more is a bad line, unless an export has it |
| `echo "$data" \| quorate import -` imported 0 keys when the export had been killed | A newline counted as input | Input needs an entry, or the space of an empty export |

Three refusals were mended beside them. A sorted set of 200 kB was skipped as too large, since `MEMORY USAGE` had sampled five members. An estimate that would skip a key is now made again, from as many members as can fit a record.
A score in quotes now gets its cause. So does a server's certificate that is marked as an authority's, and `--tls-cert` gives the client's certificate that Redis demands by default.

## Replicas

| Option | Verdict |
|---|---|
| Check `master_link_status` alone | It says `up` for a minute after a master has frozen, and for ever on a replica of a replica that has lost its master |
| Bound `master_last_io_seconds_ago` | Any bound above the ten seconds between pings passes a master that has just fallen silent |
| Refuse every replica | Safe, but people import from a replica to spare its master |
| **Wait until the offset moves** | Chosen. Only a live master's ping or write moves it. It costs up to ten seconds, and a refusal 25 |

## Deadlines of Redis 6

`PTTL` is the deadline less the present millisecond. So the import sends `TIME`, `PTTL` and `TIME`, and asks again for the few keys whose two times are in different milliseconds.
A tolerance between two readings lost, since any fixed one either misses a renewal or fails on a pause. On Redis 6.2.6, all of 100,000 deadlines arrived exactly, and a second run found every key done.

## What is left

The import still can't use openssl's default self-signed certificate. rustls refuses an authority's certificate as a server's, and the Redis library takes no other verifier.
A master that has been replaced, and does not know that, looks like any other.

## Tests

They are in `crates/quorate/tests/bulk/`: `from_redis.rs`, `from_redis/servers.rs`, `live_keys.rs` and `pipes.rs`. Each case's test failed before its fix.
