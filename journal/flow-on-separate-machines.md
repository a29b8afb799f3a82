# The flow controller on separate machines

Release 0.1.0's timers were tuned on loopback and failed elsewhere. So lookups and the [flow controller](flow-control.md) were judged on separate
machines, in runs that alternated with the release. [The figures of 0.2.0](figures-of-0.2.0.md) have the set-ups and the commands.

| Build | Commit |
|---|---|
| Release | `2c4042e` |
| First | `6d19d95`, with the controller as first written |
| Second | `57825d6`, which has the cheaper store, with the plain margin of three that is described below |
| Third | `57825d6` with the margin as it landed in `7e56330` |

None has the later changes to the window and to a batch's size in `8f87537`. The *model* is a prototype of the controller with real sockets and
fsyncs, and no cryptography, swaps or contention. Three members of each of its groups are 300 ms late for a fifth of each second. Its figures are the median client's.

The hosts took 5 to 22% of the processors' time in the peak runs, and up to 42% in the overload runs. Six seconds cover only part of `mixed`'s cycle of
attacks, and a different part each time, so its tails vary widely. The release's `mixed` lacks the attacks on columns.

## The peak

The wallet mix at 240,000 a second, on 40 servers with three liars in each group. Cells are p50 and p99 in ms, over three runs, hot keys apart.

| Sites apart, processes | Liars | Build | Get | Put | Swap | Bytes an operation |
|---|---|---|---|---|---|---|
| 3 ms, 8 | `flapping` | Release | 20–25, 99–141 | 42–52, 124–177 | 65–81, 129–194 | 2,400 |
| | | Second | 17–20, 37–59 | 29–32, 51–79 | 45–53, 81–129 | 2,400 |
| | `mixed` | Release | 22–23, 130–295 | 46–48, 156–307 | 68–72, 189–249 | 2,600 |
| | | Second | 15–19, 48–168 | 25–30, 52–71 | 39–47, 83–122 | 2,700 |
| | | Model, eight runs | 9–11, 17–37 | 16–20, 28–70 | | 1,500 |
| 3 ms, 64 | `flapping` | Release, one run | 2,458, failed | 2,703, failed | 1,786, failed | 3,200 |
| | | Second | 55–61, 184–230 | 88–96, 181–198 | 140–158, 1,794–2,163 | 2,700 |
| | `mixed` | Release, one run | 618, failed | 889, failed | 1,262, 9,765 | 3,800 |
| | | Second | 61–62, 209–1,032 | 95–98, 223–291 | 161–163, 2,769–3,260 | 3,000 |
| | | Model, eight runs | 34–41, 71–84 | 57–68, 109–124 | | 1,600 |
| 20 ms, 8 | `flapping` | Release | 39–44, 157–227 | 82–91, 202–283 | 124–135, 187–228 | 2,700 |
| | | Second | 37–38, 82–90 | 66–68, 111–125 | 100–103, 178–200 | 2,500 |
| | `mixed` | Release | 44–50, 171–315 | 90–100, 223–354 | 132–142, 223–272 | 2,800 |
| | | Second | 39–42, 88–205 | 69–73, 138–187 | 102–111, 199–266 | 2,600 |
| 65 ms, 8 | `flapping` | Release | 92–97, 408–444 | 185–195, 487–516 | 281–293, 414–449 | 3,200 |
| | | First | 86–91, 216–244 | 165–172, 228–237 | 245–256, 346–360 | 2,900 |
| | `mixed` | Release | 89–95, 150–174 | 180–191, 227–264 | 272–289, 350–381 | 3,300 |
| | | First | 85–87, 167–173 | 164–167, 232–234 | 243–248, 340–348 | 3,100 |

With 64 processes the release had 490,990 and 144,599 errors, most of them operations that the generator never got to send, and four more of its runs were stopped
before they ended. No other run in the table had an error. The First build, in two runs at 3 ms under each attack, had a get of 17–22, 37–72 with 8 processes, beside
the release's 22–28, 59–169. With 64 it had 68–79, 221–336.

Every median is better than the release's, but a get's is still 1.6 to 1.8 times the model's, and bytes have hardly changed. They count all links,
with headers. Bytes between providers were not counted apart.

## What was tried

Each is one run of the First build under each attack, and gives a get's p50 and p99. No constant was changed as a result.

