# Commands reported success on what a failed script had given them

**Found by** a tester of defaults, a model, and by then asking of every command whether it can succeed after destroying what it was not asked to, or after doing a part of its job.

| Input | What happened | Now |
|---|---|---|
| `producer \| quorate put k --file -`, and the producer fails. `cas` too | The value was replaced by nothing | Refused without `--allow-empty`. So is an empty regular file, which `producer > file` leaves |
| `list --prefix "$UNSET"` | The manual's loop deleted every key | Refused. Leave the option out |
| `del "$UNSET"`, and each other command with a key | It worked on the key whose name is empty, and succeeded | Refused. That key is `quorate-escaped:`, as `list` prints it |
| `--expires-in 30M`, `--ttl 30M`, `expire k 30M`, `--timeout 30M` | Thirty months | Refused. One parser reads every time |
| `--ttl 0`, which memcached reads as never, and the other lifetimes | The key was gone at once | Refused |
| The usage line of `expire` | It had the time before the key | A test reads the line of each command that takes a key |
| `import - --checkpoint FILE` | It kept no progress, and did not say so | Refused |

[Imports](import-destroys-live-keys.md) and [restores](restore-mixes-two-times.md) have their own entries.

## What was read, and left

- A producer that fails after it has written something can't be seen from the other end of a pipe. Only an export marks its end.
- `put k ""` is a value that the user typed.
- `keygen`, `backup-key`, `format`, `export`, `backup`, `namespace create`, `issue` and `--certificate` already refused to replace anything, and `evict` needs `--destroy-data`.
- `audit` and `revoke` say how many servers they reached, and fail if that is too few.
- `namespace quota` succeeds for an id that no server knows, and says so. A new namespace is such a one until its first write.

## Tests and cost

`tests/commands/guards.rs` in the `quorate` crate. Each of its tests failed before its fix. The checks are on arguments, and cost nothing.
