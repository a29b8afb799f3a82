# What a resumed job may believe

## The problem

In 2c4042e a checkpoint was taken as proof. Each of these ended with exit code 0:

| What happened between two runs | The second run |
|---|---|
| The keys of a failed `restore` or `import` were deleted | Skipped them, and reported success |
| An application began to use the namespace of a failed `restore` | Overwrote its keys without `--overwrite` |
| A part of a killed backup was removed or cut | Wrote a manifest for a backup that can't be restored |
| Every key changed | Mixed two dates, and said nothing |
| A link was put at `FILE.partial` | Wrote plaintext through it |

`import` also took the output of a failed `export -` for a whole one. Each test of resuming had interrupted a job and run it again
with nothing else changed, so the checkpoint was always right. No test gave one command's failed output to the next.

## Restore keeps no checkpoint

A checkpoint that must be checked against the namespace says nothing that the check does not. So `restore` compares each part with
the namespace, and skips those that are there whole. Without `--overwrite` it also counts the namespace's keys, and goes on only if
the parts account for all of them. That one rule covers a fresh restore, a resumed one and two that race, and the backup's directory
can be read-only.

The price is reads. A resumed restore lists the namespace and reads its keys twice, and a refusal comes after as many keys as the
backup has, not after one. Neither was timed at scale. Checking only the keys about to be written was rejected: it lets a forgotten
restore bring deleted keys back into a live namespace.

## Import keeps one, and checks it

Import may overwrite, so the namespace can't show how far it got: a key with another value is either not yet imported or written since.
Three rules were considered for the lines that the checkpoint covers.

| Rule | Why not, or why |
|---|---|
| Put every line again, with no checkpoint | Simplest, but fixing one bad line then undoes what applications wrote since, which resuming had promised to spare |
| Put only the absent keys | A key may have several lines, of which the last must win. That needs a table of every key put again |
| Start anew if any key is absent, and otherwise keep and count changed values | Chosen. Its table holds only the keys that differ |

What is left: somebody who undoes a failed import by putting the old values back, and runs it again within the hour, gets exit code 0
and a message that those keys were left alone. That can't be told from an application's later writes.

The checkpoint's hash of the plaintext let its reader test guesses. A salt would not stop that, since the reader has the salt too. The
hash is now keyed with the namespace's id key.

## Export and backup

They check their earlier output by hash. Whether it is still current can be learned only by reading every key again, which is the whole
job. So a resumed run says that it is not current and since when, and a checkpoint lapses after an hour. The hour is a judgement: long
enough for a person or a scheduler to retry, and shorter than the gap between nightly jobs.

Reading the export code showed a race that no test had hit. A second export could open `FILE.partial`, get its lock just after the
first had renamed it, and truncate the finished file. It now checks the file's name again once it has the lock.

## Marking a whole export

| Option | Why not, or why |
|---|---|
| A header line and a trailer line | Every script that reads `.key` from each line would break |
| Only a last line that reports failure | A killed process writes none |
| Always leaving the last line open until the end | A full disk or a broken connection may still cut at a line's end |
| A field on the first entry and one on the last | Chosen, with the failure line for an export that fails before its first entry |

Import counts starts and ends, so exports can be joined and sorted.

An export that is killed before it writes anything leaves no bytes. That was also the export of an empty namespace, so it imported as 0 keys
with exit code 0. The two must differ, and only the finished export can be made to.

| The export of an empty namespace | Why not, or why |
|---|---|
| Stays empty, and `import` needs a flag for it | Breaks `export - \| import -` on the day that a namespace is empty |
| A line such as `{"export_empty":true}` | Scripts would find an entry with no key |
| A blank line | `wc -l` and `while read` would count one entry |
| One space | Chosen. `wc -l`, `while read` and `jq` find nothing, `sort` keeps it, and every release imports it |

## A killed restore's late puts

The careless operator's test once had a resumed restore refused, for keys that were not the backup's. The restore counted the namespace's keys, and then how many of the backup's it held. The
likely cause is that puts of the killed run, which had reached only a few replicas, took effect between the two counts. The run's logs do not show the counts. Accepting a larger second count would be wrong, and
so was accepting an equal one: a late put can stand in for a foreign key. The keys are now counted again after the comparison, and both repeat until they agree. That costs a resumed restore one more scan.

The repeat first had no bound, so a writer that kept changing the count kept the restore from ending. It now gives up after five
comparisons and says why. A count of zero needs no comparison and no second count, so a fresh restore scans once.
