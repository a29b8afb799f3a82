# Scripts

## The problem

Of 27 cases of stock software that pass on Valkey, 5 passed on 0.3.0. Every lock and atomic rate limiter failed, since each is a Lua script. The manual's payment needed `WATCH`, which is never merged.

## The interpreter

Lua 5.1 has since [replaced Luau](interpreter.md).

| Option | Why not |
|---|---|
| Lua 5.1, as Redis has | A loop around `pcall` and a runaway pattern can't be stopped. The bundled release lacks Redis's fix for CVE-2025-49844 |
| Lua 5.4 | It hung in the same cases, and has integers where scripts expect doubles |
| **Luau** | Chosen. It can be interrupted in calls, loops and patterns, and its tables can be frozen. It needs a C++ compiler. A cold build of the new crate took 70 s, and 4.6 CPU-minutes, most of them Luau's |

Luau is close to Lua 5.1, and each difference is dangerous: a script that fails where Redis would go on is half applied. So a difference is either closed, or stops the run with nothing applied. The same holds for a command that the gateway lacks.

| Difference | Found by | Now |
|---|---|---|
| Numbers become text with 17 digits, not 14. Replacing `tostring` misses `..`, which has no hook | Reading its source | Each `..` is compiled with one more operand, whose metamethod joins. The price is that scripts can't have `__concat` |
| A zero byte ends the source, also inside a comment | Valkey's tests | It is escaped in a string, and refused elsewhere |
| `-fee` was sent as `-0` when the fee was 0. `HINCRBY` refused that, and a payment lost its money | An independent tester, a model | [It is sent as `0`](bugs/negative-zero-halves-a-script.md) |
| `%-` in a replacement, positions past 32 bits, overflow in `struct` | The same | As in Redis |
| Tail calls, `arg`, `loadstring`, parts of `cjson` | The same, and reading | Nothing is applied |

Some of Luau's steps can't be interrupted. `table.move` is left out, a sort gets a comparison written in Lua, and a search is refused by the product of its lengths. Straight-line code that compares long strings thousands of times can still overrun.
Tables can share their parts, so `cjson`, `cmsgpack`, replies and arguments count their bytes as they grow.

## Which thread

The client calls an update's function on its own thread, which serves every connection.

| Option | Verdict |
|---|---|
| Always there | One slow script stalls every call |
| Always on a worker | Two handovers for each member of a merged transaction, for work of microseconds. Not built |
| On a worker, and commit if the keys are unchanged | A slow script starves on a hot key |
| **There for 0.5 ms of CPU, then on a worker while the keys stay locked** | Chosen. A declared transaction's function can now be polled. After half a patience the locks go, and the result is kept in case the keys still hold the same |

## What only a run can show

A run that lacks a key, a lock or the time changes nothing, and the next is given it. Each script remembers what its runs needed, so that costs once. A missing key is taken for absent and the run goes on, so one run finds many.

- **Wrong guess:** that reruns are invisible. A lock changes a version, so a discarded run failed its own `WATCH`. The comparison with Valkey found that. Such a transaction now locks nothing until a run has had all that it needs.
- **Undeclared keys have no lanes,** so a pipeline's order is at risk. Making every script a barrier would have given a shared connection one script at a time. A script is one on its first run, and for good once it has strayed.
- **An unknown outcome.** django-redis answers any error reply with a get and a set, so its script is resolved first, and fails with a code that redis-py takes for a lost connection. That makes it a transaction. rate-limit-redis 6 and rate-limiter-flexible run a script again only after `NOSCRIPT`.
- The tester also found [a lock that came back](bugs/script-leaves-an-unknown-write-open.md), and [a discarded run that had an id](bugs/discarded-run-resolves-as-committed.md).
- The README sends its source with `EVAL`. With `EVALSHA`, redis-py's retry through a restarted gateway raised `NOSCRIPT` for an order that was paid.

## Speed

`FAULTS=1 LIARS=0 ALONE=100 BUSY=2000 bench/scripts`, once, with everything on three cores of a busy machine. Valkey syncs each write. Its own figures varied up to fourfold between runs, so only large ratios mean anything.

| Script | Alone, ms | Valkey | 200 connections, a second | Valkey | One pipeline, a second | Valkey | That pipeline before merging, two runs |
|---|---|---|---|---|---|---|---|
| Lock | 2.7 | 0.4 | 7,800 | 29,000 | 7,000 | 48,000 | 6,000 and 9,800 |
| Limiter | 3.3 | 0.2 | 8,800 | 34,000 | 8,500 | 61,000 | 7,500 and 7,700 |
| Limiter on one key | 1.9 | 0.2 | 11,500 | 67,000 | 18,900 | 83,000 | 395 and 314 |
| The manual's payment, to one merchant | 5.0 | 0.2 | 3,700 | 27,000 | 3,300 | 35,000 | 100 and 125 |
| 100 kB of source | 0.4 | 0.2 | 2,900 | 9,500 | 3,400 | 10,000 | 2,000 and 3,300 |
| 100,000 iterations | 8.8 | 1.5 | 305 | 636 | 126 | 516 | 48 and 126 |
| 1,000 commands on one hash | 5.8 | 3.2 | 139 | 287 | 300 | 294 | 75 and 186 |

The worst gap was one connection's scripts on one key, which took turns. That is how Node's libraries send them. Up to 128 now run as one update or transaction, and a group that is not applied is halved until the culprit fails alone.

What is left:

- A loop is six times slower than Valkey's, probably because each iteration calls back and reads the clock.
- 200 callers of the slow script on one key come close to the timeout. In one run of three, one got `NOTAPPLIED`. On two overloaded cores that happened in both runs on the core of ballots, and once to the loop.
- A merged transaction counts a key's value once for each member that writes it, so a large hot value merges badly. A [long list](long-lists.md) counts only its head.

## Valkey's tests

Of the 395 in `unit/scripting`, 164 pass. Three were not reached, and none of the others gets a wrong value from a supported call.

| Failures | Cause |
|---|---|
| 166 | `FUNCTION` and `FCALL` |
| 30 | Streams, blocking commands and `WAIT` |
| 9 | `SORT`, `ACL` and `CLUSTER` |
| 9 | They expect a script to block the server, and `SCRIPT KILL` to end it |
| 9 | Counters in `INFO`, `maxmemory` and `min-replicas-to-write` |
| 5 | The wording of an error, or the lack of `loadstring` |

## Tests

`quorate-scripts` tests the sandbox, and the lab's `scripts` and `exactly_once` test the rules on real processes. tests/redis-clients compares about 3,000 replies with Valkey's. Each rule has a mutant in `scripts.toml`.
Two escaped at first, since their races seldom came out badly, and got directed tests.
