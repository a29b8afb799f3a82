# Finding what a script needs

The scout that this entry describes was built and then taken out, since it [failed scripts that had worked](bugs/scout-fails-scripts-that-worked.md). Its code is [a patch](../experiments/scouts.patch).

## The problem

Only a run shows which keys and pages a script uses. A run that lacks one goes on with a guess, to find more, and is then repeated. The guess was "absent", on which most scripts that compute end at once. [A hundred keys then took a hundred runs](bugs/script-finds-one-key-in-each-run.md).

## The options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Suspend the run, and fetch the key | Still a round for each key: 2 s at 20 ms |
| Fetch the names that earlier replies hold, with the missed key's prefix | It misses names that a loop counts out, and pages |
| Guess a value that absorbs every operation | Lua 5.1 compares no mixed types, and each library function would need to know of it |
| Try the failed command on the run's other long lists | It does nothing within one list. The scout replaced it, and it is now back |
| Guess that a key holds what a known one with a similar name does, and that an element is like the command's last | Tried. Real data passes whatever the script does with it, and one rule serves keys and pages |

## The rule

The ordinary run comes first, unchanged. If it has lacked a key after using an undeclared one that it had, or has failed for a page, a *scout* runs on the same values with the better guesses. Nothing of a scout counts but the names and pages that it has asked for. So a wrong guess never gives a wrong answer. We also took it to cost only reads, which was wrong.

- A scout guesses 16 keys for each that it knows. A script that probes for a free name would otherwise ask for 1,024.
- It guesses 4 MiB, and its keys are only read until a run writes them. The first version lacked both, so keys that were never needed could have passed a transaction's limit, or been locked.
- Its keys are taken only if they at least double the ordinary run's finds, so a script with a few levels of names reads what it did before.
- It has twice the ordinary run's time and 10 ms, since a guess can make a loop endless.

| Script | Runs without a scout | With one |
|---|---|---|
| Adds up 100 keys | 101 | 4 |
| Decodes two sorts of 100 keys in turn | 201 | At most 5 |
| Returns at the first of 100 keys that is absent | 101 | 4 |
| Decodes 40 far-apart elements of one list | About 40 | At most 3 |

The first column is by reading, and the second is what its tests asserted.

## What a second try needs

A key that the counted run has not used must take no part in its validation or its limits, and the look ahead in other lists must stay.

A chain in which each value names the next key needs a round for each link, and no guess can help. A key that only a scout wanted can still fail the script, if it is damaged or its group is down.
