# Thousands of sessions, each with one request

Figures are from one 32-core machine, f = 3, one short run each. Bursts are `bench/hot-keys` with three `mixed` liars and 12,000
operations a second on other keys. Other work on the event loop landed between the rows, so only rows marked as one
comparison isolate a change.

## The problem

5,000 separate clients put one key, and p99 was 1.6 to 2.0 s. Other keys stalled as long. With 10,000 sessions a group did 10,442
operations a second, and a new client's first get took up to 2.6 s. The guess was that replicas spent the time on 5,000 signatures.

## What the profile showed

The guess was wrong. Replicas used 2 cores and the writers 27, at 12.8 ms for each put. 87% of that was the kernel clearing huge pages.
The benchmark's allocator asks for them, each library client has a thread, and each thread's first allocation of a new size took a
fresh one. That is the benchmark's cost, since separate clients would be separate processes. Workers with several clients now
turn huge pages off. Listing 100,000 sockets with `ss`, to count bytes, also took about 15 s of each run, and is now skipped.

Thousands of runnable threads also starve ten replicas that share their cores, as clients on other machines can't.
`WRITER_CORES` sets them apart. The table has both ways.

The profile of a replica with 10,000 sessions shows nothing that walks them. Its time goes to a read, a write and a wake-up for each
request, 30 to 50 µs in all, because no two requests share a packet. So what can be won is mostly order.

## Order

| Option | Verdict |
|---|---|
| One queue of ready sessions | What there was. A gateway's thousands of requests got one turn in 5,000 |
| Verify on another thread | Verification was about an eighth of the loop's time, and the queue would stay. Not built |
| A priority in the credential | Operators would have to set it, and would get it wrong. Not built |
| **Busy and new sessions first, then a slice of the rest** | Chosen. Each queue has its own budget, so neither starves the other |

| Build | Cores | The puts' p99, ms | Other keys' p99: get, put |
|---|---|---|---|
| At the start | Shared | 1,999 | 1,958, 2,089 |
| No huge pages, and a slice of 64 | Apart | 508 | 29, 50 |
| A slice of 16, three runs | Apart | 420 to 483 | 12 to 17, 22 to 31 |
| Writes in slices too, two runs, compared with two of the above | Apart | 471, 494 | 12 to 16, 17 to 25 |
| Only the highest put checked, and fewer timers in the client, three runs | Apart | 232 to 319 | 5.3 to 7.4, 10 to 15 |
| The same | Shared | 492 | 32, 40 |
| The last build, on a disk that stalled (put p99 was 32 with no burst) | Apart | 467 | 10, 20 |
| A slice of 8, three runs | Apart | 283 to 340 | 5.2 to 7.8, 11 to 23 |

A slice of 8 gained nothing that these runs can show, so it stays at 16.

A vote says "I hold this or higher", so a replica that will hold a higher record need not check a lower one. It checks the
highest waiting put first, since a forged one must cover nothing. Only batches of a single put are treated so.

As built, each turn of a replica's loop first serves its peers, new sessions and those that send over 20 requests a second. It then reads 16 of the other sessions and writes to 32.

## 10,000 sessions

`GROUP_COUNTS= bench/scaling`, with no liars and all cores shared:

| Build | ops/s | Per CPU-second | A new client's first get, median and longest of three, ms |
|---|---|---|---|
| At the start | 10,442 | 405 | 270, 2,600 |
| No huge pages, and a slice of 64 | 13,979 | 598 | 87, 91 |
| All of the above | 22,589 | 953 | 39, 43 |

## What is left

- A client that seldom calls can't be told from the crowd, and waits with it.
- In the last run 77% of reads asked a second time, though nobody lied. Replicas' queues differed, and a client with two
  operations a second has little to rank them by.
- Two thirds of the CPU is the clients', largely in waking a cold thread for each reply. A few shared clients, or gateways,
  do the same work for about a twentieth of the CPU.
