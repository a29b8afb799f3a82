# A script's undeclared keys were outside the rules for unknown outcomes

**Found by** the author of [an earlier fix](reading-script-fails-every-watch.md), a model, by reading. Its second half showed while this was fixed.

**How it showed.** After an `INCR` ended as `UNKNOWN`, a script that used the key without declaring it did not end that write. And after a script had ended as `UNKNOWN`, a `GET` of its undeclared key in the same pipeline ran, so the script's write could overtake it.

**The cause.** A connection fenced and remembered a call's keys through its steps, and only declared keys have steps.

**The fix.** The connection and its running transactions share one set of unsettled keys. A script that finds more keys settles those that are in the set, before it runs again. If it ends as unknown, it reports the undeclared keys that it had locked, and the connection fences and remembers them.
Such a script is a barrier and never goes to a home, so nothing else of its connection is using those keys. Doubting every key after a barrier lost, since that doubt could never end.

**Elsewhere.** Merged scripts are refused if they stray, and carried commands are on their transaction's keys. `FLUSHDB` also writes keys that it does not name. Its `UNKNOWN` tells the caller to send it again, and it still fences nothing.

**Tests.** `a_script_ends_an_unknown_write_of_a_key_that_it_has_not_declared` and `a_scripts_unknown_write_of_an_undeclared_key_fences_its_pipeline` run real processes, and both failed before. Each has a mutant.

**The cost** is an uncontended lock for each key of an operation, and a settle for each such key.
