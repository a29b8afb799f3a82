# What the fixes of the admitted limits cost together

The fixes between cc6a91f and 76b2aa7 that touch the data path were mostly not timed alone. Among them are the queues for small and large writes, the gateway's ordering of a key's writes, the waits around a deadline,
the head start of a distant client's ballots, and the bound on a transaction's values. The later build also had [a bound on attempts](bugs/transactions-time-out-together.md), which was then undone.

These are three alternating runs of `quorate-lab bench --keys 10000 --duration 3`, with f = 1 on one machine with 32 AMD EPYC cores. Cells are thousands of operations a second, in the order of the runs. No run had an error.

| Workload | Through | cc6a91f | 76b2aa7 |
|---|---|---|---|
| `wallet` | The library | 193, 244, 233 | 218, 231, 214 |
| `wallet` | A gateway | 134, 131, 136 | 145, 148, 145 |
| `get-uniform` | The library | 259, 279, 291 | 317, 249, 255 |
| `get-uniform` | A gateway | 171, 196, 157 | 172, 169, 173 |
| `put-uniform` | The library | 133, 154, 129 | 146, 133, 124 |
| `put-uniform` | A gateway | 49, 45, 45 | 53, 52, 45 |
| `transfer` | The library | 2.2, 2.1, 2.0 | 2.3, 2.0, 2.2 |
| `transfer` | A gateway | 3.4, 3.1, 2.8 | 3.2, 3.2, 3.1 |
| `multi-get` | The library | 4.0, 2.9, 3.5 | 4.0, 4.2, 4.2 |
| `multi-get` | A gateway | 1.2, 1.3, 1.0 | 1.1, 1.1, 1.1 |
| 64 puts of 200 KB in flight, on 500 keys | The library | 0.71, 0.68, 0.65 | 0.73, 0.77, 0.79 |
| The same | A gateway | 0.39, 0.42, 0.38 | 0.42, 0.40, 0.38 |
| `hot-increment`, from 200 clients | The library | 0.71, 0.84, 0.71 | 0.77, 0.76, 0.75 |

None is slower beyond the runs' spread. No load here renews a deadline, which is where these fixes cost most.
