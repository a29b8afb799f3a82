# A scout's guesses failed scripts that had worked

**Found by** an independent tester, a model, in a build between 0.5.0 and 0.5.1. No release had it.

**How it showed.** The first two were 30 ms from the servers.

| Script | Before [the scout](../scouting-scripts.md) | With it |
|---|---|---|
| Follows the oldest id of each of 40 long lists, checks it, or returns early because of it | 0.6 s | Always `NOTAPPLIED` |
| Returns the third of 60 workers, while later ones are being written | 0.3 s | About 1 s, and half or more timed out at a reader's gateway |
| Takes the 20th of 250 jobs, of which the later ones have 200 kB | Succeeded | One or two calls in three were refused |

**The causes.** The scout had replaced the look ahead in other lists, but ran only after an error, and its guess could fail a script's own checks. The keys that it guessed joined the next transaction, which had to read them at one instant and within its limit of bytes, although the script never used them.

**The fix.** The scout is gone, and the look ahead is back. So [the bug that it had fixed](script-finds-one-key-in-each-run.md) is open again.

Two other fixes were weighed, and not tried. Dropping the guessed keys at the first conflict still spends a part of the timeout on them. Leaving unused keys out of the validation changes the engine's transactions, which was too much just before a release.

**Tests.** `a_script_that_uses_an_element_of_each_of_many_long_lists_needs_few_runs` and `a_script_that_stops_early_is_given_no_key_behind_its_end`.
