# After one `UNKNOWN`, scripts that only read failed every `WATCH`

**Found by** an independent tester, a model. Thirty of 30 `WATCH`es failed, also on another connection, and the script was refused if its keys held over 256 KiB.
The same tester suspected that an `EXEC` without scripts ended no unknown write. I reproduced that.

**The cause.** A connection remembers the keys of its unknown writes. A script with one of those wrote all of its keys, and only a plain update made the connection forget. An `EXEC` without scripts ignored them, as did all but the first of a merged pipeline.

**The fix.** Any transaction first settles those of the keys that it may write, and the connection then forgets them. A settle keeps the key's version.
Rewriting only that key, once, lost: it still fails a `WATCH`, does nothing if the `EXEC` is null, and is refused for ever if the key is large.

Another tester saw that a read of a list also made the connection forget. It no longer does, which `a_read_of_a_list_does_not_pass_for_the_end_of_an_unknown_write` shows. Keys that a script has not declared [came later](undeclared-keys-stay-unsettled.md).

**Tests.** `a_script_that_changes_nothing_still_ends_its_connections_unknown_write` took a new version as its proof, which is this bug. It now finds the settle between two writes by the second one's parent, and requires the version to stay. Its twin does the same for `EXEC`. Both failed before.

**The cost** is a settle before the first transaction after an unknown outcome.

**Reruns.** What first showed it failed on 0.4.0, and passed three times after the fix, and once as a control.
