# Importing from Redis

A wallet that was written for Redis had no way to bring its data.

| Option | Verdict |
|---|---|
| Read an RDB file, or act as a replica | It gives a snapshot. But hosted servers refuse `PSYNC`, and the format differs between Redis and Valkey. Not built |
| `DUMP` each key | The same format |
| **`SCAN`, and each kind's own read** | Chosen. It needs only read access. It is no snapshot, so the manual says to stop the writers |

The entries go through the same writer as a file's, so it replaces no value unasked. It keeps no checkpoint: a second run finds most keys done.

Each of these would have lost data in silence:

- A node of a Redis Cluster lists only its own keys, so it is refused. Other databases that have keys are named.
- A hash's fields can have deadlines, which `HGETALL` does not show. If `INFO` counts any, each hash is asked.
- A deadline is by the source's clock. It is copied only if that agrees with ours, and otherwise the lifetime is.

`MEMORY USAGE` comes before each read, so that a huge key is skipped unread and a transaction on the source stays near 8 MiB. That figure is sampled, so a collection of uneven entries can take more.

With f = 1 and everything on three busy cores, 100 keys took 0.04 s, and 200,100 keys of 300 B took 11 s. An export matched each. The tests run against Valkey 9, and TLS was tried by hand. No Redis was tried.
