# Lua 5.1 in place of Luau

## The problem

Scripts ran on Luau, and each release [patched](bugs/lua-refuses-what-redis-runs.md) more of its differences from Lua 5.1. Testers, who were models, found three more in 0.4.1: [`x ^ 3` and long chains of `..`](bugs/luau-computes-otherwise.md), and [`unpack`](bugs/unpack-is-not-caught.md).
So I looked for the whole kind, with 158 hand-written scripts and a generator, on a gateway and on Valkey 9.1. Of the 158, 59 differed. These gave another result with no error, and no wrapper can reach them:

| Script | Luau | Redis |
|---|---|---|
| `b[p], b[q] = b[p] - 5, b[q] + 5`, where `p` equals `q` and holds 100 | 105 | 95 |
| `#t` of six elements, once the fourth is nil | 6 | 3 |
| `({'b', [1] = 'a'})[1]` | `a` | `b` |
| `pairs` of a table with the keys 10, 20 and 3 | 10, 20, 3 | 3, 10, 20 |
| `t == t`, with an `__eq` that says no | false | true |

## The options

| Option | Verdict |
|---|---|
| Patch Luau further | Turning off its optimiser would mend `^`, and another rewriting `..`. The rows above would need a parser of our own, or stay for ever |
| Keep a copy of Redis's Lua | It has read-only tables and a better hash. But it is 16,000 lines of C to maintain, and still can't interrupt a pattern |
| **Lua 5.1.5, as `mlua` bundles it** | Chosen. The language is then right by construction, and the wrappers only make it safe |

**Wrong guess:** that the bundled Lua lacks the fix for CVE-2014-5461, which no wrapper could make up for. I had settled on Luau for that reason, until a build with AddressSanitizer ran the case cleanly and the source showed the fix.

The price is an interpreter whose authors no longer mend it, in the process that holds the keys. Luau is maintained, and fuzzed for hostile code. So give scripts only to users whom you would give them on Redis.

## What the first design held against it

| Danger | Now |
|---|---|
| A pattern can't be interrupted, and 300,000 of `a?` overflow the stack | The matcher is in Rust, and ticks the meter. That also ended the limit on a search's size. A property test compares it with Lua's own |
| A loop around `pcall` can't be stopped | Each catcher raises the stop again. No hook runs inside the handler of a hook's error, so a script's handler is not called for it |
| CVE-2025-49844, in the parser | The collector is off while it compiles, and scripts can't compile |
| CVE-2025-46817, in `unpack` | Its bounds are checked first |
| It has no read-only tables | Scripts see empty views, and `rawset`, `setmetatable` and `table.insert` refuse those |

These turned up on the way:

- Each coroutine counts its own instructions, so a tree of short ones would never reach the hook. Making one ticks the meter.
- `table.insert` and `table.remove` walk to `#t`, which 30 keys can make 2²⁹. `string.rep` of an empty string loops too.
- The compiler took 3.9 s for 50,000 operands of `or`, as Valkey's does. A script may now have 8,192 such words.
- The bundled Lua refuses `[[` inside `[[ ]]`, which Redis allows. Such brackets are rewritten.
- `mlua` can hold only 8,000 of Lua 5.1's values, so long lists of arguments and results pass as a table.
- A debug build of Lua checks its C API, and its own `pcall` fails that check with over 20 results. The checks are off, as in a release.

## Where I looked

| Kind | How | Result |
|---|---|---|
| Arithmetic, numbers as text, order of evaluation, metamethods, errors, syntax | The 158 scripts | 15 differ from Valkey, and are listed below |
| Patterns, `struct`, `bit`, `cmsgpack`, `unpack`, tables with holes, seeded random numbers, expressions | Generated calls | 14% of 63,900 differed on Luau. On Lua 0.7% of 99,000 did, all for a cast of 1e300, an option that `struct` lacks, or a position past the end |
| Table order | The same | That of Redis 7.0.15. Valkey hashes otherwise, so no portable script depends on it |
| Randomness | A tester's script, and reading | [The seed was short](bugs/random-ids-repeat.md). `SPOP` and the like had 32 bits of it too |
| Time, reruns, merged runs, expiry within a run | Crowds through three gateways, and reading | [Five faults](script-time.md) |
| State left between runs | Tests walk every table that a script can reach | None. Redis keeps `cjson`'s settings and a seed, and we don't |

What still differs:

- Casts that C leaves undefined, such as returning 1e19 or NaN, or a range of over 2³¹ numbers. NaN is sent to a command without its sign.
- A deadline is a millisecond later than `TIME` plus the lifetime, since it is rounded up. Redis rounds down, and keeps the key for that last millisecond.
- `NOTAPPLIED` answers `loadstring`, `DBSIZE`, `INFO`, a `string.byte` of over 8,000 bytes, and an error that ends in the words of one of Lua's own for heap or stack.
- `WAIT` counts Quorate's servers. An error in a tail call, such as `return redis.call(...)`, has no line.

## Speed

Microseconds inside one script, as the best of five, in the dev profile on a busy machine. So only large ratios mean anything.

| Work | Luau | Lua 5.1 | Valkey |
|---|---|---|---|
| 100,000 turns of a loop | 5,900 | 1,400 | 1,500 |
| 10,000 of `..` | 7,500 | 3,500 | 5,300 |
| 10,000 of `redis.call` | 9,100 | 14,700 | 7,400 |
| 10,000 of `match` | 17,900 | 9,000 | 1,400 |
| 10,000 steps of `gmatch` | 2,500 | 10,800 | 1,200 |
| 10,000 strings of 1 kB that differ only at their start | 27,000 | 208,000 | 6,600 |

Lua 5.1 hashes only 32 bytes of a long string, so the last row grew with the square of the count. Redis has changed that, and [so has Quorate since](bugs/similar-strings-time-a-script-out.md).
