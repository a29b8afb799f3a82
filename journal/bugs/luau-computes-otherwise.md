# Scripts computed other results than in Redis

**Found by** an independent tester, a model. Compound interest with `x ^ 3` differed by one unit at 4 of 30 rates, and 130 operands of `..` did not compile.

**The cause.** Luau multiplies for a constant power where Lua calls `pow`. Our own rewriting of `..` doubled its operands, which used up the registers. A search for the kind found many more differences that gave no error.

**The fix.** Scripts [run on Lua 5.1](../interpreter.md).

**Tests.** `the_language_is_that_of_redis` has the cases. The last 33 lines of tests/redis-clients/scripts.lua are compared with Valkey, and each of them differed on Luau.
