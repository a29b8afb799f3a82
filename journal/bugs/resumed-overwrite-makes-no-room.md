# `restore --overwrite` failed for the quota on every run

**Found by** a tester, a model, in three ways. None lost anything, and each run said to run it again.

| How it showed | Cause | In 0.5.0 |
|---|---|---|
| A restore was killed, and the application filled the quota again | A run that resumed deleted nothing | Yes |
| A restore was killed in a namespace near its quota, with lists of 2 to 64 KiB | A run that resumed put those again, beside their old pages | Yes |
| A list had filled a large namespace, its group was salvaged, and no gateway ran | No page is freed until every key has been read once. The restore waited 5 s for that, and later runs resumed | No |

**The fix.** An overwrite that resumes makes room as a new one does, which also tells it which lists are there. It waits a minute for the sweep, and four times as long as its own scan took.
The wait stays bounded, since a thief's records can make a sweep endless. To begin anew only after a refusal was the other option. It would have let the second case pass its quota first.

**Tests.** `a_resumed_overwrite_makes_room_again` and `an_overwrite_after_a_groups_restore_waits_until_it_can_free_pages`. Both failed with the program from before.
The first fix left the second case as it was, which the tester's script showed. The set of keys that are there must be asked for each number in turn, and a resumed run skipped the first ones. That test is `a_resumed_overwrite_leaves_unchanged_lists_their_pages`.

**Cost.** One more scan of the namespace when an overwrite resumes. After a group's restore, the first overwrite may wait for a scan too.
