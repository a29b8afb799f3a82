# A script on 20,000 similar records always timed out

**Found by** an independent tester of 0.5.0, a model. Valkey took 14 ms, and 0.4.1 took 60.

**The cause.** Lua 5.1.5 keeps one copy of each string, and finds it by a hash of at most 32 of its bytes. Records that differed only in their ids had a few hashes among them, so each was compared with thousands of others.

**The fix.** Strings of 32 bytes or more are hashed whole, a word at a time. Shorter ones keep Lua's hash, and so the order of tables that the reference states.

| Way to change the hash | Verdict |
|---|---|
| Keep a copy of Lua | 16,000 lines of C, for one function |
| Have the build find the sources with `cargo metadata`, and edit them | That needs every platform's packages, so an offline build fails |
| `CFLAGS` in .cargo/config.toml | A user's own `CFLAGS` would replace it unseen, and it reaches AWS-LC too |
| `LUA_USER_H`, which is Lua's own hook, from a build script | Chosen. The sources still come unchanged from `lua-src`, and the header has 30 lines of code |

The hash has no secret, so a caller can still make strings collide on purpose. That takes only its own script's time, which is limited.

**Tests.** `strings_that_differ_in_few_bytes_take_no_longer_than_others`, and the tester's script in tests/known-issues/fixed.

**Cost.** Making a string reads all of it once more. That takes 0.25 ms for a megabyte.
