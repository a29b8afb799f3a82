# What ending the wrong answers cost

Ordered pipelines, scripts' times, Lua 5.1, users' rights and the store's lists of ids all touch the path of a write. This checks that together they cost nothing with `--unordered-pipelines`, and gives the figures from which speed work starts.
[What the order itself costs](ordered-pipelines.md) is recorded apart.

These are operations a CPU-second over all processes, from `bench/main-job` with `KEYS=200000 SETTLE=3 DURATION=4`, on eight cores of an AMD EPYC that ran nothing else. The cluster had f = 3, three `mixed` liars and two gateways.
The builds ran alternately, and the later one's generator loaded both, except for the library's puts. No answer was wrong.

| Load | 0.4.1 (35692f82) | 8119985d | Ratio of medians |
|---|---|---|---|
| `SET` | 8,390; 8,232; 8,783 | 9,513; 7,960; 8,517 | 1.02 |
| Put, library | 5,967; 5,813; 5,865 | 6,918; 6,299; 6,200 | 1.07 |
| Get | 85,366; 80,090; 76,890 | 69,396; 89,350; 86,404 | 1.08 |
| Wallet mix, pipelined | 20,674; 22,190; 21,136 | 21,040; 23,058; 20,414 | 1.00 |
| Wallet mix, 1,000 connections | 7,530; 7,209; 7,828 | 7,780; 7,322; 6,913 | 0.97 |
| Transfer | 857; 920; 876 | 880; 867; 970 | 1.00 |
| The manual's payment | 475; 406; 406 | 452; 458; 443 | 1.11 |

No gain is claimed. The ranges overlap, except for puts, on which nobody worked. Saturation failed up to 21 payments in a run on either build.
A payment sends 206 to 222 kB. The liars' own processes take about a quarter of a write's or a payment's CPU.

On another host, a like build gave a `SET` 4,827 to 6,577 and a payment 222 to 305, with no run of 0.4.1 beside it. So only figures from one sitting can be compared.
There the wallet mix at 17,000 calls a second cost about 395 µs a call, and 560 payments a second cost 8.3 to 8.8 ms each.

## The benchmarks

- **The payment's check holds beside other runs.** Each balance must equal its opening funds plus its history, read at one instant. Each order has one line on both sides, or none. Summing this run's payments, as transfers do, would have needed fresh accounts for every load.
- **workloads/payment.lua is 0.4.1's script,** and stays so, since a gain counts only with the same recipe on both sides. The manual's has since learned to record a decline.
- **One generator loads both builds,** since 0.4.1's has no payments. The first comparison failed, because it also preloaded through its own library, whose wire had changed.
- **`bench/failures` runs one generator for each gateway,** so that the callers of a failed one can be reported apart.
