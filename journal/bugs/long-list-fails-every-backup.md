# One long list failed every backup

**Found by** an independent tester, a model.

**How it showed.** With a list of 70 MB, `backup` exited with 2: "would be larger than 64 MiB".

**The cause.** A key is one line, a part held whole lines, and a part has a limit. Behind that, every bulk command held a list in memory several times over, and refused one of over 3.5 GiB, although a list may have any length.

**The fix** is `spooled/` in the client, and `lines/long.rs` and `chunks.rs` in the commands.

- A line may span parts. No other line does, so a backup with no such list has the old format, and old backups read as before.
- A list of over 8 MiB is *spooled*. Its pages or elements stay in an encrypted temporary file, and are hashed, written as JSON and put a record's worth at a time.
- A line of over 8 MiB is parsed an element at a time.

| Option that lost | Why |
|---|---|
| A higher limit for parts | A part is checked in memory, and some list would pass any limit |
| Several lines for one list | Programs that read exports and streams rely on one line for each key |

**The cost.** Such a list is read from its file up to five times, and is put by itself. The place of each page stays in memory, which is a few hundredths of the list.

**`import --from`, `get` and `settle` followed later.** For ten million short elements the first took 1.4 GB and the second 1.05 GB, and each now stays under the tests' 400 MB.
The import had read each key in a transaction, which a Redis at its `maxmemory` refuses. It now [reads the source twice](copies-pass-over-concurrent-writes.md), so it needs none, and can read a list in parts.
`it_never_holds_all_of_a_long_list` and `no_command_holds_all_of_a_long_list` failed before. The library's scans still give whole values, as their type says, which `known_issue_a_scan_holds_all_of_a_long_list` shows. Parts would need a new API.

**A second bug** showed in the code that puts a list. It took any change of the key's version for "the key holds something else", though an expiry, a drop or a delete changes that too.
`import --keep-changes` would then have left the key out. It now reads the key again, and keeps its draft.

**The tests** are in `crates/quorate/tests/bulk/long_lists.rs`.

The tester's script failed on 0.4.0, and then passed three times. The test of parts was seen to fail without the fix. Those of memory and of the conditional put were not.
