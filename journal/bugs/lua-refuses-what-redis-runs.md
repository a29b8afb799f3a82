# Scripts failed halfway at calls that Redis runs

**Found by** an independent tester, a model: `cjson.decode('1.')`, and a `gsub` whose replacement ends in `%`. Each raised the script's own error, so its earlier writes stayed.

**The cause.** A strict parser read JSON, and a guess from its message said whether Redis would have taken the text. Luau's string library follows Lua 5.3 where that differs from 5.1.

**The search.** About 145,000 generated calls of the library functions and operators ran on the gateway and on Valkey 9.1, with odd arguments and random patterns, formats, layouts and JSON.

| What differed | Now |
|---|---|
| JSON with C's numbers, control characters or a zero byte | A parser of our own takes what Valkey takes. The guess is gone |
| A replacement that ends in `%`, or a fraction from a function or table | As in Valkey |
| A zero byte in a pattern, and a search that begins past the end | As in Valkey |
| Fractional positions in `table.concat`, `struct` and `cmsgpack`, a zero byte in `struct`'s `s`, infinities in `bit` | As in Valkey |
| A zero byte in `string.format`, `redis.error_reply` or the second place of a JSON text; `unpack_limit(s, 0)`; a `gsub` with an unfinished capture and a table | As in Valkey. The first fix left these, and six lines of the test differed before the second |
| `%g` in a pattern, `__len`, `string.dump`, `table.insert` before the first place, integers of over 8 bytes | `NOTAPPLIED` |

Refusing every text that fails to decode lost: a script that ends on bad input would get `NOTAPPLIED`, and be sent again for ever. Nor would that help a script that catches the error.

**What still differs.** Some calls that Valkey refuses for their arguments succeed. Counts and positions that are not finite or pass 32 bits differ, where C leaves the cast undefined. So do the libraries' version fields.

**Tests.** The last lines of tests/redis-clients/scripts.lua are compared with Valkey. `json_that_only_redis_takes_does_not_end_a_script_halfway` now requires those texts to decode.

**The cost** is two scans of each pattern, a call for each item of a format, and a Lua string for each number in JSON. It was not measured.
