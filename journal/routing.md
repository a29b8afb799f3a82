# Direct clients, or gateways that route by group

## The problem

A client spreads its operations over every group, so with more groups each connection has less to batch: more packets
and more signatures for each operation. `bench/scaling` shows the cost. With clients growing in step, a CPU-second did 68% as
many operations at 4 groups as at one, and 42% at 16.

A gateway could hand each operation to the gateway that prefers its group. That would restore the batches, and bring a
hot key's writers together, for one more hop.

## What was measured

**The forwarding gateway was not built.** The script estimates it from two parts:

- *By group:* each client process draws only one group's keys. That is routing with a free hop, so it is the most that
  routing could gain.
- *The hop:* twice the CPU that a gateway's serving threads spend on a pipelined operation, once to send and once to
  receive. This is a model. The hop's latency was not measured.

`DURATION=4 RUNS=10 KEYS_PER_GROUP=25000 bench/scaling` at `b4c6ed0`, one run, no errors. All processes shared 32 virtual
cores, which waited 58 s in all for a shared host, beside 1,746 s of CPU. Figures are operations per CPU-second.

| Groups | Direct | By group | Hop, µs | By group, with the hop (estimate) | That, over direct |
|---|---|---|---|---|---|
| 1 | 23,704 | 22,390 | 5.1 | 20,089 | 0.85 |
| 4 | 16,229 | 20,367 | 7.0 | 17,842 | 1.10 |
| 16 | 10,011 | 18,908 | 10.1 | 15,867 | 1.58 |

With one group, direct and by group are the same load, so their 6% difference is noise. A real gateway would not
forward then, either.

## The choice

Clients and gateways talk to every group directly.

- At 4 groups, the size for 2 billion keys, routing could gain at most 25%, and about 10% after the hop. That is close to
  the noise.
- Forwarding changes what a failure costs. A dead gateway should only cost time. But if the gateway that took a forwarded
  update dies, the sender can't know whether it was applied, and can't safely run it again. It ends "outcome unknown",
  though the application's own gateway is healthy.

At 16 groups the estimate favours routing clearly: 1.9 times at most, and 1.6 after the hop. So a cluster of that size
pays for this choice. Even by group, 16 groups kept only 80% of one group's operations per CPU-second. One crowded machine
can't say how much of that loss separate machines would have.

Hot keys point the same way. 5,000 increments from 50 clients took about 0.2 s, while from 5,000 separate clients four in five
missed their deadline ([figures](../docs/performance.md#hot-keys)). Sharing a few clients or gateways already gives that gain
without forwarding.
