# Thousands of separate clients on one key

Figures are from `bench/hot-keys` on one 32-core machine, with f = 3, three `mixed` liars, and 12,000 operations a second on
other keys, unless they say otherwise. Each is from one run.

## Increments: one round a turn

### The problem

5,000 clients got about 200 turns a second, against 386 for one writer alone, and 4,000 failed at their 5 s timeout.
A turn lasted from a promise to the winner's durable store: two round trips and two fsyncs, each of which also waited
for a paced loop and a group commit.

### Options

| Option | A turn | Verdict |
|---|---|---|
| End the turn at the durable store | 2 round trips, 2 fsyncs | What there was |
| End it when the store arrives, and show the record as a hint | 2 round trips, 1 fsync | Simpler to argue, but gains nothing at a distance. On paper only |
| **End it at the durable accept, and say so in the next promise** | 1 round trip, 1 fsync | Chosen |
| End it when the accept arrives | 1 round trip | The next proposal would have to be conditional on a digest, and every outcome with it. On paper only |

2f+1 promises that each say "I accepted this" are the winner's own evidence, delivered to somebody else. So Paxos does not
change. What is new is that a base may be stored nowhere yet. Three things follow, and each was easy to miss:

- Showing a proposal is not accepting it, since a merge brings in proposals too. The claim is a separate field.
- A comparison that fails on such a base can't fall back on a read. If the winner died, the read returns the older value, the
  comparison passes, and the next prepare finds the proposal again, for ever. It stores the base instead.
- Clients that each die after their accept would grow a chain that no frame can hold. It is capped at 256 KiB.

With no other load, 5,000 increments ran at 785 a second, and 838 with no liars.

### The first measurement showed no gain

It gave 219 a second. One cause was the benchmark's allocator: see [many sessions](many-sessions.md). With that gone, one run
still took 10.9 s for its first half and 2.9 s for its second, and one with three `silent` liars, on a busy machine, had not
ended after a minute.

In a burst, one honest replica may give its turn to a late ballot before it has read the earlier ones. It then refuses
all of those, while the others keep them in line. With f silent they have no quorum. But each learned so only in its own
turn, after 20 ms of grace for the silent ones. The schedule `crowd-out-of-order` reproduces it: none of 40 updates had ended
after 300 ms. Now a waiter that any replica has passed takes a new ballot after one grace, all at the same time, and all
40 end. A liar can use that to send an update to the back of the line, so it happens at most twice in a row.

### The timeout

No hand-over gets 5,000 turns into 5 s at a distance.

| Option | Why not |
|---|---|
| A longer default | Every outage would take as long to report |
| The client reads the key to see whether it changes | That shows that somebody advances, not that this client does. And thousands would ask at one moment |
| Replicas report the ballot being served, and the client takes the (f+1)th highest | Liars can raise that by steps, between two honest values that stand still |
| **Replicas tell waiters that the line moves, a few at each turn. f+1 renew a default timeout** | Chosen |

An honest notice follows a turn of an older ballot, and there are only so many of those. A timeout that the caller set is
never renewed, and ten minutes bound the rest.

The first version told each turn a share of the line's present length, rounded down. A line that shrinks then outruns its
notices, and a test's last waiter failed after 8 s. The pace now comes from the greatest length in each tour.

A line that lasts over 10 s met one more limit, on paper. Other keys' dropped proposals raised the namespace's floor past
every waiting ballot. A key in use now keeps its own floor and horizon.

### A pursuit that one replica has forgotten

One honest "forgotten" and f silent liars leave 2f promises, and the update waited for its deadline. Replicas now remember
the successor beside a superseded proposal, and f+1 that name it settle the pursuit. That also spares a pursuer its wait in a long
line. The schedule is `pursuit-without-a-quorum`.

If a put overtook the instance there is no successor, and the hole stays. It can't be closed: the client can't tell the
silent f from honest ones that accepted its proposal along with the replica that forgot. Giving up early was rejected,
since f liars that say "forgotten" could then fail any pursuit whose honest replicas are slow.

