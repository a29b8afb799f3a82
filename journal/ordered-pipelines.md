# A connection's commands take effect in order

## The problem

[The earlier decision](order-across-keys.md) kept only each key's commands in order, since anything more is slow. A tester then showed [an ordinary program that created money](bugs/unlock-overtakes-its-write.md), with no fault and no error.
So order is the default, and `--unordered-pipelines` keeps the old way.

## The options

A load generator emulated each scheme in front of 0.4.1, at f = 3 and a round trip of 5 ms. These are commands a second, for 15 gets to 3 writes.

| Scheme | 1 connection of 256 callers, uniform | The same, Zipf | 16 connections of 64, uniform |
|---|---|---|---|
| Unordered | 11,300 | 7,370 | 26,600 |
| Runs of reads and of writes take turns | 206 | 261 | 1,920 |
| All that waits is one `MULTI` | 2,410 | 2,710 | 4,180 |
| Waves | 3,520 | 3,840 | 5,840 |

Cutting a run at hot keys, or at 32 reads, was two to twelve times slower than waves.

## Waves

A connection has one wave in flight, which takes all that waits. Its commands have been sent and none has been answered, so they may share an instant. Waves don't overlap, so the order holds.
An ordered connection is [one lane](one-ring.md), and `lanes/waves.rs` chooses each wave.

