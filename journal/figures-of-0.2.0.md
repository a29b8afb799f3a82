# Figures of 0.2.0 from separate machines

These figures are for release 0.2.0, unless they name another. Its puts, and its gateways' `SET`, took two rounds and no turn, and so were [faster](figures-of-0.4.0.md) than today's.

They ran on virtual AMD EPYC machines with 4 GiB of memory a core, on hosts shared with other tenants. **Their network is made of
tunnels that run on each machine's own cores**, so a packet costs far more than on a real one: with no added delay and almost no
load, a get took 3 ms. Processors differ by up to a factor of two. Every run has f = 3, fsync, TLS and 300 B values.
[Benchmarking](../bench/README.md#several-machines) explains the commands. A figure is from one run unless it is a range.

Each client machine checked its own record, and found no wrong answer. That can't show a read that is stale only with respect to
another machine's write; [the promises](../docs/promises.md) have a check that can. A counter that several machines increment was checked only by its final value.

## Forty servers at four sites

Forty two-core servers form four groups. In each group, three [liars](../docs/lab.md#attacks) answer 300 ms late for a fifth of each second. Each site has an eight-core client machine,
except in the row with 64 one-core ones. Together they offer the wallet mix on 100,000 keys through the library, at 240,000 operations a second, open loop.

```sh
bench="quorate-lab bench --config client.toml --run-id 1 --shard $I/4 --processes 2"
$bench --preload only
$bench --preload done --rate 60000 --rtt 20 --warmup 1.5 --duration 4 --start-at $T --json $I.json
```

Cells give the range over three runs, in ms, and leave out [hot keys](../docs/performance.md#the-report). No run had an error. The sites that are 3 ms apart have no added delay, and ran with `--rtt 2`.

| Sites apart, ms | Clients | Get p50 | Get p99 | Put p50 | Put p99 | Swap p50 | Swap p99 | A hot swap's p50 | Bytes between sites, an operation |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 8 processes | 17–18 | 43–51 | 28–30 | 59–67 | 45–47 | 97–110 | 160 | 1,800 |
| 3 | 64 processes | 57–60 | 160–240 | 91–96 | 170–220 | 150–160 | 630–820 | 2,800 | 2,300 |
| 3 | 64 machines | 46–47 | 180–210 | 73–75 | 190–200 | 110–120 | 460–500 | 2,000 | 2,500 |
| 20 | 8 processes | 34–37 | 110–120 | 65–69 | 120–140 | 100–110 | 200–220 | 330 | 2,000 |
| 65 | 8 processes | 91–95 | 270–320 | 180–190 | 310–350 | 270–280 | 440–550 | 1,000 | 2,500 |

Bytes are TCP payload, with repair. With 64 clients, the clients' processors are the limit, and hot swaps fall behind the load. With 8, the replicas use 14 to 17 of the servers' 80 cores, and with the tunnels the servers are about half busy.

In a closed loop at 3 ms, with 32,768 in flight, the same cluster serves 685,000 operations a second with no liars, and 674,000 under `mixed`. The worst of seven attacks was `slow`, at 596,000.

## Changes under full load

The same cluster and load, at 20 ms. The changes have the liars, and the outages have none. Each is measured over the 4 or 5 s in which it begins. No run had an error.

| Event | Took | p99 ms before: get, put, swap | During |
|---|---|---|---|
| A server is killed | | 63, 96, 150 | 60, 92, 140 |
| One site's ten servers are frozen | | 63, 97, 150 | 85, 120, 190 |
| A server is replaced | 2.9 s | 110, 120, 210 | 350, 490, 440 |
| A fifth group is added | 6.1 s | 160, 160, 250 | 240, 360, 570 |
| A group is drained | 3.9 s | 110, 120, 200 | 720, 850, 1,000 |

## A hot key

The same cluster, at 3 ms, with `mixed` liars. Other keys get 12,000 operations a second meanwhile, and their gets' p99 is 18 ms with no burst. Every write succeeded.

| 5,000 writes of one key at once | All end within | Other keys' get p99, ms |
|---|---|---|
| Increments, through 64 gateways | 0.42–0.48 s | 18–22 |
| Puts, each by a separate client | 2.0 s | 290 |
| Increments, each by a separate client | 50 s | 78 |

The separate clients share the four client machines with the other keys' load.

## Overload

One group of one-core servers, with three `mixed` liars, shares a site with two eight-core client machines, which run twelve processes
through the library. *Capacity* is the rate of a closed loop with 16,384 operations in flight. An open loop then offers two or ten times that for 8 s.

```sh
quorate-lab bench --config client.toml --workload workloads/put-uniform.toml --keys 20000000 --preload none --run-id 1 \
    --shard $I/2 --processes 6 --rate $RATE --concurrency 1000000 --warmup 0 --duration 8 --start-at $T --json $I.json
```

Rates are thousands of successes a second. The excess is refused as not applied. Swaps count with the gets that precede them, and under overload more of the successes are gets.

| Workload | Capacity | Offered | Served | Worst second after the first | Writes that end as unknown | Largest honest replica, MiB |
|---|---|---|---|---|---|---|
| `put-uniform` | 52 | 2 times | 48 | 21 | None | 358 |
| | | 10 times | 59 | 24 | None | 369 |
| `swap-uniform` | 55 | 2 times | 85 | 77 | None | 556 |
| | | 10 times | 252 | 218 | None | 556 |
| `wallet` | 121 | 2 times | 116 | 45 | **0.9%** | 274 |
| | | 10 times | 183 | 86 | Three | 274 |

Another client's p99 was below 200 ms in the third second after the load ended, except after ten times the puts, which took a second more.
Four gateways with 16,384 pipelined puts each served 55,000 a second. That backlog is near their timeout of 1.5 s: 23% of the puts were refused, and **5% ended as unknown**.

## A hundred million keys

In release 0.1.0, forty two-core servers held 100 million keys, 13 GB each, and one group had three `mixed` liars. In a closed loop of the wallet mix they served
636,037 operations a second with sites 2 ms apart, and 537,267 at 20 ms.

## An hour away

These are figures of release 0.1.0. Ten two-core servers and one client machine share a site. Two replicas miss 36 million writes to distinct keys, 19 GB, and return
one after the other. Live traffic is 50,000 gets and 10,000 puts a second, on 100,000 other keys. A replica's bytes are all that it
received, over 710 B for each missed record.

| Return | Holds every key | Caught up | Get p99 ms: before, during | Put p99 ms | Bytes | Peak memory |
|---|---|---|---|---|---|---|
| With its marker, under live traffic | 716 s | 725 s | 11.8, 13.5 | 21.1, 23.4 | 0.98 | 1,435 MiB |
| After a reboot, with three `false-feed` liars and **almost no live traffic** | 633 s | 920 s | | | 1.01 | 1,425 MiB |

With six honest peers, a replica that returns after a reboot must also read one liar's feed to its end. Records that share a signature travel for
less than 710 B each. The peak of memory is 42 B a key, of which the index takes 35 to 38.

A restart with 36 million keys took 6 to 8 s. The returned replica's log took 22 GB.

## More groups

Each group adds five one-core servers with two replicas each, and a four-core client machine that keeps 8,192 operations in flight. The load is five gets
to one put on 5,000 uniform keys a group, with no liars. Runs last 3 s, after the connections are warm.

```sh
quorate-lab bench --config client.toml --workload workloads/get-put-uniform.toml --keys $((5000 * GROUPS)) --preload none \
    --run-id 1 --shard $I/$GROUPS --concurrency 8192 --warmup 3 --duration 3 --start-at $T --json $I.json
```

*By group*, each machine has two library processes, and each of those uses only one group's keys (`--by-group`). In the other columns every client uses every key,
through one library process or one [gateway](../docs/gateway.md) on each machine. Cells are millions of operations a second, from one run or the range of three.
The gateways are those of release 0.2.0, which ran `SET` as a put and forwarded writes too.

| Groups | Machines | By group | Slowest process, as a share of the median | Library | Direct gateways | Forwarding gateways |
|---|---|---|---|---|---|---|
| 16 | 96 | 1.85 | 72% | 1.44 | 0.94 | 1.05–1.19 |
| 40 | 240 | 4.61 | 78% | 2.41 | 1.49 | 2.53–2.63 |
| 100 | 600 | 10.7 | 75% | 3.33 | 1.91 | 3.01–4.00 |
| 166 | 996 | 17.1 | 68% | Not run | Not run | 4.77 |

The groups themselves scale. Clients that use every key do not, because each has little to put in each packet. From about 16 groups on, give gateways their `--peers`, and beyond
40, partition the application by group if it can be. No run up to 100 groups had an error once it was warm. At 166, one client machine had lost part of its network, and had errors.
