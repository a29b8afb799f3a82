# Testing the second speed work of 0.5.0

A tester, a model that wrote none of this code, read most of the changes after 1f4cb760, and recorded loads on the real programs while they failed.
**It found one wrong answer, in exports, which is fixed.** It missed a second, which a reader found.

The runs used 61134216, 51a4af05, ab9cd314, 7807d9f9 with the export's fix, and c8038ce9, in the quick profile, on a machine whose load was 100 to 230. Most took about a minute, at f = 1 to 3, with f liars in each group.

## What it found

[An export to a file kept old heads of long lists](bugs/export-keeps-old-heads.md) if it took over a minute. With one write to its disk held up for 61 s, two exports exited with 0 and held half of 124 and of 81 transactions, among 1,500. With 40 s there was none, and after the fix none in three runs.
Reading found it, and no load of a minute could have. The first tries to show it failed: a frozen export loses the reads that it has begun, and an imported list has no pages until it is pushed to.

Three things cost no data:

- On SIGUSR2, redis-py's pool can fail calls. In 23 restarts, 39 blocked pops got `NOTAPPLIED`, 9 `WATCH` blocks lost their connections, and so did one pop and one `MULTI`. Clients with a single connection lost 22 calls.
- After `salvage --accept-deleted-keys`, `cluster restore` needs that option too.
- A member that was restarted during a salvage stayed `merging` until the namespace was reopened. Meanwhile `status` said that it needed seven more voting peers, though nine voted, and suggested `declare`.

## What it missed

A reader found that a home could apply an update twice, if it had to clear a preempted write of an absent key while another origin's command timed out. The tester had read that code and seen nothing.
Two runs were then aimed at it, with keys that grew hot while absent and timeouts of 400 and 700 ms. Neither showed it, so the first row below is weak evidence about races of that depth.

## The runs

Gateways were frozen for 60 ms to 2 s, killed, restarted in place and cut off, the busiest home most often. Servers were killed, paused and slowed, and their disks emptied, set back and damaged. Maps, data keys and credentials changed.

| Load | Check | Runs | Calls | Faults |
|---|---|---|---|---|
| `INCR`, `APPEND`, `RPUSH`, swaps, `SET NX`, `SET IFEQ` and leases on a few keys through 8 or 9 gateways, beside transactions, `EXPIRE` and `SETTLE` | A confirmed update counts once, where its reply said. A refused one never counts, and an unknown one not after a settle. Real time and each connection's order on a key hold | 9 | 203,000 confirmed, 28,900 refused, 4,700 unknown | 1,320 |
| The manual's payment among 200 payers and 20 merchants, in ordered pipelines through 5 or 6 gateways, on 2 or 3 groups | The money adds up. One serial order agrees with real time and with each connection's order | 4 | 93,000 succeeded, with 23,700 orders paid | 213 |
| Every kind of request, through gateways and the library | Every promise that the load's checker knows | 4 | 50,000 succeeded | 154 |
| Values of every length up to 700 B, and some up to 300 kB, during ten changes of the servers. Three stores began on 0.4.1, which was killed under load | Each confirmed write is read back, and exported | 4 | 531,000 writes and 533,000 reads | 73, with 19 kills of all servers |
| `MGET`, `MULTI` and pipelines of 24 to 172 gets, also through a reader's gateway. Two runs had the checks that fetch no value | Each shows one step of each writer, or steps in order | 3 | 13,500 reads | 103 |
| Exports, backups and restores that are killed and resumed, beside transactions on strings and long lists | Each of 17 copies is the state after one transaction, with no key twice | 3 | 2,650 transactions | 55 kills |
| A restore whose namespace is written meanwhile | It fails for each of six changes, and succeeds for an equal value or none | 1 | 8 restores of 40,000 keys | |
| Stock redis-py with a password: plain calls, pipelines, `MULTI`, `WATCH` and blocked pops | No write or pop is lost or doubled, and no `WATCH` is forgotten | 1 | 12,300 | 23 restarts in place |
| Salvages at f = 3, with 1 to 3 intact disks, 1 to 3 from before a drop, and up to 2 liars | With `--trust` no key changes. With `--accept-deleted-keys` only deleted ones return. Later reads and an export agree | 6 | 1,800 keys each | |
| Rotations that are killed, paused or overtaken | Old and new credentials read every key, and revoked ones none | 2 | 7,300 writes among 60,000 keys | 9 revocations |

An earlier tester's load on homes also found nothing, in 3,500 confirmed calls under 22 faults. The checker of hot keys rejected eight faults that were planted in its record. The other new checkers had no such test.

## Not tried

Anything after c8038ce9, and so the fix of the double update. `SELECT`, TLS, Unix sockets and other libraries across a restart in place. Stores from before 0.4.1, full disks, real power cuts, delays between machines, and a processor on which hashing uses no lanes.
Sharded restores, and the place that a restore saves after 131,072 keys. Two earlier loads, on list appends and on held messages, lacked their helper programs, and the scripts that guard earlier bugs were not run.
Most data lay in memory, and rates were a small part of a quiet machine's. No load was aimed at a home that sheds its keys.
