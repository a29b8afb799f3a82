# A pipeline deleted what a refused command had not copied

**Found by** an independent tester, a model, before 0.5.1 was released.

**How it showed.** A `DEL` ran behind `COPY`, `RENAME`, `LMOVE` or `SUNIONSTORE` to a name of over 1 KiB, behind `SET ... GET` of over 1 MiB, and behind a script of over 256 KiB. That broke [the rule for failed reads](delete-follows-its-failed-read.md).

**The cause.** These commands are refused before they become steps, so the command table decides whether they read. It left out the commands that copy, and every `SET`. A script that did not compile was never counted.

**The fix.** Every command on several keys counts as a read, except deletes and the `MSET` family. A `SET` counts if it has `GET`. That word follows the oversized value, so the parser looks for it among the words that it discards. A script counts if its source has passed a limit, but not for a syntax error, which Redis gives too.
To count every oversized `SET` with options was simpler, but `SET ... EX` of one large value would then retire a shared connection.

**The same kind elsewhere.** A blocking pop with a long name or over 1,024 keys held nothing. Nor did a queued `SET ... GET` in a transaction that was too large. Both do now.

**A `GET` before the refusal.** That fix looked only at the words behind the one that was refused. So it missed `SET k v GET IFEQ` with over 1 MiB to compare, a `SET` of over 16,384 words, and one for which memory ran out at or after its `GET`.
A lack of memory already halts an ordered pipeline, so that last way was open only to unordered ones. The parser now also looks at the words that it holds, and one function decides how each discarded word is read. It no longer takes a key or a value `get` for the option.

**A read with no place in the queues.** A command on many keys can be read whole, and then be refused for the memory that its keys would take. That held nothing, so in an unordered pipeline a `DEL` followed such an `MGET`. It now holds every key. This came from reading each place that answers a command before it is a step.

**Tests.** `a_delete_does_not_follow_a_read_that_the_gateway_has_no_memory_for`, `a_delete_does_not_follow_a_copy_or_a_script_that_is_too_large_to_run`, and `a_refused_set_shows_its_get_wherever_it_is_refused`, which lets the room run out at every byte. The mutants are `refused-set-forgets-its-earlier-get` and `shed-read-holds-nothing`.

**Cost.** These commands hold every key, so a connection that pipelines is retired at its next write.
