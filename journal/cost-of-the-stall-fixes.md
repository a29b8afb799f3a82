# What the fixes of stalls and limits cost together

Several of the fixes between 1c1ccaa and 0f23bca touch the data path and were not timed alone. They are the leases on places in line, the watch on silent sessions, the window for transactions' calls, the tag in each vote,
the splitting of a batch that meets an unreadable record, and the gateway's ordering of a key's writes.

These are three alternating runs of `quorate-lab bench --keys 10000 --duration 3`, with f = 1 on one machine with 32 AMD EPYC cores. Cells are thousands of operations a second, in the order of the runs.

| Workload | Through | 1c1ccaa | 0f23bca |
|---|---|---|---|
| `wallet` | The library | 144, 171, 168 | 180, 174, 151 |
| `wallet` | A gateway | 97, 103, 97 | 106, 97, 95 |
| `get-put-uniform` | The library | 177, 160, 151 | 181, 162, 153 |
| `get-put-uniform` | A gateway | 108, 109, 98 | 118, 106, 98 |
| `put-uniform` | The library | 72, 70, 66 | 78, 70, 68 |
| `put-uniform` | A gateway | 34, 31, 31 | 31, 32, 29 |

Every pair of ranges overlaps. Gets alone were not run here, and [an earlier comparison](bugs/backup-holds-half-of-a-transaction.md) showed them about a tenth slower, which is not traced.