| Change | 8 processes | 64 processes |
|---|---|---|
| None | 18, 37–50 | 68–79, 221–336 |
| Lookups hardly wait for votes | 16–17, 36–38, with over a fifth more packets | 75–92, 328–360 |
| A window of at least two | 18–20, 40–56 | |
| Values from the best three members, not seven | 17–18, 37–40 | 65–70, 193–434 |
| A slack of two queues, not eight | | 61–69, 206–207 |
| Uniform keys, so none is hot | 15–18, 31–49 | 46–57, 105–142 |

The shorter slack helps here, but four queues had already cost too many second rounds where replicas wait for their cores. The last row explains the most: without hot
keys, 64 processes come to 1.2 to 1.4 times the model's median, a swap's p99 falls from seconds to 209–270 ms, and bytes fall by about a fifth.

**A liar that stalls values.** Under `mixed`, a get's p99 was sometimes above a put's. `stalled-values` alone, for half a second in every three, reproduces that with 64
processes. The Third build charges a deferral to any member whose value failed, even one that deferred nothing, and that lengthens later waits. Charging only members that deferred
lowered a get's p99 in all six pairs: from 418, 354, 528 and 387 ms to 358, 322, 432 and 356 with 64 processes, and from 76 and 45 to 47 and 43 with 8. The one p99 of 1,032 ms was not reproduced.

**A false alarm.** One run without the wait for votes reported 3,922 wrong keys and 521 errors. It outlasted its script's allowance, so the script had wiped every server
and formatted it again before the bench's final reads. The examples that were looked at are gets that found nothing. No other run had a wrong answer.

## Overload

One group of one-core servers with three `mixed` liars. Rates are thousands a second, and each row is one run unless it says otherwise. Each build is offered multiples of its own capacity.
The bench can't increment distinct keys, so swaps of distinct keys stand in, and count with their gets.

| Workload | Build | Capacity | Offered | Served in each second | Unknown, of writes offered | Replica, client MiB |
|---|---|---|---|---|---|---|
| Puts | Release | 66 | 2 times | 36 63 68 94 77 74 52 54 | 40% | 388, 146 |
| | | | 10 times | 30 19 54 67 26 14 0 0 | 26% | 164, 456 |
| | First | 64 | 2 times | 49 50 85 35 70 21 55 68 | 1.1%, and 0.3% in a repeat | 346, 108 |
| | | | 10 times | 49 48 17 102 52 85 30 46 | None | 297, 199 |
| | Third | 69 | 2 times | 40 47 49 103 70 99 67 89 | None, in three runs | 363, 93 |
| | | | 10 times | 48 82 86 108 73 94 60 64 | None | 377, 218 |
| Swaps | Release | 32 | 2 times | 20 34 50 26 37 46 27 46 | 63% | 603, 74 |
| | | | 10 times | 61 95 21 33 62 149 183 103 | 51% | 402, 367 |
| | First | 34 | 2 times | 31 36 47 27 46 45 36 35 | 0.4% | 425, 83 |
| | | | 10 times | 47 246 141 93 52 159 48 25 | 2.0% | 417, 142 |
| | Third | 34 | 2 times | 32 43 39 56 35 55 37 69 | 0.05% | 382, 76 |
| | | | 10 times, the worst of four | 44 162 62 48 133 109 21 10 | 14% | 574, 194 |
| | | | 10 times, the best | 57 172 79 171 190 124 164 226 | One swap | 397, 170 |
| Wallet | Release | 83 | 2 times | 96 98 77 98 105 97 93 97 | 35% | 172, 167 |
| | | | 10 times | 113 28 52 228 333 255 27 24 | 27% | 170, 441 |
| | First | 118 | 2 times | 160 151 131 161 162 157 167 140 | 0.10% | 229, 106 |
| | Third | 128 | 2 times | 154 161 149 166 162 167 151 146 | 0.03% | 209, 144 |
| | | | 10 times | 223 207 198 201 190 211 195 171 | Three writes | 170, 262 |

A few writes of the wallet mix were unknown because the replicas no longer remembered which proposal was chosen: 147 for the release at twice its capacity, and 5 and 43 for the First build at two and ten times.

### Puts that began too late

The First build refused a waiting operation only when less than its usual duration was left. When a queue first grew, puts therefore began with nothing to spare, and any swing in
the delay made them unknown. The test in virtual time has a steady capacity, so it could not show that.

