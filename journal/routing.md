# Direct clients, or gateways that route by group

Forwarding was built, measured and [taken out again](#why-it-was-removed). `2c4042e` is the last commit that had it.

## The problem

A client spreads its operations over every group, so with more groups each connection has less to batch: more packets
and more signatures for each operation. With clients growing in step, a CPU-second did 68% as many operations at 4 groups
as at one, and 42% at 16. And a hot key has as many proposers as there are clients.

A gateway can hand each operation to the gateway that prefers its group, for one more hop.

## The first answer: an estimate, and no

Forwarding was first only modelled, as clients that each draw one group's keys, plus twice a gateway's serving CPU for the
hop. That gave 1.10 times direct at 4 groups and 1.58 at 16. It was turned down, mainly because an origin whose agent died
seemed bound to answer "outcome unknown". That was wrong, and the estimate was too kind.

## Taking an operation back

| Option | Verdict |
|---|---|
| Forward, and run it again if the agent dies | Wrong. A put gets a second version and can be seen twice; an update can apply twice |
| Forward, and answer "unknown" if the agent dies | True, but one dead gateway fails the writes of all the others' callers |
| The origin picks a put's version beforehand, and the agent uses it if the probe allows | One trip. But if the origin later finds a higher record, it can't tell an earlier write from a later one. This is the [one-round put](fewer-rounds.md) again |
| Name each operation inside the value, to find it later | Changes the stored format, and the next put erases the evidence |
| Forward single rounds, which are all repeatable | Safe, but each origin still proposes by itself, so a hot key gains nothing |
| The agent shows the record first, and waits for the origin's word | Chosen. A write takes a second trip over the hop |

docs/protocol.md at `2c4042e` has the argument. Two faults were found on paper
while working it out, and each now has a mutant that the simulator catches:

- The origin was going to pursue the draft as its own proposal. But a draft carries several origins' updates. If one of them
  never agreed and ran its update elsewhere, another origin would have got that update chosen a second time. So an origin
  closes the instance with a successor that changes nothing.
- In a rotation, a client may carry over its own unchosen proposal. With two holders, one could carry it while the other
  declared it lost. So a shared, unchosen draft ends as unknown. That is the one new cause of that outcome.

30,000 simulator seeds with errands, 10,000 of them with rotations, found nothing. In the other 20,000, origins took over
5,298 puts and 8,165 updates in mid-write. `tests/cluster/forwarding.rs` kills and freezes four of six real gateways over
and over, and the other two's callers must get no error at all.

The hop's key is the credential's own. A separate secret would have been one more thing to manage, and accepting any
credential of the namespace would have needed the gateway to check roles, expiry and revocation as replicas do.

## What was measured

`DURATION=3 WARMUP=0.7 KEYS_PER_GROUP=10000 RATE_PER_GROUP=2000 SESSIONS=0 bench/scaling` at `f3fd2d9`, on one otherwise idle
machine of 32 cores, with a gateway for each group. No run had an error or a wrong answer. A cell with two figures had two runs.

Operations per CPU-second, for five gets to a put in a closed loop. Gateways' figures include the application's side.

| Groups | Library | Direct gateways | Forwarding | Forwarding over direct | The estimate |
|---|---|---|---|---|---|
| 1 | 28,042 | 24,895 | The same | 1 | 0.85 |
| 4 | 18,016 | 17,056; 17,993 | 17,387; 18,074 | 1.02; 1.00 | 1.10 |
| 16 | 8,315 | 10,539; 10,340 | 12,521; 12,480 | 1.19; 1.21 | 1.58 |
| 32, with half the clients and load for each | | 5,208 | 7,908 | 1.52 | |

| Groups | Way | Wallet mix at 2,000 ops/s a group, p99 ms: get, put, swap | 1,024 writers increment one key: ops/s (p99 ms) |
|---|---|---|---|
| 4 | Library | 2.8, 7.9, 13 | 43,008 (27) |
| | Direct | 4.8, 11, 13 | 84,480 (17) |
| | Forwarding | 4.2, 9.2, 13 | 144,725 (8.8) |
| 16 | Library | 183, 246, 1,581 | 10,150 (114) |
| | Direct | 197, 185, 1,294 | 20,416 (65) |
| | Forwarding | 35, 62, 91 | 121,056 (15) |
| 1, with 8 gateways | Direct | | 87,381 (14) |
| | Forwarding | | 166,315 (7.6) |
| 1, with 2 gateways, on an earlier build | Direct | 1.8, 3.9, 5.2 | 245,350 (5.5) |
| | Forwarding | 2.2, 4.8, 7.0 | 195,789 (6.3) |

At 16 groups the wallet mix saturates the machine either way, so those latencies show queueing, not the hop.

## The choice

Gateways forward when they are given peers, and `quorate dev` gives them. It costs nothing at 4 groups, and gains from
there on and on a hot key. Two gateways of one group do better apart, so they keep their own updates. Direct gateways are
the same code with no peers, and the library is always direct.

**Forwarding does not make cost flat.** 16 groups keep 50% of one group's operations per CPU-second, against 42% for direct
gateways, and the goal was 85%. Two things explain why the estimate was off:

- The hop's own batches thin out as gateways multiply. A gateway spent 12 µs an operation at one group, 20 at 4 and 28 at 16.
  It saves the replicas' CPU (49 µs against 63 at 16 groups), and hardly any of its own.
- On one machine each of 16 groups gets an eighth of one group's load, and a replica's batches follow its own load. Its cost
  went from 26 µs to 49 even with one client for the group. Separate machines, each with a full load, should lose less.

On separate machines they did at 16 groups: 64% of linear, against 30% for direct clients. But at 100
groups forwarding kept 21%, and at 153 it kept 10%, while clients that each used one group kept 98%. Forwarding only moves the all-to-all
traffic, from client and replica to gateway and gateway. Past some tens of groups the application has to be partitioned, or the hop needs a second
level, which is untried. At four groups over four sites it halved the servers' load, and more than doubled a get's latency.

Pausing the serving thread between turns, to fill the hop's packets, was tried at 300 to 1,000 µs. At 4 groups it gave 14,676
against 13,725, and at 16 groups 11,291 against 11,690, and 11,887 and 11,930 against 16,447. It was removed.

## Why it was removed

The figures above favour forwarding from 16 groups on. The cluster that Quorate is sized for has four groups on 40 servers, and there it lost.
These runs had the wallet mix at 240,000 operations a second:

| Sites apart, ms | Through | p50 ms: get, put, swap | p99 ms | Replicas' CPU | Closed loop, a second |
|---|---|---|---|---|---|
| 2 | Library | 21, 42, 62 | 54, 86, 116 | 27% | 636,037 |
| | Forwarding gateways | 52, 79, 82 | 125, 176, 156 | 18% | 376,057 |
| 20 | Library | 37, 76, 114 | 68, 119, 169 | 27% | 537,267 |
| | Forwarding gateways | 110, 199, 163 | 181, 283, 239 | 19% | Not run |

Two other costs don't show in a table:

- Gateways had to trust each other. An origin checked nothing that its agent answered, so a thief of a reader's credential who could stand in
  for a peer's address could give false answers. Nowhere else does a client believe one machine's word.
- Taking a write back needed proposals with two owners. That put special cases into the proposer and into rotation, and added a cause of
  unknown outcomes. Every later change to Paxos would have had to preserve them.

Keeping it as an option would have kept both costs, so the code went. What is given up: on one machine at 16 groups, a fifth more operations per
CPU-second and six times the rate on one hot key; on separate machines, 64% of linear against 30%. Clients that each keep to a few groups scale
better than either (78% at 16 groups, and 98% at 153), and need no protocol.

## Plain forwarding comes back

At 100 groups on separate machines, direct gateways did 1.49 million operations a second, where the release's forwarding ones did 3.6 million once warm.
So forwarding is back as an option, without the part that made it dear. An agent runs the operation on its own client, and nothing is taken back, so the
protocol has no special case and a write crosses the hop once. The price is that an agent's death makes its writes in flight unknown.

Two cases needed care. A request carries its deadline on the wall clock, or an agent that was frozen would run old writes on waking. And an origin that has
lost its link reports a write only after that deadline, or the caller's next `SET` could be overtaken by it.
