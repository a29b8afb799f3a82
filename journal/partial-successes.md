# Commands that exit with 0 after doing a part

Testers found this kind in `rotate`, `import` and `changes`, so the other commands were read for it. The question at each exit with 0 was what the command might have left undone.

| Commands | Finding |
|---|---|
| `rotate --disks-restored` | With a damaged or missing record it did nothing. [Fixed](bugs/resumed-rotation-keeps-the-thiefs-key.md) |
| `rotate` | It could report another copy's rotation as its own. Fixed there too |
| `import` | It kept what a group's restore had erased as a change. [Fixed](bugs/resumed-import-leaves-out-keys.md) |
| `import` of a long list | It took a new version for another value. [Fixed](bugs/long-list-fails-every-backup.md) |
| `import` of a pipe, repeated | A key that already held its first line did not count as the import's own, so `--keep-changes` left out its last line. A tester saw this by reading. Fixed, and tested by `a_repeated_pipe_gives_a_key_its_last_line` |
| `restore --overwrite` | It goes on beside a stuck watermark, [on purpose](bugs/unfinished-write-outlives-a-restore.md) |
| `cluster restore` | In 0.4.0 it exits with 0 while a namespace's era is unfinished, and names that namespace |
| `vouch`, `declare` and `salvage` with `--group` | In 0.4.0 they exit with 0 once one member accepts, and name the others |
| `audit` | It exits with 0 if some servers are silent. Its table counts the unanswered, and a liar could otherwise fail every audit |
| `import --from` | It fails if it skips a key. It names the databases that it does not copy |
| `export`, `backup`, `check-backup` and a plain `restore` | They count their keys, and skip only what `--skip-unreadable` allows |
| `list` | Only a closed pipe ends it early with 0 |
| `issue`, `revoke` and `share` | They go on if a side file can't be written, and say so |
| `quota`, `evict`, `usage`, `apply`, `sign` and `verify` | Nothing. Those that ask servers need a quorum of every group |
| `get`, `put`, `del`, `cas`, `settle`, `expire` and `ttl` | Nothing. A saved write that can't be reported exits with 4 |

`status`, `can-stop`, `dev`, `format` and `keygen` were not read, nor the steps inside `apply`.
