# What the fixes of 0.4.1 cost

Release 0.4.0 (`ee12be62`) and `a089e9db`, which has most of the fixes, ran alternately, three times each, on a 32-core AMD EPYC machine that ran nothing else. Its host had other tenants, and the second pair of runs waited longest for it.
Each had f = 3 and three `mixed` liars. No call failed in any run.

```sh
KEYS=200000 SETTLE=2 DURATION=4 RUNS="get-uniform:library:8192 put-uniform:library:8192 get-put-uniform:gateway:8192" bench/cpu
CORES=0-7 DURATION=4 VIAS=gateway PARTS=rate RUNS="transfer:512 merchant:512" bench/transfers
DURATION=1 KEYS=20000 CASES=put-clients bench/hot-keys
```

| | 0.4.0 | With the fixes |
|---|---|---|
| Library gets a CPU-second | 101,479; 88,359; 78,022 | 97,305; 71,553; 96,882 |
| Library puts a CPU-second | 9,529; 9,638; 9,193 | 11,439; 8,858; 10,586 |
| Gets and `SET`s through gateways, a CPU-second | 26,060; 27,401; 24,125 | 29,978; 23,722; 31,576 |
| Transfers a second | 5,589; 4,512; 4,823 | 6,140; 4,354; 5,509 |
| Payments to one merchant a second | 4,463; 3,315; 3,889 | 4,463; 3,443; 3,761 |
| Seconds for 5,000 clients to put one key | 0.82; 1.51; 1.37 | 1.18; 1.35; 0.96 |
| The p99 of that key's gets meanwhile, in ms | 46; 129; 48 | **377; 346**; 56 |

The runs of one build differ by more than the two builds do, so they show neither a gain nor a loss in throughput. In four rows the worst run is the new build's.
The one clear cost is in the last row: in two runs of three, gets of the hot key had a much longer tail. Nobody has traced that. On four busy cores [the fix of absorption](bugs/absorbed-put-is-lost.md) also slowed a crowd's puts.

## After the later fixes

`8be29ff3` was measured in the same way, and no call failed.

| | 0.4.0 | `8be29ff3` |
|---|---|---|
| Library gets a CPU-second | 101,831; 103,208; 111,948 | 99,284; 83,676; 103,701 |
| Library puts a CPU-second | 10,051; 10,570; 9,803 | **7,900; 8,504; 8,672** |
| Library puts a second | 67,769; 70,979; 70,609 | **49,965; 45,349; 56,414** |
| Gets and `SET`s through gateways, a CPU-second | 27,050; 28,242; 27,096 | 24,205; 22,672; 28,359 |
| Transfers a second | 5,924; 5,589; 6,240 | **3,969; 3,866; 4,320** |
| Payments to one merchant a second | 4,704; 4,080; 4,054 | **2,741; 2,614; 2,678** |
| Seconds for 5,000 clients to put one key | 1.13; 1.70; 0.89 | 0.94; 1.15; 1.05 |
| The p99 of that key's gets meanwhile, in ms | 257; 79; 195 | 89; 36; 77 |

These fixes cost 29% of the puts, 33% of the transfers and 34% of the payments a second, by the medians. The long tail of the hot key's gets was noise, since this time 0.4.0 had it.

## Where that cost came from

A profile on a busy machine blamed [nonces from the kernel](bugs/cloned-client-repeats-nonces.md) for only a part. The other suspects were the counting allocator, and the time that is left for merged transactions.
So these builds ran the second command above in turn, three times each.

| Build | Transfers a second | Payments to one merchant a second |
|---|---|---|
| 0.4.0 | 4,774; 5,873; 5,530 | 3,761; 4,526; 3,761 |
| `a089e9db` | 5,403; 6,145; 5,387 | 3,889; 4,208; 4,463 |
| The last commit before the nonces | 5,331; 5,580; 5,666 | 4,271; 4,399; 4,590 |
| The last before the allocator | 4,983; 4,460; 4,669 | 2,996; 3,251; 3,060 |
| `13277271`, with the time for merged transactions | 4,524; 4,281; 4,538 | 2,996; 2,933; 3,155 |
| `f9761dba` | 4,706; 4,457; 4,663 | 2,687; 2,614; 3,188 |
| The same, with the old nonces | 5,701; 5,513; 5,651 | 4,144; 4,208; 4,526 |
| The same, with the old allocator too | 5,901; 5,399; 6,130 | 4,540; 4,208; 4,399 |

The nonces were all of it, and the other suspects show nothing. The fix had a mistake, which asked the kernel for each byte by itself.

## With one call for each nonce

`9351fa94` ran the first two commands, without the run through gateways in the first. No call failed.

| A second | 0.4.0 | `9351fa94` | By the medians |
|---|---|---|---|
| Library gets | 481,024; 449,024; 458,752 | 427,776; 409,856; **378,112** | 11% fewer |
| Library puts | 82,001; 78,387; 73,413 | 73,014; 75,422; **64,825** | 7% fewer |
| Transfers | 5,918; 6,418; 6,031 | 5,929; 5,960; **5,749** | 2% fewer |
| Payments to one merchant | 4,335; 4,526; 4,526 | 4,208; 4,208; **3,953** | 7% fewer |

The loss in gets is not traced. The earlier `8e6c18b1` ran `bench/interfaces` and `bench/bulk`, with the settings in docs/performance.md. Most rows overlapped with 0.4.0's. These differed most.

| Keys a second | 0.4.0 | `8e6c18b1` |
|---|---|---|
| `restore` | 67,797; 73,801; 67,114 | 45,351; **41,841**; 48,309 |
| `export`, whose ranges only just overlap | 111,111; 161,290; 129,870 | 106,952; 117,647; **103,093** |

In those runs the script called the new build's records wrong, since it did not know that `export_end` is now a count. With that mended, a run of 5,000 keys passed.
