# Bulk commands that exit with 0 after doing something else

Testers found four such cases in 0.4.1's import. This is the search for more, by reading each command and by trying mistakes on a real cluster at f = 1 with no liars.

The cases had two causes. Two steps judged one thing by different rules, such as a version and a value. Or the command took its input on trust, where a slip gives input that is well formed.

| Command | Where I looked | Found |
|---|---|---|
| `import` | Each step of a resumed run against the put that follows it, with expiry, drops, repeated keys, late puts and changed options. Thirteen odd lines, CR line ends, a directory, closed and blank input, and cut or joined exports | [A put and a delete went unnoticed](bugs/resumed-import-takes-an-expiry-for-a-write.md). [Blank input](bugs/import-copies-the-wrong-data.md) |
| `import --from` | The library's reading of URLs, each field of `INFO` that says whether the data is current, and each thing that the second reading does not compare. Valkey 9.1 and Redis 6.2.6, as masters, replicas and a chain | [Four more cases](bugs/import-copies-the-wrong-data.md): a silent or chained master, other options of a URL, an empty database, and a field's deadline |
| `export` | A full, read-only and closed output, an empty name, and each way to end without the last mark | [No sync](bugs/redirected-export-is-not-synced.md) |
| `changes` | Another namespace's cursor, an empty one, a link, and the cursor's file as the output. A full, read-only or broken output, and then a second run with keys that were 45 s old | Nothing. A failed first run leaves a cursor, but that gives every key again |
| `restore` | What each mode skips, and whether its last reading would show that. Another namespace's backup | Nothing that succeeded wrongly. [Strings that had grown failed under a quota too](bugs/overwriting-restore-needs-spare-room.md) |
| `check-backup` | Whether it reads all that a restore does. A missing index or inventory, a swapped manifest, and a backup copied into another | Nothing. With its base's manifest a backup is its base, and the command prints that one's times |
| A rotation's re-encryption | By reading only: what a bookmark vouches for, after an error, a restore or another rotation. By trial: `--keep` of another namespace, and no `--keep` | Nothing |

## What still exits with 0

| Case | Why it stays |
|---|---|
| `export -` or `changes` with standard output closed | Rust's runtime opens `/dev/null` in its place, so the program can't tell it from that |
| A file of your own that is cut at a line's end | Only an export has a count |
| Joined exports, of which one has lost its last line and another its first | The marks are summed, so that lines may be sorted |
| A hash that names a field twice | The last counts, as for a key that has two lines |
| `import --keep-changes` | It counts the keys that it has left, which is what it was told to do |