| Time that a waiting operation must have left | Unknown puts at twice capacity | A burst that fits its deadline |
|---|---|---|
| Its usual duration | 11,533 and 3,072 | Passes |
| Twice that | 4,728 | Not run |
| Three times | None, in two runs | Half is refused |
| Three times, once half of its time has passed | Not run | Over a quarter is refused |
| The same, and only if newer work waits behind it | None, in three runs | Passes |

The last was chosen. Refusing early pays only when a fresher operation can take the place.

### A limit that gets had raised

At ten times capacity, four runs of swaps on the Third build had 69,021, 1, 13 and 6 unknown, and three on the Second had 32, 21,108 and 3,315.
The limit on writes rose whenever writes waited, even if the limit on all operations was what held them back, so it soon bounded nothing. A wave of cheap
gets then raised the other limit, and the wave of swaps that followed filled it.

Now a limit rises only if it was filled. And while the limit on operations is full, the one on writes stays within a quarter of the writes that were
really under way. `a_limit_that_cheap_gets_have_raised_does_not_fill_with_updates` had 3,369 unknown before, and has none. Two runs on separate machines had none.

### A shorter target

At twice capacity, repair sent 1,150 to 1,500 B for each put, against about 100 in a closed loop. Members that lag were fetching from their peers what was still on its way from
the clients. Each row is one run on one cluster, from before writes were copied to members that are catching up.

| Target of queueing | Wait for a batch that a peer lists | Capacity | Served in each second | Repair's bytes a put |
|---|---|---|---|---|
| 250 ms | 50 ms | 49 | 37 64 43 53 33 16 52 | 1,148 |
| 250 ms | 1 s | 63 | 44 78 24 40 54 78 52 | 480 |
| 100 ms | 50 ms | 64 | 60 69 69 62 42 41 55 | 789 |
| 100 ms | 1 s | 58 | 59 68 55 59 71 63 64 | 482 |

The target is now 100 ms.

## The latency goals, on `8d32157`

[The figures of 0.2.0](figures-of-0.2.0.md) have these runs' set-ups and figures, and [many groups](many-groups.md) has the goals for scaling. Histograms were rounded to two digits. The model ran minutes before on the
same machines, and the product's liars were late in the same pattern as its own.

### The peak: missed

The goal is 1.3 times the model's p50 and p99, twice its put for a swap, and 1,100 B between providers. Cells are the medians of three runs, with p50 and p99 in ms.

| Sites apart, clients | Model's get | Get | Model's put | Put | Swap | Bytes: model, product |
|---|---|---|---|---|---|---|
| 3 ms, 8 processes | 10, 26 | 18, 44 | 16, 43 | 29, 59 | 47, 98 | 1,090, 1,840 |
| 3 ms, 64 processes | 34, 69 | 59, 210 | 56, 101 | 95, 200 | 150, 700 | 1,160, 2,280 |
| 3 ms, 64 machines | 19, 61 | 47, 180 | 32, 89 | 74, 200 | 110, 460 | 1,240, 2,450 |
| 20 ms, 8 processes | 27, 63 | 36, 110 | 53, 103 | 68, 120 | 100, 200 | 880, 2,040 |
| 65 ms, 8 processes | 74, 101 | 92, 300 | 147, 179 | 180, 310 | 270, 480 | 870, 2,450 |

Puts and swaps at 20 ms meet it, and so do the medians at 65 ms. The single machine, and 64 machines at 20 and 65 ms, were not measured.

- **The product sends no more packets than the model:** 0.33 an operation between sites with 8 processes, against 0.40. With 64 processes its client machines are 79% busy, against 39%, and 64 one-core ones are 91% busy.
  Their profile is flat: the client's thread takes 43% of a machine, the tunnel 13% and the generator 11%, and no function of the client has over 2.5%.
- **Hot keys cost the bytes.** Before swaps were made cheaper, uniform keys took 1,365 B and Zipf keys 1,772, and the replies doubled. Members volunteer whole records just after a write, and
  all send them for a contended key. With both turned off, 1,860 B fell to 1,470, but a hot key's reads then lose their bound of two rounds, so both stay. Asking only 2f+1 in every lookup saved 50 to 80 B.
