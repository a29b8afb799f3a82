# A delete followed a script that needed a read which the gateway lacks

**Found by** an independent tester, a model.

**How it showed.** A pipeline had a script that called `SORT`, `DUMP` or `loadstring`, and then a `DEL` of its key. The script was refused, and the list was deleted unread. A plain `SORT` or `DUMP` [held the key](long-name-holds-every-key.md).

**The cause.** A failed script holds the keys that its source could read. That check took every unknown command for no read, and knew nothing of source that is loaded.

**The fix.** Plain commands and scripts now share one list of the reads that the gateway lacks. A script that names one, or uses `loadstring` or `load`, counts as able to read any key. Other unknown commands, such as `PUBLISH`, still count as no read.

**Test.** `only_plain_calls_on_declared_keys_pass`.

**Cost.** When such a script fails, it can hold every key of its pipeline.
