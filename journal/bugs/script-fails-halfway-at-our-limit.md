# A script that neared 1 MiB of heap failed halfway, and kept its first writes

**Found by** an independent tester, a model. Of 176 payments, 17 to 19 saved the debit and not the credit.

**The cause.** A script first runs with 1 MiB of heap, and runs again with 64 MiB if it is stopped for memory. Luau's stack is on that heap. `lua_checkstack` swallows a refused allocation, so `unpack` says "too many results to unpack". That passed for the script's own error, whose earlier writes count.

**The fix.** I read each caller of `lua_checkstack` in Luau's VM, and each message for a size. All of them now stop the run, as does any error object of a native function, such as that of `redis.sha1hex` without heap.
An `unpack` of over 8,000 values has the same message, so it got `NOTAPPLIED` where Redis gives a script's error. That [broke Dramatiq](unpack-is-not-caught.md).

These limits are also ours, and also let the earlier writes count. Each now applies nothing.

- A pattern that nests over 200 deep, and a table that changes while it is sorted.
- Bounds of `math.random` past 32 bits.
- Over 1,000 levels of MessagePack, or of JSON if the script has allowed more.
- A reply of over 100 levels.
- JSON that only Redis decodes, such as `NaN`, unless the script catches the error. The manual says that it is refused, so a script may rely on `pcall` there.

A second tester, a model, found the JSON case too, and that `redis.debug`, `redis.breakpoint` and `cjson`'s `on` and `off` raised errors. Those now do as in Redis.

| Rejected | Why |
|---|---|
| Noting each refused allocation | It would be exact, but `mlua` owns the allocator and does not tell |
| Never counting a quick run that ends in an error | `pcall` can catch the error, and the same happens at 64 MiB |

**What is left.** The list of messages follows Luau's wording. `a_run_that_lacks_heap_at_any_point_is_stopped` fails if the common ones change. `INCRBYFLOAT` refuses hexadecimal numbers as a bad argument, which Valkey takes.

**Tests.** That test runs six scripts under 99 limits each, and allows only the right result or a stop. It failed before the fix, as did three others of [sandbox.rs](../../crates/quorate-scripts/tests/sandbox.rs).

**The cost** is 16 comparisons for each error that a script raises.

**Reruns.** What first showed it failed on 0.4.0, and passed three times after the fix, and once as a control.
