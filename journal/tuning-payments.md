# Tuning payments

## The problem

Against 0.4.1, a payment had gained 2.36 times, light payments 2.51 and a transfer 1.83, where each needed 3. Light payments also swung between 240 and 380 a CPU-second on a quiet machine. And 5,000 pushers through eight gateways got under 80% of the rate of 500.

The timings here have f = 3, three `mixed` liars and two gateways. They are mostly of the quick profile, on eight cores of a machine whose other cores had a load of 60 to 130. One build varied by a quarter between runs, so **trust the counts, the shares of a profile, and only large differences.**

## A home takes its keys back at once

Saturated payments fill the home's client thread, so it [leaves keys](homes.md#shares) to the next gateway. It took back a 32nd of them each half second, which needed up to 15 s.
Meanwhile both gateways signed a batch in every gap, and the second had too few calls to stay paced. A trace of the packets showed it signing every 3 to 4 ms. `bench/main-job` runs the light load straight after the saturated one, which is the likely cause of the swing.

A review now gives back as much as would bring the load to 70% of a core, if the load grew with the share. It grows less than that, so the home does not overshoot. A home whose writes are slow keeps the old step, since it may only be short of cores.

| 560 payments a second, just after saturation | A CPU-second |
|---|---|
| The old rule, while the keys were split | 159 |
| The same cluster, once they were back | 251 |
| The new rule, which took them back within two reviews | 256 and 264 |

## A busy list's head

A trace of the home's attempts showed why 5,000 pushers were slower. A planned spill comes about two attempts after its plan, and by then 512 seats had put over 128 KiB into the head. So nearly every spill was an urgent one, for which the runs that had found the head full were repeated.

| Pushers | Seats | The fullest head | Runs that were repeated |
|---|---|---|---|
| 500 | 512 | 128 KiB | 2% |
| 5,000 | 512 | 128 KiB | 28% |
| 5,000 | 384 | 128 KiB | 16% |
| 5,000 | 256 | 128 KiB | 4% |
| 5,000 | 512 | 200 kB | 7% |
| 5,000 | 384 | 200 kB | 2% |
| 5,000 | 768 | 230 kB | 28% |

The head may now reach 192 KiB. The seats stay, since a distant crowd's rate follows their number.
**That did not meet the target.** The 5,000 got 79% in the trial and 72% in `bench/crowds`, where they had got 76% before. Each push at a home is a run that opens and encodes the whole head, so a longer head probably gives back some of the gain.

## The allocator

In a gateway under payments, the largest line after `memmove` was the [cache's](allocator.md#reusing-the-last-block-first) read of the next free block's address. A batch frees its blocks long before the next takes them. The cache now prefetches that block.
Lua and hash tables ask for an alignment of 16, and so had gone around the cache. mimalloc gives that to every class anyway.

| Share of the gateways' samples | Before | With both |
|---|---|---|
| Taking a block from the cache, with its prefetch | 3.8% | About 2% |
| mimalloc's `malloc` | 2.2% | About 1.1% |

They were not measured apart. **Saturated payments showed no gain as a whole:** four runs side by side made 784 to 879 a CPU-second, and the build before this tuning 743 to 986.

## Turned down

| Idea | Why |
|---|---|
| Hold `+OK` and `+QUEUED` until `EXEC` has its reply | It would save one of a transfer's two writes to its socket, an estimated 3% of all CPU. But when a connection breaks, ioredis by default sends again a transaction of which it has had no reply, and fails one that was answered in part. That was read in its `abortIncompletePipelines`. A gateway's death would then apply payments twice |
| [A link's thread rests after each turn](../experiments/resting-links.patch), while it has 16 jobs | A rest of 0.4 ms took that thread from 0.95 wake-ups a payment to 0.70, and from 14.3% of the gateways' CPU to 13.4%. With 1 ms it was 0.48 and 12.3%, and for one merchant 10.1% against 13.6%. That is about 1% of all CPU at most, and it delays each hop of a hot update's consent |
| A home that never leaves keys | Saturated payments made 951 and 834 a CPU-second against 768 and 806, but 3,405 and 2,947 a second against 3,779 and 3,930. The second home signs small batches. Leaving keys only once writes are slow would take that gain, but leave the home no slack |
| Full batches of 1,024 writes or 256 KiB, and gaps twice as long | 627, and with the gaps 769, against 679 and 716. That is within the noise, and light payments have no latency left to give |
| Tidy without decrypting one's own intent | All of the client's decrypting of values is 1.0 to 1.7% of a gateway, and prepares need a part of that |
| Keep a spill's turns for its rerun | It spares five prepares in one payment of seven, an estimated 2.5%, and it is a new mechanism |

## What stands between this and the floor

- **The replicas are about 60% of a payment and of a transfer.** An honest one pays 3.5 µs for each of a transfer's ten writes, which is less than for a `SET`. At three times 0.4.1, a transfer would leave its gateway almost nothing.
- **The gateway's profile is flat.** Of a payment's, the script's run is 14.6%, the links' thread 13%, and the sockets to the replicas 5.6%. No line of the layer of transactions is above 0.4%.
- **An idle cluster** took 4.7% of a core in each honest replica and 4% in each gateway, for passes, scrubbing and sweeps. That is about a quarter of what 560 payments a second cost.
- **One merchant** got 5,160 transfers a second through one gateway and 6,150 through eight. One client thread runs them all, and takes about half of the gateways' 220 to 260 µs for each.
- **No merger or layer of admission was deleted.** The executor's window alone counts bytes, admission alone refuses in time, and the seats alone bound a full head's reruns.

## Other figures

Each is one run. The crowds have no liars, and no call of theirs ended as unknown.

| Case | Result |
|---|---|
| A lone payment at a round trip of 50 ms | p50 159 ms, which is three rounds. p99 261 |
| 5,000 payers as a share of 500, through one gateway and eight | 122% and 108%. About 26% and 34% of their calls were refused |
| 5,000 pushers | 104% and 72% |
| The ledger, which is another recipe, against the payment | 930 a CPU-second against 659, and 48 kB against 59 |
