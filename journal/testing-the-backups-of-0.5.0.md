# Testing the backups of 0.5.0

A tester, a model that wrote none of this code, tested [restore points](restore-points.md), [listings by slot](listing-by-slot.md) and imports by version before the release.
All runs had a development build and f = 1, on four cores of a machine whose load was about 200. None had a liar.

## Finds

Each was shown on the unchanged programs, where its test fails.

| Find | Outcome |
|---|---|
| [With a wrong clock, `restore --at` gave a later state and exited with 0](bugs/point-takes-its-time-from-a-wrong-clock.md) | Fixed |
| [Pruning broke a restore that had already deleted keys](bugs/pruning-breaks-a-running-restore.md) | Fixed |
| [All shards exited with 0 and left no backup, and `--base` claimed to share what it had copied](bugs/shards-end-well-with-no-backup.md) | Fixed |

Three things that 0.4.1's manual showed had changed with no word in the changelog, which now has their upgrade steps.

- **`backup tuesday --base monday` can store every key again,** since the servers forget deletes after the grace of a day. 0.4.1 saved space on a base of any age. To regain that, a gap would have to compare with an index, as 0.4.1 did.
- **A backup that 0.4.1 left unfinished is refused** as not empty. It held nothing that 0.4.1 would have kept.
- **`backup` exits with 0 on a damaged long list.** That promise is weaker. No sound key is lost: `check-backup` and `restore` stop before any write, and `--skip-unreadable` then gives what it gave in 0.4.1's `backup`. That had no test, and now has one.

## Runs that found nothing

| Run | Check | Result |
|---|---|---|
| 880 random commands on strings and long lists, with pops, trims, renames, deadlines and transactions, in two groups with a grace of 20 s. The backup was killed four times, once for over a grace | Twelve points were restored with `--overwrite` in random order, and compared with exports of their times. Three of those restores were killed after their deletes, and three ran as three shards at once | All equal |
| 4,955 payments by `MULTI`, each with an append to a long list. Two shards followed, through a paused server, a killed shard, a rotation, a new group and a killed server | In 11 of the 43 points, the balances and lists agreed with the orders. Each had every payment that was confirmed before its time, and none that began later | No point was skipped, and no payment failed |
| `restore --prefix --overwrite` beside those payments | The prefix's keys, and the payments' replies | Right, with no error |
| `restore --overwrite` of 300,000 keys, killed after it had saved its place. The second time, keys were changed before the rerun | The export | Equal. The second rerun began anew |
| 400,000 keys that 0.4.1 stored. Every server was killed four times while it rewrote its id lists | `list` twice, `status` and a backup | Every key |
| `changes` on that store, killed twice | The keys of its three runs | Every key, and 3,719 lines more than keys |
| 0.4.1's incremental backup | `check-backup`, and `--base` on it | Every key |

The authors' tests of missing and damaged files were run, and no others. NFS, power cuts and full disks were not tried.

## Read and left alone

- **An import that is paused for over a grace** between its read and its put can put a key that was meanwhile put, deleted and dropped. The key is absent then, so no value is replaced, and an import that began at that moment would do the same. That is no wrong result, but the changelog promised more, and no longer does.
- **`--base` with `--shard`** finishes in whichever shard runs first, and a later one fails with "not empty". The backup is whole.
- **Shards of a restore** could take different points if `--at` is later than the newest. The manual now says to give a listed time.
- **`restore --prefix`** exits with 0 if no key has that prefix, and says that it restored none. With `--overwrite` that is how to remove a customer who did not exist yet.

## The second reading of changed tests

| Tests | Verdict |
|---|---|
| `incremental` | Looser: two exact counts had become a bound of about a hundred keys. They are exact again, on bases that have settled. It damages every file but the first step, which no point needs |
| `long_lists` | Looser: nothing checked that an unchanged list is not stored again. It now checks the bytes to a hundredth, since the count of changes includes deleted hidden keys |
| The store's `damage` and `cache` | As strict. They find the same structures at their new offsets |
| `bulk`, `signing`, `live_keys` and `pipes` | As strict, and one now checks that a damaged backup writes nothing |
| `resuming` | A shard replaces the missing part as the way to half a restore, and the verdicts are the same. The check that a rerun keeps no part went with that design, and the check of every value stays |
| `reruns` | As strict. The restore now reads the backup before the namespace, and each test still acts between the two readings that it is about |
| `system_calls`, and the import that is written over after its read | The former also credits a sync to the descriptor's path, which is the same directory. The latter has moved, and has more cases |
| The import of deadlines from Redis 6 | Stricter: it is exact, and a new test keeps the lifetimes |
| The careless operator | As strict. If `check-backup` refused a finished backup, the rerun that must then succeed would fail |