| What waits | The wave |
|---|---|
| One command, or commands on one key | The lanes run them as before |
| Reads | One snapshot |
| Reads and one write | The earlier reads, the write and the later reads go in turn |
| Anything else | One transaction, of up to 2,048 keys, 128 scripts and 256 KiB of arguments, or [1 MiB after quick waves](large-attempts.md#the-first-window) |
| `SETTLE`, `WATCH`, a watched `EXEC`, a listing, or a script that is new, slow or has used undeclared keys | It goes alone |

After a wave, the next waits up to 1 ms for as many commands as were answered. A caller that does not pipeline has always sent that many, so it never waits. [Hundreds of callers](tuning-waves.md) get longer.

## Failures

- **An unknown outcome does not end its wave.** The caller gets `UNKNOWN` in time. Before its next command, the gateway resolves the transaction, or settles the key without ending other connections' writes. That holds even for a command that was sent after the error,
  since nothing in the bytes tells the two apart. If the doubt can never be ended, the connection closes.
- **A transaction that was not applied is halved** until the command at fault runs alone. That one rule covers quotas, size limits, damaged records, rights, cutoffs, a client that sheds load and a script that strays. Each success lets waves grow by a quarter again.
- **A write that times out or meets overload** refuses the later writes, [for as long as the connection lasts](failed-pipelines.md). So does a request that found no memory, and [any other failure](bugs/write-follows-a-refused-one.md) that is not the write's own fault. [A failed read](bugs/delete-follows-its-failed-read.md) refuses only the writes of its keys.
- **A wave ends when its first command must.** So it takes no write that has less patience than that, and no unnamed `EXEC` unless it began with one. Cutting at every change of kind would have split ioredis's waves into single commands.

## Reads of hot keys

A snapshot locks the keys that keep changing. Taken at 16 gateways, such locks made a home's writes fail by the thousand, where the same reads as separate gets did no harm. Waves turn those gets into snapshots.

| Option | Verdict |
|---|---|
| Never lock, and answer one changing key in each pass | A round for each hot read, like the scheme that takes turns |
| Send a wave home if it has keys that are known to be hot | Most such waves need no lock, and reads would keep keys hot for ever |
| Try without locks, and go to the home only if that fails | Chosen. A merged snapshot gives up where it would have locked, and starts again as a transaction that locks its keys |

With 16 gateways, 1,100 writers of three keys and 200 connections that pipelined their `GET`s, three runs of 10 s had no error. With locks at each reader's gateway, each had 500 to 1,400.

A reader's credential can't lock, so its wave is halved until at most one key keeps changing. A lone `MGET` of up to 16 keys goes to the home too.

## What went wrong on the way

- Counting a wave's keys against the window, and assuming values of 1 MiB for a new connection, starved a shared connection whose transactions took 700 ms: 356 of 400 payments failed. A wave now counts its commands, and the assumption binds only those that return values.
- With no assured size, 48 callers' `ERASE k` and `MSET k` ran apart, and refused each other. With eight commands assured, 3,000 connections overran the timeout together. So eight are assured until the gateway has twice its limit in flight.
- The first version let a wave grow only after one of its full size. Alternating reads and writes then stayed at one command for ever, since a wave of two has only one write.

## Homes

A wave ties unrelated keys together, so under a Zipf load nearly every wave has hot keys of every group. Each went to the home of its hottest key, and the homes contended. With two groups, four gateways and 256 connections of eight callers,
four runs of 8 s had 263 to 4,665 errors, where unordered pipelines had none. So for 5 s after such a wave, a gateway sends all hot keys to the first home. Two runs then had no error. One home now carries all of that load.

## The first version's cost

These are rough: test builds on four cores of a very busy machine, with f = 3, one gateway, no liars and a round trip of 5 ms. Each cell is the median of three alternating runs of 3 s, in operations a second. No run had an error.

| Load | Ordered | Unordered | Ratio |
|---|---|---|---|
| Five gets to a put, on 256 unpipelined connections | 10,200 | 9,800 | 1.0 |
| The same from 256 callers on one connection | 3,160 | 8,610 | 0.37 |
| The same, Zipf | 3,330 | 5,210 | 0.64 |
| Five gets to a payment, from 256 callers on one connection | 1,290 | 1,390 | 0.93 |
| 4,096 gets in flight on one connection | 28,200 | 80,700 | 0.35 |
| 2,048 puts in flight on one connection | 3,820 | 14,200 | 0.27 |

**At saturation it is far worse.** With f = 1, four gateways and 4,096 callers on eight connections, waves served 4,600 to 7,000 operations a second, against 64,000. A write then waits for one wave and runs in the next, and each took about half of the timeout.
So 1% to 11% of the calls failed, nearly all as `NOTAPPLIED`, where unordered pipelines failed none. Only cheaper waves will mend that.

Mixed waves then locked the keys that they only read, once those were over 32, and took two rounds to learn their values' sizes.

## Cheaper waves

| Change | Why |
|---|---|
| A wave's many reads are only prepared and validated, and no longer written twice | They were five sixths of its writes |
| A wave tells the client how large its connection's values are | It spares the two rounds. Other transactions did so at first, and a `DEL` of 200 large values after one small `SET` then read them all at once |
| A wave counts each key once, against the window and against its size | A pipeline that went round 200 keys was cut every 256 commands, and wrote all of them each time |
| A wave may write 1 MiB of values | 200 collections of 2 KiB passed 256 KiB, so such waves failed and were halved until they had a command for each key |

The first two were measured together. With f = 1, four gateways and 4,096 callers on eight connections, no call failed in any of six runs, of which four had the later changes too. In two pairs of runs, uniform keys gave 0.32 and 0.33 of the unordered rate, and the wallet's mix 0.67 and 0.53.
`a_wave_writes_none_of_the_keys_that_it_only_reads` counts the writes.

The last two were also measured together. These are the times of one pipeline at f = 3, as multiples of the unordered time. Each is one run on very busy cores.

| Pipeline | Before | After |
|---|---|---|
| 4,000 pushes to 200 new lists | 12.9 | 4.8 |
| The same again | 2.3 | 1.2 |
| 3,000 pops from those | 9.9 | 0.6 |
| 4,000 `HSET`s of 200 hashes | 10.5 | 3.6 |
| 4,000 `INCR`s of 200 keys | 12.7 | 1.6 |
| 8,192 `SET`s | 2.7 | 1.6 |
| Three `SET`s | 2.0 | 1.8 |

Beside three liars at f = 3, with 8,192 callers, ordered pipelines did 0.34 of the unordered `SET`s a CPU-second, and 0.52 of the wallet's calls. Both failed calls there, on the 1.3 cores that they got: a closed loop must, once its callers over its rate pass the timeout.

**A shared connection whose transactions take 1,100 ms** still fails nearly all of them, where an unordered one serves an eighth. The first write that times out takes those behind it along, and must.

## Bulk reads

A wave of keys that have been idle for about ten seconds takes one pass. For newer keys no watermark has passed the write, so it takes two. Each pass had a future for each key and fetched every value, and each key's watermark was an operation.

Now a pass is one column, and one operation gives the lowest watermark of all its groups. The second pass *checks* its keys: a check is a get that asks for no value, and a key is fetched again only if its fingerprint differs.
Sixteen keys or fewer are fetched at once, since a changed one would cost them a round.

These are single runs of pipelined gets of fresh keys, at f = 3 beside three liars, in builds without LTO.

| | Gets a CPU-second | The gateway's µs | Bytes |
|---|---|---|---|
| Before | 33,800 | 16.4 | 1,838 |
| After | 57,500 | 8.9 | 1,358 |
| Unordered | 76,000 | | |

Another sitting gave 44,600 against 85,500. So the ratio is 0.52 to 0.75, and **short of its target of 0.9**.

One idea would spare the second pass, and has not been modelled. If the same 2f+1 members answer one lookup alike, each from one instant, they seem to show a snapshot. A write that was saved before another began is on an honest one of them, and that shows the later write too.
It would not cover several groups.

## Where it stands

With those changes and [those to large attempts](large-attempts.md), ordered pipelines did these shares of the unordered work for a CPU-second, before [the last tuning](tuning-waves.md). Each is one run on eight quiet cores, and no call failed.

| Load | `bench/main-job` | 1,024 callers on 64 connections |
|---|---|---|
| `SET` | 0.41 | 0.47 |
| `GET` of fresh keys | 0.52 to 0.75 | 0.49 |
| The wallet's mix | About 0.5 | 0.33 |

A wave of `SET`s still writes each key twice, and waves that share a key run one after the other. Over 200,000 keys nearly all large waves do, which held those runs to about 20,000 a second.
