# Testing the gateway of 0.5.0

The tester was a model that had written none of the code. It tested development builds on four cores of an overloaded machine, so it draws no conclusion from a timeout.

## Finds

| Find | State |
|---|---|
| A pipeline went on behind a write that another connection's `SETTLE` or a wrong clock had refused, and so created money | [Fixed](bugs/write-follows-a-refused-one.md) |
| A replica's count of damaged records could fall, which stopped a development build | [Fixed](bugs/count-of-damage-falls.md) |

## The promises, and how each was tried

| Promise | Try | Result |
|---|---|---|
| A connection's commands take effect in the order sent, even those of unknown outcome | The records below. Also 31 scripts with undeclared keys and 2 flushes that ended as `UNKNOWN`, each followed by a read | Held |
| No write follows a failed one | The records, a settle and a wrong clock. An unnamed `EXEC` that is resolved as aborted looked like a third way, but outages did not bring it about | The first find |
| The gateway answers as Redis does | 90,000 replies of random pipelines against Valkey, with long lists, undeclared keys, `WATCH`, pops, changes of user and a home | The same, but for the note on `WATCH` below |
| Each element goes to one blocking pop, and a wait outlasts an outage | 60 waiters took 8,900 elements beside a liar in each group and 19 faults | None twice, and none missing without a pop that was unknown or unanswered |
| A user can do only what its rights allow | 79,000 random commands, alone, in `MULTI` and in scripts. A limited user's scripts at a home. A reload under a waiting pop and an open `MULTI` | Held |
| A script ends by its timeout, within 64 MiB, and then changes nothing | 81 scripts that loop, nest, allocate or match without end | Each was answered within 1.7 s, and the gateway peaked at 250 MiB |
| A patient pipeline waits out a stall, and ends with its caller or gateway | 1,000 `INCR`s while every replica was paused | Held |
| Scripts' time, a thaw, a TLS half-close and the pipelined unlock | Seven scripts that showed bugs of 0.4.1, once each | All pass |

## Recorded loads

All had f = 3 and three liars in each group. The payments' checker was made stricter: all of a connection's commands must fit one serial order, and no write may follow one that failed in the same short pipeline.
It now lets a read be served behind an unknown write, and checks that read's place in the order. It rejected nine planted faults.

| Load | Seed | Groups | Build | Calls | Verdict |
|---|---|---|---|---|---|
| Every kind of request | 10101 | 1 | Before the fixes | 20,000 | No anomaly |
| | 10102 | 2 | Before | 20,000 | No anomaly |
| | 10103 | 2 | After the first | 18,000 | The second find, and no wrong answer |
| | 10104 | 2 | After both | 18,000 | No anomaly |
| Payments and pipelines | 10202 | 1 | Before | 59,000 | The first find, 25 times |
| | 10203 | 2 | After the first | 64,000 | No anomaly |
| | 10204 | 1 | After the first | 35,000 | No wrong answer, but see below |
| | 10204 again | 1 | After the first | 23,000 | No anomaly |

In the first run of 10204, all three liars ended within 15 ms, and logged nothing. No honest server or gateway did. That suggests a signal from outside the load, but it was not traced.

## Differences that lose nothing

- A command that changes nothing can fail another caller's `WATCH`, where Valkey's would hold. That was seen for `LREM`, `LTRIM`, `DEL` of an absent key and a `SET` with a past deadline. Release 0.4.1 does the same for the first two, and the others were not tried on it.
- A caller that half-closes behind a blocking pop gets `NOTAPPLIED` for it even if an element is there. Its later commands don't run, and get no reply.
- With no fault, a pipeline of 4,000 pushes or 3,000 pops on 200 lists took 15 to 40 times as long as with `--unordered-pipelines`. Other bulk pipelines took two to five times as long. Each ran once.

## A second reading of the changed tests

No verdict in the gateway's tests, the scripts' tests or `tests/redis-clients` was loosened without a reason, but the default mode is held to less in three places.

| Change | Verdict |
|---|---|
| 24 of the gateway's tests run only with `--unordered-pipelines` | Each was run with order too. Most then differ only in the operations or words that they expect, and none showed a wrong answer |
| Among those, transactions that take 800 ms | **Looser.** 245 payments fail with order, where the limit is 200. The ordered test covers only 700 ms |
| A slow cluster's pipeline of 1,000 writes, and a long pipeline whose writes are shed | **Looser.** With order the first takes 8.4 s in place of one timeout, and all writes of the second are refused. Neither has an ordered test |
| Real-process tests of a script's and a flush's unknown writes, and the end of a patient wait | They too run only unordered. The tries above passed with order, but are not in the suite |
| The sandbox's limit on a search, and the constructs that only Luau refused | Their mechanisms are gone, and searches are now in the test of time |
| Scores are compared as numbers where Valkey prints 17 digits. The compared gateway has a timeout of 25 s, and a check's reads are repeated | These are sound. The writes under test keep their limits |
