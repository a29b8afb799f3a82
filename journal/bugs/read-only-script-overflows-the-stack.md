# A read-only script on busy, undeclared keys overflowed the gateway's stack

**Found by** an independent tester, a model, in 0.5.0. It needs no fault. `EVAL_RO source 0` added up two balances that others kept changing, and the gateway died within 0.2 s.

**Cause.** `Errand::read` tries a read with no locks, then marks its keys as locked and calls `send` again. It relied on that mark to keep `send` from choosing `read` a second time.
A script that declares no key has nothing to mark. While two of its keys counted as contended each try failed at once, so about 500 futures nested within the timeout.

**Fix.** The second dispatch is told that it is the second, and never reads without locks. Such a script then runs at its own gateway, where its snapshot locks the keys that the run has found.

**Cost.** None.

**Test.** `a_script_adds_up_busy_keys_that_it_has_not_declared` lost its gateway before.

**Where else I looked,** by reading each loop and each function that can reach itself in the engine's `composite` and in the gateway's `forward`, `runs` and transactions:

| Retry | Its bound |
|---|---|
| `Passes::align` calls itself | Each level has at most a sixteenth of the keys |
| `Errand::follow`, `Errand::stay` and `runs::run` | Loops that check the deadline, and don't nest |
| `Tries::transact`, the pager's tries, `read_through`, `glance`, `version_under`, `Writer::go_on`, `await_deadline` and a prepare that begins again | Each turn starts an operation or a pause, which fails at the deadline |
| `clean_up` | Its own deadline, after which a sweep takes over |
| A wave that fails | It halves |
| `Delta::search` | A depth of three |
| `until_resolved` | None, on purpose. It sleeps between tries, and ends when its caller leaves |