- **No setting of the controller helped** by more than the drift between like runs, where a get's median went from 22 to 19 ms. Tried with 8 processes: values from one, two or three members; no wait for votes, and twice the wait; a window of two; a slack of two queues; and
  [pacing](many-groups.md#pacing). With 64, a slack of two and three sources gave 63, 170 against 74, 310 in one pair. It was not taken, since a short slack had cost too many second rounds where replicas wait for their cores.
- **Hot swaps** with 64 processes take 2.8 s, down from 4. That fits 64 proposers with a turn each of one round and the wait for its batch. Letting a turn's accept skip the window was not tried, because those clients have no CPU to spare.

### Overload: missed

The goal is 85% of capacity in every second, under 0.1% of writes unknown, and no error in a gateway's pipeline. Swaps meet it, and memory is bounded throughout.

| Workload | Capacity | Offered | Served in each second |
|---|---|---|---|
| Puts | 52 | 2 times | 40 21 52 61 65 67 44 29 |
| | | 10 times | 49 61 75 24 66 71 60 64 |
| Swaps | 55 | 2 times | 71 77 88 78 79 97 77 108 |
| | | 10 times | 146 254 320 226 261 353 218 235 |
| Wallet | 121 | 2 times | 154 133 128 133 120 147 63 45 |
| | | 10 times | 168 86 204 222 210 190 225 152 |
| Puts through gateways, 65,536 in flight | | Closed loop | 38 66 74 77 67 5 |

- **Puts still stall for a second or so**, and so does the closed loop, whose p99 was 1.2 s. The likely cause is an honest member that has fallen behind and is needed when the liars stop helping. That was not traced. The one smooth run
  [above](#a-shorter-target) also waited a second before repairing, which is the next thing to try. Through gateways, such a stall outlasted the timeout, and left 24,833 of 473,861 puts unknown.
- **The wallet mix at twice capacity decays.** 36% of reads took a second round, 107,318 operations ran out of time unapplied, and 2,493 of 269,980 writes ended as unknown. An earlier build had 1,548. A get gives up its place in the limit when its batch is
  answered, so the keys that go on alone are not bounded by it. That they cause this is a guess.

### Hot keys: met in part

5,000 increments through 64 gateways end in 0.42 to 0.48 s, against a goal of 0.5, and other keys hardly notice. Earlier builds took 0.43 to 0.54. Separate clients' increments all succeed, in 50 s. Their puts take 2 s, and miss 0.5.
In both, other keys' p99 more than doubles. Those 5,000 clients ran on the same four machines as the other keys' load, at 14 packets for each of its operations, so the run can't tell the clients' share of that from the servers'.

Four machines incremented one counter, which the bench's checker does not allow. Each therefore reported that the counter was higher than its own increments. All four read 5,000 at the end of every run.

### Attacks and changes: met in part

The worst of seven attacks, `slow`, costs 13% of a closed loop's rate, against a goal of 15%. The others were `stalled-values` 10%, `flapping` 6%, `lagging` 5%, `mixed` 2%, `bad-signatures` 1% and `false-outbid` none.
A killed server and a frozen provider raise p99 by at most 35% at 20 ms, inside the goal of a half. At 3 ms an earlier build's frozen provider raised it by 78 to 86%.

**Replacing, adding and draining miss it**, at 1.5 to 7 times. With 100,000 keys a change takes seconds, so these p99s are mostly the switch's. No change was tried against that, and a reboot during a change was not measured.

## A sweep of new seeds

Forty eight-core machines ran the simulator of `8f87537` for under six minutes. Seeds 10000000..11000000 took 69 ms of thread time each, and 22 failed. Seeds 20000000..20100000
with `--rotate` took 110 ms each, and one failed. The sweep did not find their causes.

| Check that failed | Seeds |
|---|---|
| `Linearizable`: an update read a value that nobody wrote | 20056422, with `--rotate` |
| `Durable`: two replicas answer without a saved record | 10125864 |
| `Unframed`: an honest replica is called a liar | 10411659, 10491251, 10740848, 10910543 |
| `Drained`: staged bytes are left | 10285039, 10482910, 10965856 |
| `Liveness`: a change of map does not end | 10668378, 10756032 |
| `Liveness`: an operation fails | 10014070, 10121386, 10210498, 10244352, 10320394, 10640683, 10786163, 10824048, 10861736, 10869544, 10880772, 10952202 |

## The variants' code

The variants that were tried were switched by environment variables. `experiments/flow/switches-1.patch` applies to `3ec51c6`, and `switches-2.patch` to `9e3254c`.