## Reads of the hot key

During 5,000 puts, 121 to 277 reads took three rounds or more. There were two causes.

1. A write-back that was merely slow made the read ask for more, which could not help. Once 2f+1 are known not to exceed
   the record written back, the read now only waits. Sending that record again to a replica that refused is not counted as a round.
2. With a liar or a laggard among the first 2f+1, fewer than 2f+1 answers can be ordered. By the second round the
   others have moved on. Only asking everyone for the whole record rules that out.

| Option | Verdict |
|---|---|
| Always ask everyone for the record | Ten records for each read, in place of one |
| Replicas send the whole record for longer than 10 ms | Every popular key pays, and it does nothing about the liar |
| Ask everyone after any write-back | On a Zipf load, an estimated third of all reads would qualify |
| **Ask everyone for 250 ms after a write-back that saw two whole records** | Chosen. Two fresh records mean two writes in 10 ms |

A client's first collision on a key can still take three rounds.

## A slow honest member and a liar

Seed 7012405 found a lone proposer that retried for 45 s. One honest replica took 131 ms over each request, because its record
was cold, and a liar refused every ballot. The client gave the last members a fixed grace, here 108 ms, so it gave up just before
each answer that it needed. The first guess, that the line held the prepare, was wrong: accepts were as late.

The grace now doubles with each failed accept, and with each doubtful prepare after the sixth. The first six stay quick, since
they are how ballots pass the floor of a replica that has just restarted. On the failing build with that change alone, the seed's
update ends after 1.1 s.

The first schedule written for this passed without the fix. `false-outbid` refused four items of every batch, and a client drops
an answer that lists more items than it sent. So that liar had never attacked a lone accept.

## Results

The writers had 18 cores and everything else 14. Other work on the event loop landed between these runs.

| Build | Liars | One writer alone, a second | 5,000 separate clients | Hot reads over two rounds: puts, increments |
|---|---|---|---|---|
| At the start, on shared cores | `mixed` | 386 | 200 a second, and 4,000 failed | 121 to 277, 7 to 13 |
| Hand-over, on 20 and 12 cores | `mixed` | 389 | All, at 377 a second | 1, 2 |
| The same, on 16 and 16 | `silent` | 337 | All, at 334 a second | 0, 0 |
| Later | `mixed` | 546 | All, at 669 a second | 0, 0 |
| The last, on a disk that stalled | `mixed` | 439 | All, at 490 a second | 1, 0 |

Of ten other bursts of puts, seven had no read over two rounds, and the rest had 1, 6 and 6. In the last run, 27 reads
took a third round while 50 processes incremented. The cause was not traced.

## On the final build

One run had a put p99 of 545 ms, against 301 and 397 on an earlier day, so `a3a62e7` and `942fee2` ran in turn on one machine. They gave 494, 371 and 489 ms,
and 371, 360 and 410. So the difference was the machine. In a further run, on a busy host, 3 of the 2,335 reads that needed more than one round during the
increments needed three or more.

## The rules of turns, on ballots

| Rule | Reason |
|---|---|
| A turn ends when its write is durable, or its writer leaves without having signed | A turn takes one round |
| When a lower ballot arrives, the replica recalls its promise. A writer that has signed nothing hands it back, and keeps its place | Members that saw different orders agree with no timer |
| A turn lapses after 250 ms, or longer if its writer asks or over 64 wait. The replica then empties its queue, and live waiters ask again | A paused crowd costs one lapse in all |
| A waiting blind put is *absorbed* by a chosen blind write that is above the tops and promises which 2f+1 members had when they queued it. It counts as having come just before that write, and returns its certificate | Thousands of puts end in a few turns |
| After a failed ballot a client waits longer for the last members, and after six it pauses for a random time | A liar can't always beat a slow honest member |

For 250 ms after a get has raced with a write, a client asks every member for that key's value at once, if it is under 4 KiB.
